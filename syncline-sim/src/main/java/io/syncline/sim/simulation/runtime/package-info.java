/**
 * Virtual time, hosts and a network that implement the nodes' {@code Environment} in one thread.
 */
package io.syncline.sim.simulation.runtime;
