package io.syncline.cli;

import static io.syncline.cli.cluster.LocalCluster.HEADQUARTERS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.syncline.cli.process.ExitCode;
import io.syncline.cli.process.SynclineLauncher;
import io.syncline.core.util.Text;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs nodes under a file size limit, which fails a write as a full disk does. The limit rises in
 * steps, so that each step fails later: in the log, a WAL, a checkpoint or an output file.
 */
@Tag("full")
class FullDiskTest {
  private static final Path PRLIMIT = Path.of("/usr/bin/prlimit");

  /** Exceeds the native libraries that a process extracts at its start. */
  private static final long MIN_LIMIT_BYTES = 2 << 20;

  private static final long MAX_LIMIT_BYTES = 64 << 20;
  private static final int ROW_COUNT = 300;
  private static final String INSERT_SQL =
      Text.format(
          """
      WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d)
      INSERT INTO photo(image) SELECT randomblob(10000) FROM n""",
          ROW_COUNT);

  @TempDir Path root;
  private TestFleet fleet;

  @BeforeAll
  static void checkPrlimitInstalled() {
    assumeTrue(Files.isExecutable(PRLIMIT), "needs util-linux");
  }

  @BeforeEach
  void startFleet() throws IOException {
    fleet = new TestFleet(root, "CREATE TABLE photo(id INTEGER PRIMARY KEY, image BLOB)");
    fleet.addDevices("ana", "ben");
    fleet.runCommand("sql", "ana", INSERT_SQL);
  }

  @AfterEach
  void stopFleet() {
    fleet.close();
  }

  @Test
  void deviceKeepsItsEditsAndCompletesOnceThereIsSpace() throws Exception {
    fleet.runCommand("sql", "ben", INSERT_SQL);
    fleet.syncDevices("ben");

    retryWithRisingLimit("sql", "ana", INSERT_SQL);
    retryWithRisingLimit("sync", "ana");

    assertConverged(3 * ROW_COUNT);
  }

  @Test
  void depotAcknowledgesOnlyWhatItStoredAndRecoversWithoutRestart() throws Exception {
    setDepotLimit("65536");
    assertThat(
            fleet
                .tryCommand("sync", "ana")
                .checkExitCode(ExitCode.NO_DEPOT_REACHABLE)
                .standardError())
        .contains("log.db", "free space")
        .doesNotContain("check the network", "no depot is reachable");
    assertThat(fleet.readReport("status", "ana").required("pending_edit_count").asInt())
        .isEqualTo(ROW_COUNT);

    for (int step = 1; step <= 4; step++) {
      setDepotLimit(Long.toString(step * MIN_LIMIT_BYTES));
      fleet.runCommand("sql", "ben", INSERT_SQL);
      fleet.tryCommand("sync", "ben");
    }
    setDepotLimit("unlimited");

    assertConverged(5 * ROW_COUNT);
  }

  @Test
  void failedCopiesLeaveNoPartialFile() throws Exception {
    fleet.runCommand("sql", "ben", INSERT_SQL);
    assertConverged(2 * ROW_COUNT);
    Path outputDirectory = Files.createDirectory(root.resolve("output"));
    Path snapshot = outputDirectory.resolve("fleet.snapshot");
    Path backup = outputDirectory.resolve("ana.backup");

    retryWithRisingLimit("snapshot", HEADQUARTERS, snapshot.toString());
    retryWithRisingLimit("backup", "ana", backup.toString());
    retryWithRisingLimit("join", "cleo", fleet.enrollSite("cleo", "device"));
    retryWithRisingLimit("restore", "copy", backup.toString());
    fleet.runCommand("join", "dan", fleet.enrollSite("dan", "device"), "--snapshot=" + snapshot);

    assertThat(outputDirectory.toFile().list())
        .containsExactlyInAnyOrder("fleet.snapshot", "ana.backup");
    assertThat(List.of("cleo", "copy", "dan"))
        .extracting(fleet::readDigest)
        .containsOnly(fleet.readDigest("ana"));
  }

  /** The first attempt must fail, and each failure must name the failed write. */
  private void retryWithRisingLimit(String command, String name, String... arguments)
      throws IOException, InterruptedException {
    Path outputFile = root.resolve("command.out");
    for (long limit = MIN_LIMIT_BYTES; limit <= MAX_LIMIT_BYTES; limit += limit / 2) {
      ProcessBuilder builder =
          SynclineLauncher.createProcessBuilder(
              SynclineLauncher.SHORT_RUN_OPTIONS,
              fleet.getCluster().listArguments(command, name, arguments));
      builder.command().addAll(0, List.of(PRLIMIT.toString(), "--fsize=" + limit));
      int exitCode =
          builder.redirectErrorStream(true).redirectOutput(outputFile.toFile()).start().waitFor();
      if (exitCode == ExitCode.DONE) {
        assertThat(limit)
            .as("first limit at which %s succeeds", command)
            .isGreaterThan(MIN_LIMIT_BYTES);
        return;
      }
      assertThat(exitCode).as("%s, limit=%d", command, limit).isEqualTo(ExitCode.FAILED);
      assertThat(outputFile).content().containsPattern("error: .*(cannot |SQLITE_IOERR)");
    }
    throw new AssertionError(command + " never succeeded: " + Files.readString(outputFile));
  }

  private void setDepotLimit(String softLimit) throws IOException, InterruptedException {
    long processId = fleet.getCluster().findNode(HEADQUARTERS).orElseThrow().process().processId();
    Process process =
        new ProcessBuilder(PRLIMIT.toString(), "--pid=" + processId, "--fsize=" + softLimit + ":")
            .start();
    assertThat(process.waitFor()).isZero();
  }

  private void assertConverged(int expectedRowCount) {
    fleet.syncDevices("ana", "ben", "ana");
    String digest = fleet.readDigest("ana");
    TestFleet.waitUntil("the depot converges", () -> fleet.readDigest(HEADQUARTERS).equals(digest));
    for (String name : List.of("ana", "ben", HEADQUARTERS)) {
      assertThat(fleet.readDigest(name)).as(name).isEqualTo(digest);
      assertThat(fleet.queryValue(name, "SELECT count(*) FROM photo"))
          .isEqualTo(Integer.toString(expectedRowCount));
      assertThat(fleet.queryValue(name, "PRAGMA integrity_check")).isEqualTo("ok");
    }
  }
}
