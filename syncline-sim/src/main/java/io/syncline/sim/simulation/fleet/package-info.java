/** Production sites, on real SQLite files, whose processes run in a simulated environment. */
package io.syncline.sim.simulation.fleet;
