package io.syncline.storage.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.sqlite.SQLiteErrorCode;

/**
 * Among rows that are no violations, UNIQUE must behave exactly as in plain SQLite: the same error
 * text, counters, fired triggers and rows. The edits must reproduce the tables.
 */
class UniqueDifferentialTest extends CapturedSiteTestBase {
  private static final int STATEMENT_COUNT = Integer.getInteger("unique.statementCount", 600);
  private static final List<String> SCHEMAS =
      List.of(
          "(id INTEGER PRIMARY KEY, a INT UNIQUE, b TEXT COLLATE NOCASE UNIQUE, p)",
          "(id INTEGER PRIMARY KEY, a UNIQUE, b UNIQUE, p REFERENCES t ON DELETE CASCADE)",
          "(id INTEGER PRIMARY KEY, a UNIQUE, b, p UNIQUE REFERENCES t ON DELETE SET DEFAULT ON UPDATE CASCADE)",
          "(id INTEGER PRIMARY KEY ON CONFLICT REPLACE, a UNIQUE, b CHECK (b <> 'c'), p)",
          "(id TEXT NOT NULL PRIMARY KEY ON CONFLICT IGNORE, a UNIQUE, b, p)",
          "(id TEXT NOT NULL PRIMARY KEY, a TEXT NOT NULL DEFAULT 1 UNIQUE, b NOT NULL DEFAULT c UNIQUE, p)",
          "(id TEXT NOT NULL, a UNIQUE, b UNIQUE, p, PRIMARY KEY(id COLLATE NOCASE DESC))",
          "(a UNIQUE, id BIGINT NOT NULL PRIMARY KEY, b UNIQUE, p REFERENCES t ON DELETE CASCADE)",
          "(a UNIQUE, id INTEGER PRIMARY KEY, b UNIQUE, p) WITHOUT ROWID",
          "(a UNIQUE, id INTEGER PRIMARY KEY DESC, b UNIQUE, p) WITHOUT ROWID",
          "(id TEXT NOT NULL, a UNIQUE, b, p, PRIMARY KEY(id)); CREATE UNIQUE INDEX unique_b ON t(b)",
          "(id TEXT NOT NULL, a UNIQUE, b, p, PRIMARY KEY(id) ON CONFLICT REPLACE)",
          "(id INT PRIMARY KEY, a INT, b TEXT, p, UNIQUE(a DESC, b COLLATE NOCASE)) WITHOUT ROWID",
          "(id INTEGER PRIMARY KEY, a INT NOT NULL DEFAULT 2, b TEXT, p, g TEXT AS (a || lower(b)) UNIQUE)",
          "(id INTEGER PRIMARY KEY, a INT, b TEXT, p); CREATE UNIQUE INDEX u ON t(b) WHERE a <> '2' AND id < 4",
          "(id INTEGER PRIMARY KEY, a INT, b TEXT, p); CREATE UNIQUE INDEX u ON t(lower(b))",
          "(id INTEGER PRIMARY KEY, a, b, p, UNIQUE(a, b)); CREATE TRIGGER reset BEFORE UPDATE OF a ON t"
              + " BEGIN UPDATE t SET b = 'a' WHERE id = OLD.id; END");

  /** Such an index reports a duplicate key with the extended code of UNIQUE. */
  private boolean hasSecondKeyIndex;

  static Stream<Arguments> listCases() {
    return SCHEMAS.stream()
        .flatMap(schema -> Stream.of(Arguments.of(schema, false), Arguments.of(schema, true)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void matchesPlainSqlite(String schema, boolean hasOtherDuplicates) {
    createSite("CREATE TABLE t" + schema);
    hasSecondKeyIndex =
        !site.dumpRows("SELECT 1 FROM sqlite_schema WHERE name GLOB '*_syncline_key_[0-9]*'")
            .isEmpty();
    if (hasOtherDuplicates) {
      site.executeAsMerge("INSERT INTO t(id, a, b) VALUES (-8, 9, 'z'), (-9, 9, 'z')");
    }
    Random random = new Random(schema.hashCode() + (hasOtherDuplicates ? 1 : 0));
    try (Database plain = Database.createInMemory()) {
      plain.executeScript("CREATE TABLE t" + schema);
      Stream.of(site.database, plain).forEach(UniqueDifferentialTest::createTemporaryTriggers);
      for (int index = 0; index < STATEMENT_COUNT; index++) {
        String sql = generateStatement(random);
        boolean hasRowidKey = schema.startsWith("(id INTEGER");
        List<String> rows = site.dumpRows("SELECT * FROM t");
        assertThat(runStatement(site.database, sql, hasRowidKey))
            .as("%s with rows %s: %s", schema, rows, sql)
            .isEqualTo(runStatement(plain, sql, hasRowidKey));
        if (!hasOtherDuplicates && index % 20 == 0) {
          site.assertEditsReproduceTables();
        }
      }
    }
  }

  private static void createTemporaryTriggers(Database database) {
    database.executeScript("CREATE TEMP TABLE log(entry)");
    for (String event : List.of("INSERT", "UPDATE", "DELETE")) {
      database.executeScript(
          Text.format(
              """
              CREATE TEMP TRIGGER log_%1$s AFTER %1$s ON t BEGIN
                INSERT INTO log VALUES ('%1$s ' || %2$s.id); SELECT RAISE(IGNORE) WHERE %2$s.a = 4 ;
              END""",
              event, event.equals("DELETE") ? "OLD" : "NEW"));
    }
  }

  private List<String> runStatement(Database database, String sql, boolean hasRowidKey) {
    database.execute("INSERT INTO log(rowid, entry) VALUES (0, 'start')");
    List<String> outcome = new ArrayList<>();
    try {
      long changeCount = database.execute(sql);
      outcome.add(sql.startsWith("PRAGMA") ? "" : "changeCount=" + changeCount);
    } catch (StorageException e) {
      // The message of an expression index has the name of the enforcing index.
      String message = e.getCause().getMessage().replace("'_syncline_enforce_", "'");
      outcome.add(
          hasSecondKeyIndex
              ? message.replace(
                  SQLiteErrorCode.SQLITE_CONSTRAINT_PRIMARYKEY.toString(),
                  SQLiteErrorCode.SQLITE_CONSTRAINT_UNIQUE.toString())
              : message);
    }
    if (hasRowidKey) {
      outcome.addAll(CapturedSite.dumpRows(database, "SELECT last_insert_rowid()"));
    }
    outcome.addAll(
        CapturedSite.dumpRows(database, "SELECT * FROM t WHERE b IS NOT 'z' ORDER BY id"));
    outcome.addAll(CapturedSite.dumpRows(database, "DELETE FROM log RETURNING entry"));
    return outcome;
  }

  private static String generateStatement(Random random) {
    String action =
        chooseElement(
            random,
            "",
            "",
            "OR IGNORE",
            "OR REPLACE",
            "OR REPLACE",
            "OR FAIL",
            "OR ABORT",
            "OR ROLLBACK");
    String id = chooseElement(random, "-1", "2", "3", "4", "5");
    String a = chooseElement(random, "1", "2", "3", "4", "NULL");
    String b = chooseElement(random, "'a'", "'A'", "'b'", "'c'", "NULL");
    String parent = chooseElement(random, "2", "3", "NULL", "NULL");
    String insert =
        Text.format(
            "INSERT %s INTO t(id, a, b, p) VALUES(%s, %s, %s, %s)", action, id, a, b, parent);
    String update = "UPDATE " + action + " t SET %s WHERE id = " + id;
    return chooseElement(
        random,
        insert,
        insert,
        insert + ", (6, 3, 'b', NULL)",
        insert
            + " ON CONFLICT"
            + chooseElement(random, "", "(id)")
            + " DO UPDATE SET a = excluded.a",
        insert + " ON CONFLICT" + chooseElement(random, "", "(id)") + " DO NOTHING",
        insert + " ON CONFLICT DO UPDATE SET p = excluded.p WHERE id % 2 = " + random.nextInt(2),
        Text.format(update, "a = " + a),
        Text.format(update, "a = " + a + ", b = " + b + ", p = " + parent),
        Text.format(
            update,
            "id = " + chooseElement(random, "2", "3", "6") + ", b = " + b + ", p = " + parent),
        "DELETE FROM t WHERE id IN (6, " + id + ")",
        Text.format(
            "PRAGMA %s = %d",
            chooseElement(random, "foreign_keys", "recursive_triggers"), random.nextInt(2)));
  }

  private static String chooseElement(Random random, String... options) {
    return options[random.nextInt(options.length)];
  }
}
