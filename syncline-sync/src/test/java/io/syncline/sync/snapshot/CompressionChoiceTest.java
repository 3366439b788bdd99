package io.syncline.sync.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.time.Clock;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CompressionChoiceTest implements Clock {
  private static final int CHUNK_COUNT = 1_000;

  private long nowNanos;

  @ParameterizedTest
  @CsvSource({
    "4.4e6, 300e6, 0, 0",
    "118e6, 300e6, 1, 70",
    "1e9, 300e6, 900, 1000",
    "1e9, 1500e6, 1, 70"
  })
  void skipsCompressionOnlyWhileThatIsFaster(
      double linkBytesPerSecond, double codecBytesPerSecond, int minCount, int maxCount) {
    CompressionChoice choice = new CompressionChoice(this);
    int uncompressedCount = 0;
    for (int index = 0; index < CHUNK_COUNT; index++) {
      boolean isCompressed = choice.isCompressionUsed();
      int wireByteCount = ChunkedFile.CHUNK_BYTES / (isCompressed ? 2 : 1);
      double codecSeconds = isCompressed ? ChunkedFile.CHUNK_BYTES / codecBytesPerSecond : 0;
      nowNanos += (long) (1e9 * Math.max(codecSeconds, wireByteCount / linkBytesPerSecond));
      choice.recordChunk(isCompressed, wireByteCount);
      uncompressedCount += isCompressed ? 0 : 1;
    }

    assertThat(uncompressedCount).isBetween(minCount, maxCount);
  }

  @Override
  public long getEpochMillis() {
    return 0;
  }

  @Override
  public long getMonotonicNanos() {
    return nowNanos;
  }
}
