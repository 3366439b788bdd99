package io.syncline.sim.checker;

import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that define a run, apart from its addresses. */
final class PlanOptions {
  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Selects edits and fault times. Default: 1.")
  long seed = 1;

  @Option(names = "--devices", paramLabel = "N", description = "At least 6. Default: 6.")
  int deviceCount = 6;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "The duration of load and faults. Default: 60.")
  int loadSeconds = 60;

  @Option(
      names = "--fault-interval",
      paramLabel = "SECONDS",
      description = "The mean time between one site's faults. Default: 10.")
  int faultIntervalSeconds = 10;

  @Option(
      names = "--drain-timeout",
      paramLabel = "SECONDS",
      description = "The time to converge after the faults stop. Default: 120.")
  int drainTimeoutSeconds = 120;

  @Option(
      names = "--bulk-rows",
      paramLabel = "N",
      description = "Four devices rewrite N rows each in every 40th transaction. Default: 0.")
  int bulkRowCount;

  @Option(names = "--revoke-depot", description = "Revokes the last depot during the load.")
  boolean revokesDepot;

  @Option(
      names = "--previous-release",
      paramLabel = "LAUNCHER",
      description = "Sites start on this launcher's release, and most upgrade during the load.")
  @Nullable Path previousLauncher;

  @Option(
      names = "--history-seconds",
      paramLabel = "N",
      description =
          "Devices collect row clocks after N seconds and depots after 2N, and some devices stay offline for 3N.")
  int historySeconds;

  CheckPlan createPlan(List<String> depotAddresses) {
    return new CheckPlan(
        seed,
        depotAddresses,
        deviceCount,
        loadSeconds,
        faultIntervalSeconds,
        drainTimeoutSeconds,
        new BulkWorkload(bulkRowCount),
        revokesDepot,
        previousLauncher == null ? null : previousLauncher.toAbsolutePath().toString(),
        historySeconds);
  }
}
