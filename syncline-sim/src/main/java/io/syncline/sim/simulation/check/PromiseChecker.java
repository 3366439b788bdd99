package io.syncline.sim.simulation.check;

/** Checks one promise of {@code docs/guarantees.md} against the history of a finished run. */
interface PromiseChecker {
  /** Returns P1 to P9. */
  String getPromiseName();

  /** Throws {@link ViolationException} for the first contradiction of the promise. */
  void checkHistory(History history);
}
