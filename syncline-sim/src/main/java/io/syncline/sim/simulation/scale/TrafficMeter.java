package io.syncline.sim.simulation.scale;

import io.syncline.sim.simulation.runtime.FrameObserver;
import io.syncline.sync.protocol.wire.Message.BodyCase;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Adds up the delivered frames by kind, from the tag of a message's only field. */
final class TrafficMeter implements FrameObserver {
  private static final int WIRE_TYPE_BITS = 3;

  private final Set<String> depotNames;
  private final Map<BodyCase, Long> depotByteCounts = new EnumMap<>(BodyCase.class);
  private final Map<BodyCase, Integer> maxDeviceFrameBytes = new EnumMap<>(BodyCase.class);

  TrafficMeter(Set<String> depotNames) {
    this.depotNames = depotNames;
  }

  /** Frames of the control sub-protocol start with 0 and count as {@code BODY_NOT_SET}. */
  @Override
  public void observeFrame(String sourceHost, String destinationHost, byte[] frame) {
    BodyCase kind =
        Objects.requireNonNullElse(
            BodyCase.forNumber((frame[0] & 0x7F) >> WIRE_TYPE_BITS), BodyCase.BODY_NOT_SET);
    if (depotNames.contains(sourceHost) && depotNames.contains(destinationHost)) {
      depotByteCounts.merge(kind, (long) frame.length, Long::sum);
    } else {
      maxDeviceFrameBytes.merge(kind, frame.length, Math::max);
    }
  }

  void resetCounts() {
    depotByteCounts.clear();
    maxDeviceFrameBytes.clear();
  }

  /** Returns the bytes between depots in frames of {@code kinds}. */
  long countDepotBytes(BodyCase... kinds) {
    return Stream.of(kinds).mapToLong(kind -> depotByteCounts.getOrDefault(kind, 0L)).sum();
  }

  int getMaxDeviceFrameBytes(BodyCase kind) {
    return maxDeviceFrameBytes.getOrDefault(kind, 0);
  }
}
