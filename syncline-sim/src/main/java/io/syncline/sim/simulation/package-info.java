/**
 * The deterministic simulator: it runs the production nodes under a seed, injects faults, and
 * checks the promises. See {@code docs/internals/testing-simulator.md}.
 */
package io.syncline.sim.simulation;
