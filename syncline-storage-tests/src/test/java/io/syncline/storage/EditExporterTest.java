package io.syncline.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.syncline.core.batch.Batch;
import io.syncline.pages.sqlite.DatabaseFiles;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EditExporterTest {
  private ReplicaFixture fleet;
  private Replica source;
  private Replica target;

  @BeforeEach
  void createFleet(@TempDir Path directory) {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration(
        """
        CREATE TABLE job(id INTEGER PRIMARY KEY, "a""b", note TEXT, code TEXT UNIQUE);
        CREATE TABLE tag(job_id INTEGER NOT NULL REFERENCES job, name TEXT NOT NULL,
          PRIMARY KEY(job_id, name COLLATE NOCASE))""");
    target = fleet.createReplica();
    fleet.executeSql(
        target,
        "INSERT INTO job(id, code) VALUES (1, 'a'), (2, 'b'); INSERT INTO tag VALUES (1, 'Old')");
    source = fleet.joinFrom(target);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsWritesOfAnAbandonedBranchThatWouldReplaceLaterOnes(boolean isSealed) {
    fleet.executeSql(target, "UPDATE job SET code = 'earliest' WHERE id = 1");
    fleet.executeSql(
        source,
        "UPDATE job SET note = 'older', code = 'wins' WHERE id = 1; DELETE FROM job WHERE id = 2; INSERT INTO job(id, note) VALUES (3, 'older'), (4, 'older')");
    fleet.executeSql(
        target,
        "INSERT INTO job(id) VALUES (3), (4); UPDATE job SET note = 'later'; DELETE FROM job WHERE id = 4");
    if (isSealed) {
      source.sealEdits();
      target.sealEdits();
    }
    StringWriter script = new StringWriter();
    AtomicInteger omittedWriteCount = new AtomicInteger();

    EditExporter.exportMissingEdits(
        source,
        Path.of("absent-log.db"),
        target,
        new PrintWriter(script),
        omittedWriteCount::incrementAndGet,
        warning -> {});
    target.getDatabase().executeScript(script.toString());

    assertThat(
            target
                .getDatabase()
                .queryList(
                    "SELECT concat_ws(' ', id, note, code) FROM job ORDER BY id",
                    row -> row.getString(0)))
        .containsExactly("1 later wins", "3 later");
    assertThat(omittedWriteCount).hasValue(3);
    assertThat(script.toString())
        .contains("-- Not repeated: note = 'older'", "the other site has 'later'");
  }

  /** With 70 later batches, the kept branch has forgotten the hash of the common one. */
  @ParameterizedTest
  @CsvSource({"1, false", "70, false", "1, true", "70, true"})
  void exportsExactlyTheEditsOfAnAbandonedBranch(int laterBatchCount, boolean deletesBatches) {
    fleet.commitBatch(target, "UPDATE job SET note = 'common'");
    Path abandonedFile = target.getDatabase().getFile().resolveSibling("abandoned.db");
    DatabaseFiles.copyPages(target.getDatabase(), abandonedFile);
    StringWriter script = new StringWriter();
    try (Replica abandoned = Replica.open(abandonedFile, fleet)) {
      fleet.commitBatch(
          abandoned,
          "UPDATE job SET note = 'abandoned' WHERE id = 2; INSERT INTO job(id, note) VALUES (3, 'new'); DELETE FROM tag");
      abandoned.getSealedBatches().recordReceipt(0, Long.MAX_VALUE, 1, 1);
      if (deletesBatches) {
        abandoned.getSealedBatches().deleteReplicated(Map.of(1L, 1L), Long.MAX_VALUE);
      }
      for (int index = laterBatchCount; index > 0; index--) {
        fleet.commitBatch(target, "UPDATE job SET note = 'kept " + index + "' WHERE id = 1");
      }
      EditExporter.exportMissingEdits(
          abandoned,
          Path.of("absent-log.db"),
          target,
          new PrintWriter(script),
          () -> {},
          warning -> {});
    }

    target.getDatabase().executeScript(script.toString());

    assertThat(ReplicaFixture.queryRows(target, "SELECT note FROM job ORDER BY id"))
        .map(note -> note.replace("'", ""))
        .containsExactly("kept 1", "abandoned", "new");
    assertThat(ReplicaFixture.queryRows(target, "SELECT * FROM tag")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reproducesExactValues(boolean isSealed) {
    fleet.executeSql(
        source,
        """
        DELETE FROM tag; DELETE FROM job WHERE id = 1; UPDATE job SET code = 'a';
        INSERT INTO job(id) VALUES (3); INSERT INTO tag VALUES (3, 'New');
        UPDATE job SET note = 'it''s' || char(13, 10, 0) || '; -- é' WHERE id = 3;
        INSERT INTO job("a""b") VALUES (-0.0), (1.0), (9e999), (-9e999), (-9223372036854775808),
          (x''), (x'00ff'), ('1'), (CAST(x'ff' AS TEXT)), (0.1 + 0.2), (5e-324)""");
    source
        .getDatabase()
        .runInTransaction(
            () ->
                new Random(1)
                    .longs(500)
                    .mapToDouble(Double::longBitsToDouble)
                    .filter(Double::isFinite)
                    .forEach(
                        real ->
                            source
                                .getDatabase()
                                .execute("INSERT INTO job(\"a\"\"b\") VALUES (?)", real)));
    if (isSealed) {
      source.sealEdits();
    }

    fleet.executeSql(target, "PRAGMA foreign_keys = ON;" + exportEdits(false));

    assertThat(target.computeDigest().hash()).isEqualTo(source.computeDigest().hash());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "slot TEXT UNIQUE",
        "slot INTEGER NOT NULL UNIQUE CHECK (slot >= 0)",
        "slot TEXT NOT NULL, rack DEFAULT 1, UNIQUE(rack, slot)"
      })
  @Tag("full")
  void reproducesSealedPermutationsOfUniqueValues(String columnSql) {
    fleet.publishMigration("CREATE TABLE meter(id TEXT PRIMARY KEY, note, " + columnSql + ")");
    List.of(source, target).forEach(fleet::applyMigrations);
    Random random = new Random(1);
    List<String> templates =
        List.of(
            "UPDATE OR IGNORE meter SET slot = ?2 WHERE id = ?1;",
            "UPDATE OR IGNORE meter SET slot = ?2 WHERE slot = ?1;",
            "INSERT OR IGNORE INTO meter(id, slot) VALUES (?1, ?2);",
            "REPLACE INTO meter(id, slot) VALUES (?1, ?2);",
            "UPDATE meter SET note = ?2 WHERE id = ?1;",
            "DELETE FROM meter WHERE id = ?1 AND slot < ?2;");
    for (int sequence = 1; sequence <= 80; sequence++) {
      StringBuilder sql = new StringBuilder("BEGIN;");
      for (int index = 0; index < 25; index++) {
        sql.append(
            templates
                .get(random.nextInt(templates.size()))
                .replace("?1", Integer.toString(random.nextInt(5)))
                .replace("?2", Integer.toString(random.nextInt(7))));
      }
      fleet.executeSql(source, sql + "COMMIT");
      if (sequence % 2 == 0) {
        source.sealEdits();
      }

      fleet.executeSql(target, exportEdits(false));
      source.sealEdits();

      assertThat(target.computeDigest().hash()).isEqualTo(source.computeDigest().hash());
      source.getSealedBatches().recordReceipt(sequence, sequence, 7, sequence);
    }
  }

  @Test
  void reproducesSealedPermutationsWithoutValidTemporaryValue() {
    assertThatCode(
            () ->
                reproducesSealedPermutationsOfUniqueValues(
                    "slot INTEGER NOT NULL UNIQUE CHECK (slot < 7)"))
        .doesNotThrowAnyException();
  }

  @Test
  void reproducesSealedPermutationThatExceedsOneStatement() {
    Batch rows =
        fleet.commitBatch(
            target,
            "WITH n(i) AS (SELECT 10 UNION ALL SELECT i + 1 FROM n LIMIT 2000) INSERT INTO job(id, code) SELECT i, printf('%0200d', i) FROM n");
    source.mergeBatches(List.of(rows), Map.of());
    fleet.commitBatch(
        source, "UPDATE job SET code = NULL; UPDATE job SET code = printf('%0200d', 2019 - id)");
    fleet.executeSql(target, exportEdits(false));
    assertThat(target.computeDigest().hash()).isEqualTo(source.computeDigest().hash());
  }

  @Test
  void selectsEditsByTheirConfirmations() {
    for (String note : List.of("replicated", "confirmed", "sealed")) {
      fleet.commitBatch(source, "UPDATE job SET note = '" + note + "'");
    }
    source.getSealedBatches().recordReceipt(1, 1, 7, 1);
    source.getSealedBatches().recordReceipt(2, 2, 7, 2);
    source.getSealedBatches().recordReplicated(Map.of(7L, 1L));

    assertThat(exportEdits(false))
        .contains("'sealed'")
        .doesNotContain("'confirmed'", "'replicated'");
    assertThat(exportEdits(true))
        .contains("'sealed'", "'confirmed'")
        .doesNotContain("'replicated'");
  }

  @Test
  void usesCurrentNamesAndWritesDroppedValuesAsComments() {
    fleet.executeSql(
        source, "UPDATE job SET note = 'x\nDELETE FROM task;', code = 'c' WHERE id = 1");
    fleet.publishMigration("ALTER TABLE job DROP COLUMN note; ALTER TABLE job RENAME TO task");
    List.of(source, target).forEach(fleet::applyMigrations);

    fleet.executeSql(target, exportEdits(false));

    assertThat(exportEdits(false)).contains("-- DELETE FROM task;");
    assertThat(target.computeDigest().hash()).isEqualTo(source.computeDigest().hash());
  }

  private String exportEdits(boolean includesUnreplicated) {
    StringWriter script = new StringWriter();
    EditExporter.exportEdits(source, includesUnreplicated, new PrintWriter(script));
    return script.toString();
  }
}
