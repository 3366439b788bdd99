/** Turns a migration file into a migration. It never opens a replica. */
@NullMarked
package io.syncline.planner.plan;

import org.jspecify.annotations.NullMarked;
