/** A consumer of the change feed that checks its promise. */
package io.syncline.sim.feed;
