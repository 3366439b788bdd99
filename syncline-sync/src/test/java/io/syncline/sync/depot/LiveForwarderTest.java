package io.syncline.sync.depot;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.time.Clock;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LiveForwarderTest implements EventLoop, Clock {
  private final Map<Long, Runnable> timers = new HashMap<>();
  private final VersionVector sent = new VersionVector();
  private final VersionVector delivered = new VersionVector();
  private final LiveForwarder forwarder = new LiveForwarder(this, this, this::deliverAdvances);
  private long nowMillis;
  private int deliveryCount;

  @Test
  void onlyABusyFleetIsDeliveredInBatches() {
    assertThat(countDeliveries(60_000, 100)).isEqualTo(600);
    countDeliveries(3_000, 8);
    assertThat(countDeliveries(60_000, 8)).isEqualTo(40);
    countDeliveries(3_000, 100);
    assertThat(countDeliveries(1_000, 100)).isEqualTo(10);
    assertThat(delivered).isEqualTo(sent);
  }

  private int countDeliveries(long durationMillis, long intervalMillis) {
    deliveryCount = 0;
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; nowMillis++) {
      timers.getOrDefault(nowMillis, () -> {}).run();
      if (nowMillis % intervalMillis == 0) {
        long streamId = nowMillis / intervalMillis % 120;
        long offset = sent.getOffset(streamId);
        sent.setOffset(streamId, offset + 1);
        forwarder.forwardAdvances(List.of(new Interval(streamId, offset, offset + 1)));
      }
    }
    return deliveryCount;
  }

  private void deliverAdvances(List<Interval> advances) {
    deliveryCount++;
    for (Interval advance : advances) {
      assertThat(advance.startOffset()).isEqualTo(delivered.getOffset(advance.streamId()));
      delivered.setOffset(advance.streamId(), advance.endOffset());
    }
  }

  @Override
  public Timer schedule(long delayMillis, Runnable task) {
    timers.put(nowMillis + delayMillis, task);
    return () -> {};
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public long getEpochMillis() {
    return nowMillis;
  }

  @Override
  public long getMonotonicNanos() {
    return nowMillis * 1_000_000;
  }
}
