/** Runs the steps of a migration in SQL. */
@NullMarked
package io.syncline.storage.migration.step;

import org.jspecify.annotations.NullMarked;
