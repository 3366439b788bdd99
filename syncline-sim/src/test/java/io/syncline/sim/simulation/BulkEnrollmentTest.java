package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sim.simulation.fleet.Frames;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sim.simulation.runtime.NetworkSettings;
import io.syncline.sync.enrollment.EnrollmentRequest;
import io.syncline.sync.protocol.wire.Message.BodyCase;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Headquarters;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/**
 * A device holds ranges back until it has the depot's control records, and stops reading at 4 MiB.
 * So no range may precede the last record.
 */
@Tag("full")
class BulkEnrollmentTest extends SimulatedFleetTestBase {
  @Test
  void depotSendsAllRecordsBeforeTheFirstRange() {
    SimulatedSite headquarters = fleet.createHeadquarters(JOB_SCHEMA);
    SimulatedSite device = addDevice("device");
    syncDevice(device);
    List<EnrollmentRequest> requests =
        IntStream.range(0, 4_000)
            .mapToObj(index -> new EnrollmentRequest("depot" + index, Role.DEPOT))
            .toList();
    fleet.awaitResult(
        headquarters.callSite(
            (environment, site) ->
                new Headquarters(environment, site)
                    .enrollSites(requests, List.of(headquarters.getAddress()))));
    commitSql(headquarters, "INSERT INTO job VALUES ('j1', randomblob(12000000))");
    fleet.getScheduler().runFor(10_000);
    fleet.getNetwork().setSettings(new NetworkSettings(50, 100, 1_000_000_000, 4 << 20));
    AtomicInteger lateRecordFrameCount = new AtomicInteger();
    AtomicInteger rangeCount = new AtomicInteger();
    fleet
        .getNetwork()
        .addObserver(
            (source, destination, frame) -> {
              if (Frames.getKind(frame) == BodyCase.RANGE) {
                rangeCount.incrementAndGet();
              } else if (rangeCount.get() > 0 && frame.length > 64 << 10) {
                lateRecordFrameCount.incrementAndGet();
              }
            });

    syncDevice(device);

    assertThat(rangeCount).hasPositiveValue();
    assertThat(lateRecordFrameCount).hasValue(0);
    assertThat(device.findSite().orElseThrow().getControlStore().listSites()).hasSize(4_002);
  }
}
