package io.syncline.sync.depot;

import io.syncline.storage.log.Interval;
import io.syncline.sync.protocol.RangeSender;
import java.util.List;

/**
 * Measures how long entries have waited in the depot for one watching device. It follows one sample
 * of the unsent intervals until all of it is sent, so a queue that never empties is no lag by
 * itself.
 */
final class DeliveryLag {
  static final int MAX_HEALTHY_HEARTBEAT_COUNT = 10;

  private final RangeSender sender;
  private List<Interval> sample = List.of();
  private int heartbeatCount;
  private int previousHeartbeatCount;

  DeliveryLag(RangeSender sender) {
    this.sender = sender;
  }

  void runHeartbeat() {
    if (sample.stream().allMatch(sender::isSent)) {
      sample = sender.listUnsentIntervals();
      // The new sample has what was appended while the previous one waited.
      previousHeartbeatCount = sample.isEmpty() ? 0 : heartbeatCount;
      heartbeatCount = 0;
    } else {
      heartbeatCount++;
    }
  }

  int getHeartbeatCount() {
    return Math.max(heartbeatCount, previousHeartbeatCount);
  }
}
