package io.syncline.storage.migration;

import io.syncline.core.partition.Subscription;
import io.syncline.core.row.Timestamp;
import io.syncline.pages.wal.WritePause;
import io.syncline.storage.batch.CorrectionConfirmations;
import io.syncline.storage.batch.CorrectionWaitStore;
import io.syncline.storage.batch.CorrectionWaitStore.Wait;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the {@link CorrectionWait} of a site whose application makes a further late edit before
 * each confirmation arrives. It starts a {@link WritePause}, during which the site pushes its last
 * edits, receives their correction and migrates.
 *
 * <p>Each pause needs a new confirmation of a recent edit, which shows that headquarters is
 * correcting. So an outage of headquarters costs at most one pause.
 */
public final class WritePauseController {
  private static final Logger LOGGER = LoggerFactory.getLogger(WritePauseController.class);

  private static final long MIN_TIMEOUT_MILLIS = 15_000;

  /** Also the greatest age of an edit whose confirmation starts a pause. */
  private static final long MAX_TIMEOUT_MILLIS = 120_000;

  /** A pause covers a running correction, the site's own, and two for other sites' edits. */
  private static final int TIMEOUT_LATENCY_FACTOR = 4;

  /** Limits pauses that end without a migration to a fifth of the time. */
  private static final int RETRY_DELAY_FACTOR = 4;

  /** A pause would not end the failure, unless its cause was removed meanwhile. */
  private static final long FAILURE_RETRY_DELAY_MILLIS = 600_000;

  /**
   * A long migration runs without the lock if the application leaves it the time within this delay.
   */
  private static final long LONG_MIGRATION_DELAY_MILLIS = 600_000;

  private final ReplicaSchema schema;
  private final WritePause pause;

  /**
   * The site's confirmed clock at the start of the wait or during the last pause, per version. The
   * wait of a pinned site can alternate between versions.
   */
  private final Map<Integer, Long> baselineClocks = new HashMap<>();

  /** The wall time of the first {@link #updatePause} of the wait; the maximum without a wait. */
  private long waitStartMillis = Long.MAX_VALUE;

  /** Whether the site is known to have made a late edit since {@link #waitStartMillis}. */
  private boolean hasEditedDuringWait;

  private long retryUptimeMillis;

  /** The limits of the pause that was active in the last {@link #updatePause}, if any. */
  private @Nullable Period period;

  private record Period(int version, long startUptimeMillis, long timeoutMillis) {}

  /** The state of the wait after {@link #updatePause}. */
  public enum State {
    NOT_WAITING,
    WAITING,

    /** A confirmation has arrived, and the site has made late edits that it does not cover. */
    RESTARTED,
    PAUSED
  }

  public WritePauseController(ReplicaSchema schema, WritePause pause) {
    this.schema = schema;
    this.pause = pause;
  }

  /**
   * Starts or stops the pause. Call it after each attempt to migrate, outside a transaction.
   *
   * @param canStart whether the site is pushing its edits and has no backlog to merge
   */
  public State updatePause(boolean canStart) {
    Optional<Wait> wait = new CorrectionWaitStore(schema.getDatabase()).findWait();
    if (wait.isEmpty()) {
      stopPause();
    }
    if (period != null && !pause.isActive()) {
      retryUptimeMillis = computeRetryUptimeMillis(period);
      period = null;
    }
    if (wait.isEmpty()) {
      baselineClocks.clear();
      waitStartMillis = Long.MAX_VALUE;
      hasEditedDuringWait = false;
      return State.NOT_WAITING;
    }
    waitStartMillis = Math.min(waitStartMillis, schema.getClock().getEpochMillis());
    int version = wait.get().version();
    long confirmedClock =
        new CorrectionConfirmations(schema.getDatabase())
            .getConfirmedClock(version, schema.getSiteId());
    if (pause.isActive()) {
      resetBaselineClocks(version, confirmedClock);
      return State.PAUSED;
    }
    long baselineClock = baselineClocks.computeIfAbsent(version, unused -> confirmedClock);
    if (!wait.get().awaitsOwnEdits() || confirmedClock <= baselineClock) {
      return State.WAITING;
    }
    // A confirmation can also cover only some of the edits that preceded the wait.
    hasEditedDuringWait =
        hasEditedDuringWait
            || new CorrectionWait(
                    schema, schema.findMigration(version).orElseThrow(), Subscription.ALL)
                .hasOwnEditSince(waitStartMillis);
    if (!hasEditedDuringWait) {
      baselineClocks.put(version, confirmedClock);
      return State.WAITING;
    }
    return canStart && tryStartPause(version, confirmedClock) ? State.PAUSED : State.RESTARTED;
  }

  private void resetBaselineClocks(int version, long confirmedClock) {
    baselineClocks.clear();
    baselineClocks.put(version, confirmedClock);
  }

  public void stopPause() {
    pause.stopPause();
  }

  private long computeRetryUptimeMillis(Period ended) {
    long uptimeMillis = schema.getClock().getUptime().millis();
    if (schema.getMigrationFailure().isPresent()) {
      return uptimeMillis + FAILURE_RETRY_DELAY_MILLIS;
    }
    long durationMillis = Math.min(ended.timeoutMillis, uptimeMillis - ended.startUptimeMillis);
    return schema.getVersion() >= ended.version
        ? 0
        : uptimeMillis + RETRY_DELAY_FACTOR * durationMillis;
  }

  /**
   * Returns whether a pause would put a long migration under the lock before its delay has passed.
   */
  private boolean delaysLongMigration() {
    return schema.hasLongMigration()
        && new CorrectionWaitStore(schema.getDatabase())
                .recordRestart(schema.getClock().getEpochMillis(), MAX_TIMEOUT_MILLIS)
            < LONG_MIGRATION_DELAY_MILLIS;
  }

  private boolean tryStartPause(int version, long confirmedClock) {
    long latencyMillis =
        Math.max(0, schema.getClock().getEpochMillis() - Timestamp.toEpochMillis(confirmedClock));
    long uptimeMillis = schema.getClock().getUptime().millis();
    if (latencyMillis > MAX_TIMEOUT_MILLIS
        || uptimeMillis < retryUptimeMillis
        || delaysLongMigration()) {
      return false;
    }
    long timeoutMillis =
        Math.min(MAX_TIMEOUT_MILLIS, MIN_TIMEOUT_MILLIS + TIMEOUT_LATENCY_FACTOR * latencyMillis);
    resetBaselineClocks(version, confirmedClock);
    period = new Period(version, uptimeMillis, timeoutMillis);
    LOGGER.info(
        "pausing writes until the migration to version={}, for at most timeoutMillis={}",
        version,
        timeoutMillis);
    pause.startPause(timeoutMillis, schema.getClock());
    return true;
  }
}
