/** The benchmarks that run on one machine. */
package io.syncline.sim.bench;
