package io.syncline.sim.bench.workload;

/** A site that writes {@code editCount} edits under one schema version. */
public record Author(int siteId, int schemaVersion, int editCount, EditMix mix) {
  private static final long ROW_INDEXES_PER_SITE = 100_000_000;

  /** Returns the row that the edit at {@code editIndex} creates if it is an insert. */
  long getInsertedRowIndex(int editIndex) {
    return siteId * ROW_INDEXES_PER_SITE + editIndex;
  }
}
