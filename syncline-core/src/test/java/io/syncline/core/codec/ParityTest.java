package io.syncline.core.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ParityTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void correctsOneRunAtEveryOffset() {
    for (int length = 1; length < 400; length++) {
      byte[] content = new byte[length];
      random.nextBytes(content);
      byte[] encoded = Parity.encodeContent(content);
      for (int start = 0; start < encoded.length; start++) {
        byte[] damaged = encoded.clone();
        for (int index = start;
            index < Math.min(encoded.length, start + Math.max(1, length / 32));
            index++) {
          damaged[index] ^= (byte) random.nextInt(1, 256);
        }
        boolean spansParity =
            start < length + Integer.BYTES && start + length / 32 > length + Integer.BYTES;
        byte[] decoded = Parity.decodeContent(damaged);
        assertThat(Arrays.equals(decoded, content) || (spansParity && decoded == null))
            .as("length=%d, start=%d", length, start)
            .isTrue();
      }
    }
  }

  @Test
  void detectsWiderDamage() {
    byte[] encoded = Parity.encodeContent(new byte[1000]);
    Arrays.fill(encoded, 100, 400, (byte) 1);

    assertThat(Parity.decodeContent(encoded)).isNull();
  }
}
