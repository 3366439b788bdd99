/** Applies migrations to a replica, and repairs its schema. */
@NullMarked
package io.syncline.storage.schema;

import org.jspecify.annotations.NullMarked;
