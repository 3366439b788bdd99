package io.syncline.sync.protocol;

import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.log.CorruptRangeException;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.StreamHead;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.Worker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's access to its stream log: group commit for writes, a few concurrent readers, and the
 * committed heads. A write's future completes, and the heads move, only after the fsync.
 */
public final class LogService {
  private static final Logger LOGGER = LoggerFactory.getLogger(LogService.class);

  /** Bounds the heap of the received ranges that are decoded and not yet stored. */
  private static final long MAX_ADMITTED_BYTES = 8 << 20;

  /** Bounds the number of admitted groups, whose completions can nest. */
  private static final long MIN_ADMISSION_BYTES = MAX_ADMITTED_BYTES / 128;

  private static final Listener NO_LISTENER = new Listener() {};

  private final StorageWorker<StreamLog> writer;
  private final List<StorageWorker<StreamLog>> readers = new ArrayList<>();
  private final Deque<Worker> verifiers = new ArrayDeque<>();
  private final WorkLimiter rangeLimiter = new WorkLimiter(MAX_ADMITTED_BYTES);
  private final Deque<CompletableFuture<?>> unstoredRanges = new ArrayDeque<>();

  /** With hundreds of backlogs to send, keeps the readers free for handshakes and live edits. */
  private final WorkLimiter backlogLimiter;

  private Listener listener = NO_LISTENER;
  private final VersionVector heads = new VersionVector();
  private List<Write<?>> queuedWrites = new ArrayList<>();
  private boolean isCommitting;
  private @Nullable String problem;

  /** Observes the heads. */
  public interface Listener {
    /** Called with the entries that became durable. */
    default void onAdvance(List<Interval> intervals) {}

    /** Called when a head has moved back, which invalidates what peers know about this site. */
    default void onRewind() {}
  }

  LogService(Environment environment, Supplier<StreamLog> opener, int readerCount) {
    backlogLimiter = new WorkLimiter(readerCount);
    writer = new StorageWorker<>(environment.createWorker("log-writer"), opener, StreamLog::close);
    for (int index = 0; index < readerCount; index++) {
      verifiers.add(environment.createWorker("log-verifier"));
      readers.add(
          new StorageWorker<>(environment.createWorker("log-reader"), opener, StreamLog::close));
    }
  }

  public void setListener(Listener newListener) {
    listener = newListener;
  }

  /** Returns the live heads, which the caller must not modify or pass to a worker. */
  public VersionVector getHeads() {
    return heads;
  }

  /** Returns why a write failed, until a range has been appended since; otherwise null. */
  public @Nullable String getProblem() {
    return problem;
  }

  /**
   * Runs {@code task} in the next group's transaction. If it throws, only its own changes are
   * rolled back, unless the cause is the storage itself.
   */
  public <T> CompletableFuture<T> submitWrite(Function<StreamLog, T> task) {
    Write<T> write = new Write<>(task);
    queuedWrites.add(write);
    commitNextGroup();
    return write.future;
  }

  /** Like {@link #submitWrite}, for a task without a result. */
  public CompletableFuture<Boolean> submitUpdate(Consumer<StreamLog> task) {
    return submitWrite(
        log -> {
          task.accept(log);
          return true;
        });
  }

  /** Completes after the queued writes and received ranges, with the heads as the file has them. */
  public CompletableFuture<Boolean> awaitWrites() {
    return CompletableFuture.allOf(unstoredRanges.toArray(CompletableFuture<?>[]::new))
        .handle((unused, failure) -> true)
        .thenCompose(unused -> submitUpdate(log -> {}));
  }

  /**
   * Starts {@code work}, which decodes and stores ranges, when {@code byteCount} bytes are free.
   */
  <T> CompletableFuture<T> admitRanges(long byteCount, Supplier<CompletableFuture<T>> work) {
    CompletableFuture<T> stored =
        rangeLimiter.submitTask(Math.max(MIN_ADMISSION_BYTES, byteCount), work);
    unstoredRanges.add(stored);
    return stored.whenComplete(
        (result, failure) -> {
          while (!unstoredRanges.isEmpty() && unstoredRanges.getFirst().isDone()) {
            var unused = unstoredRanges.removeFirst();
          }
        });
  }

  /** Runs {@code task}, which needs no connection, on the next verifier. */
  <T> CompletableFuture<T> submitVerification(Supplier<T> task) {
    verifiers.add(verifiers.remove());
    return verifiers.getLast().submit(task);
  }

  /** Runs {@code task} on the least busy reader. */
  public <T> CompletableFuture<T> submitRead(Function<StreamLog, T> task) {
    return Collections.min(readers, Comparator.comparingInt(StorageWorker::getQueuedTaskCount))
        .submit(task)
        .whenComplete((result, failure) -> repairIfCorrupt(failure));
  }

  /** Like {@link #submitRead}, for one of many steps of a backlog. Other reads go first. */
  <T> CompletableFuture<T> readBacklog(Function<StreamLog, T> task) {
    return backlogLimiter.submitTask(1, () -> submitRead(task));
  }

  /** Truncates in steps, between which other writes commit. Returns whether it deleted a range. */
  public CompletableFuture<Boolean> truncateStreams(VersionVector limit, long ageMillis) {
    return submitWrite(log -> log.getTruncator().truncateStreams(limit, ageMillis))
        .thenCompose(
            deletedCount ->
                deletedCount > 0
                    ? truncateStreams(limit, ageMillis).thenApply(unused -> true)
                    : writer
                        .execute(log -> log.getTruncator().reclaimSpace())
                        .thenApply(unused -> false));
  }

  /** If {@code failure} is a damaged record, rewinds its stream so that it is fetched again. */
  void repairIfCorrupt(@Nullable Throwable failure) {
    if (failure != null && Futures.unwrapFailure(failure) instanceof CorruptRangeException damage) {
      LOGGER.error("{}", damage.getMessage());
      Futures.handleOutcome(
          submitUpdate(log -> log.isolateDamage(damage)),
          unused -> {},
          repairFailure -> LOGGER.error("cannot repair log.db: {}", repairFailure.getMessage()));
    }
  }

  CompletableFuture<Void> close() {
    return CompletableFuture.allOf(
        Stream.concat(readers.stream(), Stream.of(writer))
            .map(StorageWorker::close)
            .toArray(CompletableFuture<?>[]::new));
  }

  private void commitNextGroup() {
    if (isCommitting || queuedWrites.isEmpty()) {
      return;
    }
    List<Write<?>> group = queuedWrites;
    queuedWrites = new ArrayList<>();
    isCommitting = true;
    Futures.handleOutcome(
        writer.submit(log -> commitGroup(log, group)),
        changedHeads -> {
          applyHeads(changedHeads);
          group.forEach(Write::complete);
          finishGroup();
        },
        failure -> {
          problem = failure.getMessage();
          group.forEach(write -> write.future.completeExceptionally(failure));
          finishGroup();
        });
  }

  private static StreamLog.HeadChanges commitGroup(StreamLog log, List<Write<?>> group) {
    if (group.size() == 1) {
      group.get(0).run(log); // A savepoint would copy each changed page to a temporary file.
    } else {
      log.callInTransaction(
          () -> {
            group.forEach(write -> write.run(log));
            return true;
          });
    }
    return log.readChangedHeads();
  }

  private void finishGroup() {
    isCommitting = false;
    commitNextGroup();
  }

  private void applyHeads(StreamLog.HeadChanges changes) {
    VersionVector allHeads = changes.allHeads();
    if (allHeads != null && heads.isEmpty() && listener.equals(NO_LISTENER)) {
      heads.replaceWith(allHeads);
      return;
    }

    List<Interval> advances = new ArrayList<>();
    boolean hasRewound = false;
    for (StreamHead head : allHeads != null ? heads.listChanges(allHeads) : changes.ownChanges()) {
      Interval change =
          new Interval(head.streamId(), heads.getOffset(head.streamId()), head.offset());
      heads.setHead(head);

      hasRewound |= change.endOffset() < change.startOffset();
      if (!change.isEmpty()) {
        advances.add(change);
      }
    }
    heads.createCheckpointsIfDue();

    if (hasRewound) {
      listener.onRewind();
    }
    if (!advances.isEmpty()) {
      problem = null; // A smaller write can succeed on a full disk.
      listener.onAdvance(advances);
    }
  }

  private static final class Write<T> {
    final CompletableFuture<T> future = new CompletableFuture<>();
    final Function<StreamLog, T> task;
    @Nullable T result;
    @Nullable RuntimeException failure;

    Write(Function<StreamLog, T> task) {
      this.task = task;
    }

    void run(StreamLog log) {
      try {
        result = log.callInTransaction(() -> task.apply(log));
      } catch (StorageException e) {
        throw e; // SQLite may have rolled back the whole group.
      } catch (RuntimeException e) {
        failure = e;
      }
    }

    void complete() {
      if (failure != null) {
        future.completeExceptionally(failure);
      } else {
        future.complete(result);
      }
    }
  }
}
