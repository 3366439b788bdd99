/** Runs a migration's file again for its late edits, at headquarters. */
@NullMarked
package io.syncline.planner.correction;

import org.jspecify.annotations.NullMarked;
