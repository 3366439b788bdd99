package io.syncline.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.storage.batch.Quarantine;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuarantineListingTest {
  private ReplicaFixture fleet;
  private Replica inserter;
  private Replica updater;
  private Replica laptop;

  @BeforeEach
  void createSites(@TempDir Path directory) {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT)");
    inserter = fleet.createReplica();
    updater = fleet.createReplica();
    laptop = fleet.createReplica();
  }

  @AfterEach
  void closeSites() {
    fleet.close();
  }

  @ParameterizedTest
  @CsvSource({"SQL, 8", "PAGE, 8", "SQL, 7", "PAGE, 7"})
  void updateOfRowWhoseInsertIsHeldIsListed(WriterMode mode, int deletedId) {
    laptop.setWriterMode(mode).getSchema().setPin(1);
    Batch base =
        fleet.commitBatch(
            inserter,
            "INSERT INTO job VALUES (1, 'new'), ("
                + deletedId
                + ", 'old'); DELETE FROM job WHERE id > 1");
    fleet.publishMigration("ALTER TABLE job ADD COLUMN note TEXT");
    List.of(inserter, updater, laptop).forEach(fleet::applyMigrations);
    Batch insert = fleet.commitBatch(inserter, "INSERT INTO job VALUES (7, 'new', 'urgent')");
    ReplicaFixture.mergeBatches(updater, base, insert);
    Batch update = fleet.commitBatch(updater, "UPDATE job SET state = 'done'");

    ReplicaFixture.mergeBatches(laptop, base, insert, update);

    assertThat(ReplicaFixture.queryRows(laptop, "SELECT * FROM job")).containsExactly("1,'new'");
    assertThat(listReasons()).containsExactlyInAnyOrder("'schema_version'", "'missing_row'");
    assertThat(laptop.getStatus().quarantinedEditCount()).isEqualTo(3);
    assertThat(
            ReplicaFixture.queryRows(laptop, "SELECT quarantined_edit_count FROM syncline_status"))
        .containsExactly("3");
    Quarantine.Entry entry = laptop.getQuarantine().listHeldEdits(2, 5).get(0);
    assertThat(entry.reason()).isEqualTo("missing_row");
    assertThat(entry.edit().timestamp().siteId()).isEqualTo(updater.getSiteId());
    assertThat(entry.edit().key() + " " + entry.edit().values()).contains("7", "done");

    laptop.getSchema().clearPin();
    laptop.applyPendingMigrations();
    laptop.replayBatches();
    assertThat(ReplicaFixture.queryRows(laptop, "SELECT state FROM job WHERE id = 7"))
        .containsExactly("'done'");
    assertThat(ReplicaFixture.queryRows(laptop, "SELECT * FROM _syncline_pending_update"))
        .isEmpty();
  }

  @Test
  void viewAndCommandAgreeAfterCauseOfErrorIsRemoved() {
    fleet.injectMergeFailure(laptop, "id = 1");
    ReplicaFixture.mergeBatches(
        laptop, fleet.commitBatch(inserter, "INSERT INTO job VALUES (1, 'new')"));
    assertThat(listReasons()).containsExactly("'apply_error'");

    fleet.executeSql(laptop, "DROP INDEX local_veto");

    assertThat(listReasons()).containsExactly("'apply_error'");
    laptop.replayBatches();
    assertThat(listReasons()).isEmpty();
  }

  /** Returns the view's reasons, after checking that the command lists the same. */
  private List<String> listReasons() {
    List<String> reasons =
        ReplicaFixture.queryRows(laptop, "SELECT reason FROM syncline_quarantine");
    assertThat(laptop.getQuarantine().listGroups())
        .map(group -> "'" + group.reason() + "'")
        .containsExactlyInAnyOrderElementsOf(reasons);
    return reasons;
  }
}
