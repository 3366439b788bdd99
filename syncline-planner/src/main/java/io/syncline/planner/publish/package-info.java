/** Adopts a database, and runs new migration files at headquarters. */
@NullMarked
package io.syncline.planner.publish;

import org.jspecify.annotations.NullMarked;
