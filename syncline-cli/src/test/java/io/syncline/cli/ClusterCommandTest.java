package io.syncline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.syncline.cli.cluster.LocalCluster;
import io.syncline.cli.command.InProcessCommand;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("full")
class ClusterCommandTest {
  @Test
  void startsRestartsAndStopsOneProcessPerNode(@TempDir Path root) {
    Path adoptedFile = root.resolve("app.db");
    try (Database database = Database.create(adoptedFile, Clock.SYSTEM)) {
      database.executeScript("CREATE TABLE job(id INTEGER PRIMARY KEY, title TEXT)");
    }
    String[] up = {
      "cluster",
      "up",
      root.toString(),
      "--depots",
      "1",
      "--devices",
      "1",
      "--json",
      "--from=" + adoptedFile
    };
    try {
      JsonNode report = InProcessCommand.runCommand(up).checkExitCode(0).parseJson();
      assertThat(report.findValuesAsText("name"))
          .containsExactly("headquarters", "depot-1", "device-1");
      new LocalCluster(root).findNode("depot-1").orElseThrow().process().killProcess();

      JsonNode restarted = InProcessCommand.runCommand(up).checkExitCode(0).parseJson();
      assertThat(restarted.at("/nodes/0/pid")).isEqualTo(report.at("/nodes/0/pid"));
      assertThat(restarted.at("/nodes/1/pid")).isNotEqualTo(report.at("/nodes/1/pid"));
      assertThat(restarted.at("/nodes/1/address")).isEqualTo(report.at("/nodes/1/address"));
      assertThat(new LocalCluster(root).listNodes())
          .allMatch(node -> node.process().findHandle().isPresent());
      executeSql(root.resolve("device-1"), "INSERT INTO job(title) VALUES ('live edit')");
      TestFleet.waitUntil(
          "the watching device pushes its edit",
          () ->
              executeSql(root.resolve("headquarters"), "SELECT title FROM job")
                  .contains("live edit"));
    } finally {
      InProcessCommand.runCommand("cluster", "down", root.toString());
    }
    assertThat(new LocalCluster(root).listNodes())
        .allMatch(node -> node.process().findHandle().isEmpty());
  }

  private static String executeSql(Path directory, String sql) {
    return InProcessCommand.runCommand("sql", directory.toString(), sql)
        .checkExitCode(0)
        .standardOutput();
  }
}
