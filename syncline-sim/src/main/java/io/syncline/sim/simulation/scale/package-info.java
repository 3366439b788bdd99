/** Measures the protocol's traffic in large simulated fleets of production nodes. */
package io.syncline.sim.simulation.scale;
