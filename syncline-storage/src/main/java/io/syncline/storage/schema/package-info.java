/** Reads a database's schema objects, and collects diagnostics about them. */
@NullMarked
package io.syncline.storage.schema;

import org.jspecify.annotations.NullMarked;
