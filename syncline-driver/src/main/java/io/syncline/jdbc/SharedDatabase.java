package io.syncline.jdbc;

import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.storage.Replica;
import io.syncline.storage.page.file.LockMonitor;
import io.syncline.storage.sqlite.LockWaitLimit;
import io.syncline.storage.wal.WalVerifier;
import io.syncline.sync.site.Site;
import java.nio.file.Path;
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

  private final Path file;
  private final Clock clock;
  private final WalVerifier walVerifier;
  private final LockMonitor lockMonitor;

  /** Guarded by itself. */
  private final Replica writer;

  /** Guarded by {@code this}. */
  private @Nullable Replica reader;

  private volatile boolean isClosed;

  SharedDatabase(Path directory, Path file, Clock clock) {
    this.file = file;
    this.clock = clock;
    writer = Site.openReplicaOnly(directory, file, clock);
    try {
      lockMonitor = LockMonitor.startMonitor(file);
    } catch (RuntimeException e) {
      writer.close();
      throw e;
    }
    walVerifier = new WalVerifier(file);
    sampleClock();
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

  void runMaintenance() {
    synchronized (writer) {
      if (!isClosed) {
        lockMonitor.readLossCount(); // Restores the locks of an idle process.
        sampleClock();
        writer.getOutbox().checkpointEditCount();
        walVerifier.verifyChecksums(); // Leaves few of a merge's frames to the next save.
      }
    }
  }

  private void sampleClock() {
    try {
      LockWaitLimit.runWithLimit(
          () -> SAMPLE_WAIT_LIMIT_MILLIS, writer.getOutbox()::recordClockSample);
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
        }
      }
    }
  }
}
