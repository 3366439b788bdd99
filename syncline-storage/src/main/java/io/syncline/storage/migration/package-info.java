/** Applies migrations to a replica, and repairs its schema. */
@NullMarked
package io.syncline.storage.migration;

import org.jspecify.annotations.NullMarked;
