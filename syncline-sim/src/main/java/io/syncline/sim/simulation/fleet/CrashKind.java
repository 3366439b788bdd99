package io.syncline.sim.simulation.fleet;

/** How a process ends without warning. */
public enum CrashKind {
  /** SIGKILL: every write survives, and peers get a connection reset. */
  KILL,
  /** Writes that were not fsynced can be lost, and peers get no notice. */
  POWER_LOSS
}
