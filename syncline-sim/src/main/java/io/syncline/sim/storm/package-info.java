/** The reconnect benchmark for a whole fleet on many machines. */
package io.syncline.sim.storm;
