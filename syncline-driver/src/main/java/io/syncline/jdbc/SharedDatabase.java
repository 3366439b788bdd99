package io.syncline.jdbc;

import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.pages.file.LockMonitor;
import io.syncline.pages.sqlite.LockWaitLimit;
import io.syncline.pages.wal.WalVerifier;
import io.syncline.storage.Replica;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.sqlite.PartitionStore;
import io.syncline.sync.site.Site;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The part of a {@link SharedSite} that is bound to one inode of {@code data.db}. Queries have
 * their own connection and monitor, so they never wait for the write lock. Thread-safe.
 */
final class SharedDatabase implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SharedDatabase.class);

  /** A later sample, or the next sync, records what one that times out has seen. */
  private static final long SAMPLE_WAIT_LIMIT_MILLIS = 500;

  /** More records than these get a commit point by their number. */
  private static final int MAX_MEASURED_RECORD_COUNT = 1_000;

  private final Path file;
  private final Clock clock;
  private final AnchorSchedule anchorSchedule;
  private final WalVerifier walVerifier;
  private final LockMonitor lockMonitor;
  private final boolean isPartitioned;

  /** Guarded by itself. */
  private final Replica writer;

  /** How far the outbox was measured, and its bytes since a commit point. Guarded by the writer. */
  private long measuredSequence;

  private long bytesSinceCommitPoint;

  /** Guarded by {@code this}. */
  private @Nullable Replica reader;

  private volatile boolean isClosed;

  SharedDatabase(Path directory, Path file, Clock clock) {
    this.file = file;
    this.clock = clock;
    anchorSchedule = new AnchorSchedule(clock);
    writer = Site.openReplicaOnly(directory, file, clock);
    try {
      measuredSequence = writer.getOutbox().getLastSequence();
      isPartitioned = new PartitionStore(writer.getDatabase()).isPartitioned();
      lockMonitor = LockMonitor.startMonitor(file);
    } catch (RuntimeException e) {
      writer.close();
      throw e;
    }
    walVerifier = new WalVerifier(file);
    sampleClock();
  }

  boolean isPartitioned() {
    return isPartitioned;
  }

  WalVerifier getWalVerifier() {
    return walVerifier;
  }

  LockMonitor getLockMonitor() {
    return lockMonitor;
  }

  synchronized <T> T queryReplica(Function<Replica, T> query) {
    if (isClosed) {
      throw new SynclineException(file + " is closed");
    }
    if (reader == null) {
      reader = Replica.open(file, clock);
    }
    return query.apply(reader);
  }

  /** Like {@link #queryReplica}, without a result. */
  void useReplica(Consumer<Replica> action) {
    queryReplica(
        replica -> {
          action.accept(replica);
          return true;
        });
  }

  void runMaintenance() {
    synchronized (writer) {
      if (!isClosed) {
        lockMonitor.readLossCount(); // Restores the locks of an idle process.
        sampleClock();
        writer.getOutbox().checkpointEditCount();
        recordCommitPointAfterLargeValues();
        walVerifier.verifyChecksums(); // Leaves few of a merge's frames to the next save.
      }
    }
    while (backUpDueRecords()) {
      LOGGER.trace("copied outbox records of {}", file);
    }
  }

  /** Call it before a write takes the write lock. */
  void anchorClock() {
    if (anchorSchedule.claimAnchor()) {
      synchronized (writer) {
        if (!isClosed && !lockMonitor.isDatabaseReplaced()) {
          runClockUpdate(writer.getOutbox()::anchorClock);
        }
      }
    }
  }

  private void recordCommitPointAfterLargeValues() {
    long lastSequence = writer.getOutbox().getLastSequence();
    bytesSinceCommitPoint +=
        writer
            .getOutbox()
            .countBytesAfter(Math.max(measuredSequence, lastSequence - MAX_MEASURED_RECORD_COUNT));
    measuredSequence = lastSequence;
    if (bytesSinceCommitPoint >= Outbox.COMMIT_POINT_BYTES) {
      writer
          .getDatabase()
          .runOptionalTransaction(
              () -> {
                writer.getDatabase().execute(Outbox.RECORD_COMMIT_POINT_SQL);
                bytesSinceCommitPoint = 0;
              });
    }
  }

  private void sampleClock() {
    runClockUpdate(writer.getOutbox()::recordClockSample);
  }

  /** Runs one step of the outbox's backup, and returns whether another can be due. */
  private boolean backUpDueRecords() {
    synchronized (writer) {
      return !isClosed
          && !lockMonitor.isDatabaseReplaced()
          && writer.getOutbox().getBackup().copyDueRecords(clock);
    }
  }

  private static void runClockUpdate(Runnable update) {
    try {
      LockWaitLimit.runWithLimit(() -> SAMPLE_WAIT_LIMIT_MILLIS, update);
    } catch (SynclineException e) {
      LOGGER.warn("cannot record a clock sample; the next one will retry: {}", e.getMessage());
    }
  }

  private synchronized void closeReader() {
    isClosed = true;
    if (reader != null) {
      reader.close();
    }
  }

  @Override
  public void close() {
    synchronized (writer) {
      try (writer;
          lockMonitor;
          walVerifier) {
        closeReader();
        if (!lockMonitor.isDatabaseReplaced()) {
          sampleClock();
          writer.getOutbox().tryBackUpRecords();
        }
      }
    }
  }
}
