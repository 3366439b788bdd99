package io.syncline.storage.merge;

import io.syncline.core.Clock;
import io.syncline.storage.sqlite.Database;

/**
 * Sizes merge transactions. Large ones write each page once and are fastest, but hold the write
 * lock; so they are large while no application writes, and short while one does.
 *
 * <p>The cost per edit halves from one million to five million edits per transaction. Only a server
 * uses that: a transaction cannot yield to a plain client, which would exceed its busy timeout. See
 * journal/merge-pacing.md.
 */
final class MergePacer {
  private static final long MAX_EDIT_COUNT = 5_000_000;
  private static final long MIN_EDIT_COUNT = 2_000;

  /** Stays below the 3 s busy timeout that some clients default to. */
  private static final long IDLE_TRANSACTION_MILLIS = 2_500;

  /** Far below {@link Database#BUSY_TIMEOUT_MILLIS}, because the rate is only an estimate. */
  private static final long SERVER_TRANSACTION_MILLIS = 40_000;

  /** Each second of a transaction beyond the idle one needs this many without a local write. */
  private static final long QUIET_TIME_FACTOR = 15;

  private static final long LIVE_REPLAY_TRANSACTION_MILLIS = 500;
  private static final long CONTENDED_TRANSACTION_MILLIS = 100;

  private final Clock clock;
  private final WriterActivity activity;
  private final boolean isServer;
  private long lastLiveMergeMillis;

  private double editsPerMillis = 210;
  private double contendedEditsPerMillis = 100;

  MergePacer(WriterActivity activity, Clock clock, boolean isServer) {
    this.clock = clock;
    this.activity = activity;
    this.isServer = isServer;
  }

  /** A small merge means that live edits arrive, which must not wait long behind a replay. */
  void recordMerge(long editCount) {
    if (editCount < MIN_EDIT_COUNT) {
      lastLiveMergeMillis = clock.getEpochMillis();
    }
  }

  /** Updates the merge rate from a transaction that was large enough to show it. */
  void recordTransaction(long editCount, long elapsedNanos, MergeBudget budget) {
    if (editCount * 2 >= budget.maxEditCount() && elapsedNanos > 0) {
      double rate = editCount * 1e6 / elapsedNanos;
      if (budget.isContended()) {
        contendedEditsPerMillis = (contendedEditsPerMillis + rate) / 2;
      } else {
        editsPerMillis = (editsPerMillis + rate) / 2;
      }
    }
  }

  MergeBudget getBudget(boolean isReplay) {
    if (activity.isActive()) {
      return getContendedBudget();
    }
    boolean isLive =
        isReplay
            && Math.abs(clock.getEpochMillis() - lastLiveMergeMillis)
                < WriterActivity.WINDOW_MILLIS;
    return createBudget(
        editsPerMillis * (isLive ? LIVE_REPLAY_TRANSACTION_MILLIS : getUncontendedMillis()), false);
  }

  /** A plain client gives no sign while it waits, so a recent write keeps transactions short. */
  private long getUncontendedMillis() {
    long limitMillis =
        Math.min(SERVER_TRANSACTION_MILLIS, activity.getQuietMillis() / QUIET_TIME_FACTOR);
    return Math.max(IDLE_TRANSACTION_MILLIS, isServer ? limitMillis : 0);
  }

  MergeBudget getContendedBudget() {
    return createBudget(contendedEditsPerMillis * CONTENDED_TRANSACTION_MILLIS, true);
  }

  private static MergeBudget createBudget(double editCount, boolean isContended) {
    return new MergeBudget(
        Math.max(MIN_EDIT_COUNT, Math.min(MAX_EDIT_COUNT, (long) editCount)), isContended);
  }
}
