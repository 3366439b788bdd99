package io.syncline.core.codec;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Adds redundancy that detects damage, and corrects one damaged run of up to 1/32 of the bytes.
 *
 * <p>Layout: the content, its CRC-32C (4 bytes, big-endian), and the XOR of the 16 equal blocks
 * into which those two divide, the last one padded with zeros.
 */
public final class Parity {
  private static final int BLOCK_COUNT = 16;

  private Parity() {}

  public static byte[] encodeContent(byte[] content) {
    int checkedLength = content.length + Integer.BYTES;
    int blockLength = (checkedLength + BLOCK_COUNT - 1) / BLOCK_COUNT;
    byte[] encoded = Arrays.copyOf(content, checkedLength + blockLength);
    ByteBuffer.wrap(encoded).putInt(content.length, computeChecksum(content, content.length));
    addBlocksToParity(encoded, checkedLength);
    return encoded;
  }

  /** Returns null if the damage cannot be corrected. Overwrites {@code encoded}. */
  public static byte @Nullable [] decodeContent(byte[] encoded) {
    int blockLength = (encoded.length + BLOCK_COUNT) / (BLOCK_COUNT + 1);
    int checkedLength = encoded.length - blockLength;
    return checkedLength >= Integer.BYTES
            && (isIntact(encoded, checkedLength) || correctRun(encoded, checkedLength))
        ? Arrays.copyOf(encoded, checkedLength - Integer.BYTES)
        : null;
  }

  /** The parity gives the wrong bits but not their block, which the checksum then confirms. */
  private static boolean correctRun(byte[] encoded, int checkedLength) {
    addBlocksToParity(encoded, checkedLength);
    int step = Math.max(1, (encoded.length - checkedLength) / 2);
    for (int start = 0; start < checkedLength; start += step) {
      flipWrongBits(encoded, checkedLength, start);
      if (isIntact(encoded, checkedLength)) {
        return true;
      }
      flipWrongBits(encoded, checkedLength, start);
    }
    return false;
  }

  private static void flipWrongBits(byte[] encoded, int checkedLength, int start) {
    int blockLength = encoded.length - checkedLength;
    for (int index = start; index < Math.min(checkedLength, start + blockLength); index++) {
      encoded[index] ^= encoded[checkedLength + index % blockLength];
    }
  }

  private static void addBlocksToParity(byte[] encoded, int checkedLength) {
    int blockLength = encoded.length - checkedLength;
    for (int start = 0; start < checkedLength; start += blockLength) {
      int length = Math.min(blockLength, checkedLength - start);
      for (int index = 0; index < length; index++) {
        encoded[checkedLength + index] ^= encoded[start + index];
      }
    }
  }

  private static boolean isIntact(byte[] encoded, int checkedLength) {
    int contentLength = checkedLength - Integer.BYTES;
    return ByteBuffer.wrap(encoded).getInt(contentLength)
        == computeChecksum(encoded, contentLength);
  }

  private static int computeChecksum(byte[] bytes, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
