package io.syncline.pages.wal;

import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.file.WalInspector;
import io.syncline.pages.file.WalPosition;
import io.syncline.pages.sqlite.Database;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checkpoints, limits and trims the WAL of one replica, so that no application's commit has to.
 * Confined to the replica's thread, apart from its own checkpoint task.
 */
public final class WalManager implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(WalManager.class);

  /**
   * A checkpoint takes four fsyncs, so it covers several of a connected site's merges. An
   * application's commit may copy up to this many frames itself.
   */
  private static final int MIN_CHECKPOINT_FRAME_COUNT = 4_000;

  /** One fsync of more copied pages would delay an application's. */
  private static final int MIN_LARGE_FRAME_COUNT = 16_384;

  /**
   * Between these bounds, the WAL may grow to twice the size of the database, so that a merge of a
   * long backlog can overlap the checkpoint of the previous one. It takes at most a third of the
   * available disk space.
   */
  private static final long MIN_LIMIT_FRAME_COUNT = 65_536;

  /** Every page read searches one hash table per 4,096 frames. */
  private static final long MAX_LIMIT_FRAME_COUNT = 1_000_000;

  /** An application's blocking checkpoint holds the write lock while it waits for the barrier. */
  private static final long BARRIER_TIMEOUT_MILLIS = 100;

  /** Half of the time that a frame takes to plan and write. */
  private static final long READER_TIMEOUT_NANOS_PER_FRAME = 2_500;

  private static final long MIN_READER_POLL_NANOS = 2_000_000;
  private static final long MAX_READER_POLL_NANOS = 128_000_000;

  /** Exceeds the time for which a snapshot or a backup of several gigabytes reads. */
  private static final long BOUNDED_READER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** One probe can also meet an application's short automatic checkpoint. */
  private static final int BLOCKED_PROBE_COUNT = 2;

  private static final long CHECKPOINT_RETRY_NANOS = 5_000_000;
  private static final long CHECKPOINT_LOCK_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** How long a checkpoint that a reader has stopped keeps its lock before it tries again. */
  private static final long BLOCKED_RETRY_NANOS = 250_000_000;

  private static final long IDLE_POLL_MILLIS = 50;
  private static final long MAX_DELAY_MILLIS = 10_000;

  /** Exceeds the time in which a merge schedules and decodes its batches. */
  private static final long POSTPONEMENT_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Path file;
  private final WalGuard guard;
  private final WalInspector inspector;
  private final CheckpointBarrier barrier;
  private final WritePause writePause;
  private final Executor executor;
  private @Nullable FutureTask<Boolean> checkpoint;
  private volatile boolean isCopying;
  private volatile boolean isHolding;

  /**
   * Set while an older reader keeps many frames before the barrier from being copied. A barrier
   * cannot move back, so only the checkpoint lock then keeps an application from copying them once
   * that reader has ended.
   */
  private volatile boolean isBlockedByReader;

  private long checkpointDelayMillis;

  /** Ends the delay of the pending checkpoint. */
  private CountDownLatch delayEnd = new CountDownLatch(0);

  private volatile boolean hasWritten;
  private volatile long postponedUntilNanos = Clock.SYSTEM.getMonotonicNanos();

  /** The open transactions and unfinished checkpoints. Guarded by {@link #barrier}. */
  private int barrierUserCount;

  private boolean isSnapshotPinned;
  private long dataVersion;
  private long pageSize;
  private WalBound bound = WalBound.NONE;

  /** Set until the next restart, so that one reader delays the merges only once. */
  private boolean hasReaderTimedOut;

  /** Runs checkpoints on {@code executor}, or on the thread that must wait for one. */
  public WalManager(Path file, Executor executor) {
    this.file = file;
    this.executor = executor;
    guard = new WalGuard(file);
    inspector = guard.getInspector();
    barrier = new CheckpointBarrier(file);
    writePause = new WritePause(file);
  }

  /**
   * Makes each checkpoint wait until the replica has not written for {@code delayMillis}, so that
   * it slows no following merge and copies their shared pages once.
   */
  public void setCheckpointDelay(long delayMillis) {
    checkpointDelayMillis = delayMillis;
  }

  /** Makes the replica count as busy for a delayed checkpoint, because a large merge follows. */
  public void postponeCheckpoint() {
    postponedUntilNanos = Clock.SYSTEM.getMonotonicNanos() + POSTPONEMENT_NANOS;
  }

  public void setBound(WalBound newBound) {
    bound = newBound;
  }

  public WalBound getBound() {
    return bound;
  }

  public WalInspector getInspector() {
    return inspector;
  }

  public WritePause getWritePause() {
    return writePause;
  }

  void beginTransaction(Database database) {
    retainBarrier();
    try {
      guard.beginTransaction(database, () -> acquireWriteLock(database), this::prepareTruncation);
    } catch (RuntimeException | Error e) {
      releaseBarrier();
      throw e;
    }
    try {
      barrier.setBarrier();
      pageSize = pageSize > 0 ? pageSize : database.queryLong("PRAGMA page_size");
      dataVersion = database.queryLong("PRAGMA data_version");
    } catch (RuntimeException | Error e) {
      database.executeScript("ROLLBACK");
      releaseBarrier();
      throw e;
    }
  }

  private void prepareTruncation() {
    if (isSnapshotPinned) {
      throw new PageWriteAbortedException("a client has committed an invalid WAL checksum");
    }
    barrier.clearBarrier();
  }

  /**
   * Runs {@code work}, which begins transactions while it holds a snapshot. They cannot empty an
   * invalid WAL, and throw {@link PageWriteAbortedException} instead.
   */
  public void runWithPinnedSnapshot(Runnable work) {
    isSnapshotPinned = true;
    try {
      work.run();
    } finally {
      isSnapshotPinned = false;
    }
  }

  private void acquireWriteLock(Database database) {
    long timeoutMillis = WriteLockPoller.readBusyTimeoutMillis(database);
    writePause.releaseLock();
    long waitedMillis = tryBeginBehindBarrier(database, timeoutMillis);
    if (waitedMillis >= 0) {
      if (!isCopying && waitedMillis < timeoutMillis) {
        barrier.clearBarrier();
      }
      // A running checkpoint clears the barrier when it ends, unless this transaction retains it.
      releaseBarrier();
      try {
        if (isSnapshotPinned) {
          WriteLockPoller.beginWithPinnedSnapshot(database);
        } else {
          WriteLockPoller.beginTransaction(database, timeoutMillis - waitedMillis);
        }
      } finally {
        retainBarrier();
      }
    }
  }

  /**
   * Begins a write transaction and returns -1, or returns the milliseconds after which the barrier
   * must give way. Before many frames, it does so only for an application's blocking checkpoint.
   */
  private long tryBeginBehindBarrier(Database database, long timeoutMillis) {
    long waitedMillis = 0;
    for (int blockedCount = 0; blockedCount < BLOCKED_PROBE_COUNT; ) {
      long attemptMillis = Math.min(timeoutMillis - waitedMillis, BARRIER_TIMEOUT_MILLIS);
      if (WriteLockPoller.tryBeginTransaction(database, attemptMillis)) {
        return -1;
      }
      waitedMillis += attemptMillis;
      if (waitedMillis >= WriteLockPoller.applyWaitLimit(timeoutMillis) || !isCheckpointLarge()) {
        break;
      }
      try (CheckpointConnection probe = new CheckpointConnection(file)) {
        blockedCount = probe.runPassiveCheckpoint() ? 0 : blockedCount + 1;
      }
    }
    return waitedMillis;
  }

  private boolean isCheckpointLarge() {
    return inspector.readPosition().getPendingFrameCount() >= MIN_LARGE_FRAME_COUNT;
  }

  void endTransaction(Database database) {
    writePause.acquireLock();
    try {
      int frameCount = inspector.readPosition().frameCount();
      if (database.queryLong("PRAGMA data_version") == dataVersion) {
        inspector.trustFrames(frameCount); // No other connection has committed since the BEGIN.
      }
    } catch (SynclineException e) {
      LOGGER.debug("cannot read the WAL of {}", file, e); // The next transaction reports it.
    } finally {
      finishWrites();
    }
  }

  /**
   * Runs {@code work}, which starts with a transaction and may then append frames by other means.
   * One checkpoint follows all of its commits.
   */
  public <T> T callBeforeCheckpoint(Supplier<T> work) {
    retainBarrier();
    try (BackgroundFsync unused = new BackgroundFsync(this::syncWal)) {
      return work.get();
    } finally {
      finishWrites();
    }
  }

  /** SQLite holds no lock on the WAL that closing the channel could release. */
  private void syncWal() {
    try (FileChannel channel =
        FileChannel.open(Path.of(file.toRealPath() + "-wal"), StandardOpenOption.WRITE)) {
      channel.force(false);
    } catch (IOException e) {
      throw new SynclineException("cannot fsync the WAL of " + file + ": " + e, e);
    }
  }

  private void finishWrites() {
    hasWritten = true;
    try {
      finishCheckpointLater();
    } finally {
      releaseBarrier();
    }
  }

  private void finishCheckpointLater() {
    try {
      if (!isCheckpointPending() && isCheckpointDue()) {
        executor.execute(createCheckpoint(checkpointDelayMillis, 0));
      }
    } catch (SynclineException | RejectedExecutionException e) {
      LOGGER.debug("cannot start a checkpoint of {}", file, e);
    }
  }

  /**
   * Completes a checkpoint if {@code expectedFrameCount} more frames would exceed the WAL's limit,
   * so that the next transaction restarts it. It waits for readers for a time proportional to
   * {@code expectedFrameCount}, or for a minute at the {@link WalBound}, without a lock.
   */
  public void limitSize(long expectedFrameCount) {
    WalPosition position = inspector.readPosition();
    long timeoutNanos = expectedFrameCount * READER_TIMEOUT_NANOS_PER_FRAME;
    hasReaderTimedOut &= position.frameCount() > bound.getReserveFrameCount();
    if (bound.isRestartDue(
        position.frameCount(), Math.min(expectedFrameCount, position.pageCount()))) {
      hasReaderTimedOut =
          !awaitRestart(hasReaderTimedOut ? timeoutNanos : BOUNDED_READER_TIMEOUT_NANOS);
    } else if (position.frameCount() > MIN_LIMIT_FRAME_COUNT
        && position.frameCount() + Math.min(expectedFrameCount, position.pageCount())
            > computeMaxFrameCount(position)) {
      awaitRestart(timeoutNanos);
    }
  }

  /** Returns false if a reader still uses the WAL after {@code timeoutNanos} of pauses. */
  private boolean awaitRestart(long timeoutNanos) {
    long remainingNanos = timeoutNanos;
    for (long pauseNanos = MIN_READER_POLL_NANOS;
        !tryPrepareRestart();
        pauseNanos = Math.min(2 * pauseNanos, MAX_READER_POLL_NANOS)) {
      remainingNanos -= pauseNanos;
      if (remainingNanos < 0) {
        finishCheckpointLater();
        return false;
      } else if (isBlockedByReader) {
        createCheckpoint(0, pauseNanos).run();
      } else {
        LockSupport.parkNanos(pauseNanos);
      }
    }
    return true;
  }

  /**
   * Releases the file space that merges reuse. A restart truncates the WAL under the write lock, so
   * each one removes a bounded part.
   */
  void trimFile(Database database) {
    File walFile = database.getWalFile().toFile();
    long size = walFile.length();
    for (long previousSize = Long.MAX_VALUE;
        size > Database.MAX_IDLE_WAL_BYTES && size < previousSize && !isCheckpointPending();
        size = walFile.length()) {
      previousSize = size;
      completeCheckpoint();
      database.executeScript("PRAGMA journal_size_limit = " + (size - Database.MAX_IDLE_WAL_BYTES));
      try {
        database.runWithoutFsync(() -> database.runInTransaction(() -> {}));
      } finally {
        database.executeScript("PRAGMA journal_size_limit = -1");
      }
    }
  }

  private long computeMaxFrameCount(WalPosition position) {
    long availableBytes = new File(file + "-wal").length() + file.toFile().getUsableSpace();
    return Math.min(
        Math.min(MAX_LIMIT_FRAME_COUNT, 2L * position.pageCount()),
        availableBytes / 3 / Math.max(1, pageSize));
  }

  /** Returns whether every frame is copied and no reader uses the WAL. */
  private boolean tryPrepareRestart() {
    completeCheckpoint();
    if (inspector.readPosition().frameCount()
        <= Math.min(MIN_LIMIT_FRAME_COUNT, bound.getReserveFrameCount())) {
      return true; // An application's commit has restarted it.
    } else if (inspector.readPosition().getPendingFrameCount() > 0) {
      return false;
    }
    try (CheckpointConnection connection = new CheckpointConnection(file)) {
      return connection.tryRestartCheckpoint();
    }
  }

  private void completeCheckpoint() {
    awaitCheckpoint();
    if (inspector.readPosition().getPendingFrameCount() > 0) {
      createCheckpoint(0, 0).run();
    }
  }

  private boolean isCheckpointPending() {
    return checkpoint != null && !checkpoint.isDone();
  }

  private boolean isCheckpointDue() {
    return inspector.readPosition().getPendingFrameCount() >= MIN_CHECKPOINT_FRAME_COUNT;
  }

  /** The checkpoint first keeps its lock for {@code holdNanos}. */
  private Runnable createCheckpoint(long delayMillis, long holdNanos) {
    CountDownLatch latch = new CountDownLatch(delayMillis > 0 ? 1 : 0);
    delayEnd = latch;
    retainBarrier();
    checkpoint = new FutureTask<>(() -> runCheckpoints(latch, delayMillis, holdNanos), true);
    return checkpoint;
  }

  /** Runs the checkpoint on this thread if the executor has not started it. */
  private void awaitCheckpoint() {
    if (checkpoint != null) {
      delayEnd.countDown();
      checkpoint.run();
      try {
        checkpoint.get();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      } catch (ExecutionException e) {
        throw new SynclineException("the checkpoint of " + file + " failed: " + e.getCause(), e);
      }
    }
  }

  /**
   * Until {@code latch} opens, it also outlasts a reader that blocks it. A failed checkpoint loses
   * nothing: the WAL keeps the pages.
   */
  private void runCheckpoints(CountDownLatch latch, long delayMillis, long holdNanos) {
    try (CheckpointConnection connection = new CheckpointConnection(file);
        Database lockHolder = Database.openWithoutSchema(file, Clock.SYSTEM)) {
      awaitIdleReplica(latch, isBlockedByReader ? 0 : delayMillis);
      Runnable hold = () -> LockSupport.parkNanos(holdNanos);
      while (true) {
        boolean hasProgress = copyFrames(connection, lockHolder, hold);
        isBlockedByReader = !hasProgress && isCheckpointLarge();
        if (hasProgress && isCheckpointDue()) {
          hold = () -> {};
        } else if (isBlockedByReader
            && latch.getCount() > 0
            && !Thread.currentThread().isInterrupted()) {
          hold = () -> awaitRetry(latch);
        } else {
          break;
        }
      }
    } catch (SynclineException e) {
      LOGGER.warn("checkpoint failed: {}", e.getMessage());
    } finally {
      releaseBarrier();
    }
  }

  private static void awaitRetry(CountDownLatch latch) {
    try {
      var unused = latch.await(BLOCKED_RETRY_NANOS, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void awaitIdleReplica(CountDownLatch latch, long delayMillis) {
    long idleMillis = 0;
    try {
      for (long waitedMillis = 0;
          idleMillis < delayMillis
              && waitedMillis < MAX_DELAY_MILLIS
              && !latch.await(IDLE_POLL_MILLIS, TimeUnit.MILLISECONDS);
          waitedMillis += IDLE_POLL_MILLIS) {
        boolean isActive = hasWritten;
        hasWritten = false;
        if (isActive && isCheckpointLarge()) {
          syncWal(); // An application's commit would otherwise flush these frames.
        }
        isActive |= Clock.SYSTEM.getMonotonicNanos() - postponedUntilNanos < 0;
        synchronized (barrier) {
          idleMillis = isActive || barrierUserCount > 1 ? 0 : idleMillis + IDLE_POLL_MILLIS;
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * Moves the barrier under the checkpoint lock, so that no application can copy these frames. It
   * runs {@code hold} under that lock, before it copies.
   */
  private boolean copyFrames(CheckpointConnection connection, Database lockHolder, Runnable hold) {
    int previousCount = inspector.readPosition().backfillCount();
    try (BackgroundFsync unused =
        isCheckpointLarge() ? new BackgroundFsync(this::syncCopiedPages) : null) {
      if (!tryCheckpointUnderLock(connection, lockHolder, hold)) {
        isCopying = true;
        barrier.advanceBarrier();
        connection.runPassiveCheckpoint();
      }
      WalPosition position = inspector.readPosition();
      int copiedCount = position.backfillCount() - previousCount;
      if (copiedCount >= MIN_CHECKPOINT_FRAME_COUNT && position.getPendingFrameCount() > 0) {
        inspector
            .syncDatabaseFile(); // SQLite leaves this fsync to the checkpoint of the last frame.
      }
      return copiedCount > 0;
    } finally {
      isCopying = false;
    }
  }

  private void syncCopiedPages() {
    if (!isHolding) {
      inspector.syncDatabaseFile();
    }
  }

  /** Returns false if an application keeps the write lock or the checkpoint lock. */
  private boolean tryCheckpointUnderLock(
      CheckpointConnection connection, Database lockHolder, Runnable hold) {
    long timeoutMillis = isCheckpointLarge() ? MAX_DELAY_MILLIS : BARRIER_TIMEOUT_MILLIS;
    long remainingNanos = isCheckpointLarge() ? CHECKPOINT_LOCK_TIMEOUT_NANOS : 0;
    while (tryBeginBehindBarrier(lockHolder, timeoutMillis) < 0) {
      isCopying = true;
      if (connection.tryCheckpointAfter(
          () -> {
            barrier.advanceBarrier();
            lockHolder.executeScript("ROLLBACK");
            isHolding = true;
            hold.run();
            isHolding = false;
          })) {
        return true;
      }
      isCopying = false;
      lockHolder.executeScript("ROLLBACK");
      remainingNanos -= CHECKPOINT_RETRY_NANOS;
      if (remainingNanos < 0) {
        break;
      }
      LockSupport.parkNanos(CHECKPOINT_RETRY_NANOS);
    }
    return false;
  }

  private void retainBarrier() {
    synchronized (barrier) {
      barrierUserCount++;
    }
  }

  private void releaseBarrier() {
    synchronized (barrier) {
      if (--barrierUserCount == 0) {
        barrier.clearBarrier();
      }
    }
  }

  /** Waits for a pending checkpoint. */
  @Override
  public void close() {
    try (guard;
        barrier) {
      writePause.stopPause();
      awaitCheckpoint();
    }
  }
}
