package io.syncline.sim.simulation.scale;

import io.syncline.sim.simulation.fleet.Frames;
import io.syncline.sim.simulation.runtime.FrameObserver;
import io.syncline.sync.protocol.wire.Message.BodyCase;
import java.util.EnumMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Adds up the delivered frames by kind. */
final class TrafficMeter implements FrameObserver {

  private final Set<String> depotNames;
  private final Map<BodyCase, Long> depotByteCounts = new EnumMap<>(BodyCase.class);
  private final Map<BodyCase, Integer> maxDeviceFrameBytes = new EnumMap<>(BodyCase.class);

  TrafficMeter(Set<String> depotNames) {
    this.depotNames = depotNames;
  }

  @Override
  public void observeFrame(String sourceHost, String destinationHost, byte[] frame) {
    BodyCase kind = Frames.getKind(frame);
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
