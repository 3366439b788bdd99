package io.syncline.planner.correction;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.batch.BatchHeader;
import io.syncline.core.row.Timestamp;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.Replica;
import io.syncline.storage.merge.WriterMode;
import io.syncline.storage.migration.OldApplication;
import io.syncline.storage.row.GarbageCollectionHorizon;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A pinned site applies the migrations that declare {@code syncline_compatible_from}. */
class OldApplicationTest {
  private static final String PRAGMA = "PRAGMA syncline_compatible_from = 1;";
  private static final String ADDITIONS =
      """
      ALTER TABLE job ADD priority INT; ALTER TABLE job ADD kind TEXT NOT NULL DEFAULT 'visit'; CREATE INDEX job_kind ON job(kind);
      CREATE TABLE tag(id INTEGER PRIMARY KEY, name UNIQUE); INSERT INTO tag VALUES (1, 'a'); CREATE VIEW urgent AS SELECT id FROM job""";

  private CorrectionFleet fleet;
  private Replica laptop;

  @BeforeEach
  void createFleet(@TempDir Path directory) {
    fleet =
        new CorrectionFleet(
            directory,
            3,
            WriterMode.SQL,
            "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, code UNIQUE)");
    laptop = fleet.getReplicas().get(1);
    laptop.getSchema().pinApplication(1);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @Test
  void receivesNewRowsUntilIncompatibleMigration() {
    fleet.publishMigration(ADDITIONS);
    fleet.editRows(fleet.getHeadquarters(), "INSERT INTO job(id, priority) VALUES (1, 5)");
    fleet.syncAll();
    assertThat(laptop.getDatabase().queryLong("SELECT count(*) FROM job")).isZero();

    fleet.publishMigration(PRAGMA);
    fleet.publishMigration("PRAGMA syncline_compatible_from = 2; ALTER TABLE job ADD note");
    fleet.syncAll();

    fleet.assertRows("SELECT id, priority FROM job", "1|5");
    laptop.getSchema().pinApplication(1);
    assertThat(laptop.getSchema().getVersion()).isEqualTo(3);
    laptop.getSchema().pinApplication(2);
    fleet.syncAll();
    assertThatThrownBy(() -> laptop.getSchema().pinApplication(1))
        .hasMessageContaining("the site is at version 4");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE job ADD a; UPDATE job SET a = state",
        "ALTER TABLE job ADD a; UPDATE job SET a = 1",
        "CREATE TABLE copy(id PRIMARY KEY); INSERT INTO copy SELECT id FROM job",
        "DELETE FROM job WHERE id = 1",
        "ALTER TABLE job RENAME state TO status",
        "ALTER TABLE job RENAME TO task",
        "ALTER TABLE job DROP state",
        "CREATE UNIQUE INDEX job_state ON job(state)",
        "CREATE TRIGGER reject BEFORE DELETE ON job BEGIN SELECT RAISE(ABORT, 'no'); END"
      })
  void refusesPragmaInOrAfterFileThatDoesMoreThanAdd(String sql) {
    assertThatThrownBy(() -> fleet.publishMigration(PRAGMA + sql))
        .hasMessageContaining("does more than add");
    fleet.publishMigration(sql);
    assertThatThrownBy(() -> fleet.publishMigration(PRAGMA))
        .hasMessageContaining("version 2 has changed existing objects");
  }

  /** The oracle runs an upsert of the old columns for each REPLACE. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void replaceKeepsAddedColumns(int seed) {
    fleet.publishMigration(PRAGMA + ADDITIONS);
    fleet.syncAll();
    laptop.getDatabase().executeScript("PRAGMA recursive_triggers = " + seed);
    SplittableRandom random = new SplittableRandom(seed);
    List<String> templates =
        List.of(
            "REPLACE INTO job(id, state) VALUES (%d, %d)",
            "REPLACE INTO job(id, state) VALUES (%d, %d), (0, 0)",
            "INSERT OR IGNORE INTO job(id, state) VALUES (%d, %d)",
            "UPDATE job SET state = %2$d WHERE id = %1$d",
            "DELETE FROM job WHERE id = %d");
    try (Database plain = Database.createInMemory()) {
      plain.executeScript(
          "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, code UNIQUE);" + ADDITIONS);
      for (int round = 0; round < 15; round++) {
        String newSql =
            Text.format(
                "REPLACE INTO job VALUES (0, '', NULL, %1$d, 'k'), (1, '', NULL, NULL, 'k'), (2, '', NULL, %1$d, 'visit')",
                round);
        fleet.editRows(fleet.getHeadquarters(), newSql);
        plain.executeScript(newSql);
        fleet.exchangeBatches();
        fleet.advanceTime(Duration.ofSeconds(1));
        for (int index = 0; index < 5; index++) {
          String sql =
              Text.format(
                  templates.get(random.nextInt(templates.size())), random.nextInt(3), index);
          laptop.getDatabase().executeScript(sql);
          plain.executeScript(
              sql.replaceFirst(
                  "REPLACE(.*)", "INSERT$1 ON CONFLICT DO UPDATE SET state = excluded.state"));
        }
        laptop.sealEdits();
        fleet.exchangeBatches();
        fleet.assertRows(
            "SELECT * FROM job",
            CorrectionFleet.queryRows(plain, "SELECT * FROM job").toArray(String[]::new));
      }
    }
  }

  /**
   * The oracle runs an UPDATE of the first matched row for each REPLACE. Row 1 has a large value,
   * and each round ends with one seal.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void replaceByUniqueColumnAndKeyChangeKeepAddedColumns(int seed) {
    fleet.publishMigration(PRAGMA + ADDITIONS);
    fleet.syncAll();
    laptop.getDatabase().executeScript("PRAGMA recursive_triggers = " + seed % 2);
    SplittableRandom random = new SplittableRandom(seed);
    String replace = "REPLACE INTO job(id, code, state) VALUES (%1$d, %2$d, %3$d)";
    List<String> templates =
        List.of(
            replace,
            replace,
            replace,
            "INSERT OR IGNORE INTO job(id, code, state) VALUES (%1$d, %2$d, %3$d)",
            "INSERT INTO job(id, code) VALUES (%1$d, %2$d) ON CONFLICT DO UPDATE SET state = %3$d",
            "UPDATE OR REPLACE job SET id = %1$d WHERE code = %2$d",
            "UPDATE OR REPLACE job SET code = %2$d WHERE id = %1$d",
            "DELETE FROM job WHERE id = %1$d");
    String equivalent =
        """
        UPDATE OR REPLACE job SET id = %1$d, code = %2$d, state = %3$d
        WHERE id = (SELECT id FROM job WHERE id = %1$d OR code = %2$d ORDER BY id <> %1$d);
        INSERT OR IGNORE INTO job(id, code, state) VALUES (%1$d, %2$d, %3$d)""";
    try (Database plain = Database.createInMemory()) {
      plain.executeScript(
          "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, code UNIQUE);" + ADDITIONS);
      for (int round = 0; round < 15; round++) {
        String newSql =
            Text.format(
                "DELETE FROM job; INSERT INTO job VALUES (0, '', 0, %1$d, 'k'), (1, '', 1, NULL, hex(zeroblob(600))), (2, '', 2, -%1$d, 'visit')",
                round);
        fleet.editRows(fleet.getHeadquarters(), newSql);
        plain.executeScript(newSql);
        fleet.exchangeBatches();
        fleet.advanceTime(Duration.ofSeconds(1));
        for (int index = 0; index < 6; index++) {
          String template = templates.get(random.nextInt(templates.size()));
          Object[] values = {random.nextInt(6), random.nextInt(4), index};
          laptop.getDatabase().executeScript(Text.format(template, values));
          plain.executeScript(
              Text.format(template.equals(replace) ? equivalent : template, values));
        }
        laptop.sealEdits();
        fleet.exchangeBatches();
        fleet.assertRows(
            "SELECT * FROM job",
            CorrectionFleet.queryRows(plain, "SELECT * FROM job").toArray(String[]::new));
      }
    }
  }

  /**
   * Headquarters and the offline laptop edit the same rows. The oracle runs their statements in
   * time order, with an upsert of the old columns for each REPLACE.
   */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void offlineReplaceKeepsConcurrentValues(int seed) {
    publishAdditions();
    laptop.getDatabase().executeScript("PRAGMA recursive_triggers = " + seed % 2);
    fleet
        .getReplicas()
        .forEach(site -> site.setWriterMode(seed < 2 ? WriterMode.SQL : WriterMode.PAGE));
    SplittableRandom random = new SplittableRandom(seed);
    try (Database plain = Database.createInMemory()) {
      plain.executeScript(
          "CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT, code UNIQUE);" + ADDITIONS);
      for (int round = 0; round < 15; round++) {
        String insert =
            Text.format(
                "REPLACE INTO job(id, priority) VALUES (0, NULL), (1, %1$d), (2, %1$d)", round);
        fleet.editRows(fleet.getHeadquarters(), insert);
        plain.executeScript(insert);
        fleet.exchangeBatches();
        for (int index = 0; index < 6; index++) {
          int id = random.nextInt(3);
          fleet.advanceTime(Duration.ofSeconds(1));
          if (random.nextBoolean()) {
            String sql =
                Text.format(
                    "UPDATE job SET %s WHERE id = %d",
                    List.of("priority = NULL", "priority = -" + index, "kind = 'k" + index + "'")
                        .get(random.nextInt(3)),
                    id);
            fleet.editRows(fleet.getHeadquarters(), sql);
            plain.executeScript(sql);
          } else {
            runAtFleetTime(Text.format("REPLACE INTO job(id, state) VALUES (%d, %d)", id, index));
            plain.execute("UPDATE job SET state = ? WHERE id = ?", index, id);
          }
        }
        laptop.sealEdits();
        fleet.exchangeBatches();
        fleet.assertRows(
            "SELECT * FROM job",
            CorrectionFleet.queryRows(plain, "SELECT * FROM job").toArray(String[]::new));
      }
    }
  }

  /** Merges, seals and restorations fall between the statements of both sites. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5})
  void concurrentEditsOfReplacedRowsConverge(int seed) {
    publishAdditions();
    laptop.getDatabase().executeScript("PRAGMA recursive_triggers = " + seed % 2);
    SplittableRandom random = new SplittableRandom(seed);
    List<String> oldTemplates =
        List.of(
            "REPLACE INTO job(id, state) VALUES (%1$d, %3$d)",
            "REPLACE INTO job(id, state) VALUES (%1$d, %3$d), (%2$d, %3$d)",
            "REPLACE INTO job(id, code, state) VALUES (%1$d, %2$d, %3$d)",
            "REPLACE INTO job(id, priority) VALUES (%1$d, %3$d)",
            "INSERT OR IGNORE INTO job(id, state) VALUES (%1$d, %3$d)",
            "UPDATE OR REPLACE job SET id = %1$d WHERE id = %2$d",
            "UPDATE job SET priority = %3$d WHERE id = %1$d",
            "DELETE FROM job WHERE id = %1$d");
    List<String> newTemplates =
        List.of(
            "REPLACE INTO job(id, priority) VALUES (%1$d, %3$d)",
            "UPDATE job SET priority = %3$d WHERE id = %1$d",
            "UPDATE job SET priority = NULL, kind = %3$d WHERE id = %1$d",
            "DELETE FROM job WHERE id = %1$d");
    for (int round = 0; round < 40; round++) {
      for (int index = 0; index < 8; index++) {
        Object[] values = {random.nextInt(3), random.nextInt(3), round * 10 + index};
        switch (random.nextInt(10)) {
          case 0 -> fleet.exchangeBatches();
          case 1 -> laptop.sealEdits();
          case 2 ->
              new OldApplication(laptop.getDatabase())
                  .restoreColumns(laptop.getSchema().getCatalog());
          case 3, 4, 5 ->
              fleet.editRows(
                  fleet.getHeadquarters(),
                  Text.format(newTemplates.get(random.nextInt(newTemplates.size())), values));
          default ->
              runAtFleetTime(
                  Text.format(oldTemplates.get(random.nextInt(oldTemplates.size())), values));
        }
      }
      laptop.sealEdits();
      fleet.exchangeBatches();
      fleet.assertRows(
          "SELECT * FROM job",
          CorrectionFleet.queryRows(fleet.getHeadquarters().getDatabase(), "SELECT * FROM job")
              .toArray(String[]::new));
    }
  }

  /** Headquarters collects its clocks while the deleted row has an UPDATE after its DELETE. */
  @Test
  void replaceRevealsSameValueAfterCollection() {
    publishAdditions();
    Replica headquarters = fleet.getHeadquarters();
    fleet.editRows(headquarters, "INSERT INTO job(id) VALUES (1)");
    fleet.exchangeBatches();
    fleet.editRows(fleet.getReplicas().get(2), "DELETE FROM job");
    fleet.editRows(headquarters, "UPDATE job SET priority = 5");
    fleet.getReplicas().forEach(fleet::pushBatches);
    fleet.pullBatches(headquarters, batch -> true);
    fleet.advanceTime(Duration.ofDays(20));
    collectClocks(headquarters);

    fleet.editRows(laptop, "REPLACE INTO job(id, state) VALUES (1, 'done')");
    fleet.exchangeBatches();

    fleet.assertRows("SELECT state, priority FROM job", "'done'|5");
  }

  /** Random sites collect their row clocks between rounds of concurrent edits. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void replacesOfCollectedRowsConverge(int seed) {
    publishAdditions();
    fleet
        .getReplicas()
        .forEach(site -> site.setWriterMode(seed < 2 ? WriterMode.SQL : WriterMode.PAGE));
    SplittableRandom random = new SplittableRandom(seed);
    List<String> newTemplates =
        List.of(
            "INSERT OR IGNORE INTO job(id, priority, kind) VALUES (%1$d, %2$d, %2$d)",
            "UPDATE job SET priority = %2$d WHERE id = %1$d", "DELETE FROM job WHERE id = %1$d");
    for (int round = 0; round < 30; round++) {
      for (int index = 0; index < 6; index++) {
        Object[] values = {random.nextInt(3), round * 10 + index};
        Replica site = fleet.getReplicas().get(random.nextInt(3));
        if (site.equals(laptop)) {
          runAtFleetTime(Text.format("REPLACE INTO job(id, state) VALUES (%d, %d)", values));
        } else {
          fleet.editRows(site, Text.format(newTemplates.get(random.nextInt(3)), values));
        }
      }
      if (random.nextBoolean()) {
        fleet.exchangeBatches();
      }
      laptop.sealEdits();
      fleet.exchangeBatches();
      fleet.assertRows(
          "SELECT * FROM job",
          CorrectionFleet.queryRows(fleet.getHeadquarters().getDatabase(), "SELECT * FROM job")
              .toArray(String[]::new));
      fleet.advanceTime(Duration.ofDays(20));
      fleet.getReplicas().stream()
          .filter(site -> random.nextBoolean())
          .forEach(this::collectClocks);
    }
  }

  /** A later file reads the added column of a row whose REPLACE arrives after that file. */
  @ParameterizedTest
  @CsvSource({
    "false, 2",
    "true, 2",
    "false, (SELECT 2 * id FROM tag)",
    "true, (SELECT 2 * id FROM tag)"
  })
  void lateReplaceKeepsConvertedValue(boolean isCollected, String factorSql) {
    publishAdditions();
    fleet.editRows(
        fleet.getHeadquarters(), "INSERT INTO job(id, state, priority) VALUES (1, 'new', 5)");
    fleet.exchangeBatches();
    if (isCollected) {
      fleet.advanceTime(Duration.ofDays(20));
      fleet.getReplicas().forEach(this::collectClocks);
    }
    fleet.editRows(laptop, "REPLACE INTO job(id, state) VALUES (1, 'done')");
    fleet.publishMigration("UPDATE job SET priority = priority * " + factorSql + ", kind = state");
    laptop.getSchema().pinApplication(3);
    fleet.syncAll();

    fleet.assertRows("SELECT state, priority, kind FROM job", "'done'|10|'done'");
  }

  @Test
  void replaceOmitsAddedColumns() {
    publishAdditions();
    fleet.editRows(fleet.getHeadquarters(), "INSERT INTO job(id, priority) VALUES (1, 5)");
    fleet.exchangeBatches();
    runAtFleetTime("REPLACE INTO job(id, state) VALUES (1, 'done')");

    assertThat(laptop.sealEdits()).map(BatchHeader::cellCount).containsExactly(2L);
  }

  private void publishAdditions() {
    fleet.publishMigration(PRAGMA + ADDITIONS);
    fleet.syncAll();
  }

  private void collectClocks(Replica site) {
    new GarbageCollectionHorizon(Timestamp.toClock(fleet.getEpochMillis()), 2)
        .storeHorizon(site.getDatabase());
    while (site.compactRowClocks()) {
      // Each call is one bounded step.
    }
  }

  /** Leaves the laptop's edit unsealed. */
  private void runAtFleetTime(String sql) {
    fleet.advanceTime(Duration.ofSeconds(1));
    laptop.getDatabase().executeScript(sql);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replaceOfOlderVersionKeepsNewerColumn(boolean isRecursive) {
    fleet.editRows(
        fleet.getHeadquarters(), "INSERT INTO job(id, code) VALUES (1, 1), (2, 2), (3, 3)");
    fleet.syncAll();
    fleet.publishMigration(ADDITIONS);
    fleet.editRows(fleet.getHeadquarters(), "UPDATE job SET priority = 9");
    fleet.advanceTime(Duration.ofSeconds(1));

    fleet.editRows(
        laptop,
        "PRAGMA recursive_triggers = "
            + isRecursive
            + """
            ; REPLACE INTO job(id, state) VALUES (1, 'first'), (1, 'old'), (2, 'old');
            INSERT OR IGNORE INTO job(id) VALUES (3); DELETE FROM job WHERE id = 3; INSERT INTO job(id) VALUES (3)""");
    laptop.getSchema().clearPin();
    fleet.syncAll();

    fleet.assertRows(
        "SELECT id, state, priority FROM job", "1|'old'|9", "2|'old'|9", "3|NULL|NULL");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE signature(id INTEGER PRIMARY KEY, job_id REFERENCES job ON DELETE CASCADE)",
        "CREATE TABLE signature(id INTEGER PRIMARY KEY, job_id REFERENCES JOB ON DELETE SET NULL)",
        "ALTER TABLE job ADD job_id REFERENCES job ON DELETE SET DEFAULT",
        "ALTER TABLE job ADD job_id REFERENCES job ON UPDATE SET NULL"
      })
  void refusesPragmaForForeignKeyActionThatOldApplicationRuns(String sql) {
    assertThatThrownBy(() -> fleet.publishMigration(PRAGMA + sql))
        .hasMessageContaining("would destroy values");
    fleet.publishMigration(sql);
    assertThatThrownBy(() -> fleet.publishMigration(PRAGMA))
        .hasMessageContaining("name version 2 or later");
    fleet.publishMigration("PRAGMA syncline_compatible_from = 2");
  }

  /** Line 2 is not saved again, and the application itself deletes the job of line 3. */
  @ParameterizedTest
  @ValueSource(strings = {"OFF", "ON"})
  void replaceOfParentKeepsAddedColumnsOfReinsertedChildren(String recursesTriggers) {
    laptop.getSchema().pinApplication(2);
    fleet.publishMigration(
        """
        CREATE TABLE line(id INTEGER PRIMARY KEY, job_id REFERENCES job ON DELETE CASCADE);
        CREATE TABLE part(name TEXT PRIMARY KEY, line_id REFERENCES line ON DELETE CASCADE)""");
    fleet.publishMigration(
        "PRAGMA syncline_compatible_from = 2; ALTER TABLE line ADD discount; ALTER TABLE part ADD note");
    fleet.editRows(
        fleet.getHeadquarters(),
        """
        INSERT INTO job(id) VALUES (1), (2); INSERT INTO line VALUES (1, 1, 5), (2, 1, 6), (3, 2, 7);
        INSERT INTO part VALUES ('a', 1, 8)""");
    fleet.syncAll();
    try (Database client =
        Database.open(laptop.getDatabase().getFile(), laptop.getSchema().getClock())) {
      client.executeScript(
          "PRAGMA foreign_keys = ON; PRAGMA recursive_triggers = " + recursesTriggers);
      for (int saveIndex = 0; saveIndex < 2; saveIndex++) {
        client.executeScript(
            """
            REPLACE INTO job(id, state) VALUES (1, 'done'); REPLACE INTO line(id, job_id) VALUES (1, 1);
            INSERT INTO part(name, line_id) VALUES ('a', 1)""");
      }
      client.executeScript(
          """
          INSERT OR IGNORE INTO job(id) VALUES (2); DELETE FROM job WHERE id = 2;
          INSERT INTO job(id) VALUES (2); INSERT INTO line(id, job_id) VALUES (3, 2)""");
    }
    laptop.sealEdits();
    fleet.syncAll();

    fleet.assertRows("SELECT id, discount FROM line ORDER BY id", "1|5", "3|NULL");
    fleet.assertRows("SELECT note FROM part", "8");
  }

  /** Release 0.4.0 published such files with the pragma, so the test sets the version itself. */
  @ParameterizedTest
  @CsvSource({"CASCADE, OFF", "CASCADE, ON", "SET NULL, OFF", "SET NULL, ON", "SET DEFAULT, OFF"})
  void replaceRunsNoAddedForeignKeyAction(String action, String recursesTriggers) {
    laptop.getSchema().clearPin();
    fleet.publishMigration(
        "CREATE TABLE signature(id INTEGER PRIMARY KEY, job_id REFERENCES job ON DELETE "
            + action
            + ")");
    fleet.syncAll();
    fleet.editRows(
        laptop,
        "INSERT INTO job VALUES (1, 'new', 'a'), (2, 'new', 'b'); INSERT INTO signature VALUES (1, 1), (2, 2)");
    new OldApplication(laptop.getDatabase()).setVersion(1, laptop.getSchema().getCatalog());
    fleet.publishMigration("ALTER TABLE signature ADD note");
    fleet.syncAll();
    try (Database client =
        Database.open(laptop.getDatabase().getFile(), laptop.getSchema().getClock())) {
      client.executeScript(
          "PRAGMA foreign_keys = ON; PRAGMA recursive_triggers = " + recursesTriggers);
      client.executeScript(
          "REPLACE INTO job VALUES (1, 'done', 'a'); INSERT INTO job(code) VALUES ('c')");
      assertThatThrownBy(() -> client.executeScript("REPLACE INTO job VALUES (3, 'done', 'a')"))
          .hasMessageContaining("FOREIGN KEY");
      assertThatThrownBy(
              () ->
                  client.executeScript(
                      "INSERT OR IGNORE INTO job VALUES (2, 'done', 'b'); DELETE FROM job WHERE id = 2"))
          .hasMessageContaining("upgrade the application");
      client.executeScript("DELETE FROM signature WHERE id = 2; DELETE FROM job WHERE id = 2");
    }
    laptop.sealEdits();
    fleet.syncAll();

    assertThat(laptop.getSchema().findDrift()).isEmpty();
    fleet.assertRows("SELECT id, job_id FROM signature WHERE job_id NOTNULL", "1|1");
    fleet.assertRows("SELECT id, state FROM job WHERE id < 9", "1|'done'");
  }

  /** Release 0.4.0 could publish such keys as compatible. Signature 3 has no job. */
  @ParameterizedTest
  @CsvSource({
    "CASCADE, NO ACTION",
    "CASCADE, SET NULL",
    "SET NULL, CASCADE",
    "SET DEFAULT, CASCADE",
    "NO ACTION, SET DEFAULT",
    "RESTRICT, SET NULL"
  })
  void deleteAndKeyChangeRunNoDestructiveAddedAction(String deleteAction, String updateAction) {
    laptop.getSchema().clearPin();
    fleet.publishMigration(
        Text.format(
            "CREATE TABLE signature(id INTEGER PRIMARY KEY, job_id DEFAULT 2 REFERENCES job ON DELETE %s ON UPDATE %s)",
            deleteAction, updateAction));
    fleet.syncAll();
    laptop
        .getDatabase()
        .executeScript(
            "PRAGMA foreign_keys = OFF; INSERT INTO job VALUES (1, 'new', 'a'), (2, 'new', 'b'); INSERT INTO signature VALUES (1, 1), (3, 3)");
    OldApplication application = new OldApplication(laptop.getDatabase());
    application.setVersion(1, laptop.getSchema().getCatalog());
    String query = "SELECT job_id FROM signature WHERE id = 1";
    try (Database client =
        Database.open(laptop.getDatabase().getFile(), laptop.getSchema().getClock())) {
      client.executeScript("PRAGMA foreign_keys = ON");
      for (String sql :
          List.of(
              "DELETE FROM job WHERE id = 1",
              "UPDATE OR REPLACE job SET code = 'a' WHERE id = 2")) {
        assertThatThrownBy(() -> client.executeScript(sql))
            .as(sql)
            .isInstanceOf(StorageException.class);
      }
      if (updateAction.equals("CASCADE")) {
        client.executeScript(
            "UPDATE job SET id = 5 WHERE id = 1; UPDATE job SET id = 1 WHERE id = 5");
      } else {
        assertThatThrownBy(() -> client.executeScript("UPDATE job SET id = 5 WHERE id = 1"))
            .isInstanceOf(StorageException.class);
      }
      client.executeScript("UPDATE job SET state = 'done'; DELETE FROM signature WHERE id = 3");
      assertThat(client.queryLong(query)).isOne();

      application.setVersion(2, laptop.getSchema().getCatalog());
      client.executeScript(
          updateAction.startsWith("SET")
              ? "UPDATE job SET id = 5 WHERE id = 1"
              : "DELETE FROM job WHERE id = 1");
      assertThat(client.queryLong(query)).isNotEqualTo(1);
    }
    assertThat(laptop.getSchema().findDrift()).isEmpty();
  }

  @Test
  void acceptsForeignKeysWhoseActionsOldApplicationCannotRun() {
    fleet.publishMigration(
        PRAGMA
            + """
            CREATE TABLE signature(id INTEGER PRIMARY KEY, job_id REFERENCES job ON UPDATE CASCADE);
            CREATE TABLE stroke(id INTEGER PRIMARY KEY, signature_id REFERENCES signature ON DELETE CASCADE)""");
    fleet.syncAll();
    assertThat(laptop.getSchema().getVersion()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterWriteOfAddedColumnWinsOverReplace(boolean isMergedBeforeSeal) {
    fleet.publishMigration(
        """
        CREATE TABLE wide(id INTEGER PRIMARY KEY, revision, a, b, c, d, e, f, g, h, i, j, k, l, m, n, o, p);
        CREATE TRIGGER count_revision AFTER UPDATE ON wide BEGIN UPDATE wide SET revision = revision + 1 WHERE id = new.id; END""");
    laptop.getSchema().pinApplication(2);
    fleet.publishMigration(
        "PRAGMA syncline_compatible_from = 2; ALTER TABLE wide ADD price; ALTER TABLE wide ADD photo");
    fleet.editRows(
        fleet.getHeadquarters(),
        "INSERT INTO wide(id, price, photo) VALUES (1, 100, randomblob(5000))");
    fleet.syncAll();
    laptop.getDatabase().executeScript("REPLACE INTO wide(id, revision, p) VALUES (1, 0, 'old')");
    fleet.editRows(fleet.getHeadquarters(), "UPDATE wide SET price = 250");
    if (isMergedBeforeSeal) {
      fleet.exchangeBatches();
    }

    fleet.editRows(laptop, "UPDATE wide SET a = 1");
    fleet.syncAll();

    fleet.assertRows("SELECT a, p, price, length(photo) FROM wide", "1|'old'|250|5000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "reject BEFORE UPDATE ON job BEGIN SELECT RAISE(ABORT, 'closed')",
        "reject BEFORE UPDATE ON job BEGIN SELECT RAISE(IGNORE)",
        "reject AFTER UPDATE ON job BEGIN SELECT RAISE(ROLLBACK, 'closed')",
        "stamp AFTER UPDATE ON job BEGIN UPDATE job SET state = datetime() WHERE id = new.id",
        "audit AFTER UPDATE ON job BEGIN INSERT INTO job(state) VALUES ('updated')"
      })
  void restorationFiresNoReplicatedTrigger(String definition) {
    fleet.publishMigration("CREATE TRIGGER " + definition + "; END");
    laptop.getSchema().pinApplication(2);
    fleet.publishMigration("PRAGMA syncline_compatible_from = 2;" + ADDITIONS);
    fleet.editRows(fleet.getHeadquarters(), "INSERT INTO job(id, priority) VALUES (1, 5), (2, 6)");
    fleet.syncAll();

    fleet.editRows(laptop, "REPLACE INTO job(id, state) VALUES (1, 'old'), (2, 'old')");
    fleet.syncAll();

    fleet.assertRows("SELECT id, state, priority FROM job", "1|'old'|5", "2|'old'|6");
    assertThat(fleet.listWarnings(laptop)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT RAISE(ROLLBACK, 'closed')",
        "INSERT OR ROLLBACK INTO local_copy VALUES (9, NULL)"
      })
  void restorationUpdatesLocalTableAndListsFailedLocalTrigger(String failingSql) {
    fleet.publishMigration(PRAGMA + ADDITIONS);
    fleet.editRows(fleet.getHeadquarters(), "INSERT INTO job(id, kind) VALUES (1, 'a'), (2, 'b')");
    fleet.syncAll();
    laptop
        .getDatabase()
        .executeScript(
            Text.format(
                """
      CREATE TABLE local_copy(id PRIMARY KEY, kind NOT NULL);
      CREATE TRIGGER local_insert AFTER INSERT ON job BEGIN REPLACE INTO local_copy VALUES (new.id, new.kind); END;
      CREATE TRIGGER local_update AFTER UPDATE ON job BEGIN REPLACE INTO local_copy VALUES (new.id, new.kind); END;
      CREATE TRIGGER local_failure AFTER UPDATE ON job WHEN new.id = 1 BEGIN %s; END""",
                failingSql));

    fleet.editRows(laptop, "REPLACE INTO job(id) VALUES (1), (2)");
    fleet.syncAll();

    fleet.assertRows("SELECT id, kind FROM job", "1|'a'", "2|'b'");
    assertThat(CorrectionFleet.queryRows(laptop.getDatabase(), "SELECT * FROM local_copy"))
        .containsExactly("1|'a'", "2|'b'");
    assertThat(
            CorrectionFleet.queryRows(
                laptop.getDatabase(), "SELECT trigger_name, row_key FROM local_trigger_failure"))
        .containsExactly("'local_failure'|'1'");
  }

  @Test
  void restoresValuesThatViolateConstraints() {
    fleet.publishMigration(
        PRAGMA
            + "ALTER TABLE job ADD price CHECK (price IS NULL OR state = 'new'); ALTER TABLE job ADD parent_id REFERENCES job");
    fleet.editRows(
        fleet.getHeadquarters(),
        "INSERT INTO job(id, state, price, parent_id) VALUES (2, 'new', NULL, NULL), (1, 'new', 5, 2)");
    fleet.syncAll();

    fleet.editRows(
        laptop, "REPLACE INTO job(id, state) VALUES (1, 'old'); DELETE FROM job WHERE id = 2");
    fleet.syncAll();

    fleet.assertRows("SELECT state, price, parent_id FROM job", "'old'|5|2");
  }

  @Test
  void sealStartsAgainAfterConcurrentReplace() {
    fleet.publishMigration(PRAGMA + ADDITIONS);
    fleet.editRows(fleet.getHeadquarters(), "INSERT INTO job(id, priority) VALUES (1, 5)");
    fleet.syncAll();
    Iterator<String> statements = List.of("REPLACE INTO job(id) VALUES (1)", "").iterator();

    long sealedPriority =
        new OldApplication(laptop.getDatabase())
            .restoreAndSeal(
                laptop.getSchema().getCatalog(),
                check -> {
                  laptop.getDatabase().executeScript(statements.next());
                  check.run();
                  return laptop.getDatabase().queryLong("SELECT priority FROM job");
                });

    assertThat(sealedPriority).isEqualTo(5);
  }

  @Test
  void unpinningRestoresOnlyTheOldApplicationsResets() {
    fleet.publishMigration(PRAGMA + ADDITIONS);
    fleet.editRows(fleet.getHeadquarters(), "INSERT INTO job(id, priority) VALUES (1, 5), (2, 6)");
    fleet.syncAll();
    laptop.getDatabase().executeScript("REPLACE INTO job(id) VALUES (1)");
    laptop.getSchema().clearPin();
    fleet.editRows(laptop, "REPLACE INTO job(id) VALUES (2)");
    fleet.syncAll();
    fleet.assertRows("SELECT id, priority FROM job", "1|5", "2|NULL");
  }
}
