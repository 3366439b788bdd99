package io.syncline.sim.bench.workload;

/** Derives independent seeds, so that any value of a workload is computable without the others. */
final class Seeds {
  private Seeds() {}

  /** Combines the arguments with MurmurHash3's 64-bit finalizer. */
  static long deriveSeed(long seed, long index) {
    long bits = seed * 0xd1342543de82ef95L + index + 1;
    bits = (bits ^ (bits >>> 33)) * 0xff51afd7ed558ccdL;
    bits = (bits ^ (bits >>> 33)) * 0xc4ceb9fe1a85ec53L;
    return bits ^ (bits >>> 33);
  }
}
