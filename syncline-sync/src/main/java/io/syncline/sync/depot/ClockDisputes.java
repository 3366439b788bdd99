package io.syncline.sync.depot;

import io.syncline.core.clock.ClockSample;
import io.syncline.core.time.Clock;
import io.syncline.storage.log.RefusedDevice;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.wire.ClockContinuity;
import io.syncline.sync.wire.ClockComparison;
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

  /** Whether no other site has confirmed the clock since a refusal. */
  private boolean hasOpenRefusal;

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
    hasOpenRefusal = !refusalsBySiteId.isEmpty();
    previousSample = stored.refusedSample();
    refusedSample = previousSample;
  }

  /** {@code offsetMillis} is the device's time minus the depot's. */
  void recordRefusal(int siteId, long offsetMillis, ClockContinuity continuity) {
    hasOpenRefusal |= !clockMonitor.isVerifiedByNeighbor();
    if (offsetMillis < 0) {
      return; // A slow clock's refusal needs no dispute: it counts only once it is confirmed.
    }
    ClockSample now = ClockSample.read(services.getClock());
    storeSample(new ClockSample(now.wallMillis() + offsetMillis, now.uptime()));
    boolean hasSecondDevice = false;
    if (continuity != ClockContinuity.STEPPED) {
      RefusedDevice device = new RefusedDevice(siteId, now.wallMillis(), offsetMillis);
      hasSecondDevice =
          refusalsBySiteId.values().stream()
              .anyMatch(earlier -> confirmsOffset(earlier, device, now));
      refusalsBySiteId.put(siteId, device);
      Depot.runInBackground(services.getLog().submitUpdate(log -> log.recordRefusedDevice(device)));
    }
    publishDisputes(hasSecondDevice && !clockMonitor.isVerifiedByNeighbor());
  }

  /**
   * Call it when another site agrees with this depot's clock. The published reading shows a refused
   * device that the clock was right at its refusal.
   */
  void upholdRefusals() {
    if (hasOpenRefusal && clockMonitor.isConfirmed()) {
      hasOpenRefusal = false;
      Depot.runInBackground(
          gossip.publishConfirmedClock(ClockComparison.encodeReading(services.getClock())));
    }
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
      upholdRefusals();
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
   * Returns whether two devices can have one time. A depot without trusted time allows for slewing
   * of its own clock since it booted.
   */
  private boolean confirmsOffset(RefusedDevice earlier, RefusedDevice later, ClockSample now) {
    long decreaseMillis = earlier.offsetMillis() - later.offsetMillis();
    long elapsedMillis = later.wallMillis() - earlier.wallMillis();
    boolean canHaveSlewed =
        clockMonitor.getContinuity() != ClockContinuity.STEADY
            && decreaseMillis > 0
            && elapsedMillis <= now.uptime().millis()
            && ClockSample.canSlew(decreaseMillis, elapsedMillis);
    return earlier.siteId() != later.siteId()
        && (canHaveSlewed || Math.abs(decreaseMillis) <= Clock.MAX_SKEW_MILLIS);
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
