package io.syncline.storage.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.schema.FullTextValues;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.schema.SchemaObject;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The bundled SQLite and the system's, which is 3.40 on Debian 12, share a full-text index. */
class FullTextRoundingTest {
  private static final String TABLE_SQL =
      "CREATE TABLE invoice(id INTEGER PRIMARY KEY, notes TEXT, amount REAL, extra TEXT)";
  private static final String EXTERNAL_SQL =
      "fts5(notes, amount, content='invoice', content_rowid='id')";
  private static final String COMMAND_SQL =
      "INSERT INTO local_search(local_search, rowid, notes, amount) VALUES ('delete', old.id, old.notes, old.amount)";
  private static final String DELETE_SQL = "DELETE FROM local_search WHERE rowid = old.id";
  private static final String INSERT_SQL =
      "INSERT INTO local_search(rowid, notes, amount) VALUES (new.id, new.notes, new.amount)";
  private static final String SELECT_SQL =
      "INSERT INTO local_search(rowid, notes, amount) SELECT id, notes, amount total FROM invoice WHERE id = new.id";

  private final Random random = new Random(1);
  @TempDir private Path directory;

  static Stream<Arguments> listDefinitions() {
    String update =
        "UPDATE local_search SET (notes, amount) = (new.notes, new.amount) WHERE rowid = old.id";
    return Stream.of(
            formatIndex(EXTERNAL_SQL, INSERT_SQL, COMMAND_SQL, INSERT_SQL, COMMAND_SQL),
            formatIndex(EXTERNAL_SQL, SELECT_SQL, DELETE_SQL, SELECT_SQL, DELETE_SQL),
            formatIndex(
                "fts4(content=\"invoice\", notes, amount)",
                INSERT_SQL,
                DELETE_SQL,
                INSERT_SQL,
                DELETE_SQL),
            formatIndex("fts5(notes, amount)", INSERT_SQL, "SELECT 1", update, DELETE_SQL),
            formatIndex("fts4(notes, amount)", SELECT_SQL, DELETE_SQL, SELECT_SQL, DELETE_SQL))
        .flatMap(sql -> Stream.of(Arguments.of(sql, true), Arguments.of(sql, false)));
  }

  private static String formatIndex(
      String module, String insert, String beforeUpdate, String afterUpdate, String delete) {
    return Text.format(
        """
        CREATE VIRTUAL TABLE local_search USING %s;
        CREATE TRIGGER local_insert AFTER INSERT ON invoice BEGIN %s; END;
        CREATE TRIGGER local_before BEFORE UPDATE OF notes, amount ON invoice BEGIN %s; END;
        CREATE TRIGGER local_after AFTER UPDATE OF notes, amount ON invoice BEGIN %s; END;
        CREATE TRIGGER local_delete BEFORE DELETE ON invoice BEGIN %s; END;
        INSERT INTO local_search(rowid, notes, amount) SELECT id, notes, amount FROM invoice""",
        module, insert, beforeUpdate, afterUpdate, delete);
  }

  @ParameterizedTest
  @MethodSource("listDefinitions")
  void versionsRemoveEachOthersTokens(String indexSql, boolean isPublished) throws IOException {
    try (MigrationFleet fleet = new MigrationFleet(directory)) {
      fleet.migrate(TABLE_SQL);
      fleet.editRows(fleet.headquarters, formatInserts(0));
      fleet.syncAll();
      if (isPublished) {
        fleet.migrate(indexSql);
      } else {
        runClient(fleet.laptop.getDatabase(), indexSql);
        fleet.laptop.getSchema().applyPendingMigrations();
      }
      Replica site = isPublished ? fleet.joinFromSnapshot() : fleet.laptop;
      for (String migration :
          List.of(
              "ALTER TABLE invoice DROP COLUMN extra",
              isPublished
                  ? "INSERT INTO local_search(local_search) VALUES ('rebuild')"
                  : "CREATE INDEX invoice_notes ON invoice(notes)",
              "CREATE TABLE other(id INTEGER PRIMARY KEY)")) {
        fleet.editRows(fleet.headquarters, formatInserts(1 + random.nextInt(1000)));
        fleet.migrate(migration);
        runClient(site.getDatabase(), "UPDATE invoice SET amount = amount / 7 WHERE id % 2");
        fleet.syncAll();
        fleet.editRows(fleet.headquarters, "UPDATE invoice SET amount = amount / 3 WHERE id % 3");
        fleet.syncAll();
      }
      assertThat(site.getSchema().findBrokenLocalObjects()).isEmpty();
      assertThat(site.getSchema().restoreCaptureObjects()).isFalse();
      String vocabularySql =
          Text.format(
              "CREATE VIRTUAL TABLE temp.terms USING %s; SELECT count(*) > 0 FROM terms;",
              indexSql.contains("fts5")
                  ? "fts5vocab(main, local_search, row)"
                  : "fts4aux(main, local_search)");
      assertThat(runClient(site.getDatabase(), vocabularySql)).isEqualTo("1");
      assertThat(runClient(site.getDatabase(), "DELETE FROM invoice;" + vocabularySql))
          .isEqualTo("0");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM invoice WHERE id = (SELECT min(id) FROM invoice); INSERT INTO local_search(local_search) VALUES ('rebuild')",
        "UPDATE invoice SET amount = (SELECT avg(amount) FROM invoice) WHERE id < 5; ALTER TABLE invoice DROP extra",
        "UPDATE invoice SET amount = amount / 3",
        """
        CREATE TABLE next(id INTEGER PRIMARY KEY, notes TEXT NOT NULL, amount REAL);
        INSERT INTO next SELECT id, coalesce(notes, ''), amount / 7 FROM invoice;
        DROP TABLE invoice; ALTER TABLE next RENAME TO invoice""",
        """
        CREATE TABLE next(id INTEGER PRIMARY KEY, notes TEXT, amount REAL);
        INSERT INTO next SELECT id + 1000, notes, amount FROM invoice;
        DROP TABLE invoice; ALTER TABLE next RENAME TO invoice"""
      })
  void migrationWithLateEditKeepsIndexValid(String sql) throws IOException {
    try (MigrationFleet fleet = new MigrationFleet(directory)) {
      fleet.migrate(TABLE_SQL);
      fleet.migrate(formatIndex(EXTERNAL_SQL, INSERT_SQL, DELETE_SQL, INSERT_SQL, DELETE_SQL));
      fleet.editRows(fleet.headquarters, formatInserts(0));
      fleet.syncAll();
      fleet.editRows(fleet.laptop, formatInserts(1));
      fleet.migrate(sql);
      for (Replica site : fleet.replicas) {
        assertThat(site.getSchema().findBrokenLocalObjects()).isEmpty();
        runClient(
            site.getDatabase(),
            "INSERT INTO local_search(local_search, rank) VALUES ('integrity-check', 1)");
      }
    }
  }

  @Test
  void migrationRemovesIndexAndItsColumn() {
    try (MigrationFleet fleet = new MigrationFleet(directory)) {
      fleet.migrate(TABLE_SQL);
      fleet.migrate(formatIndex(EXTERNAL_SQL, INSERT_SQL, COMMAND_SQL, INSERT_SQL, COMMAND_SQL));
      fleet.migrate(
          """
          DROP TRIGGER local_insert; DROP TRIGGER local_before; DROP TRIGGER local_after;
          DROP TRIGGER local_delete; DROP TABLE local_search; ALTER TABLE invoice DROP COLUMN amount""");
      assertThat(SchemaObject.readApplicationObjects(fleet.laptop.getDatabase()))
          .noneMatch(SchemaObject::isLocal);
    }
  }

  @Test
  void roundedNumbersHaveEqualText() throws IOException {
    String rounded = FullTextValues.formatRounding("value");
    try (Database database = Database.createWithRollbackJournal(directory.resolve("values.db"))) {
      database.executeScript("CREATE TABLE t(value, is_short, expected)");
      database.runInTransaction(
          () -> {
            for (int index = 0; index < 20_000; index++) {
              long digits = random.nextLong() % (long) Math.pow(10, 1 + random.nextInt(13));
              double shortValue = BigDecimal.valueOf(digits, random.nextInt(23)).doubleValue();
              database.execute(
                  "INSERT INTO t VALUES (?, 1, 0), (?, 0, 0)", shortValue, generateValue());
            }
            database.executeScript("UPDATE t SET expected = CAST(" + rounded + " AS TEXT)");
          });
      assertThat(
              runClient(
                  database,
                  Text.format(
                      "SELECT expected, %1$s FROM t WHERE expected <> CAST(%1$s AS TEXT) OR (is_short AND abs(value) BETWEEN 0.001 AND 8e9 AND value <> %1$s) LIMIT 9",
                      rounded)))
          .isEmpty();
    }
  }

  private double generateValue() {
    return random.nextGaussian() * Math.pow(10, random.nextInt(50) - 31);
  }

  private String formatInserts(int group) {
    StringBuilder sql = new StringBuilder();
    for (int index = 0; index < 20; index++) {
      sql.append(
          Text.format(
              "INSERT INTO invoice(id, notes, amount) VALUES (%d, 'pump', %s);",
              group * 20 + index, generateValue()));
    }
    return sql.toString();
  }

  private String runClient(Database database, String sql) throws IOException {
    Path script = Files.writeString(directory.resolve("client.sql"), sql + ";");
    Process process =
        new ProcessBuilder("sqlite3", "-bail", database.getFile().toString())
            .redirectInput(script.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    assertThat(process.onExit().join().exitValue()).as("%s", output).isZero();
    return output;
  }
}
