package io.syncline.storage.integrity;

import io.syncline.core.value.Value;
import java.util.stream.IntStream;

/** Recognizes the result of a single-bit error in a stored value. */
public final class BitErrors {
  private BitErrors() {}

  /** Returns whether the values have one storage class and size, and differ in exactly one bit. */
  public static boolean differsInOneBit(Value left, Value right) {
    if (left instanceof Value.IntegerValue first && right instanceof Value.IntegerValue second) {
      long difference = first.value() ^ second.value();
      // SQLite stores an integer in few bytes, and extends its sign bit.
      return Long.bitCount(difference) == 1
          || IntStream.of(1, 2, 3, 4, 6)
              .anyMatch(byteCount -> difference == -1L << (8 * byteCount - 1));
    } else if (left instanceof Value.RealValue first && right instanceof Value.RealValue second) {
      return Long.bitCount(
              Double.doubleToRawLongBits(first.value())
                  ^ Double.doubleToRawLongBits(second.value()))
          == 1;
    }
    return left instanceof Value.BytesValue first
        && right instanceof Value.BytesValue second
        && left.getStorageClass() == right.getStorageClass()
        && first.getByteCount() == second.getByteCount()
        && countDifferingBits(first.getBytes(), second.getBytes()) == 1;
  }

  private static long countDifferingBits(byte[] left, byte[] right) {
    long bitCount = 0;
    for (int index = 0; index < left.length; index++) {
      bitCount += Integer.bitCount((left[index] ^ right[index]) & 0xff);
    }
    return bitCount;
  }
}
