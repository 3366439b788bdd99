package io.syncline.storage.partition;

import static io.syncline.storage.partition.PartitionedReplicas.queryTexts;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.partition.Subscription;
import io.syncline.storage.Replica;
import io.syncline.storage.row.SnapshotFilter;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Leaving a partition updates what local triggers derive, and erases no other local row. */
class PartitionRemovalTest extends PartitionTestBase {
  private static final String FAILURE_SQL = "SELECT trigger_name FROM local_trigger_failure";

  private Replica laptop;

  @BeforeEach
  void createLaptop() {
    fleet.publishMigration(
        "CREATE TABLE item(region TEXT, id INTEGER, job_id INTEGER, price INTEGER, PRIMARY KEY(region, id), FOREIGN KEY(region, job_id) REFERENCES job)");
    laptop = fleet.addSite("north", "south");
  }

  @Test
  void keepsDraftsOfATriggerThatAlsoMaintainsASearchIndex() {
    createRows(
        """
        CREATE VIRTUAL TABLE local_search USING fts5(state, content='job');
        CREATE VIRTUAL TABLE local_note USING fts5(region, body);
        CREATE TABLE local_draft(region TEXT, body TEXT);
        CREATE TABLE local_deleted_draft(body TEXT);
        CREATE TRIGGER local_archive BEFORE DELETE ON local_draft BEGIN INSERT INTO local_deleted_draft VALUES (old.body); END;
        CREATE TRIGGER local_insert AFTER INSERT ON job BEGIN
          INSERT INTO local_search(rowid, state) VALUES (new.rowid, new.state);
        END;
        CREATE TRIGGER local_delete AFTER DELETE ON job BEGIN
          DELETE FROM local_draft WHERE region = old.region;
          DELETE FROM local_note WHERE region = old.region;
          INSERT INTO local_search(local_search, rowid, state) VALUES ('delete', old.rowid, old.state);
        END;
        INSERT INTO local_draft VALUES ('south', 'kept'), ('north', 'deleted');
        INSERT INTO local_note VALUES ('south', 'kept')""");
    fleet.pushSql(headquarters, "DELETE FROM job WHERE region = 'north'");
    changeSubscription("north");

    assertThat(queryTexts(laptop, "SELECT body FROM local_draft")).containsExactly("kept");
    assertThat(queryTexts(laptop, "SELECT body FROM local_deleted_draft"))
        .containsExactly("deleted");
    assertThat(queryTexts(laptop, "SELECT region FROM local_note('kept')"))
        .containsExactly("south");
    assertThat(queryTexts(laptop, "SELECT rowid FROM local_search('open')")).isEmpty();
    assertThat(queryTexts(laptop, FAILURE_SQL)).containsExactly("local_delete");
  }

  @Test
  void updatesTablesThatDependOnRowidsAndOnSeveralTables() {
    createRows(
        """
        CREATE TABLE local_total(region TEXT PRIMARY KEY, job_rowid INTEGER, total INTEGER);
        CREATE TRIGGER local_job_insert AFTER INSERT ON job BEGIN INSERT INTO local_total VALUES (new.region, new.rowid, 0); END;
        CREATE TRIGGER local_job_delete AFTER DELETE ON job BEGIN DELETE FROM local_total WHERE job_rowid = old.rowid; END;
        CREATE TRIGGER local_item_insert AFTER INSERT ON item BEGIN UPDATE local_total SET total = total + new.price WHERE region = new.region; END;
        CREATE TRIGGER local_item_delete AFTER DELETE ON item BEGIN UPDATE local_total SET total = total - old.price WHERE region = old.region; END""");
    String totalSql = "SELECT region || ' ' || total FROM local_total";

    changeSubscription("south");
    assertThat(queryTexts(laptop, totalSql)).containsExactly("south 7");
    changeSubscription("north");
    assertThat(queryTexts(laptop, totalSql)).containsExactly("north 5");
    assertThat(
            queryTexts(
                laptop, "SELECT name FROM sqlite_schema WHERE name = 'local_trigger_failure'"))
        .isEmpty();
  }

  @Test
  void archivesEditedRowsAndRestoresOnlyTheEditedColumns() {
    createRows(
        """
        CREATE TABLE local_draft(draft_id INTEGER PRIMARY KEY, region TEXT UNIQUE, state TEXT, body TEXT);
        CREATE TABLE local_tag(region TEXT, tag TEXT);
        CREATE TRIGGER local_insert AFTER INSERT ON job BEGIN
          INSERT INTO local_draft(region, state) VALUES (new.region, new.state);
          INSERT INTO local_tag VALUES (new.region, 'automatic');
        END;
        CREATE TRIGGER local_delete AFTER DELETE ON job BEGIN
          DELETE FROM local_draft WHERE region = old.region;
          DELETE FROM local_tag WHERE region = old.region;
        END""");
    fleet.commitSql(
        laptop,
        "UPDATE local_draft SET body = 'report' WHERE region = 'south'; INSERT INTO local_tag VALUES ('south', 'manual')");

    changeSubscription("north");
    assertThat(queryTexts(laptop, "SELECT region FROM local_draft")).containsExactly("north");
    assertThat(queryTexts(laptop, "SELECT body FROM local_removed_local_draft"))
        .containsExactly("report");
    assertThat(queryTexts(laptop, FAILURE_SQL)).containsExactly("local_delete");
    fleet.pushSql(headquarters, "UPDATE job SET state = 'done'");
    changeSubscription("south");

    assertThat(queryTexts(laptop, "SELECT state || ' ' || body FROM local_draft"))
        .containsExactly("done report");
    assertThat(
            queryTexts(laptop, "SELECT name FROM sqlite_schema WHERE name GLOB 'local_removed_*'"))
        .containsExactly("local_removed_local_tag");
    assertThat(queryTexts(laptop, "SELECT tag FROM local_removed_local_tag"))
        .containsExactly("manual");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE item ADD note TEXT",
        "DELETE FROM item WHERE id > 1; UPDATE item SET price = (SELECT count(*) FROM part)",
        "CREATE TABLE new_item(region TEXT NOT NULL, id INTEGER NOT NULL, job_id INTEGER NOT NULL, price INTEGER, PRIMARY KEY(region, id, job_id)); INSERT INTO new_item SELECT * FROM item; DROP TABLE item; ALTER TABLE new_item RENAME TO item"
      })
  void keepsDraftsWhenTheLoadAlsoMigrates(String migrationSql) {
    createRows(
        """
        CREATE TABLE local_draft(region TEXT, body TEXT);
        CREATE TRIGGER local_delete AFTER DELETE ON item BEGIN DELETE FROM local_draft WHERE region = old.region; END;
        CREATE TRIGGER local_failing AFTER DELETE ON job BEGIN SELECT RAISE(ROLLBACK, 'refused'); END;
        INSERT INTO local_draft VALUES ('north', 'kept'), ('south', 'kept')""");
    fleet.publishMigration(migrationSql);
    fleet.addMigrations(laptop, Subscription.of(List.of("north")));
    laptop.applyPendingMigrations(); // As sync does. One that awaits a block stays pending.
    changeSubscription("north");

    assertThat(laptop.getSchema().getVersion()).isEqualTo(headquarters.getSchema().getVersion());
    assertThat(listJobs(laptop)).containsExactly("north 1 open");
    assertThat(queryTexts(laptop, "SELECT region FROM item")).containsExactly("north");
    assertThat(queryTexts(laptop, "SELECT region FROM local_draft"))
        .containsExactly("north", "south");
    assertThat(queryTexts(laptop, FAILURE_SQL)).containsOnly("local_delete", "local_failing");
  }

  private void createRows(String localSql) {
    fleet.commitSql(laptop, localSql);
    fleet.pushSql(
        headquarters,
        """
        INSERT INTO job VALUES ('north', 1, 'open'), ('south', 1, 'open');
        INSERT INTO item VALUES ('north', 1, 1, 5), ('south', 1, 1, 3), ('south', 2, 1, 4)""");
    fleet.syncAll();
  }

  private void changeSubscription(String region) {
    Path file = fleet.createFile();
    headquarters.writeSnapshot(file, new SnapshotFilter(0, 0, Subscription.of(List.of(region))));
    laptop.rebuildFromSnapshot(file, () -> {});
  }
}
