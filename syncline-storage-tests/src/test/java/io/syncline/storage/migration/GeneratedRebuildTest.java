package io.syncline.storage.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.schema.SchemaRefusedException;
import io.syncline.core.schema.ValidationError;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rebuilds and key changes, shuffled with data statements, local statements and local triggers. */
class GeneratedRebuildTest {
  private static final String TRIGGER_SQL =
      """
      CREATE TRIGGER IF NOT EXISTS local_insert AFTER INSERT ON job BEGIN UPDATE local_total SET amount = amount + new.price; END;
      CREATE TRIGGER IF NOT EXISTS local_update AFTER UPDATE ON job BEGIN UPDATE local_total SET amount = amount + new.price - old.price; END;
      CREATE TRIGGER IF NOT EXISTS local_delete AFTER DELETE ON job BEGIN UPDATE local_total SET amount = amount - old.price; END;
      """;
  private static final String DROP_SQL =
      "DROP TRIGGER IF EXISTS local_insert; DROP TRIGGER IF EXISTS local_update; DROP TRIGGER IF EXISTS local_delete;";
  private static final String SCHEMA_SQL =
      "CREATE TABLE job(id VARCHAR(9) PRIMARY KEY, price INT); CREATE TABLE local_total(amount); INSERT INTO local_total VALUES (0);"
          + TRIGGER_SQL;
  private static final String ROW_SQL = "INSERT INTO job VALUES ('a', 1), ('b', 2);";
  private static final String TOTAL_QUERY = "SELECT amount FROM local_total";

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 100_000, 107_919, 210_866, 290_056, 500_000})
  @Tag("full")
  void refusesFileOrGivesTotalOfPlainSqlite(int seed, @TempDir Path directory) throws IOException {
    Random random = new Random(seed);
    List<String> failures = new ArrayList<>();
    int matchCount = 0;
    for (int fileIndex = 0; fileIndex < (matchCount > 9 ? 10 : 30); fileIndex++) {
      String sql = generateConsistentFile(random, /* changesKey= */ random.nextBoolean());
      try (MigrationFleet fleet =
          new MigrationFleet(Files.createDirectory(directory.resolve("fleet" + fileIndex)))) {
        fleet.migrate(SCHEMA_SQL);
        fleet.editRows(fleet.headquarters, ROW_SQL);
        fleet.syncAll();
        try {
          fleet.migrate(sql);
        } catch (SchemaRefusedException refusal) {
          assertThat(refusal.getObstacles()).as(sql).isNotEmpty();
          continue;
        }
        long expected = fleet.plain.queryLong(TOTAL_QUERY);
        for (Replica site : fleet.replicas) {
          long actual = site.getDatabase().queryLong(TOTAL_QUERY);
          if (actual == expected) {
            matchCount++;
          } else {
            failures.add(
                "expected="
                    + expected
                    + " actual="
                    + actual
                    + " reported="
                    + site.getSchema().findBrokenLocalObjects().size()
                    + ": "
                    + sql.replace(TRIGGER_SQL, "<create triggers>")
                        .replace(DROP_SQL, "<drop triggers>"));
          }
        }
      }
    }
    assertThat(String.join("\n", failures.stream().distinct().toList())).isEmpty();
    assertThat(matchCount).isGreaterThan(9);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesKeyChangeThatWouldSkipLocalObjects(boolean renamesFirst, @TempDir Path directory) {
    try (MigrationFleet fleet = new MigrationFleet(directory)) {
      fleet.migrate(SCHEMA_SQL);
      fleet.editRows(fleet.headquarters, ROW_SQL);
      fleet.syncAll();
      String rebuildSql = formatRebuild(/* changesKey= */ true, "price", renamesFirst);
      String refillSql = "UPDATE local_total SET amount = (SELECT sum(price) FROM job);";
      for (String sql :
          List.of(
              rebuildSql + "ALTER TABLE job RENAME TO task;",
              "UPDATE job SET price = price + 5;" + rebuildSql + DROP_SQL,
              DROP_SQL + refillSql + rebuildSql)) {
        assertThatThrownBy(() -> fleet.migrate(sql), "%s", sql)
            .isInstanceOf(SchemaRefusedException.class);
      }

      fleet.migrate(rebuildSql + refillSql + TRIGGER_SQL + "INSERT INTO job VALUES ('c', 7);");
      assertThat(fleet.laptop.getDatabase().queryLong(TOTAL_QUERY)).isEqualTo(10);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void firesOnlyDeleteTriggersOfDerivedTablesForLateRow(boolean isSealed, @TempDir Path directory) {
    try (MigrationFleet fleet = new MigrationFleet(directory)) {
      fleet.migrate(SCHEMA_SQL);
      fleet.disableCorrections();
      fleet.editRows(fleet.laptop, ROW_SQL);
      fleet.editRows(
          fleet.laptop,
"""
CREATE TABLE local_draft AS SELECT id FROM job;
CREATE TRIGGER local_draft_delete AFTER DELETE ON job BEGIN DELETE FROM local_draft WHERE id = old.id; END""");
      if (isSealed) {
        fleet.laptop.sealEdits();
      }
      fleet.migrate(formatRebuild(/* changesKey= */ true, "price", /* renamesFirst= */ false));
      assertThat(fleet.laptop.getDatabase().queryLong(TOTAL_QUERY)).isZero();
      assertThat(fleet.laptop.getDatabase().queryLong("SELECT count(*) FROM local_draft"))
          .isEqualTo(2);
      assertThat(fleet.laptop.getSchema().findBrokenLocalObjects())
          .extracting(ValidationError::object)
          .containsExactly("local_draft_delete");
    }
  }

  /**
   * Skips files that leave a stale total in SQLite, since sites keep the triggers that it drops.
   */
  private static String generateConsistentFile(Random random, boolean changesKey) {
    String factor = random.nextInt(3) == 0 ? "" : " * 100";
    while (true) {
      List<String> statements =
          new ArrayList<>(
              List.of(
                  formatRebuild(changesKey, "price" + factor, random.nextBoolean()),
                  chooseSql(
                      random,
                      "",
                      "INSERT INTO job VALUES ('c', 7);",
                      "UPDATE job SET price = price + 5;",
                      "DELETE FROM job WHERE id = 'a';"),
                  chooseSql(
                      random,
                      "UPDATE local_total SET amount = amount" + factor + ";",
                      chooseSql(
                          random,
                          "",
                          "UPDATE local_total SET amount = (SELECT sum(price) FROM job);",
                          "DELETE FROM local_total; INSERT INTO local_total SELECT sum(price) FROM job;")),
                  chooseSql(random, "", TRIGGER_SQL),
                  chooseSql(random, "", "", DROP_SQL)));
      Collections.shuffle(statements, random);
      String sql = String.join("", statements);

      try (Database plain = Database.createInMemory()) {
        plain.executeScript(SCHEMA_SQL + ROW_SQL + sql);
        if (plain.queryLong(TOTAL_QUERY) == plain.queryLong("SELECT sum(price) FROM job")) {
          return sql;
        }
      }
    }
  }

  private static String formatRebuild(boolean changesKey, String price, boolean renamesFirst) {
    String definition =
        changesKey
            ? "(id TEXT PRIMARY KEY, price INT) STRICT;"
            : "(id VARCHAR(9) PRIMARY KEY, price INT);";
    return renamesFirst
        ? "ALTER TABLE job RENAME TO source; CREATE TABLE job"
            + definition
            + "INSERT INTO job SELECT id, "
            + price
            + " FROM source; DROP TABLE source;"
        : "CREATE TABLE copy"
            + definition
            + "INSERT INTO copy SELECT id, "
            + price
            + " FROM job; DROP TABLE job; ALTER TABLE copy RENAME TO job;";
  }

  private static String chooseSql(Random random, String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
