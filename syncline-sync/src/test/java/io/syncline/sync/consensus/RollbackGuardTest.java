package io.syncline.sync.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.time.Clock;
import io.syncline.core.time.Uptime;
import io.syncline.sync.site.ControlFleet;
import io.syncline.sync.site.ControlFleetTestBase;
import io.syncline.sync.site.ControlNode;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RollbackGuardTest extends ControlFleetTestBase {
  @Test
  void publishesFromProcessWithAnotherMonotonicOrigin() {
    ControlNode restarted = restartHeadquarters(Duration.ZERO);

    restarted.publishMigration(ControlFleet.CREATE_JOB);

    assertThat(restarted.getView().getSchemaVersion()).isOne();
  }

  @Test
  void waitsForDeviceAfterUptimeChanges() {
    ControlNode restarted = restartHeadquarters(Duration.ofHours(1));

    assertThatThrownBy(() -> restarted.publishMigration(ControlFleet.CREATE_JOB))
        .hasMessageContainingAll("cannot publish", "laptop");
  }

  private ControlNode restartHeadquarters(Duration uptimeOffset) {
    fleet.addDevice("laptop", headquarters.startServing());
    fleet.closeNode(headquarters);
    return fleet.openNode(
        root.resolve("hq"),
        new Clock() {
          @Override
          public long getEpochMillis() {
            return fleet.clock.getEpochMillis();
          }

          @Override
          public long getMonotonicNanos() {
            return fleet.clock.getMonotonicNanos() + Duration.ofDays(1).toNanos();
          }

          @Override
          public Uptime getUptime() {
            return new Uptime(0, fleet.clock.getUptime().millis() + uptimeOffset.toMillis());
          }
        });
  }
}
