package io.syncline.planner.correction;

import io.syncline.core.util.Text;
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

/**
 * Each job gets a generated write on the new schema and a later one on the old schema. Every site
 * then equals plain SQLite, in whichever order headquarters receives and corrects them.
 */
@Tag("full")
class CorrectedRowHistoryTest {
  private static final int JOB_COUNT = 24;
  private static final String SCHEMA =
      """
      CREATE TABLE rate(kind INTEGER PRIMARY KEY, price INT); INSERT INTO rate VALUES (1, 10), (2, 20);
      CREATE TABLE job(id INTEGER PRIMARY KEY, kind INT, hours INT, customer_id INT);
      CREATE TABLE line(id INTEGER PRIMARY KEY, job_id INT REFERENCES job ON DELETE CASCADE);
      WITH RECURSIVE counter(id) AS (VALUES (1) UNION SELECT id + 1 FROM counter WHERE id < 24)
      INSERT INTO job SELECT id, id % 2 + 1, 1, id FROM counter; INSERT INTO line SELECT id, id FROM job""";
  private static final String FILE_TEMPLATE =
      """
      CREATE TABLE invoice(id INTEGER PRIMARY KEY, customer_id INT, total INT);
      INSERT INTO invoice(customer_id, total) SELECT customer_id, sum(hours) FROM job GROUP BY customer_id;
      ALTER TABLE job ADD note TEXT; ALTER TABLE job ADD price INT; ALTER TABLE rate ADD invoice_id REFERENCES invoice;
      UPDATE job SET price = (SELECT price FROM rate WHERE rate.kind = job.kind);
      DELETE FROM job WHERE kind = 3%s;""";
  private static final String NOTE_SQL = "UPDATE job SET note = 'n{id}' WHERE id = {id};";
  private static final String DELETE_SQL = "DELETE FROM job WHERE id = {id};";
  private static final String ROW_SQL = " INTO job VALUES ({id}, {kind}, {hours}, {customer});";
  private static final List<String> LATE_TEMPLATES =
      List.of(
          "REPLACE" + ROW_SQL,
          "REPLACE" + ROW_SQL,
          DELETE_SQL + "INSERT" + ROW_SQL,
          "UPDATE job SET kind = {kind}, hours = {hours}, customer_id = {customer} WHERE id = {id};",
          DELETE_SQL);

  /** A kept job has the last price that corrections gave it. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT id, kind, hours, customer_id, note, iif(kind = 3, 0, price) FROM job",
          "SELECT line.id FROM line JOIN job ON job.id = job_id",
          "SELECT customer_id, total FROM invoice");

  static Stream<Arguments> listSeeds() {
    return CorrectionFleet.combineWithWaitModes(
        LongStream.range(0, Long.getLong("syncline.fuzz.seedCount", 4)));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void replicasEqualPlainSqlite(long seed, boolean awaitsCorrections, @TempDir Path directory) {
    Random random = new Random(seed);
    StringBuilder lateScript = new StringBuilder();
    StringBuilder newScript = new StringBuilder();
    StringBuilder keptCondition = new StringBuilder();
    try (CorrectionFleet fleet =
            new CorrectionFleet(
                directory, 5, seed % 2 == 0 ? WriterMode.SQL : WriterMode.PAGE, SCHEMA);
        Database plain = Database.createInMemory()) {
      fleet.setAwaitsCorrections(awaitsCorrections);
      fleet.publishMigration(Text.format(FILE_TEMPLATE, ""));
      List<Replica> laptops = new ArrayList<>(fleet.getReplicas().subList(1, 5));
      laptops.subList(2, 4).forEach(fleet::migrateSite);
      for (int id = 1; id <= JOB_COUNT; id++) {
        String newTemplate = List.of(NOTE_SQL, DELETE_SQL, "").get(random.nextInt(3));
        String lateTemplate = LATE_TEMPLATES.get(random.nextInt(LATE_TEMPLATES.size()));
        String newSql = fillTemplate(newTemplate, id, random);
        String lateSql = fillTemplate(lateTemplate, id, random);
        fleet.editRows(laptops.get(2 + random.nextInt(2)), newSql);
        fleet.editRows(laptops.get(random.nextInt(2)), lateSql);
        lateScript.append(lateSql);
        // By the merge rules, a DELETE erases the earlier note, and an INSERT revives the row.
        if (newTemplate.equals(NOTE_SQL) && !lateTemplate.startsWith(DELETE_SQL)) {
          keptCondition.append(" AND id != ").append(id);
          newScript.append(newSql);
        } else if (newTemplate.equals(DELETE_SQL) && !lateTemplate.endsWith(ROW_SQL)) {
          newScript.append(newSql);
        }
      }
      Collections.shuffle(laptops, random);
      for (Replica laptop : laptops) {
        fleet.pushBatches(laptop);
        fleet.pullBatches(fleet.getHeadquarters(), batch -> true);
        if (random.nextInt(4) > 0) {
          fleet.correctLateEdits(() -> {});
        }
      }
      fleet.syncAll();

      plain.executeScript(
          Text.format(
              "%s; PRAGMA foreign_keys = OFF; %s PRAGMA foreign_keys = ON; %s %s",
              SCHEMA, lateScript, Text.format(FILE_TEMPLATE, keptCondition), newScript));
      for (String query : QUERIES) {
        fleet.assertRows(query, CorrectionFleet.queryRows(plain, query).toArray(String[]::new));
      }
      fleet.assertRows("SELECT uncorrected_edit_count FROM syncline_status", "0");
    }
  }

  private static String fillTemplate(String template, int id, Random random) {
    return template
        .replace("{id}", "" + id)
        .replace("{kind}", List.of("1", "2", "3", "3", "NULL").get(random.nextInt(5)))
        .replace("{hours}", List.of("1", "2", "NULL").get(random.nextInt(3)))
        .replace("{customer}", "" + (random.nextBoolean() ? id : 1));
  }
}
