package io.syncline.sim.bench.workload;

/**
 * The distribution of a site's edits. An edit that is neither an insert nor a delete updates one to
 * three columns.
 *
 * @param hotRowCount if positive, every update goes to one of that many rows per table
 */
public record EditMix(
    double insertFraction,
    double deleteFraction,
    int hotRowCount,
    int minTransactionSize,
    int maxTransactionSize) {
  static final EditMix REFERENCE = new EditMix(0.2, 0.05, 0, 1, 8);

  /** Keeps the row count stable. Deletes exceed inserts because sites delete some rows twice. */
  public static final EditMix BALANCED = new EditMix(0.1, 0.13, 0, 1, 8);
}
