package io.syncline.cli.admin;

/** Nearest-rank percentiles. */
final class Percentiles {
  private Percentiles() {}

  /** Returns the index of {@code percentile} among {@code valueCount} ascending values. */
  static int computeIndex(int percentile, int valueCount) {
    return (int) (((long) percentile * valueCount + 99) / 100) - 1;
  }
}
