/**
 * A reference model of the merge rules in {@code docs/merge-rules.md}.
 *
 * <p>The model keeps every edit and evaluates the rules literally when a row is requested. It
 * depends on no other Syncline package, so that a defect in the production values, keys or merge
 * cannot also be present here.
 */
package io.syncline.sim.model;
