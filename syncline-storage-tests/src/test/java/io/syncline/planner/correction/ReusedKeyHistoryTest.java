package io.syncline.planner.correction;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A site applies a correction's DELETEs and then inserts their keys again. Those are new rows, so
 * no later correction restores the deleted rows' parents or children for them.
 */
@Tag("full")
class ReusedKeyHistoryTest {
  private static final int BOOKING_COUNT = 24;
  private static final String SCHEMA =
      """
      CREATE TABLE booking(id INTEGER PRIMARY KEY, state TEXT);
      CREATE TABLE charge(id INTEGER PRIMARY KEY, booking_id INT REFERENCES booking, euros INT);
      WITH RECURSIVE counter(id) AS (VALUES (0) UNION SELECT id + 1 FROM counter WHERE id < 24)
      INSERT INTO booking SELECT id, 'open' FROM counter; INSERT INTO charge SELECT id, id, 500 FROM booking;""";
  private static final String PURGE_SQL =
      """
      DELETE FROM charge WHERE booking_id IN (SELECT id FROM booking WHERE state = 'cancelled');
      DELETE FROM booking WHERE state = 'cancelled';""";
  private static final String RENUMBER_SQL =
      """
      CREATE TABLE stay(id INTEGER PRIMARY KEY, state TEXT);
      CREATE TABLE fee(id INTEGER PRIMARY KEY, booking_id INT REFERENCES stay, euros INT);
      INSERT INTO stay SELECT id + 1000, state FROM booking;
      INSERT INTO fee SELECT id + 1000, booking_id + 1000, euros FROM charge;
      DROP TABLE charge; DROP TABLE booking;""";
  private static final String UNRELATED_SQL = "UPDATE booking SET state = 'paid' WHERE id = 0;";
  private static final String INSERT_SQL = "INSERT INTO booking VALUES ({id}, 'new');";
  private static final String DELETE_SQL = "DELETE FROM booking WHERE id = {id};";
  private static final List<String> CANCEL_TEMPLATES =
      List.of(
          "UPDATE booking SET state = 'cancelled' WHERE id = {id};",
          "REPLACE INTO booking VALUES ({id}, 'cancelled');");
  private static final List<List<String>> REUSE_TEMPLATES =
      List.of(
          List.of(INSERT_SQL),
          List.of(INSERT_SQL, "UPDATE booking SET state = 'paid' WHERE id = {id};"),
          List.of(INSERT_SQL, "REPLACE INTO booking VALUES ({id}, 'replaced');"),
          List.of(INSERT_SQL, DELETE_SQL, INSERT_SQL),
          List.of(INSERT_SQL + DELETE_SQL, INSERT_SQL),
          List.of(INSERT_SQL, "INSERT INTO charge VALUES ({id} + 100, {id}, 7);"),
          List.of(INSERT_SQL, "INSERT INTO charge VALUES ({id}, {id}, 8);"),
          List.of("INSERT INTO charge VALUES ({id}, NULL, 9);"));

  static Stream<Arguments> listSeeds() {
    return CorrectionFleet.combineWithWaitModes(
        LongStream.range(0, Long.getLong("syncline.fuzz.seedCount", 2)));
  }

  /** Other sites write some of the deleted bookings on either version, before their reuse. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void replicasEqualPlainSqlite(long seed, boolean awaitsCorrections, @TempDir Path directory) {
    Random random = new Random(seed);
    try (CorrectionFleet fleet =
            new CorrectionFleet(
                directory, 4, seed % 2 == 0 ? WriterMode.SQL : WriterMode.PAGE, SCHEMA);
        Database plain = Database.createInMemory()) {
      fleet.setAwaitsCorrections(awaitsCorrections);
      fleet.publishMigration(PURGE_SQL);
      List<Replica> laptops = new ArrayList<>(fleet.getReplicas().subList(1, 4));
      Replica reusingLaptop = laptops.get(0);
      Replica lateLaptop = laptops.get(1);
      Replica migratedLaptop = laptops.get(2);
      fleet.migrateSite(migratedLaptop);
      StringBuilder script = new StringBuilder(SCHEMA + UNRELATED_SQL);
      for (int id = 1; id <= BOOKING_COUNT; id++) {
        String sql = fillTemplate(chooseItem(CANCEL_TEMPLATES, random), id);
        fleet.editRows(reusingLaptop, sql);
        script.append(sql);
      }
      script.append(PURGE_SQL);
      applyCorrection(fleet, reusingLaptop);
      fleet.editRows(lateLaptop, UNRELATED_SQL);
      for (int id = 1; id <= BOOKING_COUNT; id++) {
        List<String> templates = chooseItem(REUSE_TEMPLATES, random);
        if (random.nextInt(3) == 0) {
          fleet.editRows(lateLaptop, fillTemplate(chooseItem(CANCEL_TEMPLATES, random), id));
        }
        if (random.nextInt(3) == 0 && templates.get(0).startsWith(INSERT_SQL)) {
          fleet.editRows(migratedLaptop, "UPDATE booking SET state = 'edited' WHERE id = " + id);
        }
        for (String template : templates) {
          fleet.editRows(reusingLaptop, fillTemplate(template, id));
          script.append(fillTemplate(template, id));
        }
      }
      Collections.shuffle(laptops, random);
      laptops.forEach(laptop -> correctEdits(fleet, laptop));
      fleet.syncAll();

      plain.executeScript("PRAGMA foreign_keys = OFF;" + script);
      for (String query : List.of("SELECT * FROM booking", "SELECT * FROM charge")) {
        fleet.assertRows(query, CorrectionFleet.queryRows(plain, query).toArray(String[]::new));
      }
      fleet.assertRows("SELECT uncorrected_edit_count FROM syncline_status", "0");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsNoLateDeleteWhoseNewKeyIsReused(boolean reusesAtHeadquarters, @TempDir Path directory) {
    try (CorrectionFleet fleet = new CorrectionFleet(directory, 3, WriterMode.SQL, SCHEMA);
        Database plain = Database.createInMemory()) {
      Replica laptop = fleet.getReplicas().get(1);
      String lateSql = "DELETE FROM charge WHERE id > 0; DELETE FROM booking WHERE id > 0;";
      StringBuilder script = new StringBuilder(SCHEMA + UNRELATED_SQL + lateSql + RENUMBER_SQL);
      fleet.editRows(laptop, lateSql);
      fleet.editRows(fleet.getReplicas().get(2), UNRELATED_SQL);
      fleet.publishMigration(RENUMBER_SQL);
      applyCorrection(fleet, laptop);
      int id = 1000;
      for (List<String> templates : REUSE_TEMPLATES) {
        id++;
        for (String template : templates) {
          String sql =
              fillTemplate(template, id).replace("booking", "stay").replace("charge", "fee");
          fleet.editRows(reusesAtHeadquarters ? fleet.getHeadquarters() : laptop, sql);
          script.append(sql);
        }
      }
      fleet.syncAll();

      plain.executeScript(script.toString());
      for (String query : List.of("SELECT * FROM stay", "SELECT * FROM fee")) {
        fleet.assertRows(query, CorrectionFleet.queryRows(plain, query).toArray(String[]::new));
      }
      fleet.assertListedWrites();
    }
  }

  /** Its author has not seen the DELETE, so the REPLACE is an edit of the deleted row. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void concurrentReplaceKeepsChildren(int replaceCount, @TempDir Path directory) {
    try (CorrectionFleet fleet = new CorrectionFleet(directory, 3, WriterMode.SQL, SCHEMA)) {
      Replica lateLaptop = fleet.getReplicas().get(1);
      Replica migratedLaptop = fleet.getReplicas().get(2);
      fleet.publishMigration(PURGE_SQL);
      fleet.migrateSite(migratedLaptop);
      fleet.editRows(lateLaptop, fillTemplate(CANCEL_TEMPLATES.get(0), 1));
      applyCorrection(fleet, lateLaptop);
      for (int index = 0; index < replaceCount; index++) {
        fleet.editRows(migratedLaptop, "REPLACE INTO booking VALUES (1, 'replaced')");
      }
      fleet.syncAll();
      fleet.editRows(fleet.getHeadquarters(), UNRELATED_SQL);
      fleet.syncAll();

      fleet.assertRows("SELECT * FROM charge WHERE id = 1", "1|1|500");
    }
  }

  private static void applyCorrection(CorrectionFleet fleet, Replica laptop) {
    correctEdits(fleet, laptop);
    fleet.migrateSite(laptop);
    fleet.pullBatches(laptop, batch -> true);
    assertThat(laptop.getSchema().getVersion()).isEqualTo(2);
  }

  private static void correctEdits(CorrectionFleet fleet, Replica laptop) {
    fleet.pushBatches(laptop);
    fleet.pullBatches(fleet.getHeadquarters(), batch -> true);
    fleet.correctLateEdits(() -> {});
    fleet.pushBatches(fleet.getHeadquarters());
  }

  private static String fillTemplate(String template, int id) {
    return template.replace("{id}", "" + id);
  }

  private static <T> T chooseItem(List<T> items, Random random) {
    return items.get(random.nextInt(items.size()));
  }
}
