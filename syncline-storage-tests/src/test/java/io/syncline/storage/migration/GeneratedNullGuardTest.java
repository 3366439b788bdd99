package io.syncline.storage.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Transforms of the input of a NOT NULL generated column. */
class GeneratedNullGuardTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "TEXT, year AS (substr(due, 1, 4)) NOT NULL | planned",
        "TEXT DEFAULT '', year AS (length(due)) NOT NULL, day AS (upper(due)) | planned",
        "TEXT, year AS (substr(due, 1, 4)) STORED NOT NULL | planned",
        "TEXT, year AS (substr(due, 1, 4)) NOT NULL | trim(planned) WHERE id > 0",
        "TEXT, month AS (substr(due, 1, 7)), year AS (substr(month, 1, 4)) NOT NULL | planned"
      })
  void rejectedLateValueBecomesPlaceholder(
      String columnsSql, String valueSql, @TempDir Path directory) {
    try (MigrationFleet fleet = new MigrationFleet(directory)) {
      String insertSql = "INSERT INTO job(id, due, planned) VALUES ";
      fleet.migrate(
          Text.format(
              "CREATE TABLE job(id INTEGER PRIMARY KEY, planned TEXT, due %s); %s (1, 'a', 'b'), (2, 'c', 'd')",
              columnsSql, insertSql));
      fleet.editRows(fleet.laptop, insertSql + "(3, 'e', NULL), (4, 'f', 'g')");
      fleet.editRows(fleet.laptop, "UPDATE job SET planned = NULL WHERE id = 2");
      fleet.plain.executeScript("DELETE FROM job WHERE planned IS NULL");

      fleet.migrate("UPDATE job SET due = " + valueSql);
      fleet.joinFromSnapshot();

      assertDueValues(fleet, "'b'", "''", "''", "'g'");
      assertThat(MigrationFleet.listMissedEdits(fleet.headquarters))
          .filteredOn(entry -> entry.edit().values().containsKey("planned"))
          .hasSize(2);

      fleet.migrate("ALTER TABLE job DROP year");
      fleet.editRows(fleet.laptop, "INSERT INTO job(id, due) VALUES (5, NULL)");
      fleet.syncAll();

      assertDueValues(fleet, "'b'", "''", "''", "'g'", "NULL");
    }
  }

  @Test
  void transformWithoutFallbackIsRefusedUntilTheColumnHasADefault(@TempDir Path directory) {
    try (MigrationFleet fleet = new MigrationFleet(directory)) {
      String columns =
          "(id INTEGER PRIMARY KEY, planned TEXT, year AS (nullif(instr(due, '-'), 0)) NOT NULL, due TEXT";
      fleet.migrate("CREATE TABLE job" + columns + ")");
      assertThatThrownBy(() -> fleet.migrate("UPDATE job SET due = planned"))
          .hasMessageContaining("rebuild the table with a DEFAULT");
      fleet.editRows(fleet.laptop, "INSERT INTO job VALUES (1, 'soon', '2030-01')");
      fleet.plain.executeScript("DELETE FROM job");
      fleet.migrate(
          "CREATE TABLE next"
              + columns
              + " DEFAULT '0-0'); INSERT INTO next SELECT id, planned, planned FROM job; DROP TABLE job; ALTER TABLE next RENAME TO job");

      assertDueValues(fleet, "'0-0'");
      assertThat(MigrationFleet.listMissedEdits(fleet.headquarters)).hasSize(1);
    }
  }

  private static void assertDueValues(MigrationFleet fleet, String... expectedValues) {
    for (Replica site : fleet.replicas) {
      assertThat(TestSite.queryRows(site.getDatabase(), "SELECT due FROM job ORDER BY id"))
          .containsExactly(expectedValues);
    }
  }
}
