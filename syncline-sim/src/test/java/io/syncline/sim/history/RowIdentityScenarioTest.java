package io.syncline.sim.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.util.Text;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Primary keys: changes, unusual kinds, assignment, reuse and implicit deletes. */
class RowIdentityScenarioTest extends ScenarioTestBase {
  @ParameterizedTest
  @CsvSource({
    "INT, '', serial",
    "INT, WITHOUT ROWID, serial",
    "INTEGER, '', serial",
    "INTEGER, '', rowid"
  })
  void replicatesKeyChangeAsDeleteAndWholeRow(String keyType, String options, String keyName) {
    startFleet(
        Text.format(
            """
        CREATE TABLE device(serial %s PRIMARY KEY NOT NULL, kind TEXT, room TEXT) %s;
        INSERT INTO device VALUES (1, 'boiler', 'cellar');
        """,
            keyType, options));
    executeSql(first, "UPDATE device SET " + keyName + " = 2");
    syncSites(first, second);
    assertThat(queryRows(second, "SELECT * FROM device")).containsExactly("2, 'boiler', 'cellar'");

    executeSql(third, "UPDATE device SET room = 'attic' WHERE serial = 1");

    assertConvergedRows("SELECT * FROM device", "2, 'boiler', 'cellar'");
    assertThat(listLostValues(second, third)).containsExactly("'attic'");
  }

  @Test
  void keepsCompositeAndBlobKeysDistinct() {
    startFleet(
        """
        CREATE TABLE shelf(aisle TEXT NOT NULL, bin TEXT NOT NULL, n INT, PRIMARY KEY(bin, aisle));
        CREATE TABLE digest(id BLOB PRIMARY KEY NOT NULL) WITHOUT ROWID;
        """);
    executeSql(
        first,
        """
        INSERT INTO shelf VALUES ('x,y', 'z', 1), ('x', 'y,z', 2), ('', 'x', 3), ('x', '', 4),
          (char(0), '', 5), ('', char(0), 6);
        INSERT INTO digest VALUES (x''), (x'00'), (x'0000'), (x'31'), ('1'), (1);
        """);

    assertConvergedRows("SELECT n FROM shelf", "1", "2", "3", "4", "5", "6");
    assertConvergedRows("SELECT * FROM digest", "'1'", "1", "x''", "x'00'", "x'0000'", "x'31'");
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {"TEXT COLLATE NOCASE, 'ab', 'AB'", "TEXT COLLATE RTRIM, 'a ', 'a'", "BLOB, 1, 1.0"})
  void mergesKeysThatCompareEqualIntoOneRow(String keyType, String earlierKey, String laterKey) {
    startFleet("CREATE TABLE tag(name " + keyType + " PRIMARY KEY NOT NULL, author TEXT)");
    executeSql(first, "INSERT INTO tag VALUES (" + earlierKey + ", 'earlier')");
    executeSql(third, "INSERT INTO tag VALUES (" + laterKey + ", 'later')");

    assertConvergedRows("SELECT * FROM tag", laterKey + ", 'later'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"CREATE TABLE note(body TEXT)", "CREATE VIRTUAL TABLE note USING fts5(body)"})
  void refusesTableThatCannotReplicate(String migrationSql) {
    startFleet("CREATE TABLE tag(name TEXT PRIMARY KEY NOT NULL)");

    assertThatThrownBy(() -> applyMigration(first, migrationSql))
        .isInstanceOf(SynclineException.class)
        .hasMessageContaining("note");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "AUTOINCREMENT"})
  void assignsDistinctKeysAfterSitesHaveSeenTheSameMaximum(String keyOption) {
    startFleet("CREATE TABLE receipt(id INTEGER PRIMARY KEY " + keyOption + ", total INTEGER)");
    executeSql(first, "INSERT INTO receipt VALUES (100, 1)");
    executeSql(third, "INSERT INTO receipt VALUES (800, 2)");
    assertConvergedRows("SELECT id FROM receipt", "100", "800");

    executeSql(first, "INSERT INTO receipt(total) VALUES (3), (4)");
    executeSql(third, "INSERT INTO receipt VALUES (NULL, 5), (NULL, 6)");

    assertThat(queryRows(third, "SELECT total FROM receipt WHERE id = last_insert_rowid()"))
        .containsExactly("6");
    assertConvergedRows("SELECT total FROM receipt WHERE id > 800", "3", "4", "5", "6");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0,1", "1,0", "1,1,0,0", "0,1,0"})
  void showsReinsertedRowWithoutOldValuesInAnyDeliveryOrder(String batchIndexes) {
    startFleet(
        """
        CREATE TABLE ticket(code TEXT PRIMARY KEY NOT NULL, status TEXT, remark TEXT);
        INSERT INTO ticket VALUES ('t1', 'queued', 'obsolete');
        """);
    executeSql(first, "DELETE FROM ticket");
    syncSites(first, second);
    executeSql(first, "INSERT INTO ticket(code, status) VALUES ('t1', 'reopened')");
    syncSites(first, second);

    List<Batch> batches = getBatches(first);
    for (String index : batchIndexes.split(",", -1)) {
      third.mergeBatches(List.of(batches.get(Integer.parseInt(index))));
      third.replayQuarantine();
    }

    assertThat(queryRows(third, "SELECT * FROM ticket")).containsExactly("'t1', 'reopened', NULL");
    assertConvergedRows("SELECT * FROM ticket", "'t1', 'reopened', NULL");
  }

  @Test
  void resetsNewerColumnWhenOlderSchemaReinsertsRow() {
    startFleet(
        "CREATE TABLE ticket(code TEXT PRIMARY KEY NOT NULL); INSERT INTO ticket VALUES ('t1')");
    applyMigration(first, "ALTER TABLE ticket ADD COLUMN priority INTEGER DEFAULT 5");
    executeSql(first, "UPDATE ticket SET priority = 1");
    executeSql(third, "DELETE FROM ticket; INSERT INTO ticket VALUES ('t1')");

    assertConvergedRows("SELECT * FROM ticket", "'t1', 5");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "OFF | UNIQUE | INSERT OR REPLACE INTO gauge VALUES ('g3', 'b', 'third')",
        "ON | UNIQUE | INSERT OR REPLACE INTO gauge VALUES ('g3', 'b', 'third')",
        "OFF | UNIQUE ON CONFLICT ABORT | REPLACE INTO gauge VALUES ('g3', 'b', 'third')",
        "OFF | UNIQUE | INSERT INTO gauge VALUES ('g3', 'c', 'third');"
            + " UPDATE OR REPLACE gauge SET barcode = 'b' WHERE code = 'g3'",
        "OFF | UNIQUE | INSERT INTO gauge VALUES ('g3', 'b2', 'x');"
            + " UPDATE OR REPLACE gauge SET code = 'g3', remark = 'third' WHERE code = 'g2'"
      })
  void replicatesRowsThatReplaceRemoves(String recursiveTriggers, String constraint, String edit) {
    startFleet(
        Text.format(
            """
        CREATE TABLE gauge(code TEXT PRIMARY KEY NOT NULL, barcode TEXT %s, remark TEXT);
        INSERT INTO gauge VALUES ('g1', 'a', 'first'), ('g2', 'b', 'second');
        """,
            constraint));
    executeSql(first, "PRAGMA recursive_triggers = " + recursiveTriggers);

    executeSql(first, "INSERT OR REPLACE INTO gauge(code, barcode) VALUES ('g1', 'a')");
    executeSql(first, edit);

    assertConvergedRows("SELECT * FROM gauge", "'g1', 'a', NULL", "'g3', 'b', 'third'");
  }
}
