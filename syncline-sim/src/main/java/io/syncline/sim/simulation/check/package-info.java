/** The history of a run, its recorder, and one checker for each promise. */
package io.syncline.sim.simulation.check;
