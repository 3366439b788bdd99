package io.syncline.storage;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.rebuild.LogReplay;
import io.syncline.storage.rebuild.RebuildPipeline;
import io.syncline.storage.row.RowOperation;
import io.syncline.storage.row.SqlTableWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Merges enough rows into a table with local triggers that statements write several each. */
class LocalTriggerMergeTest {
  @TempDir Path directory;
  private ReplicaFixture fleet;
  private Replica author;
  private Replica receiver;

  @AfterEach
  void closeReplicas() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(id INTEGER PRIMARY KEY, part INTEGER NOT NULL, note TEXT, amount)",
        "(id TEXT NOT NULL COLLATE NOCASE PRIMARY KEY, part INTEGER NOT NULL, note TEXT, amount REAL)",
        "(id TEXT, part INTEGER, note TEXT, amount, PRIMARY KEY(part, id COLLATE NOCASE)) WITHOUT ROWID"
      })
  void firesEachTriggerOncePerRow(String definition) {
    createReplicas(definition);
    fleet.executeSql(
        receiver,
        """
        CREATE TABLE local_event(kind);
        CREATE VIRTUAL TABLE local_search USING fts5(note);
        CREATE TRIGGER local_insert AFTER INSERT ON job BEGIN
          INSERT INTO local_event VALUES ('insert');
          INSERT INTO local_search(rowid, note) VALUES (NEW.part, NEW.note);
        END;
        CREATE TRIGGER local_update AFTER UPDATE OF note ON job BEGIN
          INSERT INTO local_event VALUES ('update');
          UPDATE local_search SET note = NEW.note WHERE rowid = NEW.part;
        END;
        CREATE TRIGGER local_delete AFTER DELETE ON job BEGIN
          INSERT INTO local_event VALUES ('delete');
          DELETE FROM local_search WHERE rowid = OLD.part;
        END""");

    insertRows();
    mergeEdits(
        """
        DELETE FROM job WHERE part % 3 = 0;
        UPDATE job SET note = 'closed' WHERE part % 3 = 1;
        UPDATE job SET amount = iif(part % 4 = 0, '7', 7.0) WHERE part % 2 = 0""");

    assertThat(receiver.computeDigest().hash()).isEqualTo(author.computeDigest().hash());
    assertThat(
            receiver
                .getDatabase()
                .queryList(
                    "SELECT kind || count(*) FROM local_event GROUP BY kind",
                    row -> row.getString(0)))
        .containsExactly("delete200", "insert600", "update200");
    assertThat(receiver.getDatabase().queryLong("SELECT count(*) FROM local_search('open')"))
        .isEqualTo(200);
  }

  @ParameterizedTest
  @CsvSource({"UPDATE, UPDATE job SET note = 1", "DELETE, DELETE FROM job WHERE id > 0"})
  void holdsBatchIfTriggerSkipsOneRow(String event, String sql) {
    createReplicas("(id INTEGER PRIMARY KEY, part, note, amount)");
    insertRows();
    fleet.executeSql(
        receiver,
        "CREATE TRIGGER local_skip BEFORE "
            + event
            + " ON job WHEN OLD.id = 300 BEGIN SELECT RAISE(IGNORE); END");

    assertThat(mergeEdits(sql).getHeldEditCount()).isEqualTo(600);
    assertThat(receiver.getDatabase().queryLong("SELECT count(*) FROM job WHERE note = 'open'"))
        .isEqualTo(600);
  }

  @Test
  void firesNoInsertTriggerForUpsertOfStoredRow() {
    createReplicas("(id INTEGER PRIMARY KEY, part, note, amount)");
    insertRows();
    fleet.executeSql(
        receiver,
        """
        CREATE TABLE local_event(id);
        CREATE TRIGGER local_insert BEFORE INSERT ON job BEGIN INSERT INTO local_event VALUES (NEW.id); END""");

    // A merge upserts a replaced row that has no row clock, such as an adopted one.
    Table table = receiver.getSchema().getCatalog().findLiveTable("job").orElseThrow();
    try (SqlTableWriter writer = new SqlTableWriter(receiver.getDatabase(), table)) {
      for (int id : List.of(600, 601)) {
        RowKey key = RowKey.of(table, List.of(Value.ofInteger(id)));
        assertThat(
                writer.writeRow(
                    RowState.ofUpdate(key, List.of()), RowOperation.ofUpsert(key, List.of())))
            .isTrue();
      }
    }

    assertThat(ReplicaFixture.queryRows(receiver, "SELECT id FROM local_event"))
        .containsExactly("601");
  }

  @Test
  void firesDeleteTriggerOnlyForDeletedRowInRebuild() {
    createReplicas("(id INTEGER PRIMARY KEY, part, note, amount)");
    insertRows();
    fleet.executeSql(
        receiver,
        """
        CREATE TABLE local_event(id);
        CREATE TRIGGER local_delete AFTER DELETE ON job BEGIN INSERT INTO local_event VALUES (OLD.id); END""");
    fleet.commitBatch(
        author, "UPDATE job SET amount = 0.0 WHERE id = 1; DELETE FROM job WHERE id = 2");
    Path snapshot = directory.resolve("snapshot.db");
    author.writeSnapshot(snapshot);

    receiver.rebuildFromSnapshot(snapshot, () -> {});

    assertThat(receiver.computeDigest().hash()).isEqualTo(author.computeDigest().hash());
    assertThat(ReplicaFixture.queryRows(receiver, "SELECT id FROM local_event"))
        .containsExactly("2");
  }

  @Test
  void firesForTableWithManyColumns() {
    createReplicas(
        IntStream.range(0, 1_023)
            .mapToObj(index -> ", c" + index)
            .collect(joining("", "(id INTEGER PRIMARY KEY", ")")));
    fleet.executeSql(
        receiver,
        "CREATE TABLE local_event(value); CREATE TRIGGER local_update AFTER UPDATE OF c1022 ON job BEGIN INSERT INTO local_event VALUES (NEW.c1022); END");
    mergeEdits("INSERT INTO job(id) VALUES (1)");
    mergeEdits("UPDATE job SET c1022 = 1");
    fleet.commitBatch(author, "UPDATE job SET c1022 = 1.0");
    author.writeSnapshot(directory.resolve("snapshot.db"));

    receiver.rebuildFromSnapshot(directory.resolve("snapshot.db"), () -> {});

    assertThat(ReplicaFixture.queryRows(receiver, "SELECT typeof(value) FROM local_event"))
        .containsExactly("'integer'", "'real'");
  }

  @Test
  void firesNothingForUnsentRowsInRebuild() {
    createReplicas("(id INTEGER PRIMARY KEY, part, note, amount)");
    insertRows();
    fleet.executeSql(
        receiver,
        """
     INSERT INTO job(id) VALUES (601); UPDATE job SET note = 'own' WHERE id = 1;
     CREATE TABLE local_event(id);
     CREATE TRIGGER local_delete AFTER DELETE ON job BEGIN INSERT INTO local_event VALUES (OLD.id); END;
     CREATE TRIGGER local_update AFTER UPDATE ON job BEGIN INSERT INTO local_event VALUES (OLD.id); END""");
    author.writeSnapshot(directory.resolve("snapshot.db"));

    // Row 602 is saved while the new state is built.
    new RebuildPipeline(
            receiver,
            new LogReplay(
                () -> StreamLog.open(directory.resolve("log.db"), fleet), depotId -> false),
            staged -> fleet.executeSql(receiver, "INSERT OR IGNORE INTO job(id) VALUES (602)"),
            RebuildPipeline.Scope.CONFIRMED_TRANSACTIONS)
        .rebuildReplica(directory.resolve("snapshot.db"), () -> {});

    assertThat(ReplicaFixture.queryRows(receiver, "SELECT id FROM local_event")).isEmpty();
    assertThat(ReplicaFixture.queryRows(receiver, "SELECT id FROM job WHERE note IS NOT 'open'"))
        .containsExactly("1", "601", "602");
  }

  private void createReplicas(String definition) {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration("CREATE TABLE job" + definition);
    author = fleet.createReplica();
    receiver = fleet.createReplica();
  }

  private void insertRows() {
    mergeEdits(
        "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 600) INSERT INTO job SELECT i, i, 'open', i FROM n");
  }

  private MergeResult mergeEdits(String sql) {
    return receiver.mergeBatches(List.of(fleet.commitBatch(author, sql)), Map.of());
  }
}
