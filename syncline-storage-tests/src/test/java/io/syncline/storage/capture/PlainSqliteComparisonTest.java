package io.syncline.storage.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random statements must behave as on plain SQLite, and their edits must reproduce the table. */
class PlainSqliteComparisonTest extends CapturedSiteTestBase {
  static List<String> listSchemas() {
    return List.of(
        "CREATE TABLE t(id INTEGER PRIMARY KEY, a INT UNIQUE, b TEXT COLLATE NOCASE UNIQUE)",
        "CREATE TABLE t(id TEXT NOT NULL PRIMARY KEY, a NOT NULL DEFAULT 1 CHECK (a < 4), b)",
        "CREATE TABLE t(id INT, a INT, b TEXT, PRIMARY KEY(id), UNIQUE(a, b COLLATE NOCASE)) WITHOUT ROWID",
        "CREATE TABLE t(id INTEGER PRIMARY KEY ON CONFLICT REPLACE, a UNIQUE, b UNIQUE)",
        "CREATE TABLE t(id INTEGER PRIMARY KEY, a INT, b TEXT);"
            + "CREATE UNIQUE INDEX u ON t(lower(b)) WHERE a <> '2'",
        "CREATE TABLE t(id INTEGER PRIMARY KEY, a INT, b TEXT, g TEXT AS (a || lower(b)) UNIQUE)",
        "CREATE TABLE t(id INTEGER PRIMARY KEY, b, a REFERENCES t ON UPDATE CASCADE ON DELETE SET NULL)");
  }

  @ParameterizedTest
  @MethodSource("listSchemas")
  void matchesPlainSqlite(String ddl) {
    createSite(ddl);
    Random random = new Random(ddl.hashCode());
    try (Database plain = Database.createInMemory()) {
      plain.executeScript(ddl + "; PRAGMA foreign_keys = ON");
      // Without any trigger, SQLite lets a multi-row REPLACE on a self-reference leave an orphan.
      plain.executeScript("CREATE TRIGGER no_effect BEFORE UPDATE ON t BEGIN SELECT 1; END");
      site.execute("PRAGMA foreign_keys = ON");
      for (int index = 0; index < 1_500; index++) {
        String sql = generateStatement(random);
        assertThat(runStatement(site.database, sql)).as(sql).isEqualTo(runStatement(plain, sql));
        if (index % 50 == 0) {
          site.assertEditsReproduceTables();
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listSchemas")
  @Tag("full")
  void reproducesTableDespiteTemporaryTriggers(String ddl) {
    createSite(ddl);
    Random random = new Random(ddl.hashCode());
    for (String event : List.of("INSERT", "UPDATE", "DELETE")) {
      site.execute(
          Text.format(
              """
          CREATE TEMP TRIGGER skip_%1$s AFTER %1$s ON t BEGIN
            UPDATE t SET b = 'c' WHERE id = %2$s.id AND %2$s.a = 3;
            SELECT RAISE(IGNORE) WHERE %2$s.a = 1; SELECT RAISE(FAIL, 'x') WHERE %2$s.b = 'a';
          END""",
              event, event.equals("DELETE") ? "OLD" : "NEW"));
    }
    checkRandomStatements(random);
  }

  @ParameterizedTest
  @MethodSource("listSchemas")
  @Tag("full")
  void reproducesTableWhoseBeforeTriggerWritesTheSameRow(String ddl) {
    createSite(
        ddl
            + "; CREATE TRIGGER clear BEFORE UPDATE OF a ON t BEGIN UPDATE t SET b = NULL WHERE id = OLD.id; END");
    checkRandomStatements(new Random(ddl.hashCode()));
  }

  private void checkRandomStatements(Random random) {
    for (int index = 0; index < 1_500; index++) {
      runStatement(site.database, generateStatement(random));
      if (random.nextInt(15) == 0) {
        site.assertEditsReproduceTables();
      }
    }
  }

  /** Returns the change count or the failure, and then the table's rows. */
  private static List<String> runStatement(Database database, String sql) {
    List<String> outcome = new ArrayList<>();
    try {
      outcome.add("changed " + database.execute(sql));
    } catch (StorageException e) {
      assertThat(e).hasMessageContaining("SQLITE_CONSTRAINT");
      outcome.add("refused");
    }
    outcome.addAll(CapturedSite.dumpRows(database, "SELECT * FROM t ORDER BY id"));
    return outcome;
  }

  private static String generateStatement(Random random) {
    String action = chooseElement(random, "", "", "OR IGNORE", "OR REPLACE", "OR FAIL", "OR ABORT");
    String id = chooseElement(random, "1", "2", "3", "4", "5");
    String a = chooseElement(random, "1", "2", "3", "4", "NULL");
    String b = chooseElement(random, "'a'", "'A'", "'b'", "'c'", "NULL");
    String insert = Text.format(" INTO t(id, a, b) VALUES(%s, %s, %s)", id, a, b);
    String update = "UPDATE " + action + " t SET %s WHERE id = " + id;
    return chooseElement(
        random,
        "INSERT " + action + insert,
        "INSERT " + action + insert + ", (6, 3, 'b')",
        "INSERT" + insert + " ON CONFLICT(id) DO UPDATE SET a = excluded.a",
        "INSERT" + insert + " ON CONFLICT(id) DO NOTHING",
        Text.format(update, "a = " + a),
        Text.format(update, "a = " + a + ", b = " + b),
        Text.format(update, "id = " + chooseElement(random, "1", "2", "6") + ", b = " + b),
        "DELETE FROM t WHERE id IN (6, " + id + ")");
  }

  private static String chooseElement(Random random, String... options) {
    return options[random.nextInt(options.length)];
  }
}
