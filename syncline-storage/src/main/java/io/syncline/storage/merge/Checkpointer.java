package io.syncline.storage.merge;

import io.syncline.core.Clock;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.StorageException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the WAL into the database after merges, so that no application's commit has to. */
public final class Checkpointer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Checkpointer.class);
  private static final long MIN_FRAME_COUNT = 1_000;
  private static final long MIN_BACKGROUND_FRAME_COUNT = 4_000;
  private static final long MAX_FRAME_COUNT = 65_536;
  private static final int MAX_ATTEMPT_COUNT = 500;
  private static final long RETRY_NANOS = 10_000_000;
  private static final int READER_TIMEOUT_MILLIS = 500;
  private static final long IDLE_NANOS = 500_000_000;

  private final Database database;
  private final Clock clock;
  private long lastTransactionNanos;
  private CompletableFuture<Void> backgroundCheckpoint = CompletableFuture.completedFuture(null);

  /** Takes over the automatic checkpoints of {@code database}. */
  public Checkpointer(Database database, Clock clock) {
    database.executeScript("PRAGMA wal_autocheckpoint = 0");
    this.database = database;
    this.clock = clock;
    lastTransactionNanos = clock.getMonotonicNanos() - IDLE_NANOS;
  }

  private record WalState(long frameCount, long pendingFrameCount) {}

  /**
   * Call before a transaction. SQLite restarts the WAL only if all of it was checkpointed and no
   * reader uses it, which never happens by itself while an application is active.
   */
  void limitWalSize() {
    if (readWalState().frameCount() <= MAX_FRAME_COUNT) {
      return;
    }
    awaitCheckpoint();
    // The passive one does the copying without the write lock. It fails while an application's
    // runs.
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && !database.checkpointWal(); attempt++) {
      LockSupport.parkNanos(RETRY_NANOS);
    }
    checkpointExclusively("RESTART", READER_TIMEOUT_MILLIS);
  }

  /** Holds the write lock, and waits at most {@code timeoutMillis} for each other connection. */
  private void checkpointExclusively(String mode, int timeoutMillis) {
    database.executeScript("PRAGMA busy_timeout = " + timeoutMillis);
    try {
      runCheckpoint(() -> database.executeScript("PRAGMA wal_checkpoint(%s)".formatted(mode)));
    } finally {
      database.executeScript("PRAGMA busy_timeout = " + Database.BUSY_TIMEOUT_MILLIS);
    }
  }

  /** Call after a transaction. A large checkpoint runs on its own thread. */
  public void scheduleCheckpoint() {
    lastTransactionNanos = clock.getMonotonicNanos();
    long pendingFrameCount = readWalState().pendingFrameCount();
    if (pendingFrameCount < MIN_FRAME_COUNT || !backgroundCheckpoint.isDone()) {
      return;
    }
    if (pendingFrameCount < MIN_BACKGROUND_FRAME_COUNT) {
      runCheckpoint(database::checkpointWal);
      return;
    }
    backgroundCheckpoint =
        CompletableFuture.runAsync(
            () -> runCheckpoint(this::checkpointOnOwnConnection),
            task -> new Thread(task, "syncline-checkpoint").start());
  }

  /** Call while idle. Merges reuse the WAL's space, so only this releases it. Never blocks. */
  public void trimWal() {

    if (database.getWalFile().toFile().length() <= Database.MAX_IDLE_WAL_BYTES
        || !backgroundCheckpoint.isDone()
        || clock.getMonotonicNanos() - lastTransactionNanos < IDLE_NANOS) {
      return;
    }
    checkpointExclusively("TRUNCATE", 0);
  }

  public void awaitCheckpoint() {
    backgroundCheckpoint.join();
  }

  private void checkpointOnOwnConnection() {
    try (Database ownDatabase = Database.open(database.getFile(), clock)) {
      ownDatabase.checkpointWal();
    }
  }

  /** A failed checkpoint loses nothing: the WAL keeps the pages. */
  private static void runCheckpoint(Runnable checkpoint) {
    try {
      checkpoint.run();
    } catch (StorageException e) {
      LOGGER.warn("checkpoint failed: {}", e.getMessage());
    }
  }

  private WalState readWalState() {
    return database
        .queryFirst(
            "PRAGMA wal_checkpoint(NOOP)",
            row -> new WalState(row.getLong(1), row.getLong(1) - row.getLong(2)))
        .orElseThrow();
  }
}
