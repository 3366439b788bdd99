package io.syncline.sim.simulation.fleet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/** Damages the file of a database that no process has open. */
public final class BitFlips {
  private BitFlips() {}

  /**
   * Flips the lowest bit of the last byte in each occurrence of {@code pattern}. Returns their
   * number.
   */
  public static int flipLastBit(Path file, byte[] pattern) {
    return flipLastBit(file, pattern, 0, Integer.MAX_VALUE);
  }

  static int flipLastBit(Path file, byte[] pattern, int startOffset, int endOffset) {
    try {
      byte[] content = Files.readAllBytes(file);
      int flipCount = 0;
      for (int end = startOffset + pattern.length;
          end <= Math.min(endOffset, content.length);
          end++) {
        if (Arrays.equals(content, end - pattern.length, end, pattern, 0, pattern.length)) {
          content[end - 1] ^= 1;
          flipCount++;
        }
      }
      Files.write(file, content);
      return flipCount;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
