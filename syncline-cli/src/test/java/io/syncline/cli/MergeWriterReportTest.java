package io.syncline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MergeWriterReportTest {
  @Test
  void syncAndStatusNameWriterAndReason(@TempDir Path root) throws IOException {
    try (TestFleet fleet =
        new TestFleet(root, "CREATE TABLE visit(id INTEGER PRIMARY KEY, n INTEGER)")) {
      fleet.addDevices("writer", "laptop", "indexed");
      fleet.executeDirectly(
          "indexed", "CREATE TRIGGER local_visit AFTER INSERT ON visit BEGIN SELECT 1; END");
      fleet.executeDirectly(
          "writer",
          """
          WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < 5000)
          INSERT INTO visit SELECT n, n FROM series""");
      fleet.syncDevices("writer");

      for (String command : List.of("sync", "status")) {
        assertThat(fleet.readReport(command, "laptop").required("merge_writer").asText())
            .isEqualTo("page");
        assertThat(fleet.readReport(command, "indexed").required("merge_writer_reason").asText())
            .isEqualTo("table visit has a local trigger");
      }
    }
  }
}
