package io.syncline.pages.wal;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs transactions in virtual time, and replays SQLite's busy handler against their lock times.
 */
class WriteSchedulerTest implements Clock {
  /** From sqliteDefaultBusyCallback; later retries follow every 100 ms. */
  private static final int[] RETRY_MILLIS = {0, 1, 3, 8, 18, 33, 53, 78, 103, 128, 178, 228};

  private final BitSet lockedMillis = new BitSet();
  private int nowMillis;
  @TempDir Path directory;

  @Override
  public long getEpochMillis() {
    return nowMillis;
  }

  @Override
  public long getMonotonicNanos() {
    return TimeUnit.MILLISECONDS.toNanos(nowMillis);
  }

  @ParameterizedTest
  @CsvSource({"3, 53", "20, 53", "70, 78", "150, 178", "220, 228", "700, 728"})
  void waitingClientGetsLockAtFirstRetryAfterPause(int lockMillis, int expectedWaitMillis) {
    runTransactions(30, lockMillis);

    assertThat(IntStream.range(0, nowMillis).map(this::computeWaitMillis).max().orElseThrow())
        .isLessThanOrEqualTo(expectedWaitMillis);
    assertThat(lockedMillis.cardinality()).isGreaterThan(nowMillis / 2);
  }

  @Test
  void fewShortTransactionsDoNotPause() {
    runTransactions(5, 4);

    assertThat(nowMillis).isEqualTo(20);
  }

  private void runTransactions(int transactionCount, int lockMillis) {
    try (Database database = Database.create(directory.resolve("data.db"), this);
        WalManager manager = new WalManager(database.getFile(), Runnable::run)) {
      new WriteScheduler(manager, this, nanos -> nowMillis += (int) (nanos / 1_000_000))
          .registerConnection(database);
      for (int index = 0; index < transactionCount; index++) {
        database.runInTransaction(
            () -> {
              lockedMillis.set(nowMillis, nowMillis + lockMillis);
              nowMillis += lockMillis;
            });
      }
    }
  }

  private int computeWaitMillis(int startMillis) {
    int waitMillis = 0;
    for (int index = 1; lockedMillis.get(startMillis + waitMillis); index++) {
      waitMillis = index < RETRY_MILLIS.length ? RETRY_MILLIS[index] : waitMillis + 100;
    }
    return waitMillis;
  }
}
