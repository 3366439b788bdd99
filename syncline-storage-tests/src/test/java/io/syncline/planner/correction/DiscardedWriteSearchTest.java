package io.syncline.planner.correction;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A late value is listed exactly if no value of plain SQLite's result depends on it. */
@Tag("full")
class DiscardedWriteSearchTest {
  private static final long SEED_COUNT = Long.getLong("syncline.fuzz.seedCount", 2);
  private static final int JOB_COUNT = 12;
  private static final List<String> COLUMN_NAMES = List.of("kind", "hours");
  private static final List<String> VALUES = List.of("1", "2", "3", "NULL");
  private static final String SCHEMA =
      """
      CREATE TABLE rate(kind INTEGER PRIMARY KEY, price INT); INSERT INTO rate VALUES (1, 2), (2, 3);
      CREATE TABLE job(id INTEGER PRIMARY KEY, kind INT, hours INT);
      WITH RECURSIVE counter(id) AS (VALUES (1) UNION SELECT id + 1 FROM counter WHERE id < 12)
      INSERT INTO job SELECT id, id % 2 + 1, 7 FROM counter""";
  private static final String SUM_SQL =
      "CREATE TABLE bill(id INTEGER PRIMARY KEY, total INT); INSERT INTO bill SELECT id % 3, sum(hours) FROM job WHERE kind < 3 GROUP BY 1; ALTER TABLE job DROP hours";

  @TempDir Path directory;

  private record Write(int jobId, String columnName, String value) {
    String formatSql(String newValue) {
      return Text.format("UPDATE job SET %s = %s WHERE id = %d;", columnName, newValue, jobId);
    }

    String formatEntry() {
      return Text.format("[%d] {%s=%s}", jobId, columnName, value);
    }
  }

  /** The writes of one job have one author, so no later arrival can make a listed one effective. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM job WHERE kind = 3",
        "UPDATE job SET hours = (SELECT price FROM rate WHERE rate.kind = job.kind) + 10 WHERE kind < 3",
        "CREATE TABLE bill(id INTEGER PRIMARY KEY, total INT); INSERT INTO bill SELECT id, hours * price FROM job JOIN rate USING (kind); ALTER TABLE job DROP hours",
        "CREATE TABLE bill(id INTEGER PRIMARY KEY, hours INT, kind INT); INSERT INTO bill SELECT id, hours, kind FROM job WHERE id % 3 > 0; DROP TABLE job",
        "CREATE TABLE bill(id INTEGER PRIMARY KEY, total INT); INSERT INTO bill SELECT id, hours FROM job WHERE kind = 1; DELETE FROM job WHERE kind = 1",
        SUM_SQL
      })
  void listsExactlyTheWritesWithoutEffect(String fileSql) {
    for (long seed = 0; seed < SEED_COUNT; seed++) {
      Random random = new Random(31 * seed + fileSql.hashCode());
      List<Write> writes = new ArrayList<>();
      for (int jobId = 1; jobId <= JOB_COUNT; jobId++) {
        for (String columnName : COLUMN_NAMES) {
          String value = VALUES.get(random.nextInt(VALUES.size()));
          if (random.nextInt(4) > 0
              && !(columnName.equals("kind") && value.equals("" + (jobId % 2 + 1)))) {
            writes.add(new Write(jobId, columnName, value));
          }
        }
      }
      try (CorrectionFleet fleet =
          new CorrectionFleet(directory.resolve("seed-" + seed), 3, WriterMode.SQL, SCHEMA)) {
        fleet.publishMigration(fileSql);
        List<Replica> laptops = new ArrayList<>(fleet.getReplicas().subList(1, 3));
        Collections.shuffle(laptops, random);
        for (Write write : writes) {
          fleet.editRows(laptops.get(write.jobId % 2), write.formatSql(write.value));
        }
        for (Replica laptop : laptops) {
          receiveEdits(fleet, laptop);
          fleet.correctLateEdits(() -> {});
        }
        fleet.syncAll();

        Set<String> expectedEntries = new TreeSet<>();
        writes.stream()
            .filter(write -> !isEffective(write, writes, fileSql))
            .forEach(write -> expectedEntries.add(write.formatEntry()));
        assertThat(listEntries(fleet.getHeadquarters()))
            .as("seed=%d, writes=%s", seed, writes)
            .containsExactlyInAnyOrderElementsOf(expectedEntries);
      }
    }
  }

  @Test
  void listsInsertThatHasOnlyItsKey() {
    try (CorrectionFleet fleet = new CorrectionFleet(directory, 2, WriterMode.SQL, SCHEMA)) {
      fleet.publishMigration(
          "CREATE TABLE bill(id INTEGER PRIMARY KEY); INSERT INTO bill SELECT id FROM job WHERE id = 20; DELETE FROM job WHERE id >= 20");
      fleet.editRows(fleet.getReplicas().get(1), "INSERT INTO job(id) VALUES (20), (21)");
      fleet.syncAll();
      fleet.assertListedWrites("[21] {}");
    }
  }

  @Test
  void correctsEditsThatKeepArrivingAndStillCompletesTheList() {
    try (CorrectionFleet fleet = new CorrectionFleet(directory, 2, WriterMode.SQL, SCHEMA)) {
      Replica laptop = fleet.getReplicas().get(1);
      Replica headquarters = fleet.getHeadquarters();
      fleet.publishMigration(SUM_SQL);
      fleet.editRows(laptop, "UPDATE job SET hours = 1, kind = iif(id = 1, 3, kind)");
      receiveEdits(fleet, laptop);
      int[] editCount = {0};
      int stepCount = 0;
      for (; listEntries(headquarters).isEmpty(); stepCount++) {
        assertThat(stepCount).isLessThan(20);
        int queuedHours = 100 + editCount[0];
        fleet.runCorrectionStep(
            () -> {
              fleet.editRows(
                  laptop, "UPDATE job SET hours = " + (100 + ++editCount[0]) + " WHERE id = 3");
              receiveEdits(fleet, laptop);
            });
        if (stepCount > 1) {
          assertThat(headquarters.getDatabase().queryLong("SELECT total FROM bill WHERE id = 0"))
              .isEqualTo(queuedHours + 3);
        }
      }
      assertThat(stepCount).as("the number of interrupted steps").isGreaterThan(2);
      fleet.syncAll();
      fleet.assertListedWrites("[1] {hours=1}");
      fleet.assertRows("SELECT uncorrected_edit_count FROM syncline_status", "0");
    }
  }

  /** The further edit discards a value that the pass may have tested already. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void retestsCandidatesBeforeTheInterruption(int experimentIndex) {
    try (CorrectionFleet fleet = new CorrectionFleet(directory, 2, WriterMode.SQL, SCHEMA)) {
      Replica laptop = fleet.getReplicas().get(1);
      fleet.publishMigration(SUM_SQL);
      fleet.editRows(
          laptop,
          "UPDATE job SET hours = 5 WHERE id = 1; UPDATE job SET hours = NULL WHERE id IN (2, 3)");
      receiveEdits(fleet, laptop);
      fleet.runCorrections();
      int[] experimentCount = {0};
      fleet.runReviews(
          () -> {
            if (experimentCount[0]++ == experimentIndex) {
              fleet.editRows(laptop, "UPDATE job SET kind = 3 WHERE id = 1");
              receiveEdits(fleet, laptop);
              fleet.runCorrections();
            }
          });
      assertThat(experimentCount[0]).isGreaterThan(experimentIndex);
      fleet.syncAll();
      fleet.assertListedWrites("[1] {hours=5}");
    }
  }

  private static void receiveEdits(CorrectionFleet fleet, Replica laptop) {
    fleet.pushBatches(laptop);
    fleet.pullBatches(fleet.getHeadquarters(), batch -> true);
  }

  private static List<String> listEntries(Replica site) {
    return site.getQuarantine().listDroppedValues(0, 100).stream()
        .map(entry -> entry.edit().key() + " " + entry.edit().values())
        .toList();
  }

  /**
   * Another value must remove a row or a value from the result, or replace a late NULL's effect.
   */
  private static boolean isEffective(Write write, List<Write> writes, String fileSql) {
    String lateSql =
        String.join("", writes.stream().map(other -> other.formatSql(other.value)).toList());
    Set<String> baseline = listPlainCells(lateSql + fileSql);
    boolean isNull = write.value.equals("NULL");
    String original = write.columnName.equals("kind") ? "" + (write.jobId % 2 + 1) : "7";
    return List.of("NULL", "1000000", original).stream()
        .map(value -> listPlainCells(lateSql + write.formatSql(value) + fileSql))
        .anyMatch(cells -> isNull ? !cells.equals(baseline) : !cells.containsAll(baseline));
  }

  /**
   * Returns each value of plain SQLite's result that is not NULL, with its table, key and column.
   */
  private static Set<String> listPlainCells(String sql) {
    Set<String> cells = new HashSet<>();
    try (Database plain = Database.createInMemory()) {
      plain.executeScript(SCHEMA + ";" + sql);
      for (String name :
          plain.queryList("SELECT name FROM sqlite_schema", row -> row.getString(0))) {
        for (String row : CorrectionFleet.queryRows(plain, "SELECT * FROM " + name)) {
          String[] values = row.split("\\|", -1);
          IntStream.range(0, values.length)
              .filter(index -> !values[index].equals("NULL"))
              .forEach(
                  index -> cells.add(String.join(" ", name, values[0], "" + index, values[index])));
        }
      }
    }
    return cells;
  }
}
