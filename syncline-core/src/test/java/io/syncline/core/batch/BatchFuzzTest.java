package io.syncline.core.batch;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.codec.MalformedDataException;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Mutates valid batches. Set -Dsyncline.fuzz.count for a longer run. */
class BatchFuzzTest {
  private static final int INPUT_COUNT = Integer.getInteger("syncline.fuzz.count", 50_000);
  private static final int INPUTS_PER_BATCH = 500;

  @Test
  void acceptsOrFailsWithMalformedData() {
    int rejectedCount = 0;
    for (int seed = 0; seed < INPUT_COUNT / INPUTS_PER_BATCH; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      int editCount = 1 + random.nextInt(seed % 10 == 0 ? 1_000 : 12);
      byte[] valid =
          new RandomEdits(seed)
              .createBatch(editCount, (tableId, edit) -> {})
              .getEncoded()
              .readAll();
      for (int index = 0; index < INPUTS_PER_BATCH; index++) {
        rejectedCount += isRejected(mutateBytes(valid, random), seed) ? 1 : 0;
      }
    }
    assertThat(rejectedCount).isBetween(INPUT_COUNT / 2, INPUT_COUNT - 1);
  }

  private static boolean isRejected(byte[] input, int seed) {
    try {
      BatchValidator.validateBatch(Batch.decode(input), RandomEdits.CATALOG);
      return false;
    } catch (MalformedDataException e) {
      return true;
    } catch (RuntimeException e) {
      throw new AssertionError("seed=" + seed + ", input=" + HexFormat.of().formatHex(input), e);
    }
  }

  private static byte[] mutateBytes(byte[] valid, SplittableRandom random) {
    byte[] input =
        Arrays.copyOf(
            valid, random.nextInt(8) == 0 ? 1 + random.nextInt(valid.length + 8) : valid.length);
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      int index = random.nextInt(input.length);
      switch (random.nextInt(4)) {
        case 0 -> input[index] = (byte) (input[index] ^ (1 << random.nextInt(8)));
        case 1 -> input[index] = (byte) random.nextInt(4);
        case 2 ->
            Arrays.fill(
                input, index, Math.min(input.length, index + random.nextInt(11)), (byte) 0xFF);
        default -> input[index] = (byte) random.nextInt();
      }
    }
    return input;
  }
}
