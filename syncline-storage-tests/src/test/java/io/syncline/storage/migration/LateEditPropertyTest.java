package io.syncline.storage.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.planner.plan.DeclaredSchema;
import io.syncline.storage.Replica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * After a generated file and a late edit, the rows are those of plain SQLite or the edit is listed.
 * Set {@code -Dsyncline.fuzz.seedCount} for a long run.
 */
@Tag("full")
class LateEditPropertyTest {
  private static final long SEED_COUNT = Long.getLong("syncline.fuzz.seedCount", 60);
  private static final String COLUMNS =
      "(id INTEGER PRIMARY KEY, c1 INT, c2 INT, c3 INT, c4 INT, UNIQUE (c1, c2))";
  private static final String SCHEMA =
      "CREATE TABLE t"
          + COLUMNS
          + """
      ; CREATE TABLE child(id INT REFERENCES t ON UPDATE CASCADE ON DELETE CASCADE, n INT, v INT, PRIMARY KEY (id, n));
      INSERT INTO t VALUES (1, 1, 1, 1, 1), (2, 1, 2, 1, 1), (3, 2, 1, 2, 1), (4, 3, 3, 2, 1);
      INSERT INTO child SELECT id, 1, 1 FROM t
      """;
  private static final String QUERY =
      "SELECT * FROM t UNION ALL SELECT *, 'child', 0 FROM child ORDER BY 1, 2, 3, 4";

  /** Each # becomes a digit from 1 to 4. */
  private static final List<String> STATEMENTS =
      List.of(
          "PRAGMA syncline_keys = 'REUSE ON t'; UPDATE t SET id = id - 1",
          "PRAGMA syncline_keys = 'REUSE ON t'; UPDATE OR REPLACE t SET rowid = # WHERE c# = #",
          "UPDATE OR REPLACE t SET c# = #",
          "UPDATE OR IGNORE t SET c# = #",
          "UPDATE t SET c3 = c# WHERE c# = #",
          "UPDATE t SET c4 = (SELECT max(c#) FROM t)",
          "DELETE FROM t WHERE c# = #",
          "INSERT OR IGNORE INTO t VALUES (# + #, #, #, 1, 1)",
          "REPLACE INTO t VALUES (# + #, #, #, 1, 1)",
          "INSERT OR IGNORE INTO child SELECT id, c#, 1 FROM t",
          formatRebuild("* FROM t"),
          formatRebuild("id, c1, c2, c3, c4 FROM t WHERE id <> #"),
          formatRebuild("id, c1, c2, c3, c# AS tested FROM t WHERE tested <> #"),
          formatRebuild("5 - id, c1, c2, c3, c4 FROM t"));

  private static final List<String> EDITS =
      List.of(
          "UPDATE OR IGNORE t SET c# = # WHERE id = #",
          "UPDATE t SET c4 = # WHERE id = #",
          "UPDATE child SET v = 5 WHERE id = #",
          "DELETE FROM child WHERE id = #",
          "INSERT INTO t VALUES (5, 4, #, #, #)");

  @Test
  void lateEditGivesResultOfPlainSqliteOrIsListed(@TempDir Path directory) throws IOException {
    int missedCount = 0;
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      String sql =
          "PRAGMA foreign_keys = ON;" + generateSql(random, STATEMENTS, random.nextInt(1, 4));
      String edit = generateSql(random, EDITS, 1);
      try (MigrationFleet fleet =
          new MigrationFleet(Files.createDirectory(directory.resolve("seed" + seed)))) {
        fleet.migrate(SCHEMA);
        if (canRunScript(fleet.plain, sql) && canRunScript(fleet.plain, edit + sql)) {
          fleet.editRows(fleet.laptop, edit);
          fleet.migrate(sql);
          for (Replica site : List.of(fleet.headquarters, fleet.laptop)) {
            if (!TestSite.queryRows(site.getDatabase(), QUERY)
                .equals(TestSite.queryRows(fleet.plain, QUERY))) {
              missedCount++;
              assertThat(site.getQuarantine().listDroppedValues(0, 1))
                  .as("seed=%d: %s%s", seed, edit, sql)
                  .isNotEmpty();
            }
          }
        }
      }
    }
    assertThat(missedCount).isGreaterThan((int) SEED_COUNT / 5);
  }

  private static boolean canRunScript(Database plain, String sql) {
    try (Database trial = DeclaredSchema.copyIntoMemory(plain)) {
      trial.executeScript(sql);
      return true;
    } catch (StorageException e) {
      assertThat(e).hasMessageContaining("constraint failed");
      return false;
    }
  }

  private static String generateSql(
      SplittableRandom random, List<String> templates, int statementCount) {
    String sql =
        random
            .ints(statementCount, 0, templates.size())
            .mapToObj(templates::get)
            .collect(Collectors.joining(";\n", "", ";\n"));
    return Pattern.compile("#")
        .matcher(sql)
        .replaceAll(match -> Integer.toString(random.nextInt(1, 5)));
  }

  private static String formatRebuild(String selection) {
    return "PRAGMA foreign_keys = OFF; CREATE TABLE copy"
        + COLUMNS
        + "; INSERT INTO copy SELECT "
        + selection
        + "; DROP TABLE t; ALTER TABLE copy RENAME TO t; PRAGMA foreign_keys = ON";
  }
}
