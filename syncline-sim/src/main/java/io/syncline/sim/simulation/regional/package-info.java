/** The layouts of simulated fleets with regional depots, and the checkers of their invariants. */
package io.syncline.sim.simulation.regional;
