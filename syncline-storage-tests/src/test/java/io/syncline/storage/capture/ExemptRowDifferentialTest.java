package io.syncline.storage.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An upsert that matches two rows gives the rows of plain SQLite or changes none, and any other
 * INSERT gives those rows. Row 2 stays exempt after its duplicate is deleted, so plain SQLite can
 * hold the same rows.
 */
@Tag("full")
class ExemptRowDifferentialTest extends CapturedSiteTestBase {
  private static final int EXEMPT_VALUE = 2;
  private static final int UNUSED_VALUE = 4;
  private static final String INSERT_ROWS_SQL =
      "INSERT INTO t(id, a, b) VALUES (1, 1, 1), (2, 2, 2), (3, 3, 3)";
  private static final List<String> UPSERT_CLAUSES =
      List.of(
          "",
          "ON CONFLICT DO NOTHING",
          "ON CONFLICT DO UPDATE SET note = 1",
          "ON CONFLICT DO UPDATE SET note = 1 WHERE id = 2",
          "ON CONFLICT(id) DO UPDATE SET note = 1");

  private record Outcome(boolean hasFailed, List<String> rows) {}

  static Stream<Arguments> listCases() {
    return Stream.of(
            "(id INT PRIMARY KEY, a UNIQUE, b UNIQUE, note)",
            "(id INT PRIMARY KEY, a UNIQUE, b UNIQUE, note) WITHOUT ROWID",
            "(id INTEGER PRIMARY KEY, a UNIQUE, b UNIQUE, note)",
            "(a UNIQUE, id INT PRIMARY KEY, b UNIQUE, note)",
            "(id INT, a UNIQUE, b UNIQUE, note, PRIMARY KEY(id))",
            "(id INT PRIMARY KEY, a UNIQUE, b, note); CREATE UNIQUE INDEX u ON t(b + 1) WHERE b > 0")
        .flatMap(
            schema ->
                Stream.of("(0, 2, 0)", "(0, 0, 2)", "(0, 2, 2)")
                    .map(duplicateRow -> Arguments.of(schema, duplicateRow)));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void matchesPlainSqliteOrFails(String schema, String duplicateRow) {
    createSiteWithExemptRow(schema, duplicateRow);
    try (Database plain = Database.createInMemory()) {
      plain.executeScript("CREATE TABLE t" + schema + ";" + INSERT_ROWS_SQL);
      for (int id = 1; id <= UNUSED_VALUE; id++) {
        for (int a = 1; a <= UNUSED_VALUE; a++) {
          for (int b = 1; b <= UNUSED_VALUE; b++) {
            compareInserts(plain, id, a, b);
          }
        }
      }
    }
  }

  private void compareInserts(Database plain, int id, int a, int b) {
    List<Integer> matchedIds =
        IntStream.of(id, a, b).filter(value -> value != UNUSED_VALUE).distinct().boxed().toList();
    boolean matchesOnlyExemptValue = id == UNUSED_VALUE && matchedIds.equals(List.of(EXEMPT_VALUE));
    List<String> initialRows = readRows(plain);
    for (String action : List.of("", "OR IGNORE", "OR REPLACE")) {
      for (String upsert : UPSERT_CLAUSES) {
        String insert = "INSERT " + action + " INTO t(id, a, b) VALUES (?, ?, ?) ";
        List<Outcome> allowedOutcomes =
            new ArrayList<>(List.of(runStatement(plain, insert + upsert, id, a, b)));
        if (matchesOnlyExemptValue) {
          // A trigger cannot detect the upsert clause, so it applies the OR clause.
          allowedOutcomes.add(runStatement(plain, insert, id, a, b));
        } else if (!upsert.isEmpty()
            && matchedIds.size() > 1
            && matchedIds.contains(EXEMPT_VALUE)) {
          allowedOutcomes.add(new Outcome(true, initialRows));
          if (!action.isEmpty() && upsert.contains("WHERE")) {
            // No trigger fires after the WHERE has rejected the other row.
            allowedOutcomes.add(new Outcome(false, initialRows));
          }
        }
        assertThat(runStatement(site.database, insert + upsert, id, a, b))
            .as("%s with id=%d, a=%d, b=%d", insert + upsert, id, a, b)
            .isIn(allowedOutcomes);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"OR IGNORE", "OR REPLACE"})
  void acceptsRefusedUpsertAfterDeleteOfOneRow(String action) {
    createSiteWithExemptRow("(id INT PRIMARY KEY, a UNIQUE, b, note)", "(0, 2, 0)");
    String upsert =
        "INSERT " + action + " INTO t(id, a) VALUES (1, 2) ON CONFLICT DO UPDATE SET note = 1";

    assertRefused(upsert, "Use UPDATE, or DELETE one of them first");
    assertThat(site.dumpRows("SELECT id FROM t WHERE note")).isEmpty();
    site.execute("DELETE FROM t WHERE id = 2;" + upsert);

    assertThat(site.dumpRows("SELECT id FROM t WHERE note")).containsExactly("[1]");
  }

  @Test
  void acceptsUpdateWithTheTimeOfIgnoredInsert() {
    createSiteWithExemptRow("(id INT PRIMARY KEY, a UNIQUE, b, note)", "(0, 2, 0)");

    site.execute(
        """
        CREATE TEMP TABLE request(id);
        CREATE TEMP TRIGGER save AFTER INSERT ON request BEGIN
          INSERT OR IGNORE INTO t(id, a) VALUES (1, 2); UPDATE t SET note = 1;
          INSERT INTO t(id, a) VALUES (1, 3) ON CONFLICT DO UPDATE SET note = 2;
        END;
        INSERT INTO request VALUES (1)""");

    assertThat(site.dumpRows("SELECT note FROM t ORDER BY id"))
        .containsExactly("[1]", "[1]", "[2]");
  }

  private void createSiteWithExemptRow(String schema, String duplicateRow) {
    createSite("CREATE TABLE t" + schema);
    site.executeAsMerge(INSERT_ROWS_SQL + ", " + duplicateRow);
    site.execute("DELETE FROM t WHERE id = 0");
  }

  private static Outcome runStatement(Database database, String sql, Object... parameters) {
    database.executeScript("BEGIN");
    try {
      database.execute(sql, parameters);
      return new Outcome(false, readRows(database));
    } catch (StorageException e) {
      assertThat(e).hasMessageContaining("UNIQUE constraint failed");
      return new Outcome(true, readRows(database));
    } finally {
      database.executeScript("ROLLBACK");
    }
  }

  private static List<String> readRows(Database database) {
    return CapturedSite.dumpRows(database, "SELECT id, a, b, note FROM t ORDER BY id");
  }
}
