package io.syncline.cli;

import static io.syncline.cli.cluster.LocalCluster.HEADQUARTERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.syncline.cli.process.SynclineLauncher;
import io.syncline.sync.runtime.Address;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a depot with fewer file descriptors than there are idle connections to it. */
@Tag("full")
class DescriptorLimitTest {
  private static final Path PRLIMIT = Path.of("/usr/bin/prlimit");
  private static final int MAX_DESCRIPTOR_COUNT = 1_024;
  private static final int IDLE_SOCKET_COUNT = 1_100;

  @Test
  void servesDeviceBesideIdleSockets(@TempDir Path root) throws Exception {
    assumeTrue(Files.isExecutable(PRLIMIT), "needs util-linux");
    try (TestFleet fleet = new TestFleet(root, "CREATE TABLE job(id INTEGER PRIMARY KEY)")) {
      fleet.addDevices("ana");
      fleet.runCommand("sql", "ana", "INSERT INTO job VALUES (1)");
      fleet.killNode(HEADQUARTERS);
      Address address = Address.parse(fleet.getCluster().getAddress(HEADQUARTERS));
      ProcessBuilder builder =
          SynclineLauncher.createProcessBuilder(
              SynclineLauncher.SHORT_RUN_OPTIONS,
              fleet.getCluster().listArguments("serve", HEADQUARTERS, "--listen=" + address));
      builder.command().addAll(0, List.of(PRLIMIT.toString(), "--nofile=" + MAX_DESCRIPTOR_COUNT));
      Path outputFile = root.resolve("serve.out");
      Process depot = builder.redirectErrorStream(true).redirectOutput(outputFile.toFile()).start();
      List<Socket> idleSockets = new ArrayList<>();
      try {
        TestFleet.waitUntil(
            "the depot listens",
            () -> contentOf(outputFile.toFile(), StandardCharsets.UTF_8).contains("is listening"));
        while (idleSockets.size() < IDLE_SOCKET_COUNT) {
          idleSockets.add(new Socket(address.host(), address.port()));
        }

        assertThat(fleet.readReport("sync", "ana").required("pushed_edit_count").asInt()).isOne();
        assertThat(Files.readString(outputFile)).doesNotContain("Too many open files");
      } finally {
        depot.destroyForcibly().waitFor();
        for (Socket socket : idleSockets) {
          socket.close();
        }
      }
    }
  }
}
