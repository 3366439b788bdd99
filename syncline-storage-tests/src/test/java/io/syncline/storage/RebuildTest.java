package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.batch.Batch;
import io.syncline.storage.merge.MergeResult;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RebuildTest {
  @TempDir Path directory;
  private ReplicaFixture fleet;
  private Replica depot;
  private Replica forger;
  private Replica device;

  @BeforeEach
  void createReplicas() {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration(
        """
        CREATE TABLE job(id TEXT COLLATE NOCASE, part INTEGER, amount, state TEXT COLLATE NOCASE,
          serial TEXT UNIQUE, doubled AS (amount * 2), PRIMARY KEY(id, part)) WITHOUT ROWID""");
    depot = fleet.createReplica();
    fleet.executeSql(
        depot, "INSERT INTO job VALUES ('a', 1, 1, 'new', 's1'), ('b', 1, 0.0, NULL, 's2')");
    forger = fleet.joinFrom(depot);
    device = fleet.joinFrom(depot);
  }

  @AfterEach
  void closeReplicas() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE job SET amount = 1.0 WHERE id = 'a'",
        "UPDATE job SET amount = -0.0 WHERE id = 'b'",
        "UPDATE job SET state = 'NEW' WHERE id = 'a'",
        "UPDATE job SET id = 'A' WHERE id = 'a'",
        "UPDATE job SET state = NULL WHERE id = 'a'",
        "DELETE FROM job",
        "INSERT INTO job VALUES ('c', 1, 1, 'new', 's3')"
      })
  void removesAnEditThatTheSnapshotLacks(String sql) {
    mergeBatches(device, fleet.commitBatch(forger, sql));

    assertThat(ReplicaFixture.trackChanges(device, this::rebuildDevice).getTableNames())
        .containsExactly("job");

    assertThat(device.computeDigest()).isEqualTo(depot.computeDigest());
    assertThat(device.getStatus().pendingEditCount()).isZero();
  }

  @Test
  void acceptsAnEarlierEditThatARemovedOneHadSuperseded() {
    Batch earlier = fleet.commitBatch(fleet.joinFrom(depot), "UPDATE job SET state = 'honest'");
    mergeBatches(device, earlier, fleet.commitBatch(forger, "UPDATE job SET state = 'forged'"));
    rebuildDevice();

    mergeBatches(device, earlier);

    assertThat(queryRows(device, "SELECT DISTINCT state FROM job")).containsExactly("'honest'");
  }

  @Test
  void sendsOwnEditsAgainDespiteAFalseReceipt() {
    Batch own = fleet.commitBatch(device, "UPDATE job SET state = 'own' WHERE id = 'a'");
    device.getSealedBatches().recordReceipt(1, 1, 7, 1);
    mergeBatches(device, fleet.commitBatch(forger, "DELETE FROM job"));

    rebuildDevice();

    assertThat(device.getStatus().pendingEditCount()).isOne();
    mergeBatches(depot, own);
    assertThat(device.computeDigest()).isEqualTo(depot.computeDigest());
  }

  @Test
  void removesAHeldBatchThatTheSnapshotLacks() {
    fleet.commitBatch(forger, "UPDATE job SET state = 'first'");
    mergeBatches(device, fleet.commitBatch(forger, "UPDATE job SET state = 'second'"));

    rebuildDevice();

    assertThat(device.getStatus().quarantinedEditCount()).isZero();
  }

  @Test
  void listsDroppedValuesFromBeforeDuringAndAfterTheRebuild() {
    Batch earlier =
        fleet.commitBatch(fleet.joinFrom(depot), "UPDATE job SET state = 'before' WHERE id = 'a'");
    Batch inSnapshot =
        fleet.commitBatch(fleet.joinFrom(depot), "UPDATE job SET state = 'during' WHERE id = 'a'");
    Batch later =
        fleet.commitBatch(fleet.joinFrom(depot), "UPDATE job SET state = 'after' WHERE id = 'a'");
    fleet.publishMigration("ALTER TABLE job DROP COLUMN state");
    fleet.applyMigrations(depot);
    fleet.applyMigrations(device);
    mergeBatches(device, earlier);
    mergeBatches(depot, inSnapshot);

    rebuildDevice();
    mergeBatches(device, later);

    assertThat(queryRows(device, "SELECT value FROM _syncline_dropped"))
        .containsExactlyInAnyOrder("'before'", "'during'", "'after'");
    assertThat(device.getStatus().droppedValueCount()).isEqualTo(3);
  }

  @Test
  void changesNothingForASnapshotOfAnotherVersion() {
    mergeBatches(device, fleet.commitBatch(forger, "DELETE FROM job WHERE id = 'a'"));
    fleet.publishMigration("ALTER TABLE job ADD note");
    fleet.applyMigrations(device);

    assertThatThrownBy(this::rebuildDevice).hasMessageContaining("schemaVersion=1");

    assertThat(queryRows(device, "SELECT id FROM job")).containsExactly("'b'");
  }

  private MergeResult rebuildDevice() {
    Path snapshotFile = directory.resolve("snapshot.db");
    depot.writeSnapshot(snapshotFile);
    return device.rebuildFromSnapshot(snapshotFile, () -> {});
  }
}
