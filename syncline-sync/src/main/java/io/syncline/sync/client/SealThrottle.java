package io.syncline.sync.client;

import io.syncline.core.time.Clock;
import io.syncline.sync.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Times a watching device's own writes to {@code data.db} around a plain client's commits. SQLite
 * fails a deferred transaction at once if another connection writes between its read and its write.
 *
 * <p>The least risky time is directly after a commit, so a seal normally starts then. A leaky
 * bucket detects bursts of commits, whose seal waits for their end or for {@link
 * #MAX_DELAY_MILLIS}.
 */
final class SealThrottle {
  private static final long MAX_DELAY_MILLIS = 1_800;
  private static final int SEALS_PER_BOOKKEEPING = 10;

  /** Each commit raises the bucket's level by 1, and it falls at this rate. */
  private static final double LEAK_PER_SECOND = 12;

  private static final double MAX_LEVEL = 4;
  private static final double BURST_START_LEVEL = 2.5;
  private static final double BURST_END_LEVEL = 0.5;

  /** A client that waits for each edit's delivery is delayed once in this many commits. */
  private static final int COMMITS_PER_USELESS_DELAY = 200;

  private final EventLoop eventLoop;
  private final Clock clock;
  private final Writer writer;
  private EventLoop.@Nullable Timer delayTimer;
  private double level;
  private long commitMillis;
  private long delayStartMillis;
  private int exemptCommitCount;
  private int sealCount;

  /** Whether the last delay collected a further commit, so that the next commit starts one too. */
  private boolean isBurstExpected;

  private boolean isActive;

  /** The writes that are timed. */
  interface Writer {
    void handleCommits();

    /** Stores receipts, the applied offsets of own batches and the status. */
    void runBookkeeping();
  }

  SealThrottle(EventLoop eventLoop, Clock clock, Writer writer) {
    this.eventLoop = eventLoop;
    this.clock = clock;
    this.writer = writer;
    commitMillis = getNowMillis() - MAX_DELAY_MILLIS;
  }

  /** Returns whether bookkeeping should wait for {@link Writer#runBookkeeping}. */
  boolean isApplicationActive() {
    return isActive && getNowMillis() - commitMillis < MAX_DELAY_MILLIS;
  }

  /** Call when the outbox has grown. */
  void recordCommit() {
    long gapMillis = getNowMillis() - commitMillis;
    commitMillis += gapMillis;
    level = Math.min(MAX_LEVEL, 1 + Math.max(0, level - gapMillis * LEAK_PER_SECOND / 1000));
    isActive = gapMillis < MAX_DELAY_MILLIS;
    exemptCommitCount = isActive ? Math.max(0, exemptCommitCount - 1) : 0;
    if (delayTimer != null) {
      delayTimer.cancel();
      isBurstExpected = true;
      delaySeal();
    } else if (isBurstExpected || (level > BURST_START_LEVEL && exemptCommitCount == 0)) {
      isBurstExpected = false;
      delayStartMillis = commitMillis;
      delaySeal();
    } else {
      sealEdits();
    }
  }

  private void delaySeal() {
    if (commitMillis - delayStartMillis >= MAX_DELAY_MILLIS) {
      sealEdits();
    } else {
      delayTimer =
          eventLoop.schedule(
              (long) ((level - BURST_END_LEVEL) / LEAK_PER_SECOND * 1000), this::endBurst);
    }
  }

  private void endBurst() {
    if (!isBurstExpected && level > BURST_START_LEVEL) {
      exemptCommitCount = COMMITS_PER_USELESS_DELAY;
    }
    sealEdits();
  }

  private void sealEdits() {
    delayTimer = null;
    writer.handleCommits();
    if (++sealCount % SEALS_PER_BOOKKEEPING == 0) {
      writer.runBookkeeping();
    }
  }

  private long getNowMillis() {
    return TimeUnit.NANOSECONDS.toMillis(clock.getMonotonicNanos());
  }
}
