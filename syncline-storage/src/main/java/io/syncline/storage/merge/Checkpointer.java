package io.syncline.storage.merge;

import io.syncline.core.Clock;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.StorageException;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Copies the WAL into the database after merges, so that no application's commit has to. */
public final class Checkpointer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Checkpointer.class);
  private static final long MIN_FRAME_COUNT = 1_000;
  private static final long MIN_BACKGROUND_FRAME_COUNT = 4_000;
  private static final long MAX_FRAME_COUNT = 65_536;

  private final Database database;
  private final Clock clock;
  private CompletableFuture<Void> backgroundCheckpoint = CompletableFuture.completedFuture(null);

  /** Takes over the automatic checkpoints of {@code database}. */
  public Checkpointer(Database database, Clock clock) {
    database.executeScript("PRAGMA wal_autocheckpoint = 0");
    this.database = database;
    this.clock = clock;
  }

  private record WalState(long frameCount, long pendingFrameCount) {}

  /** Call before a transaction. SQLite restarts the WAL only if all of it was checkpointed. */
  void limitWalSize() {
    if (readWalState().frameCount() > MAX_FRAME_COUNT) {
      awaitCheckpoint();
      database.checkpointWal();
    }
  }

  /** Call after a transaction. A large checkpoint runs on its own thread. */
  public void scheduleCheckpoint() {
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
