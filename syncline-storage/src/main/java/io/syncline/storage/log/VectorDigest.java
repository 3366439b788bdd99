package io.syncline.storage.log;

import java.nio.ByteBuffer;

/**
 * Sums over the entries of a vector, so that the digest of a part follows by subtraction. If one of
 * two vectors covers the other, equal digests prove them equal; otherwise the chance of a false
 * match is 2^-64.
 */
public record VectorDigest(long streamCount, long offsetSum, long hashSum) {
  public static final VectorDigest EMPTY = new VectorDigest(0, 0, 0);

  static VectorDigest ofEntry(long streamId, long offset) {
    return offset == 0 ? EMPTY : new VectorDigest(1, offset, mixBits(mixBits(streamId) + offset));
  }

  public VectorDigest add(VectorDigest other) {
    return new VectorDigest(
        streamCount + other.streamCount, offsetSum + other.offsetSum, hashSum + other.hashSum);
  }

  VectorDigest subtract(VectorDigest other) {
    return new VectorDigest(
        streamCount - other.streamCount, offsetSum - other.offsetSum, hashSum - other.hashSum);
  }

  /** Returns the three sums, big-endian. */
  public byte[] toBytes() {
    return ByteBuffer.allocate(3 * Long.BYTES)
        .putLong(streamCount)
        .putLong(offsetSum)
        .putLong(hashSum)
        .array();
  }

  /** The finalizer of SplitMix64. */
  private static long mixBits(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94d049bb133111ebL;
    return mixed ^ (mixed >>> 31);
  }
}
