package io.syncline.sync.bootstrap;

import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.sync.snapshot.CatchUpEstimate;
import io.syncline.sync.snapshot.TransferProgress;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Measures the start of a snapshot's download, and cancels it if the changed rows would be faster.
 */
final class SlowDownloadDetector implements TransferProgress {
  private static final long SAMPLE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** The changed rows of a week take about this fraction of the snapshot's uncompressed size. */
  private static final int CHANGED_ROWS_DIVISOR = 5;

  private final Clock clock;
  private final TransferProgress progress;
  private final Consumer<RuntimeException> canceller;
  private long startNanos;
  private long startByteCount = -1;
  private long snapshotByteCount;
  private boolean isDecided;

  /** The failure of a download that was cancelled for its speed. */
  static final class SlowDownloadException extends SynclineException {
    private static final long serialVersionUID = 1;

    SlowDownloadException() {
      super("the link is too slow for a whole snapshot");
    }
  }

  SlowDownloadDetector(
      Clock clock, TransferProgress progress, Consumer<RuntimeException> canceller) {
    this.clock = clock;
    this.progress = progress;
    this.canceller = canceller;
  }

  @Override
  public void reportProgress(long doneByteCount, long totalByteCount) {
    progress.reportProgress(doneByteCount, totalByteCount);
    snapshotByteCount = totalByteCount;
    long elapsedNanos = clock.getMonotonicNanos() - startNanos;
    if (startByteCount < 0) {
      startByteCount = doneByteCount;
      startNanos = clock.getMonotonicNanos();
    } else if (!isDecided && elapsedNanos >= SAMPLE_NANOS) {
      isDecided = true;
      if (doneByteCount < totalByteCount / 2
          && (doneByteCount - startByteCount) * CatchUpEstimate.CHANGED_ROWS_SECONDS_PER_BYTE
              < elapsedNanos / 1e9) {
        canceller.accept(new SlowDownloadException());
      }
    }
  }

  /** Reports the progress of the changed rows, whose total is not known in advance. */
  void reportChangedRows(long doneByteCount) {
    progress.reportProgress(
        doneByteCount, Math.max(doneByteCount, snapshotByteCount / CHANGED_ROWS_DIVISOR));
  }
}
