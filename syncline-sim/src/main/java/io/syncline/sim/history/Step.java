package io.syncline.sim.history;

/**
 * One action of a history. Its details are drawn from {@code seed} when it runs, against the state
 * at that time, so every subsequence of a history is also a valid history.
 *
 * @param siteIndex selects a site, modulo the number of sites that exist when the step runs
 * @param size the number of statements in a {@link Kind#TRANSACTION}
 */
record Step(Kind kind, int siteIndex, int size, long seed) {
  /** The kinds of action, with their relative frequencies. */
  enum Kind {
    TRANSACTION(36),
    SEAL(14),
    DELIVER(18),
    SYNC(8),
    MIGRATE(9),
    REPLAY(3),
    PIN(2),
    CLONE(2),
    MERGE_SNAPSHOT(2),
    JOIN(1),
    REOPEN(1),
    STEP_CLOCK(4),
    /** Inserted into every second history. */
    COLLECT(0);

    private final int weight;

    Kind(int weight) {
      this.weight = weight;
    }

    int getWeight() {
      return weight;
    }
  }

  Step withSize(int newSize) {
    return new Step(kind, siteIndex, newSize, seed);
  }
}
