/**
 * The application that the simulator runs on every site, and the record of what it committed and
 * read.
 *
 * <p>Each edit of the table {@code item} directly follows the insert of a row into the table {@code
 * marker}, whose key is the edit's id. Markers are never changed, so the markers on a replica are
 * the edits that it has applied, also the superseded ones, and a marker's timestamp orders its
 * edit.
 */
package io.syncline.sim.simulation.workload;
