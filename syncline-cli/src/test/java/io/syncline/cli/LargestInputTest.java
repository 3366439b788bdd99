package io.syncline.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.cli.process.CommandResult;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("full")
class LargestInputTest {
  /** Each control character takes four characters as text, and six as JSON. */
  private static final String LARGE_TEXT = "printf('%.8000000c', char(1))";

  /** A quarter of the default heap, for a quarter of the largest value. */
  private static final List<String> JVM_OPTIONS = List.of("-Xmx128m", "-XX:+UseSerialGC");

  @Test
  void printsLargeValuesOfTheWidestTable(@TempDir Path root) throws IOException {
    String columns =
        IntStream.range(2, 1_024).mapToObj(index -> ", c" + index).collect(Collectors.joining());
    try (TestFleet fleet =
        new TestFleet(
            root, "CREATE TABLE t(id INTEGER PRIMARY KEY, v TEXT UNIQUE" + columns + ")")) {
      fleet.addDevices("ana", "ben");
      fleet.executeDirectly(
          "ana",
          "INSERT INTO t(id, v) VALUES (1, " + LARGE_TEXT + "), (3, 'a' || " + LARGE_TEXT + ")");
      fleet.executeDirectly(
          "ben",
          "INSERT INTO t(id, v) VALUES (2, " + LARGE_TEXT + "), (3, 'b' || " + LARGE_TEXT + ")");
      fleet.syncDevices("ana", "ben", "ana");

      assertPrintsLargeValue(fleet, "sql", "SELECT * FROM t LIMIT 2");
      assertPrintsLargeValue(fleet, "sql", "--json", "SELECT * FROM t LIMIT 1");
      assertPrintsLargeValue(fleet, "violations");
      assertPrintsLargeValue(fleet, "conflicts", "--limit=2000");
    }
  }

  private static void assertPrintsLargeValue(TestFleet fleet, String command, String... arguments) {
    CommandResult result = fleet.getCluster().tryCommand(JVM_OPTIONS, command, "ana", arguments);
    assertThat(result.checkExitCode(0).standardOutput().length())
        .as(command)
        .isGreaterThan(32_000_000);
  }
}
