package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.storage.Replica;
import io.syncline.sync.client.DeviceNode;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.security.Role;
import java.time.Duration;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pinned sites that have the same edits show the same rows, whatever each has collected. */
class RevivedRowTest extends SimulatedFleetTestBase {
  private static final int ROW_COUNT = 24;
  private static final String NOTES_SQL = "SELECT id || '=' || note FROM job ORDER BY id";

  private final Map<Integer, String> expectedNotes = new TreeMap<>();
  private SimulatedSite headquarters;
  private SimulatedSite reader;

  @ParameterizedTest
  @CsvSource({"1, 21", "2, 500"})
  void pinnedSiteShowsCollectedUpdatesOfRevivedRows(long seed, int dayCount) {
    SimulatedSite depot = reviveRows(new Random(seed), dayCount);

    assertThat(syncDevice(reader, depot).quarantinedEditCount()).isZero();

    assertThat(queryStrings(reader, NOTES_SQL))
        .containsExactlyElementsOf(
            expectedNotes.entrySet().stream().map(Object::toString).toList());
    assertThat(expectedNotes).containsValues("updated", "default");
  }

  @Test
  void pinnedSiteWithoutABaseHoldsOnlyRevivingInsertsUntilItMigrates() {
    SimulatedSite depot = reviveRows(new Random(3), 21);
    DurableFiles.deleteRecursively(headquarters.getDirectory().resolve("bases"));

    assertThat(syncDevice(reader, depot).pullProblem()).isNull();

    assertThat(queryStrings(reader, NOTES_SQL)).containsExactly("100=default");
    assertThat(queryStrings(reader, "SELECT reason FROM syncline_quarantine"))
        .contains("schema_version");
    Replica replica = reader.getReplica();
    replica.getSchema().clearPin();
    replica.applyPendingMigrations();
    while (replica.replayBatches().hasProgress()) {
      // Each call is one bounded step, and needs no depot.
    }
    assertThat(readJobs(reader)).hasSize(expectedNotes.size()).isEqualTo(readJobs(headquarters));
  }

  /** Updates random rows before or after their DELETE, and inserts some again after the drop. */
  private SimulatedSite reviveRows(Random random, int dayCount) {
    headquarters =
        fleet.createHeadquarters(
            "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, note TEXT DEFAULT 'default')");
    commitSql(
        headquarters,
        IntStream.range(0, ROW_COUNT)
            .mapToObj(id -> "INSERT INTO job VALUES (" + id + ", 'new', 'first');")
            .collect(Collectors.joining()));
    SimulatedSite depot = fleet.addSite("depot", Role.DEPOT);
    SimulatedSite writer = addDevice("writer");
    reader = addDevice("reader");
    commitSql(writer, "UPDATE job SET note = 'superseded'");
    commitSql(headquarters, "DELETE FROM job");
    StringBuilder updateSql = new StringBuilder();
    StringBuilder insertSql = new StringBuilder();
    for (int id = 0; id < ROW_COUNT; id++) {
      boolean isUpdated = random.nextBoolean();
      if (isUpdated) {
        updateSql.append("UPDATE job SET note = 'updated' WHERE id = " + id + ";");
      }
      if (random.nextBoolean()) {
        insertSql.append("INSERT INTO job VALUES (" + id + ", 'again');");
        expectedNotes.put(id, isUpdated ? "updated" : "default");
      }
    }
    commitSql(writer, updateSql.toString());
    syncDevice(writer);
    syncDevice(reader);
    fleet.skipTime(Duration.ofDays(dayCount));
    fleet.getScheduler().runFor(130_000);
    syncDevice(reader);
    fleet.awaitResult(reader.callDevice(DeviceNode::awaitComparison));
    reader.getReplica().getSchema().setPin(1);
    fleet.awaitResult(fleet.publishMigration(headquarters, replica -> "ALTER TABLE job DROP note"));
    fleet.waitUntil(
        "headquarters has migrated", () -> headquarters.getReplica().getSchema().getVersion() == 2);
    commitSql(headquarters, "INSERT INTO job VALUES (100, 'new')");
    expectedNotes.put(100, "default");
    commitSql(headquarters, insertSql.toString());
    return depot;
  }
}
