package io.syncline.storage.merge;

import io.syncline.core.Clock;
import io.syncline.storage.sqlite.WriterSignal;
import java.nio.file.Path;

/**
 * Sizes merge transactions. Large ones write each page once and are fastest, but hold the write
 * lock; so they are large while no application writes, and short with pauses while one does.
 */
final class MergePacer {
  private static final long MAX_EDIT_COUNT = 1_000_000;
  private static final long MIN_EDIT_COUNT = 2_000;
  private static final long WRITER_WINDOW_MILLIS = 2_000;

  /** Stays below the 3 s busy timeout that some clients default to. */
  private static final long IDLE_TRANSACTION_MILLIS = 2_500;

  private static final long REPLAY_TRANSACTION_MILLIS = 600;
  private static final long CONTENDED_TRANSACTION_MILLIS = 110;

  /** SQLite's busy handler retries at least this often during its first 128 ms. */
  private static final long CONTENDED_PAUSE_MILLIS = 26;

  private final Clock clock;
  private final WriterSignal signal;
  private long lastEditMillis;
  private double editsPerMillis = 250;
  private double contendedEditsPerMillis = 100;

  MergePacer(Path databaseFile, Clock clock) {
    this.clock = clock;
    this.signal = new WriterSignal(databaseFile, clock);
  }

  void recordLocalEdit(long editMillis) {
    if (editMillis > 0) {
      lastEditMillis = editMillis;
    }
  }

  /** Learns the merge rate from a transaction that was large enough to show it. */
  void recordTransaction(long editCount, long elapsedNanos, MergeBudget budget) {
    if (editCount * 2 >= budget.maxEditCount() && elapsedNanos > 0) {
      double rate = editCount * 1e6 / elapsedNanos;
      if (budget.pauseMillis() > 0) {
        contendedEditsPerMillis = (contendedEditsPerMillis + rate) / 2;
      } else {
        editsPerMillis = (editsPerMillis + rate) / 2;
      }
    }
  }

  MergeBudget getBudget(boolean isReplay) {
    if (isRecent(lastEditMillis) || isWriterWaiting()) {
      return createBudget(
          contendedEditsPerMillis * CONTENDED_TRANSACTION_MILLIS, CONTENDED_PAUSE_MILLIS);
    }
    return createBudget(
        editsPerMillis * (isReplay ? REPLAY_TRANSACTION_MILLIS : IDLE_TRANSACTION_MILLIS), 0);
  }

  boolean isWriterWaiting() {
    return isRecent(signal.getLastSignalMillis());
  }

  private boolean isRecent(long epochMillis) {
    return epochMillis > 0 && Math.abs(clock.getEpochMillis() - epochMillis) < WRITER_WINDOW_MILLIS;
  }

  private static MergeBudget createBudget(double editCount, long pauseMillis) {
    return new MergeBudget(
        Math.max(MIN_EDIT_COUNT, Math.min(MAX_EDIT_COUNT, (long) editCount)), pauseMillis);
  }
}
