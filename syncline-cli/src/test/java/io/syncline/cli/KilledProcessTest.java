package io.syncline.cli;

import static io.syncline.cli.cluster.LocalCluster.HEADQUARTERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.cli.process.ExitCode;
import io.syncline.cli.process.SynclineLauncher;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kills a device or its depot inside a merge, and at points spread over the duration of a sync. */
@Tag("full")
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

  @Test
  void deviceKilledInsideMergeShowsNoneOfItsRows() throws Exception {
    writeEditsOnBothSides();
    int rowCount = countRows("laptop");
    stallMergeAt("laptop", "writer");
    Process sync = startSync();
    try {
      awaitStalledMerge("laptop");
      assertThat(sync.isAlive()).isTrue();
    } finally {
      sync.destroyForcibly().waitFor();
    }

    assertThat(countRows("laptop")).isEqualTo(rowCount);
    fleet.executeDirectly("laptop", "DROP TRIGGER local_stall");
    assertConverged();
  }

  @Test
  void depotKilledInsideMergeShowsNoneOfItsRows() throws Exception {
    writeEditsOnBothSides();
    int rowCount = (2 * roundCount - 1) * ROWS_PER_ROUND;
    TestFleet.waitUntil("the depot has merged", () -> countRows(HEADQUARTERS) == rowCount);
    stallMergeAt(HEADQUARTERS, "laptop");
    Process sync = startSync();
    awaitStalledMerge(HEADQUARTERS);
    fleet.killNode(HEADQUARTERS);

    assertThat(sync.waitFor()).isIn(ExitCode.DONE, ExitCode.NO_DEPOT_REACHABLE);
    assertThat(countRows(HEADQUARTERS)).isEqualTo(rowCount);
    fleet.executeDirectly(HEADQUARTERS, "DROP TRIGGER local_stall");
    fleet.getCluster().startDepot(HEADQUARTERS);
    assertConverged();
  }

  /**
   * Makes a merge on {@code siteName} stall after half of the author's new rows. Each iteration is
   * so slow that only the limit of 10 s of CPU time ends it.
   */
  private void stallMergeAt(String siteName, String authorName) {
    fleet.executeDirectly(
        siteName,
        Text.format(
            """
        CREATE TRIGGER local_stall AFTER INSERT ON visit WHEN NEW.id = '%s-%d-%d' BEGIN
          SELECT (WITH RECURSIVE endless(n) AS (SELECT 1 UNION ALL SELECT n FROM endless)
            SELECT sum(length(randomblob(100000))) FROM endless);
        END""",
            authorName, roundCount, ROWS_PER_ROUND / 2));
  }

  /** Only the stalled merge holds the write lock for this whole busy timeout. */
  private void awaitStalledMerge(String siteName) {
    try (Database probe = Database.open(root.resolve(siteName).resolve("data.db"), Clock.SYSTEM)) {
      probe.executeScript("PRAGMA busy_timeout = 2000");
      TestFleet.waitUntil(
          "the merge stalls",
          () -> {
            try {
              probe.executeScript("BEGIN IMMEDIATE; ROLLBACK");
              return false;
            } catch (StorageException e) {
              return e.isBusy();
            }
          });
    }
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
