package io.syncline.sync.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sync.protocol.wire.Message;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HeartbeatPacerTest {
  private final Endpoint device = new Endpoint();
  private final Endpoint depot = new Endpoint();

  private static final class Endpoint {
    final HeartbeatPacer pacer = new HeartbeatPacer();
    boolean hasReceived = true;
    int silentTickCount;
    int sentCount;

    void runTick(Endpoint peer) {
      silentTickCount = hasReceived || pacer.tryConsumePeerOmission() ? 0 : silentTickCount + 1;
      hasReceived = false;
      Message.Builder heartbeat = pacer.createHeartbeat(1);
      if (heartbeat != null) {
        sentCount++;
        peer.hasReceived = true;
        peer.pacer.recordPeerHeartbeat(heartbeat.getIsIdle());
      }
    }

    void sendTraffic(Endpoint peer) {
      pacer.recordTraffic();
      peer.pacer.recordTraffic();
      peer.hasReceived = true;
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void livePeerIsNeverSilent(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int tick = 0; tick < 20_000; tick++) {
      device.pacer.setIdleRequested(random.nextInt(100) != 0);
      for (Endpoint endpoint : new Endpoint[] {device, depot}) {
        Endpoint peer = endpoint.equals(device) ? depot : device;
        if (random.nextInt(150) == 0) {
          endpoint.sendTraffic(peer);
        }
        endpoint.runTick(peer);
        assertThat(endpoint.silentTickCount).as("tick=%d", tick).isZero();
      }
    }
    assertThat(device.sentCount + depot.sentCount).isLessThan(25_000);
  }

  @Test
  void idleLinkSendsOneHeartbeatInElevenAndDetectsSilenceSoonAfterAPush() {
    device.pacer.setIdleRequested(true);
    for (int tick = 0; tick < HeartbeatPacer.IDLE_TICK_COUNT + 1_100; tick++) {
      device.runTick(depot);
      depot.runTick(device);
    }
    assertThat(device.sentCount).isEqualTo(HeartbeatPacer.IDLE_TICK_COUNT + 100);
    assertThat(depot.sentCount).isEqualTo(device.sentCount);

    device.runTick(depot);
    device.sendTraffic(depot);
    for (int tick = 0; tick < 3; tick++) {
      device.runTick(depot);
    }

    assertThat(device.silentTickCount).isEqualTo(2);
  }
}
