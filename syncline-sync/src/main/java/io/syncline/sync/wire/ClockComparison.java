package io.syncline.sync.wire;

import io.syncline.core.clock.ClockEvent;
import io.syncline.core.clock.ClockSample;
import io.syncline.core.time.Clock;
import io.syncline.core.time.Uptime;
import io.syncline.core.util.Text;
import io.syncline.sync.protocol.wire.ClockContinuity;
import io.syncline.sync.protocol.wire.ClockReading;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * Bounds this site's clock offset from one request and its reply, however long either was delayed.
 *
 * @param sentMillis this site's time when it sent the request
 * @param peerMillis the peer's time when it replied
 * @param receivedMillis this site's time when the reply arrived
 */
public record ClockComparison(long sentMillis, long peerMillis, long receivedMillis) {
  private static final long MAX_EPOCH_MILLIS = 1L << 60;

  public ClockComparison {
    checkEpochMillis(peerMillis);
  }

  /** Refuses a peer's time whose differences could overflow. */
  public static long checkEpochMillis(long epochMillis) {
    if (epochMillis < -MAX_EPOCH_MILLIS || epochMillis > MAX_EPOCH_MILLIS) {
      throw new ProtocolException(Text.format("epochMillis=%d is not a time", epochMillis));
    }
    return epochMillis;
  }

  /** Returns this site's time minus the peer's: the value nearest to 0 that the bounds allow. */
  public long getOffsetMillis() {
    return Math.max(sentMillis - peerMillis, Math.min(0, receivedMillis - peerMillis));
  }

  /** Returns whether one clock is certainly more than five minutes ahead of the other. */
  public boolean isSkewed() {
    return Math.abs(getOffsetMillis()) > Clock.MAX_SKEW_MILLIS;
  }

  /** Returns what the uptime says about {@code clock} since {@code reference}. */
  public static ClockContinuity classifyContinuity(ClockEvent reference, Clock clock) {
    OptionalLong offsetMillis = reference.predictOffset(ClockSample.read(clock));
    if (Math.abs(offsetMillis.orElse(0)) > Clock.MAX_SKEW_MILLIS) {
      return ClockContinuity.STEPPED;
    }
    return offsetMillis.isEmpty() || reference.kind() == ClockEvent.Kind.READING
        ? ClockContinuity.UNMEASURED
        : ClockContinuity.STEADY;
  }

  public static ClockReading encodeReading(Clock clock) {
    ClockSample sample = ClockSample.read(clock);
    return ClockReading.newBuilder()
        .setWallMillis(sample.wallMillis())
        .setUptimeOriginId(sample.uptime().originId())
        .setUptimeMillis(sample.uptime().millis())
        .build();
  }

  public static ClockSample decodeReading(ClockReading reading) {
    return new ClockSample(
        checkEpochMillis(reading.getWallMillis()),
        new Uptime(reading.getUptimeOriginId(), checkEpochMillis(reading.getUptimeMillis())));
  }

  /** Formats the size of an offset for messages, such as {@code 2 h 0 min 5 s}. */
  public static String formatOffset(long offsetMillis) {
    Duration size = Duration.ofSeconds((Math.abs(offsetMillis) + 500) / 1000);
    String time =
        Text.format(
            "%d h %d min %d s", size.toHoursPart(), size.toMinutesPart(), size.toSecondsPart());
    return size.toDays() > 0 ? size.toDays() + " d " + time : time;
  }

  /** Formats this site's offset, such as {@code 2 h 0 min 5 s ahead of}. */
  public static String describeOffset(long offsetMillis) {
    return formatOffset(offsetMillis) + (offsetMillis > 0 ? " ahead of" : " behind");
  }
}
