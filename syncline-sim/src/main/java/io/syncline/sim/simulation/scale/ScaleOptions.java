package io.syncline.sim.simulation.scale;

import io.syncline.sync.protocol.SyncSettings;
import picocli.CommandLine.Option;

/** The size and the conditions of a {@link ScaleRun}. picocli sets the fields. */
final class ScaleOptions {
  private static final int FULL_MESH_RING_COUNT = 1 << 20;

  @Option(names = "--depots", paramLabel = "N", description = "The number of depots. Default: 10.")
  int depotCount = 10;

  @Option(
      names = "--devices",
      paramLabel = "N",
      description = "The number of devices. Default: 400.")
  int deviceCount = 400;

  @Option(
      names = "--group-size",
      paramLabel = "N",
      description = "The number of devices that connect to one depot together. Default: 1.")
  int groupSize = 1;

  @Option(names = "--full-mesh", description = "Connect every depot to every other.")
  boolean isFullMesh;

  @Option(
      names = "--heartbeat-millis",
      paramLabel = "N",
      description = "The period of heartbeats and statistics. Default: 1000.")
  long heartbeatMillis = SyncSettings.DEFAULT.heartbeatMillis();

  @Option(
      names = "--threads",
      paramLabel = "N",
      description = "The threads for the sites' storage tasks. Default: one per core.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  /** No depot has a local writer to poll for. One log reader saves six file descriptors each. */
  SyncSettings createSettings() {
    return SyncSettings.DEFAULT.toBuilder()
        .setHeartbeatMillis(heartbeatMillis)
        .setLocalPollMillis(Integer.MAX_VALUE)
        .setLogReaderCount(1)
        .setRingCount(isFullMesh ? FULL_MESH_RING_COUNT : SyncSettings.DEFAULT.ringCount())
        .build();
  }
}
