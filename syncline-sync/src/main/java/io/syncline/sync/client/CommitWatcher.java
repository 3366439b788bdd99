package io.syncline.sync.client;

import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.FileWatch;
import io.syncline.sync.runtime.Futures;
import java.nio.file.Path;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects local commits by polling the outbox. Where the operating system announces file writes, it
 * polls often only after one, because a commit becomes visible an fsync later. A commit that was
 * not announced restores the fixed polling period.
 */
final class CommitWatcher {
  private static final long UNKNOWN_SEQUENCE = -1;

  private static final Logger LOGGER = LoggerFactory.getLogger(CommitWatcher.class);
  private static final long IDLE_POLL_MILLIS = 500;
  private static final long MIN_EVENT_INTERVAL_MILLIS = 10;

  private final Environment environment;
  private final long pollMillis;
  private final Supplier<CompletableFuture<Long>> sequenceReader;
  private final Runnable commitListener;
  private final Optional<FileWatch> watch;
  private EventLoop.Timer timer;
  private long lastSequence = UNKNOWN_SEQUENCE;
  private long writeNanos;
  private boolean isWriteAnnounced;
  private boolean areCommitsAnnounced;
  private boolean isPolling;
  private boolean isClosed;

  /** {@code sequenceReader} returns the outbox's last sequence number. */
  CommitWatcher(
      Environment environment,
      Path directory,
      long pollMillis,
      Supplier<CompletableFuture<Long>> sequenceReader,
      Runnable commitListener) {
    this.environment = environment;
    this.pollMillis = pollMillis;
    this.sequenceReader = sequenceReader;
    this.commitListener = commitListener;
    watch = environment.watchFiles(directory, this::handleWrite);
    areCommitsAnnounced = watch.isPresent();
    writeNanos = environment.getClock().getMonotonicNanos();
    timer = environment.getEventLoop().schedule(pollMillis, this::pollOutbox);
  }

  void close() {
    isClosed = true;
    timer.cancel();
    watch.ifPresent(FileWatch::close);
  }

  private void handleWrite() {
    isWriteAnnounced = true;
    pollOutbox();
  }

  private void pollOutbox() {
    if (isPolling || isClosed) {
      return;
    }
    isPolling = true;
    timer.cancel();
    if (!isWriteAnnounced && getIdleMillis() >= MIN_EVENT_INTERVAL_MILLIS) {
      watch.ifPresent(FileWatch::awaitNextWrite);
    }
    Futures.handleOutcome(
        sequenceReader.get().exceptionally(failure -> lastSequence),
        this::finishPoll,
        failure -> LOGGER.error("cannot handle a local commit", failure));
  }

  private void finishPoll(long sequence) {
    isPolling = false;
    if (isClosed) {
      return;
    }
    writeNanos = isWriteAnnounced ? environment.getClock().getMonotonicNanos() : writeNanos;
    isWriteAnnounced = false;
    long idleMillis = getIdleMillis();
    boolean hasCommit = sequence != lastSequence && lastSequence != UNKNOWN_SEQUENCE;
    if (hasCommit) {
      areCommitsAnnounced = watch.isPresent() && idleMillis < 2 * IDLE_POLL_MILLIS;
    }
    lastSequence = sequence;
    long delayMillis = areCommitsAnnounced ? computeBackoffMillis(idleMillis) : pollMillis;
    timer = environment.getEventLoop().schedule(delayMillis, this::pollOutbox);
    if (hasCommit) {
      commitListener.run();
    }
  }

  /** Polls at least as often as the fixed period for the duration of a usual fsync. */
  private long computeBackoffMillis(long idleMillis) {
    return idleMillis < 4 * pollMillis
        ? 1 + idleMillis / 4
        : Math.min(IDLE_POLL_MILLIS, idleMillis);
  }

  private long getIdleMillis() {
    return TimeUnit.NANOSECONDS.toMillis(environment.getClock().getMonotonicNanos() - writeNanos);
  }
}
