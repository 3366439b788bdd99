package io.syncline.storage.row;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClockRunWriterTest {
  @ParameterizedTest
  @CsvSource({"700, 700", "1010, 1010", "5000, 5000", "8, 3000", "3000, 8"})
  void limitsSizeOfInnerBlocksWithLongKeys(int evenKeyLength, int oddKeyLength) {
    LongSummaryStatistics blockSizes = new LongSummaryStatistics();
    ClockRunWriter writer =
        new ClockRunWriter(
            block -> {
              blockSizes.accept(block.getByteCount());
              return blockSizes.getCount();
            });
    long keyByteCount = 0;
    for (int index = 0; index < 2_000; index++) {
      int keyLength = index % 2 == 0 ? evenKeyLength : oddKeyLength;
      byte[] key = ByteBuffer.allocate(keyLength).putInt(index).array();
      writer.appendEntry(key, keyLength, new byte[8], 0, 8);
      keyByteCount += keyLength;
    }

    assertThat(writer.finishRun(0)).hasSize(1);
    assertThat(blockSizes.getSum()).isLessThan(keyByteCount * 11 / 10);
    assertThat(blockSizes.getMax()).isLessThan(keyByteCount / 50);
  }
}
