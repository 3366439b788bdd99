package io.syncline.storage.merge;

import io.syncline.core.Clock;
import io.syncline.core.Text;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.StorageException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies the WAL into the database after merges, so that no application's commit has to.
 *
 * <p>Without an application, a short series of merges shares one checkpoint, which writes a page
 * that several of them changed once. Its fsync would stall an application's for seconds. So while
 * one writes, each merge is copied during the next, when the application cannot commit anyway.
 */
public final class Checkpointer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Checkpointer.class);
  private static final long MIN_FRAME_COUNT = 1_000;
  private static final long MIN_BACKGROUND_FRAME_COUNT = 4_000;
  private static final long MIN_DEFERRING_EDIT_COUNT = 1_000;

  /** More is copied during the next merge, which shortens the wait at the WAL's restart. */
  private static final long MAX_DEFERRED_FRAME_COUNT = 100_000;

  /** Between these bounds, the WAL may grow to the size of the database. */
  private static final long MIN_LIMIT_FRAME_COUNT = 65_536;

  /** Every page read searches one hash table per 4,096 frames. */
  private static final long MAX_LIMIT_FRAME_COUNT = 360_000;

  private static final int EDITS_PER_FRAME = 2;
  private static final int MAX_ATTEMPT_COUNT = 500;
  private static final long RETRY_NANOS = 10_000_000;
  private static final int READER_TIMEOUT_MILLIS = 500;
  private static final long IDLE_NANOS = 500_000_000;

  private final Database database;
  private final Clock clock;
  private final WriterHandoff handoff;
  private long lastTransactionNanos;
  private @Nullable DeferredCheckpoint deferredCheckpoint;

  /** Takes over the automatic checkpoints of {@code database}. */
  public Checkpointer(Database database, Clock clock, WriterHandoff handoff) {
    database.executeScript("PRAGMA wal_autocheckpoint = 0");
    this.database = database;
    this.clock = clock;
    this.handoff = handoff;
    lastTransactionNanos = clock.getMonotonicNanos() - IDLE_NANOS;
  }

  private record WalState(long frameCount, long pendingFrameCount) {}

  /** Runs {@code merge} with room in the WAL, after the waiting writers. */
  <T> T callMerge(long editCount, Supplier<T> merge) {
    return editCount < MIN_DEFERRING_EDIT_COUNT || isDatabaseSmall()
        ? handoff.callAfterWriters(merge)
        : callLargeTransaction(editCount / EDITS_PER_FRAME, merge);
  }

  /** Runs {@code migration} after the waiting writers. A following merge shares its checkpoint. */
  public <T> T callMigration(Supplier<T> migration) {
    if (!isDatabaseSmall()) {
      return callLargeTransaction(0, migration);
    }
    T result = handoff.callAfterWriters(migration);
    scheduleCheckpoint();
    return result;
  }

  /** Its checkpoint costs less than a thread, whose timing a simulation could not repeat. */
  private boolean isDatabaseSmall() {
    return database.queryLong("PRAGMA page_count") < MIN_FRAME_COUNT;
  }

  private <T> T callLargeTransaction(long expectedFrameCount, Supplier<T> transaction) {
    limitWalSize(expectedFrameCount);
    DeferredCheckpoint checkpoint = postponeCheckpoint();
    try {
      return handoff.callAfterWriters(
          () -> isCopyDue() ? checkpoint.callWhileCopying(transaction) : transaction.get());
    } finally {
      lastTransactionNanos = clock.getMonotonicNanos();
      checkpoint.startDelay();
    }
  }

  private boolean isCopyDue() {
    return handoff.getActivity().isActive()
        || readWalState().pendingFrameCount() > MAX_DEFERRED_FRAME_COUNT;
  }

  private DeferredCheckpoint postponeCheckpoint() {
    if (deferredCheckpoint == null || !deferredCheckpoint.tryPostpone()) {
      awaitCheckpoint();
      deferredCheckpoint = DeferredCheckpoint.startPostponed(database.getFile());
    }
    return deferredCheckpoint;
  }

  /** Call before a transaction. */
  void limitWalSize() {
    limitWalSize(0);
  }

  /**
   * SQLite restarts the WAL only if all of it was checkpointed and no reader uses it, which never
   * happens by itself while an application is active.
   */
  private void limitWalSize(long expectedFrameCount) {
    long frameCount = readWalState().frameCount();
    if (frameCount <= MIN_LIMIT_FRAME_COUNT
        || frameCount + expectedFrameCount
            <= Math.min(MAX_LIMIT_FRAME_COUNT, database.queryLong("PRAGMA page_count"))) {
      return;
    }
    awaitCheckpoint();
    // A passive checkpoint copies without the write lock. It fails while another one runs.
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT && !database.checkpointWal(); attempt++) {
      LockSupport.parkNanos(RETRY_NANOS);
    }
    checkpointExclusively("RESTART", READER_TIMEOUT_MILLIS);
    handoff.awaitNextCommit();
  }

  /** Holds the write lock, and waits at most {@code timeoutMillis} for each other connection. */
  private void checkpointExclusively(String mode, int timeoutMillis) {
    database.executeScript("PRAGMA busy_timeout = " + timeoutMillis);
    try {
      runCheckpoint(() -> database.executeScript(Text.format("PRAGMA wal_checkpoint(%s)", mode)));
    } finally {
      database.executeScript("PRAGMA busy_timeout = " + Database.BUSY_TIMEOUT_MILLIS);
    }
  }

  /** Call after a transaction. A large checkpoint runs on its own thread. */
  public void scheduleCheckpoint() {
    lastTransactionNanos = clock.getMonotonicNanos();
    long pendingFrameCount = isCheckpointPending() ? 0 : readWalState().pendingFrameCount();
    if (pendingFrameCount >= MIN_BACKGROUND_FRAME_COUNT) {
      deferredCheckpoint = DeferredCheckpoint.startNow(database.getFile());
    } else if (pendingFrameCount >= MIN_FRAME_COUNT) {
      runCheckpoint(database::checkpointWal);
    }
  }

  /**
   * Call while idle. Merges reuse the WAL's space, so only this releases it. It waits for nobody,
   * and holds the write lock while the file system frees the blocks.
   */
  public void trimWal() {
    if (database.getWalFile().toFile().length() <= Database.MAX_IDLE_WAL_BYTES
        || isCheckpointPending()
        || clock.getMonotonicNanos() - lastTransactionNanos < IDLE_NANOS
        || handoff.getActivity().isActive()) {
      return;
    }
    checkpointExclusively("TRUNCATE", 0);
  }

  /** Ends the delay of a pending checkpoint, unless an application's commit could race for it. */
  public void startDeferredCheckpoint() {
    if (deferredCheckpoint != null && !handoff.getActivity().isActive()) {
      deferredCheckpoint.start();
    }
  }

  @Override
  public void close() {
    awaitCheckpoint();
  }

  private boolean isCheckpointPending() {
    return deferredCheckpoint != null && !deferredCheckpoint.isDone();
  }

  private void awaitCheckpoint() {
    if (deferredCheckpoint != null && !deferredCheckpoint.isDone()) {
      try {
        if (handoff.getActivity().isActive()) {
          handoff.awaitWriters(); // A queued commit would race for the checkpoint and could win it.
        }
      } finally {
        deferredCheckpoint.finish();
      }
    }
  }

  /** A failed checkpoint loses nothing: the WAL keeps the pages. */
  static void runCheckpoint(Runnable checkpoint) {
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
