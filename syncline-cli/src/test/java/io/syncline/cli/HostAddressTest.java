package io.syncline.cli;

import static io.syncline.cli.cluster.LocalCluster.HEADQUARTERS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

class HostAddressTest {
  @Test
  @EnabledOnOs(value = OS.LINUX, disabledReason = "needs a second loopback address")
  void syncsWithSecondAddressOfHostName(@TempDir Path root) throws IOException {
    try (TestFleet fleet = new TestFleet(root, "CREATE TABLE job(id INTEGER PRIMARY KEY)");
        Socket refusingSocket = new Socket()) {
      fleet.addDevices("ana");
      fleet.executeDirectly("ana", "INSERT INTO job VALUES (1)");
      int port = Integer.parseInt(fleet.getCluster().getAddress(HEADQUARTERS).split(":", 2)[1]);
      refusingSocket.bind(new InetSocketAddress("127.0.0.2", port));
      Path hostsFile =
          Files.writeString(root.resolve("hosts"), "127.0.0.2 localhost\n127.0.0.1 localhost\n");

      var result =
          fleet
              .getCluster()
              .tryCommand(
                  List.of("-Djdk.net.hosts.file=" + hostsFile),
                  "sync",
                  "ana",
                  "--depot=localhost:" + port);

      assertThat(result.checkExitCode(0).standardOutput()).contains("pushed 1 edit");
    }
  }
}
