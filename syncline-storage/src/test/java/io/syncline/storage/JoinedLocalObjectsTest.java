package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A site that merges rows and one that joins later must derive the same local rows as the author.
 */
class JoinedLocalObjectsTest {
  private static final String LOCAL_OBJECTS =
      """
      CREATE TABLE local_total(id PRIMARY KEY, cents);
      CREATE VIRTUAL TABLE local_search USING fts5(note);
      CREATE VIRTUAL TABLE local_area USING rtree(id, low, high);
      CREATE TRIGGER local_line AFTER INSERT ON line BEGIN
        UPDATE local_total SET cents = cents + NEW.cents WHERE id = NEW.job_id;
        INSERT INTO local_area VALUES (NEW.cents, 0, 1); END;
      CREATE TRIGGER local_job AFTER INSERT ON job BEGIN
        INSERT INTO local_total VALUES (NEW.id + 0, 0);
        INSERT INTO local_search(rowid, note) VALUES (NEW.id + 0, NEW.note); END;
      CREATE TRIGGER local_replace BEFORE INSERT ON job BEGIN
        DELETE FROM local_search WHERE rowid IN (SELECT id + 0 FROM job WHERE id = NEW.id); END;
      INSERT INTO local_search(local_search, rank) VALUES ('rank', 'bm25(10.0)');
      INSERT INTO local_search(rowid, note) VALUES (-1, 'pump manual');
      INSERT INTO local_area VALUES (1, 2, 3)""";

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(id INTEGER PRIMARY KEY, parent_id, name)",
        "(id INT NOT NULL UNIQUE, parent_id, name)",
        "(id INT, parent_id, name, PRIMARY KEY(id DESC)) WITHOUT ROWID"
      })
  void findsReferencedRowsAndCountsChildrenOnce(String definition) {
    try (ReplicaFixture fleet = new ReplicaFixture(directory)) {
      fleet.publishMigration("CREATE TABLE asset" + definition);
      fleet.publishMigration(
          """
          CREATE TABLE owner(id INTEGER PRIMARY KEY, name);
          CREATE TABLE part(id INTEGER PRIMARY KEY, asset_id REFERENCES asset(id));
          CREATE TABLE local_summary(id, parent_name NOT NULL, owner_name NOT NULL, part_count);
          CREATE TRIGGER local_asset AFTER INSERT ON asset WHEN NEW.parent_id IS NOT NULL BEGIN
            INSERT INTO local_summary VALUES (NEW.id, (SELECT name FROM asset WHERE id = NEW.parent_id),
              (SELECT name FROM owner), (SELECT count(*) FROM part WHERE asset_id = NEW.id)); END;
          CREATE TRIGGER local_part AFTER INSERT ON part BEGIN
            UPDATE local_summary SET part_count = part_count + 1 WHERE id = NEW.asset_id; END;
          CREATE TRIGGER local_owner AFTER INSERT ON owner BEGIN SELECT 1; END""");
      Replica author = fleet.createReplica();
      fleet.commitBatch(
          author,
          """
          INSERT INTO owner VALUES (1, 'mill');
          INSERT INTO asset VALUES (9, NULL, 'boiler'), (2, 9, 'valve');
          INSERT INTO part VALUES (1, 2)""");

      Replica joined = fleet.joinFrom(author);

      for (String table : List.of("local_summary", "asset", "part", "owner")) {
        String sql = "SELECT * FROM " + table + " ORDER BY 1";
        assertThat(queryRows(joined, sql)).as(sql).isNotEmpty().isEqualTo(queryRows(author, sql));
      }
      assertThat(joined.sealEdits()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(id INTEGER PRIMARY KEY, note TEXT, label AS (note || id) STORED)",
        "(id TEXT NOT NULL UNIQUE, note)",
        "(id TEXT PRIMARY KEY, note) WITHOUT ROWID"
      })
  void derivesSameLocalRows(String definition) {
    try (ReplicaFixture fleet = new ReplicaFixture(directory)) {
      fleet.publishMigration(
          "CREATE TABLE line(id INTEGER PRIMARY KEY AUTOINCREMENT, job_id REFERENCES job(id), cents); CREATE TABLE job"
              + definition);
      fleet.publishMigration(LOCAL_OBJECTS);
      Replica author = fleet.createReplica();
      Replica receiver = fleet.createReplica();
      ReplicaFixture.mergeBatches(
          receiver,
          fleet.commitBatch(
              author,
              "INSERT INTO job VALUES (2, 'pump'), (1, 'valve'); INSERT INTO line(job_id, cents) VALUES (2, 700)"));

      Replica joined = fleet.joinFrom(author);

      assertThat(queryRows(author, "SELECT sum(cents) FROM local_total")).containsExactly("700");
      for (Replica replica : List.of(receiver, joined)) {
        for (String source :
            List.of(
                "local_total",
                "local_area",
                "local_search('pump')",
                "local_search_config",
                "job",
                "line")) {
          String sql = "SELECT * FROM " + source + " ORDER BY 1";
          assertThat(queryRows(replica, sql)).as(sql).isEqualTo(queryRows(author, sql));
        }
        fleet.executeSql(
            replica, "INSERT INTO local_search(local_search) VALUES ('integrity-check')");
        assertThat(replica.sealEdits()).isEmpty();
        assertThat(replica.getSchema().findDrift()).isEmpty();
      }
    }
  }
}
