package io.syncline.sim.simulation.fleet;

/** Receives what happens on the sites of a fleet, on the scheduler's thread. */
public interface SiteListener {
  SiteListener NONE = new SiteListener() {};

  /** Called after each transaction that Syncline commits to the site's {@code data.db}. */
  default void onReplicaCommit(SimulatedSite site) {}

  /** Likewise for its {@code log.db}. */
  default void onLogCommit(SimulatedSite site) {}
}
