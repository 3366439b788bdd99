package io.syncline.cli;

import static io.syncline.cli.cluster.LocalCluster.HEADQUARTERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.cli.command.ExitCode;
import io.syncline.cli.process.SynclineLauncher;
import io.syncline.core.Text;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kills a device or its depot at points spread over the duration of a sync. */
class KilledProcessTest {
  private static final int KILL_COUNT = 5;
  private static final int ROWS_PER_ROUND = 10_000;

  @TempDir Path root;
  private TestFleet fleet;
  private int roundCount;
  private long syncMillis;

  @BeforeEach
  void measureUndisturbedSync() throws Exception {
    fleet = new TestFleet(root, "CREATE TABLE visit(id TEXT PRIMARY KEY NOT NULL, n INTEGER)");
    fleet.addDevices("laptop", "writer");
    writeEditsOnBothSides();
    long startNanos = System.nanoTime();
    assertThat(startSync().waitFor()).isZero();
    syncMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
  }

  @AfterEach
  void stopFleet() {
    fleet.close();
  }

  @Test
  void killedDeviceLosesNothing() throws Exception {
    for (int killIndex = 0; killIndex < KILL_COUNT; killIndex++) {
      startSyncAndWait(killIndex).destroyForcibly().waitFor();
      assertThat(countRows("laptop") % ROWS_PER_ROUND).as("partial transaction").isZero();
    }
    assertConverged();
  }

  @Test
  void killedDepotLosesNothing() throws Exception {
    for (int killIndex = 0; killIndex < KILL_COUNT; killIndex++) {
      Process sync = startSyncAndWait(killIndex);
      fleet.killNode(HEADQUARTERS);
      assertThat(sync.waitFor()).isIn(ExitCode.DONE, ExitCode.NO_DEPOT_REACHABLE);
      fleet.getCluster().startDepot(HEADQUARTERS);
    }
    assertConverged();
  }

  /** The first half of a cold sync is mostly JVM startup, so the kills fall in the second half. */
  private Process startSyncAndWait(int killIndex) throws Exception {
    writeEditsOnBothSides();
    Process sync = startSync();
    sync.waitFor(syncMillis * (KILL_COUNT + killIndex) / (2 * KILL_COUNT), TimeUnit.MILLISECONDS);
    return sync;
  }

  private Process startSync() throws IOException {
    List<String> arguments = List.of("sync", root.resolve("laptop").toString());
    return SynclineLauncher.createProcessBuilder(SynclineLauncher.SHORT_RUN_OPTIONS, arguments)
        .redirectOutput(Redirect.DISCARD)
        .redirectError(Redirect.DISCARD)
        .start();
  }

  private void writeEditsOnBothSides() {
    roundCount++;
    for (String name : List.of("laptop", "writer")) {
      fleet.runCommand(
          "sql",
          name,
          Text.format(
              """
          WITH RECURSIVE series(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM series WHERE n < %d)
          INSERT INTO visit SELECT '%s-%d-' || n, n FROM series""",
              ROWS_PER_ROUND, name, roundCount));
    }
    fleet.syncDevices("writer");
  }

  private int countRows(String name) {
    return Integer.parseInt(fleet.queryValue(name, "SELECT count(*) FROM visit"));
  }

  private void assertConverged() {
    fleet.syncDevices("laptop", "writer");
    assertThat(countRows("laptop")).isEqualTo(2 * roundCount * ROWS_PER_ROUND);
    assertThat(fleet.readReport("status", "laptop").required("pending_edit_count").asLong())
        .isZero();
    String digest = fleet.readDigest("laptop");
    assertThat(fleet.readDigest("writer")).isEqualTo(digest);
    TestFleet.waitUntil("the depot converges", () -> fleet.readDigest(HEADQUARTERS).equals(digest));
  }
}
