package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sim.simulation.fleet.SimulatedSite;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class InterruptedCatchUpTest extends SimulatedFleetTestBase {
  @Test
  void completePullDeletesTheFilesOfAnInterruptedDownloadOfChangedRows() throws IOException {
    fleet.createHeadquarters(JOB_SCHEMA);
    SimulatedSite device = addDevice("device");
    Path copyFile =
        Files.createFile(
            Path.of(device.findSite().orElseThrow().getSnapshotDownloadFile() + ".copy-1"));
    Path markerFile = Files.createFile(device.getDirectory().resolve("changed-rows.attempt"));

    syncDevice(device);

    assertThat(copyFile).doesNotExist();
    assertThat(markerFile).doesNotExist();
  }
}
