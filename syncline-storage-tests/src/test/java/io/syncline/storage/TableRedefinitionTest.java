package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a rebuild or a transform does to a site's stored records and local objects. */
class TableRedefinitionTest {
  private static final String ROOT_PAGE_QUERY =
      "SELECT rootpage FROM sqlite_schema WHERE name = 'job'";

  private ReplicaFixture fixture;
  private Replica replica;

  @BeforeEach
  void createSite(@TempDir Path directory) {
    fixture = new ReplicaFixture(directory);
    fixture.publishMigration("CREATE TABLE job(id TEXT PRIMARY KEY, title TEXT)");
    replica = fixture.createReplica();
    fixture.commitBatch(
        replica, "INSERT INTO job(rowid, id, title) VALUES (7, 'b', 'pump'), (9, 'a', 'valve')");
  }

  @AfterEach
  void closeSite() {
    fixture.close();
  }

  @Test
  void changedDefaultKeepsRecordsAndTheirValues() {
    applyMigration("ALTER TABLE job ADD size INTEGER DEFAULT 1");
    List<String> rootPage = queryRows(replica, ROOT_PAGE_QUERY);
    rebuildTable(
        "id TEXT PRIMARY KEY, title VARCHAR(9) CHECK (title <> ''), size INTEGER DEFAULT 2", "*");
    assertThat(queryRows(replica, ROOT_PAGE_QUERY)).isEqualTo(rootPage);
    assertThat(queryRows(replica, "SELECT size FROM job")).containsExactly("1", "1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void localFullTextIndexFollowsTransform(boolean isReordered) {
    fixture.executeSql(
        replica,
        """
        CREATE VIRTUAL TABLE local_search USING fts5(title, content = job);
        INSERT INTO local_search(local_search) VALUES ('rebuild');
        CREATE TRIGGER local_update AFTER UPDATE ON job BEGIN
          INSERT INTO local_search(local_search, rowid, title) VALUES ('delete', OLD.rowid, OLD.title);
          INSERT INTO local_search(rowid, title) VALUES (NEW.rowid, NEW.title);
        END""");
    if (isReordered) {
      rebuildTable("title TEXT, id TEXT PRIMARY KEY", "replace(title, 'pump', 'motor'), id");
    } else {
      applyMigration("UPDATE job SET title = 'motor' WHERE title = 'pump'");
    }
    fixture.executeSql(replica, "UPDATE job SET title = 'old motor' WHERE id = 'a'");
    assertThat(queryRows(replica, "SELECT rowid FROM local_search('motor')"))
        .containsExactly("7", "9");
    assertThat(queryRows(replica, "SELECT rowid FROM local_search('pump OR valve')")).isEmpty();
  }

  @Test
  void copiedTableKeepsKeyCounter() {
    applyMigration(
        "DROP TABLE job; CREATE TABLE job(id INTEGER PRIMARY KEY AUTOINCREMENT, title TEXT)");
    fixture.commitBatch(
        replica, "INSERT INTO job VALUES (1, '1'), (50, '2'); DELETE FROM job WHERE id = 50");
    rebuildTable("id INTEGER PRIMARY KEY AUTOINCREMENT, title INTEGER", "*");
    assertThat(queryRows(replica, "SELECT seq FROM sqlite_sequence WHERE name = 'job'"))
        .containsExactly("50");
    assertThat(queryRows(replica, "SELECT * FROM job")).containsExactly("1,1");
  }

  @Test
  void renameOfParentReachesForeignKey() {
    applyMigration("CREATE TABLE part(id TEXT PRIMARY KEY, job_id TEXT REFERENCES job(id))");
    applyMigration("ALTER TABLE job RENAME TO task; ALTER TABLE task RENAME id TO code");
    assertThat(queryRows(replica, "SELECT [table], [to] FROM pragma_foreign_key_list('part')"))
        .containsExactly("'task','code'");
  }

  private void rebuildTable(String columns, String values) {
    applyMigration(
        Text.format(
            "CREATE TABLE new_job(%s); INSERT INTO new_job SELECT %s FROM job; DROP TABLE job; ALTER TABLE new_job RENAME TO job",
            columns, values));
  }

  private void applyMigration(String sql) {
    fixture.publishMigration(sql);
    fixture.applyMigrations(replica);
    assertThat(replica.getSchema().getMigrationFailure()).isEmpty();
    assertThat(replica.getSchema().findDrift()).isEmpty();
    assertThat(replica.sealEdits()).isEmpty();
    assertThat(queryRows(replica, "PRAGMA integrity_check")).containsExactly("'ok'");
  }
}
