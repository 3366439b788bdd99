package io.syncline.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.cli.cluster.Polling;
import io.syncline.core.time.Clock;
import io.syncline.storage.capture.Violations;
import io.syncline.storage.inspect.ReplicaStatus;
import io.syncline.sync.depot.DepotStats;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ViolationMonitorTest {
  @Test
  void reportsARunningAndThenFailedScan() {
    CompletableFuture<List<Violations.ConstraintCount>> scan = new CompletableFuture<>();
    ViolationMonitor monitor = new ViolationMonitor(scan::join, Clock.SYSTEM);
    assertThat(monitor.pollResult()).isNull();
    assertThat(monitor.isPending()).isTrue();

    scan.completeExceptionally(new IllegalStateException("database disk image is malformed"));

    assertThat(Polling.waitUntil(Duration.ofMinutes(1), () -> !monitor.isPending())).isTrue();
    DepotStats stats =
        new DepotStats(null, false, null, 0, 0, 0, 0, 0, 0, null, List.of(), List.of(), 0);
    DepotObservation observation =
        new DepotObservation(
            "hq",
            Path.of("hq"),
            Instant.EPOCH,
            stats,
            new ReplicaStatus(1, 1, 1, 0, 0, 0, List.of(), List.of()),
            true,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            monitor.pollResult(),
            false);
    assertThat(observation.countViolations()).isNull();
    assertThat(FleetHealth.listChecks(observation))
        .flatMap(FleetHealth.Check::subjects)
        .containsExactly("the violation scan failed");
  }
}
