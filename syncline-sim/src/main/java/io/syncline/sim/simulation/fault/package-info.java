/** The faults and operator actions that a run injects, and the limits on their combination. */
package io.syncline.sim.simulation.fault;
