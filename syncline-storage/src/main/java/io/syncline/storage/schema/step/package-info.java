/** Runs the steps of a migration in SQL. */
@NullMarked
package io.syncline.storage.schema.step;

import org.jspecify.annotations.NullMarked;
