package io.syncline.cli;

import static io.syncline.cli.cluster.LocalCluster.HEADQUARTERS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.syncline.cli.process.ExitCode;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.storage.log.StreamLog;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands with which a DBA explains the state of a fleet. */
@Tag("full")
class InspectionTest {
  private static final String SCHEMA =
      """
      CREATE TABLE job(id TEXT PRIMARY KEY NOT NULL, state TEXT, serial TEXT UNIQUE, pager TEXT);
      INSERT INTO job(id, state) VALUES ('007', 'new'), ('8', 'new');""";

  private TestFleet fleet;

  @BeforeEach
  void startFleet(@TempDir Path root) throws IOException {
    fleet = new TestFleet(root, SCHEMA);
    fleet.addDevices("ana", "ben");
  }

  @AfterEach
  void stopFleet() {
    fleet.close();
  }

  @Test
  void historyAndConflictsNameTheWinner() {
    fleet.runCommand("sql", "ana", "UPDATE job SET state = 'open'");
    fleet.runCommand("sql", "ben", "UPDATE job SET state = 'done'; DELETE FROM job WHERE id = '8'");
    settleFleet();

    JsonNode history = fleet.readReport("history", HEADQUARTERS, "job", "007");
    assertThat(history.findValuesAsText("value")).endsWith("open", "done");
    assertThat(history.findValuesAsText("outcome")).endsWith("superseded", "current");
    JsonNode conflicts = fleet.readReport("conflicts", HEADQUARTERS, "--site", "ana");
    assertThat(conflicts.findValuesAsText("outcome")).containsExactly("superseded", "deleted");
    assertThat(conflicts.findValuesAsText("winner_site")).containsExactly("ben", "ben");
    assertThat(fleet.tryCommand("history", "ana", "job", "007").standardError())
        .contains("run 'history' on a depot");
  }

  @Test
  void historyWarnsOfWritesPastRetention() {
    fleet.runCommand("sql", "ana", "UPDATE job SET state = 'open'");
    settleFleet();
    assertThat(fleet.runCommand("history", HEADQUARTERS, "job", "007").standardError()).isEmpty();
    fleet.killNode(HEADQUARTERS);
    Path logFile = fleet.getCluster().getDirectory(HEADQUARTERS).resolve("log.db");
    try (StreamLog log = StreamLog.open(logFile, Clock.SYSTEM)) {
      assertThat(log.getTruncator().truncateStreams(log.getHeads(), 0)).isPositive();
    }

    var result = fleet.runCommand("history", HEADQUARTERS, "job", "007", "--json");

    assertThat(result.standardOutput()).contains("\"is_complete\":false", "\"write_count\":3");
    // The INSERT of the migration is not in the log, and is never truncated.
    assertThat(result.standardOutput()).contains("\"new\"").doesNotContain("\"update\"");
    assertThat(result.standardError()).contains("past the retention");
  }

  @Test
  void conflictsListsMoreBytesThanTheHeapHolds() {
    int rowCount = 400;
    for (String name : List.of("ana", "ben")) {
      fleet.runCommand(
          "sql",
          name,
          Text.format(
              """
          WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < %d)
          INSERT INTO job(id, state) SELECT 'job-' || i, printf('%%.100000c', '%s') FROM n""",
              rowCount, name));
    }
    settleFleet();

    JsonNode report =
        fleet
            .getCluster()
            .tryCommand(List.of("-Xmx48m"), "conflicts", HEADQUARTERS, "--site=ana", "--json")
            .checkExitCode(0)
            .parseJson();
    assertThat(report.required("conflict_count").asInt()).isEqualTo(3 * rowCount);
    assertThat(report.findValuesAsText("time")).map(Instant::parse).isSorted();
    assertThat(report.findValuesAsText("winner_value"))
        .filteredOn("b".repeat(100_000)::equals)
        .hasSize(rowCount);
  }

  @Test
  void violationsCheckFailsUntilAnEditResolvesTheDuplicate() {
    fleet.runCommand("sql", "ana", "UPDATE job SET serial = 's' WHERE id = '007'");
    fleet.runCommand("sql", "ben", "UPDATE job SET serial = 's' WHERE id = '8'");
    fleet.syncDevices("ana", "ben");

    fleet.tryCommand("violations", "ben", "--check").checkExitCode(ExitCode.FAILED);
    JsonNode report = fleet.readReport("violations", "ben", "--limit", "1");
    assertThat(report.required("violation_count").asInt()).isEqualTo(2);
    assertThat(report.findValuesAsText("kind")).containsExactly("unique");
    settleFleet();
    JsonNode fleetReport = fleet.readReport("fleet", HEADQUARTERS, "--violations");
    assertThat(fleetReport.required("violation_count").asInt()).isEqualTo(2);
    fleet.runCommand("sql", "ben", "UPDATE job SET serial = 't' WHERE id = '8'");
    fleet.runCommand("violations", "ben", "--check");
  }

  @Test
  void quarantinePagesReplaysOfflineAndPurges() throws IOException {
    fleet.runCommand("pin", "ana", "1");
    fleet.runCommand("sql", "ana", "UPDATE job SET pager = 'p-7' WHERE id = '8'");
    fleet.publishMigration("ALTER TABLE job DROP pager; ALTER TABLE job ADD urgency INTEGER;");
    fleet.syncDevices("ben");
    fleet.runCommand("sql", "ben", "UPDATE job SET urgency = 3");
    fleet.syncDevices("ben", "ana", "ben");
    fleet.killNode(HEADQUARTERS);

    JsonNode firstPage = fleet.readReport("quarantine", "ana", "--limit", "1");
    assertThat(firstPage.at("/groups/0").toString())
        .contains("\"reason\":\"schema_version\"", "\"author\":\"ben\"", "\"count\":2");
    assertThat(firstPage.at("/held_edits/0/values/urgency").asInt()).isEqualTo(3);
    assertThat(firstPage.required("next_page").asInt()).isEqualTo(2);
    JsonNode lastPage = fleet.readReport("quarantine", "ana", "--limit", "1", "--page", "2");
    assertThat(lastPage.at("/held_edits/0/key/0").asText()).isEqualTo("8");
    assertThat(lastPage.required("next_page").isNull()).isTrue();

    fleet.runCommand("unpin", "ana");
    fleet.runCommand("quarantine", "ana", "--replay");
    assertThat(fleet.queryValue("ana", "SELECT sum(urgency) FROM job")).isEqualTo("6");
    assertThat(fleet.runCommand("quarantine", "ben").standardOutput()).contains("pager='p-7'");
    assertThat(fleet.readReport("quarantine", "ben", "--purge").toString())
        .contains("\"purged_value_count\":1", "\"dropped_value_count\":0");
  }

  @Test
  void digestTellsLagFromDivergence() {
    String depot = "--depot=" + fleet.getCluster().getAddress(HEADQUARTERS);
    fleet.runCommand("sql", "ana", "UPDATE job SET state = 'open'");
    assertThat(fleet.readReport("digest", "ana", depot).required("verdict").asText())
        .isEqualTo("lagging");
    settleFleet();
    assertThat(fleet.readReport("digest", "ana", depot).required("verdict").asText())
        .isEqualTo("equal");

    fleet.executeDirectly("ana", "UPDATE job SET state = 'corrupt'; DELETE FROM _syncline_outbox");
    JsonNode report =
        fleet.tryCommand("digest", "ana", depot, "--json").checkExitCode(1).parseJson();
    assertThat(report.required("verdict").asText()).isEqualTo("diverged");
    assertThat(report.required("differing_tables").toString()).isEqualTo("[\"job\"]");
  }

  @Test
  void repairEndsSchemaDriftAndKeepsTheEdit() {
    fleet.runCommand("sql", "ana", "UPDATE job SET state = 'open'");
    fleet.executeDirectly("ana", "ALTER TABLE job ADD note TEXT");
    assertThat(fleet.readReport("status", "ana").required("schema_drift")).isNotEmpty();

    fleet.runCommand("repair", "ana");
    assertThat(fleet.readReport("status", "ana").required("schema_drift")).isEmpty();
    settleFleet();
    assertThat(fleet.queryValue("ben", "SELECT min(state) FROM job")).isEqualTo("open");
  }

  @Test
  void repairFindsWritesThatCaptureMissed() {
    String triggerName =
        fleet.queryValue(
            "ana",
            "SELECT name FROM sqlite_schema WHERE name GLOB '_syncline_capture_*' AND sql LIKE '%UPDATE OF \"state\"%'");
    fleet.executeDirectly(
        "ana", "DROP TRIGGER " + triggerName + "; UPDATE job SET state = 'missed'");

    fleet.runCommand("repair", "ana");
    settleFleet();
    assertThat(fleet.queryValue("ben", "SELECT group_concat(state) FROM job"))
        .isEqualTo("missed,missed");
  }

  @Test
  void fleetListsTheSitesWhoseWorkIsStillOut() {
    String cutoff = "--not-synced-since=" + Instant.ofEpochMilli(System.currentTimeMillis());
    fleet.syncDevices("ana");
    TestFleet.waitUntil(
        "only ben has not synced",
        () -> {
          List<String> names =
              fleet.readReport("fleet", HEADQUARTERS, cutoff).findValuesAsText("name");
          return names.equals(List.of("ben"));
        });
  }

  private void settleFleet() {
    fleet.syncDevices("ana", "ben", "ana", HEADQUARTERS);
    String digest = fleet.readDigest("ana");
    TestFleet.waitUntil("the depot converges", () -> fleet.readDigest(HEADQUARTERS).equals(digest));
  }
}
