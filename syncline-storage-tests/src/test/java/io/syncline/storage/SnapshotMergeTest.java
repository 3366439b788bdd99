package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static io.syncline.storage.ReplicaFixture.sealBatch;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.merge.MergeResult;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every row here has a clock, so a snapshot replaces the table unless a test prevents it. */
class SnapshotMergeTest {
  private static final String SELECT_JOBS = "SELECT id, state, note FROM job ORDER BY id";

  @TempDir Path directory;
  private ReplicaFixture fleet;
  private Replica depot;
  private Replica laptop;
  private Replica other;

  @BeforeEach
  void createReplicas() {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, note TEXT); CREATE INDEX job_state ON job(state)");
    depot = fleet.createReplica();
    laptop = fleet.createReplica();
    other = fleet.createReplica();
    Batch inserts =
        fleet.commitBatch(
            depot, "INSERT INTO job VALUES (1, 'a', 'n'), (2, 'a', 'n'), (3, 'a', 'n')");
    mergeBatches(laptop, inserts);
    mergeBatches(other, inserts);
  }

  @AfterEach
  void closeReplicas() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsOwnEditsInAReplacedTable(boolean isSealed) {
    fleet.executeSql(
        laptop,
        "UPDATE job SET state = 'lost', note = 'own' WHERE id = 1; DELETE FROM job WHERE id = 2; INSERT INTO job VALUES (4, 'own', 'own')");
    if (isSealed) {
      sealBatch(laptop);
    }
    fleet.executeSql(depot, "UPDATE job SET state = 'b'");

    assertThat(ReplicaFixture.trackChanges(laptop, this::loadSnapshot).findKeys("job")).isEmpty();

    assertThat(queryRows(laptop, SELECT_JOBS))
        .containsExactly("1,'b','own'", "3,'b','n'", "4,'own','own'");
    laptop.sealEdits();
    mergeBatches(depot, laptop.getSealedBatches().listBatches(0, 10).toArray(Batch[]::new));
    assertThat(laptop.computeDigest().hash()).isEqualTo(depot.computeDigest().hash());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAnotherSitesEditsThatTheSnapshotLacks(boolean isPruned) {
    Batch shared = fleet.commitBatch(other, "UPDATE job SET note = 'shared' WHERE id = 1");
    mergeBatches(depot, shared);
    mergeBatches(laptop, shared);
    for (int index = 0; isPruned && index < 70; index++) {
      Batch batch = fleet.commitBatch(other, "UPDATE job SET state = " + index + " WHERE id = 3");
      mergeBatches(depot, batch);
      mergeBatches(laptop, batch);
    }
    mergeBatches(laptop, fleet.commitBatch(other, "DELETE FROM job WHERE id = 2"));
    fleet.executeSql(depot, "UPDATE job SET state = 'b'");

    loadSnapshot();

    assertThat(queryRows(laptop, SELECT_JOBS)).containsExactly("1,'b','shared'", "3,'b','n'");
  }

  @Test
  void firesALocalTriggerOnlyForChangedRows() {
    fleet.executeSql(
        laptop,
        """
        CREATE TABLE local_audit(id);
        CREATE TRIGGER local_update AFTER UPDATE ON job BEGIN INSERT INTO local_audit VALUES (NEW.id); END;
        CREATE TRIGGER local_delete AFTER DELETE ON job BEGIN INSERT INTO local_audit VALUES (-1); END""");
    fleet.executeSql(depot, "UPDATE job SET state = 'b' WHERE id = 2");

    loadSnapshot();

    assertThat(queryRows(laptop, "SELECT id FROM local_audit")).containsExactly("2");
  }

  @Test
  void fillsLocalIndexesAndGeneratedColumns() {
    fleet.publishMigration("ALTER TABLE job ADD label AS (state || note)");
    fleet.applyMigrations(depot);
    fleet.applyMigrations(laptop);
    fleet.executeSql(laptop, "CREATE INDEX local_note ON job(note)");
    fleet.executeSql(depot, "UPDATE job SET note = 'x' WHERE id = 2");

    assertThat(ReplicaFixture.trackChanges(laptop, this::loadSnapshot).findKeys("job")).isEmpty();

    assertThat(queryRows(laptop, "SELECT label FROM job INDEXED BY local_note WHERE note = 'x'"))
        .containsExactly("'ax'");
    assertThat(queryRows(laptop, "PRAGMA integrity_check")).containsExactly("'ok'");
  }

  @Test
  void leavesAnOpenConnectionItsViewAndItsCapture() {
    String countSql = "SELECT count(*) FROM job WHERE state = 'b'";
    fleet.executeSql(depot, "UPDATE job SET state = 'b'");
    try (Database application = Database.open(laptop.getDatabase().getFile(), fleet)) {
      application.executeScript("BEGIN");
      assertThat(application.queryLong(countSql)).isZero();

      loadSnapshot();

      assertThat(application.queryLong(countSql)).isZero();
      application.executeScript("COMMIT");
      assertThat(application.queryLong(countSql)).isEqualTo(3);
      application.execute("UPDATE job SET note = 'later' WHERE id = 1");
    }
    assertThat(laptop.getOutbox().getEditCount()).isOne();
  }

  private MergeResult loadSnapshot() {
    Path file = directory.resolve("snapshot.db");
    depot.writeSnapshot(file);
    return laptop.mergeSnapshot(file);
  }
}
