package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static io.syncline.storage.ReplicaFixture.sealBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.storage.collection.HistoryQuery;
import io.syncline.storage.collection.HistoryRestoration;
import io.syncline.storage.conflict.DeliveryTimes;
import io.syncline.storage.row.Horizon;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ben, who collects row clocks after ten days, replaces a value that Ana wrote before that. */
class CollectedConflictTest {
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final long HISTORY_MILLIS = 10 * DAY_MILLIS;
  private static final String UPDATE_SQL = "UPDATE job SET state = 'billed' WHERE id = 1";
  private static final String REPLACE_SQL = "REPLACE INTO job VALUES (1, 'billed')";
  private static final String DELETE_SQL = "DELETE FROM job WHERE id = 1";

  @TempDir Path directory;
  private ReplicaFixture fleet;
  private Replica ana;
  private Replica ben;

  @BeforeEach
  void createFleet() {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT)");
    ben = fleet.createReplica();
    fleet.commitBatch(ben, "INSERT INTO job VALUES (2, 'new')");
    ana = fleet.joinFrom(ben);
    mergeBatches(ben, fleet.commitBatch(ana, "INSERT INTO job VALUES (1, 'new')"));
    recordContactAfter(0);
    fleet.executeSql(ana, "UPDATE job SET state = 'done' WHERE id = 1");
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {UPDATE_SQL, REPLACE_SQL, DELETE_SQL})
  void listsNoWriteThatWasDeliveredBeforeTheCollection(String sql) {
    recordContactAfter(7);
    mergeBatches(ben, sealBatch(ana));
    collectClocksAfter(ben, 4);
    assertClockIsCollected(ben);

    mergeBatches(ana, fleet.commitBatch(ben, sql));

    assertThat(listKinds()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {UPDATE_SQL, DELETE_SQL})
  void listsWriteThatWasSealedAfterTheWinner(String sql) {
    collectClocksAfter(ben, 20);
    Batch batch = fleet.commitBatch(ben, sql);
    fleet.advanceClock(DAY_MILLIS);
    sealBatch(ana);

    mergeBatches(ana, batch);

    assertThat(listKinds()).containsExactly(sql.equals(UPDATE_SQL) ? "'overwritten'" : "'deleted'");
  }

  @Test
  void listsWriteAsUndeterminedThatOnlyAnIsolatedDepotHadDuringTheCollection() {
    sealBatch(ana);
    collectClocksAfter(ben, 20);
    Batch batch = fleet.commitBatch(ben, UPDATE_SQL);
    recordContactAfter(1);

    mergeBatches(ana, batch);

    assertThat(listKinds()).containsExactly("'undetermined'");
  }

  @Test
  void listsWriteThatIsNewerThanTheHorizon() {
    recordContactAfter(5);
    sealBatch(ana);
    collectClocksAfter(ben, 4);

    mergeBatches(ana, fleet.commitBatch(ben, UPDATE_SQL));

    assertThat(listKinds()).containsExactly("'overwritten'");
  }

  @Test
  void listsWriteThatLosesToAnEditWhoseClocksWereRestored() {
    fleet.publishMigration("ALTER TABLE job ADD COLUMN note TEXT");
    Replica carl = fleet.joinFrom(ben);
    fleet.applyMigrations(carl);
    fleet.publishMigration("UPDATE job SET note = upper(note)");
    fleet.applyMigrations(ana);
    sealBatch(ana);
    fleet.commitBatch(ana, "UPDATE job SET note = 'LOST' WHERE id = 2");
    mergeBatches(ana, fleet.commitBatch(ben, "REPLACE INTO job VALUES (2, 'old')"));
    Replica depot = fleet.joinFrom(ana);
    new Horizon(1, 3).storeHorizon(ana.getDatabase());
    Batch late = fleet.commitBatch(carl, "UPDATE job SET note = 'late' WHERE id = 2");
    List.of(depot, ana).forEach(replica -> mergeBatches(replica, late));
    HistoryRestoration restoration =
        new HistoryRestoration(ana.getDatabase(), ana.getSchema(), ana.getOutbox());
    assertThat(restoration.isNeeded()).isTrue();

    byte[] reply;
    do {
      reply =
          HistoryQuery.answerQuery(
              restoration.createQuery(), depot.getDatabase(), depot.getSchema(), depot.getOutbox());
    } while (restoration.acceptReply(reply) == HistoryRestoration.Outcome.INCOMPLETE);
    ana.replayBatches();

    assertThat(queryRows(ana, "SELECT note FROM job WHERE id = 2")).containsExactly("'LATE'");
    assertThat(listKinds()).containsExactly("'overwritten'");
  }

  @ParameterizedTest
  @ValueSource(strings = {UPDATE_SQL, DELETE_SQL})
  void listsWriteThatASnapshotReplacesWithoutAClock(String sql) {
    fleet.commitBatch(ben, sql);
    mergeBatches(ben, fleet.commitBatch(ana, "UPDATE job SET state = 'kept' WHERE id = 2"));
    Replica depot = fleet.joinFrom(ben);
    collectClocksAfter(depot, 11);
    Path snapshotFile = directory.resolve("snapshot.db");
    depot.writeSnapshot(snapshotFile);

    ana.rebuildFromSnapshot(snapshotFile, () -> {});

    assertThat(queryRows(ana, "SELECT lost_value, kind FROM syncline_conflicts"))
        .containsExactly("'done','undetermined'");
  }

  @Test
  void listsWriteOfTransformedColumnThatASnapshotReplacesWithoutAClock() {
    fleet.publishMigration("UPDATE job SET state = upper(state)");
    fleet.applyMigrations(ben);
    fleet.commitBatch(ben, UPDATE_SQL);
    mergeBatches(ben, fleet.commitBatch(ana, "UPDATE job SET state = 'kept' WHERE id = 2"));
    Replica depot = fleet.joinFrom(ben);
    fleet.advanceClock(11 * DAY_MILLIS);
    collectClocks(depot, 2);
    Path snapshotFile = directory.resolve("snapshot.db");
    depot.writeSnapshot(snapshotFile);
    fleet.applyMigrations(ana);

    ana.rebuildFromSnapshot(snapshotFile, () -> {});

    assertThat(queryRows(ana, "SELECT state FROM job ORDER BY id"))
        .containsExactly("'billed'", "'KEPT'");
    assertThat(queryRows(ana, "SELECT lost_value, kind FROM syncline_conflicts"))
        .containsExactly("'done','undetermined'");
  }

  private void recordContactAfter(int dayCount) {
    fleet.advanceClock(dayCount * DAY_MILLIS);
    new DeliveryTimes(ana.getDatabase()).recordContact(fleet.getEpochMillis(), HISTORY_MILLIS);
  }

  private void collectClocksAfter(Replica replica, int dayCount) {
    fleet.advanceClock(dayCount * DAY_MILLIS);
    collectClocks(replica, 1);
  }

  private void collectClocks(Replica replica, int schemaVersion) {
    new Horizon(Timestamp.toClock(fleet.getEpochMillis() - HISTORY_MILLIS), schemaVersion)
        .storeHorizon(replica.getDatabase());
    while (replica.compactRowClocks()) {
      // Each call is one bounded step.
    }
  }

  private static void assertClockIsCollected(Replica replica) {
    Table table = replica.getSchema().getCatalog().findLiveTable("job").orElseThrow();
    RowKey key = RowKey.of(table, List.of(Value.ofInteger(1)));
    assertThat(replica.readRowState(table.getId(), key).getMaxClock()).isZero();
  }

  private List<String> listKinds() {
    return queryRows(ana, "SELECT kind FROM syncline_conflicts");
  }
}
