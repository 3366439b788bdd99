package io.syncline.sync.depot;

import io.syncline.core.clock.ClockSample;
import io.syncline.core.time.Clock;
import io.syncline.storage.log.RefusedDevice;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.wire.ClockContinuity;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Publishes the boots in which this depot refused a device and its own clock may have been the
 * wrong one. A device counts a refusal until it receives such a dispute.
 */
final class ClockDisputes {
  private static final long STORE_INTERVAL_MILLIS = 60_000;

  /** A restart of at most this duration that changes the clock by an offset counts as a step. */
  private static final long MAX_RESTART_MILLIS = 3 * Clock.MAX_SKEW_MILLIS;

  private final NodeServices services;
  private final ClockMonitor clockMonitor;
  private final Gossip gossip;

  private final Set<Long> publishedOriginIds = new HashSet<>();

  /** The last {@link #refusedSample} of an earlier process. */
  private final @Nullable ClockSample previousSample;

  /** The wall time of the last refused device's clock, with this depot's uptime. */
  private @Nullable ClockSample refusedSample;

  /** Each device's last refusal since another site last agreed with this depot's clock. */
  private final Map<Integer, RefusedDevice> refusalsBySiteId = new TreeMap<>();

  /** What earlier processes have stored. */
  record StoredState(@Nullable ClockSample refusedSample, List<RefusedDevice> refusedDevices) {
    static StoredState readState(StreamLog log) {
      return new StoredState(log.findRefusedClock().orElse(null), log.listRefusedDevices());
    }
  }

  ClockDisputes(
      NodeServices services, ClockMonitor clockMonitor, Gossip gossip, StoredState stored) {
    this.services = services;
    this.clockMonitor = clockMonitor;
    this.gossip = gossip;
    stored.refusedDevices().forEach(device -> refusalsBySiteId.put(device.siteId(), device));
    previousSample = stored.refusedSample();
    refusedSample = previousSample;
  }

  /** {@code offsetMillis} is the device's time minus the depot's. */
  void recordRefusal(int siteId, long offsetMillis, ClockContinuity continuity) {
    ClockSample now = ClockSample.read(services.getClock());
    storeSample(new ClockSample(now.wallMillis() + offsetMillis, now.uptime()));
    boolean hasSecondDevice = false;
    if (continuity != ClockContinuity.STEPPED) {
      RefusedDevice device = new RefusedDevice(siteId, now.wallMillis(), offsetMillis);
      hasSecondDevice =
          refusalsBySiteId.values().stream().anyMatch(earlier -> confirmsOffset(earlier, device));
      refusalsBySiteId.put(siteId, device);
      Depot.runInBackground(services.getLog().submitUpdate(log -> log.recordRefusedDevice(device)));
    }
    publishDisputes(hasSecondDevice && !clockMonitor.isVerifiedByNeighbor());
  }

  /** Call it when another site agrees with this depot's clock. */
  void clearRefusedDevices() {
    if (!refusalsBySiteId.isEmpty()) {
      refusalsBySiteId.clear();
      Depot.runInBackground(services.getLog().submitUpdate(StreamLog::clearRefusedDevices));
    }
  }

  /** Call it after each update of the {@link ClockMonitor}. */
  void publishDisputes() {
    publishDisputes(/* hasSecondDevice= */ false);
  }

  private void publishDisputes(boolean hasSecondDevice) {
    if (clockMonitor.isVerifiedByNeighbor()) {
      clearRefusedDevices();
    }
    ClockSample sample = refusedSample;
    if (sample == null) {
      return;
    }
    ClockSample now = ClockSample.read(services.getClock());
    boolean isDisputed = hasSecondDevice || clockMonitor.isDisputed();
    if (previousSample != null && (isDisputed || hasRestartedAt(previousSample, now))) {
      publishDispute(previousSample);
    }
    if (isDisputed) {
      publishDispute(sample);
    }
    long elapsedMillis = now.uptime().millis() - sample.uptime().millis();
    if (sample.uptime().originId() == now.uptime().originId()
        && elapsedMillis >= STORE_INTERVAL_MILLIS) {
      storeSample(new ClockSample(sample.wallMillis() + elapsedMillis, now.uptime()));
    }
  }

  /**
   * Returns whether two devices have one offset. A decrease does not count as slewing of this
   * depot's clock, because two fast devices with unrelated errors cause it too.
   */
  private static boolean confirmsOffset(RefusedDevice earlier, RefusedDevice later) {
    return earlier.siteId() != later.siteId()
        && Math.abs(earlier.offsetMillis() - later.offsetMillis()) <= Clock.MAX_SKEW_MILLIS;
  }

  /** Returns whether this depot's clock has had the time of {@code refused} since a restart. */
  private static boolean hasRestartedAt(ClockSample refused, ClockSample now) {
    long bootMillis = now.wallMillis() - now.uptime().millis();
    // A restart of the process continues the uptime, and a reboot resets it.
    return LongStream.of(refused.wallMillis() - refused.uptime().millis(), refused.wallMillis())
        .limit(refused.uptime().originId() == now.uptime().originId() ? 1 : 2)
        .map(expectedMillis -> bootMillis - expectedMillis)
        .anyMatch(
            gapMillis -> gapMillis > -Clock.MAX_SKEW_MILLIS && gapMillis <= MAX_RESTART_MILLIS);
  }

  private void storeSample(ClockSample sample) {
    refusedSample = sample;
    Depot.runInBackground(services.getLog().submitUpdate(log -> log.recordRefusedClock(sample)));
  }

  private void publishDispute(ClockSample sample) {
    if (publishedOriginIds.add(sample.uptime().originId())) {
      Depot.runInBackground(gossip.publishClockDispute(sample.uptime().originId()));
    }
  }
}
