/** Turns a migration file into a migration. It never opens a replica. */
@NullMarked
package io.syncline.storage.schema.plan;

import org.jspecify.annotations.NullMarked;
