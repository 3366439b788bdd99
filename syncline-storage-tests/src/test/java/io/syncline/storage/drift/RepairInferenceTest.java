package io.syncline.storage.drift;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.row.Timestamp;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.ReplicaRepair;
import io.syncline.storage.capture.OutboxRecordKind;
import io.syncline.storage.migration.RepairReport;
import io.syncline.storage.migration.TestSite;
import io.syncline.storage.row.GarbageCollectionHorizon;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which differences a repair replicates as writes, and which it undoes as the effects of DDL. */
@Tag("full")
class RepairInferenceTest {
  private static final String JOB_COLUMNS = "(id INTEGER PRIMARY KEY, zip TEXT, price INTEGER)";
  private static final String SCHEMA =
      "CREATE TABLE job"
          + JOB_COLUMNS
          + """
          ; CREATE TABLE line(id TEXT PRIMARY KEY NOT NULL, job INTEGER REFERENCES job ON DELETE CASCADE);
          INSERT INTO job VALUES (1, '01', 10), (2, '02', 20), (3, 'x', 30);
          INSERT INTO line VALUES ('01', 1), ('b', 2), ('c', 3), ('orphan', 9)""";
  private static final String JOBS = "SELECT * FROM job ORDER BY id";
  private static final String ORIGINAL_JOBS = "1,'01',10 2,'02',20 3,'x',30";
  private static final String TRANSFORM = "UPDATE job SET price = price * 100";

  private RepairFleet fleet;

  @BeforeEach
  void createFleet(@TempDir Path directory) {
    fleet = new RepairFleet(directory, SCHEMA);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          DROP TABLE job; CREATE TABLE job$COLUMNS => $ORIGINAL => 0
          DROP TABLE job; CREATE TABLE job$COLUMNS; INSERT INTO job VALUES (4, 'n', 4) => $ORIGINAL 4,'n',4 => 0
          DROP TABLE job; CREATE TABLE job$COLUMNS; INSERT INTO job VALUES (1, 'n', 4) => $ORIGINAL => 1
          ALTER TABLE job RENAME TO old; CREATE TABLE job$COLUMNS; UPDATE old SET price = 3 WHERE id = 3 => 1,'01',10 2,'02',20 3,'x',3 => 0
          ALTER TABLE job RENAME TO old; CREATE VIEW job AS SELECT * FROM old => $ORIGINAL => 0
          ALTER TABLE job RENAME TO old; CREATE TABLE job$COLUMNS; INSERT INTO job VALUES (4, 'n', 4) => $ORIGINAL 4,'n',4 => 0
          ALTER TABLE job RENAME TO old; CREATE TABLE job$COLUMNS; INSERT INTO job SELECT * FROM old LIMIT 2 => $ORIGINAL => 1
          ALTER TABLE job RENAME price TO old; ALTER TABLE job ADD price REAL; UPDATE job SET price = old / 3.0 => $ORIGINAL => 0
          CREATE TABLE j AS SELECT id, zip FROM job; $REPLACE; ALTER TABLE job ADD price INTEGER => $ORIGINAL => 1
          CREATE TABLE j$COLUMNS; INSERT INTO j SELECT id, iif(id < 3, zip + 0, zip), price FROM job; $REPLACE => $ORIGINAL => 0
          $REBUILD; DELETE FROM job WHERE id = 1; UPDATE job SET price = 21 WHERE id = 2 => 1,'01',10 2,'02',21 3,'x',30 => 1
          $REBUILD; UPDATE job SET price = NULL WHERE id = 2 => $ORIGINAL => 1
          CREATE TABLE j$COLUMNS; INSERT INTO j SELECT * FROM job WHERE id > 1; $REPLACE => $ORIGINAL => 1
          DROP TABLE job; CREATE TABLE job$COLUMNS; INSERT INTO job(zip, price) VALUES ('01', 10), ('n', 4), ('m', 5) => $ORIGINAL => 1
          CREATE TABLE j(id TEXT PRIMARY KEY, zip TEXT, price INTEGER); INSERT INTO j SELECT * FROM job; $REPLACE; UPDATE job SET price = 3 WHERE id = 3; INSERT INTO job VALUES (4, 'n', 4) => 1,'01',10 2,'02',20 3,'x',3 4,'n',4 => 0
          """)
  void replicatesOnlyWhatDdlDoesNotExplain(String sql, String expectedJobs, int problemCount) {
    executeStatements(sql);

    RepairReport report = fleet.repairDevice(fleet.writeReference());

    assertThat(report.problems())
        .hasSize(problemCount)
        .allMatch(problem -> problem.contains("local_unverified_job"));
    assertThat(queryConverged(JOBS)).isEqualTo(expectedJobs.replace("$ORIGINAL", ORIGINAL_JOBS));
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          $ENFORCE; $REBUILD => 01 b c orphan
          $ENFORCE; DROP TABLE job => 01 b c orphan
          $ENFORCE; DROP TABLE job; DROP TABLE line => 01 b c orphan
          $ENFORCE; ALTER TABLE line RENAME TO item; DROP TABLE job => 01 b c orphan
          $ENFORCE; ALTER TABLE line RENAME job TO parent; DROP TABLE job => 01 b c orphan
          $ENFORCE; ALTER TABLE job RENAME TO old; DROP TABLE old => 01 b c orphan
          $ENFORCE; $REBUILD; DELETE FROM line => 01 b c
          $ENFORCE; DELETE FROM line WHERE job < 3; $REBUILD; DELETE FROM line => c
          $ENFORCE; DELETE FROM line WHERE job = 2; DROP TABLE job; DROP TABLE line => 01 c orphan
          $ENFORCE; DELETE FROM line WHERE job = 2; DROP TABLE line; DROP TABLE job => 01 c orphan
          $ENFORCE; $UNCAPTURED; $REBUILD => 01 b c orphan
          DELETE FROM line WHERE job = 2; DROP TABLE job => 01 c orphan
          DELETE FROM line WHERE job = 2; $REBUILD => 01 c orphan
          DELETE FROM line WHERE job < 9; ALTER TABLE job ADD note => orphan
          DELETE FROM line WHERE job < 9; ALTER TABLE job RENAME TO old => orphan
          DELETE FROM line WHERE job < 9; $UNCAPTURED => orphan
          CREATE TABLE l(id NUMERIC, job); INSERT INTO l SELECT * FROM line; DROP TABLE line; CREATE TABLE line(id TEXT, job INT); INSERT INTO line SELECT * FROM l => 01 b c orphan
          """)
  void undoesCascadesAndKeepsDeletes(String sql, String expectedIds) {
    executeStatements(sql);
    SchemaRepairTest.sendEdits(fleet.device, fleet.depot);

    fleet.repairDevice(fleet.writeReference());

    assertThat(queryConverged("SELECT id FROM line ORDER BY id").replace("'", ""))
        .isEqualTo(expectedIds);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoresAndListsRowsOfPossibleSecondCascade(boolean isDeleteIntended) {
    executeStatements(
        "$ENFORCE; $REBUILD; INSERT INTO line VALUES ('d', 1); "
            + (isDeleteIntended ? "DELETE FROM line WHERE id = 'd'" : "$REBUILD"));

    List<String> problems = fleet.repairDevice(fleet.writeReference()).problems();

    assertThat(problems).hasSize(2).first().asString().contains("local_absent_line");
    if (isDeleteIntended) {
      executeSuggestedDelete(problems.get(0));
    }
    assertThat(queryConverged("SELECT count(*), sum(id = 'd') FROM line"))
        .isEqualTo(isDeleteIntended ? "4,0" : "5,1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"b", "d"})
  void listsEachPossibleDeleteSeparately(String insertedId) {
    executeStatements(
        "$ENFORCE; DELETE FROM line WHERE job < 9; INSERT INTO line VALUES ('"
            + insertedId
            + "', 1); $REBUILD");

    List<String> problems = fleet.repairDevice(fleet.writeReference()).problems();

    assertThat(problems).hasSize(2).last().asString().contains("local_absent_2_line");
    executeSuggestedDelete(problems.get(1));
    assertThat(queryConverged("SELECT * FROM line WHERE job < 9"))
        .isEqualTo("'" + insertedId + "',1");
  }

  /** Both histories leave the same outbox, so the repair must let the user choose. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listsRowsOfOnlyPossibleCascade(boolean isDeleteIntended) {
    executeStatements(
        isDeleteIntended ? "DELETE FROM line WHERE job < 9; $REBUILD" : "$ENFORCE; $REBUILD");

    List<String> problems = fleet.repairDevice(fleet.writeReference()).problems();

    assertThat(problems).singleElement().asString().contains("local_absent_line");
    if (isDeleteIntended) {
      executeSuggestedDelete(problems.get(0));
    }
    assertThat(queryConverged("SELECT count(*) FROM line")).isEqualTo(isDeleteIntended ? "1" : "4");
  }

  /** Repairs the device, and returns the problems after the one that lists the restored lines. */
  private List<String> repairCascade() {
    List<String> problems = fleet.repairDevice(fleet.writeReference()).problems();
    assertThat(problems).first().asString().startsWith("local_absent_line lists");
    return problems.subList(1, problems.size());
  }

  static Stream<Arguments> listTriggerTimesAndWrites() {
    return Stream.of(
            "UPDATE stock SET id = id + 10 WHERE id = OLD.job",
            "UPDATE stock SET rowid = rowid + 10 WHERE id = OLD.job",
            "UPDATE stock SET (code, id) = (code + 10, id + 10) WHERE id = OLD.job",
            "UPDATE OR REPLACE stock SET code = code + 3 WHERE id = OLD.job",
            "UPDATE OR REPLACE stock SET serial = serial + 3 WHERE id = OLD.job",
            "REPLACE INTO stock VALUES (OLD.job + 10, NULL, OLD.job)")
        .flatMap(write -> Stream.of("BEFORE", "AFTER").map(time -> Arguments.of(time, write)));
  }

  @ParameterizedTest
  @MethodSource("listTriggerTimesAndWrites")
  void undoesImplicitWritesOfCascadeTrigger(String triggerTime, String writeSql) {
    fleet.publishMigration(
        """
        CREATE TABLE stock(id INTEGER PRIMARY KEY, code INTEGER UNIQUE, serial INTEGER UNIQUE);
        CREATE TABLE label(id INTEGER PRIMARY KEY, stock INTEGER REFERENCES stock ON UPDATE CASCADE ON DELETE CASCADE);
        CREATE TRIGGER restock $TIME DELETE ON line BEGIN $WRITE; END"""
            .replace("$TIME", triggerTime)
            .replace("$WRITE", writeSql));
    fleet
        .depot
        .getDatabase()
        .executeScript(
            "INSERT INTO stock SELECT value, value, value FROM json_each('[1,2,3,4,5,6]'); INSERT INTO label SELECT id, id FROM stock");
    String querySql = "SELECT * FROM stock UNION ALL SELECT *, 0 FROM label ORDER BY 1, 3";
    String expectedRows = queryConverged(querySql);
    executeStatements("$ENFORCE; $REBUILD");

    assertThat(repairCascade()).isEmpty();

    assertThat(queryConverged(querySql)).isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          $REBUILD; UPDATE stock SET quantity = quantity - 1 => 1
          $REBUILD; UPDATE stock SET id = id + 10 => 1
          $REBUILD; UPDATE stock SET id = id + 10; UPDATE stock SET id = id + 10 => 1
          $REBUILD; INSERT INTO stock SELECT id + 10, quantity, note FROM stock; DELETE FROM stock WHERE id < 10 => 1
          UPDATE stock SET id = id + 10; $REBUILD => 0
          $REBUILD; REPLACE INTO stock SELECT id, quantity - 1, note FROM stock => 1
          $REBUILD; UPDATE stock SET note = 1 => 0
          UPDATE stock SET quantity = quantity - 1; $REBUILD => 0
          """)
  void reportsWriteThatDependsOnCascadeTrigger(String sql, int problemCount) {
    fleet.publishMigration(
        """
        CREATE TABLE stock(id INTEGER PRIMARY KEY, quantity INTEGER, note);
        CREATE TRIGGER restock AFTER DELETE ON line BEGIN UPDATE stock SET quantity = quantity + 1; END""");
    fleet.depot.getDatabase().executeScript("INSERT INTO stock VALUES (1, 100, NULL)");
    queryConverged(JOBS);
    executeStatements("$ENFORCE; " + sql);

    assertThat(repairCascade())
        .hasSize(problemCount)
        .allMatch(problem -> problem.contains("local_unverified_stock"));
  }

  /** All statements get one wall time, as if they ran within a millisecond. */
  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          $REBUILD => 100 200 => 0
          INSERT INTO stock VALUES (3, 5); $REBUILD => 100 200 5 => 0
          UPDATE stock SET quantity = quantity * 2; $REBUILD => 200 400 => 0
          $REBUILD; INSERT INTO stock VALUES (3, 5) => 100 200 5 => 0
          UPDATE line SET job = NULL WHERE job > 1; INSERT INTO stock VALUES (3, 5); $REBUILD => 100 200 5 => 1
          """)
  void undoesBeforeTriggerOfCascadeAndKeepsAdjacentWrites(
      String sql, String expectedQuantities, int problemCount) {
    fleet.publishMigration(
        """
        CREATE TABLE stock(id INTEGER PRIMARY KEY, quantity INTEGER);
        CREATE TRIGGER restock BEFORE DELETE ON line BEGIN UPDATE stock SET quantity = quantity + 1 WHERE id = 1; END""");
    fleet.depot.getDatabase().executeScript("INSERT INTO stock VALUES (1, 100), (2, 200)");
    queryConverged(JOBS);
    executeStatements("$ENFORCE; " + sql);
    executeStatements(
        "UPDATE _syncline_outbox SET v0 = julianday() WHERE " + OutboxRecordKind.IS_START_SQL);

    assertThat(repairCascade()).hasSize(problemCount);

    assertThat(queryConverged("SELECT quantity FROM stock ORDER BY id"))
        .isEqualTo(expectedQuantities);
    assertThat(queryConverged("SELECT count(*) FROM line")).isEqualTo("4");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE job RENAME zip TO code",
        "ALTER TABLE job RENAME id TO number",
        "ALTER TABLE job RENAME zip TO code; ALTER TABLE job ADD zip TEXT",
        "ALTER TABLE job RENAME TO old",
        "PRAGMA legacy_alter_table = ON; ALTER TABLE job RENAME TO old",
        "ALTER TABLE job RENAME TO old; CREATE TABLE job$COLUMNS"
      })
  void reconcilesWriteWithoutEndRecordAfterRename(String renameSql) {
    executeStatements(
        """
        CREATE TEMP TRIGGER skip AFTER INSERT ON job BEGIN SELECT RAISE(IGNORE);END; \
        INSERT INTO job VALUES (4, 'n', 4)""");
    executeStatements(renameSql);
    SchemaRepairTest.sendEdits(fleet.device, fleet.depot);

    fleet.repairDevice(fleet.writeReference());

    assertThat(queryConverged(JOBS)).isEqualTo(ORIGINAL_JOBS + " 4,'n',4");
  }

  static Stream<Arguments> listMigrationsAndDrift() {
    String replacement = " FROM job; DROP TABLE job; ALTER TABLE j RENAME TO job";
    return Stream.of(
            TRANSFORM,
            "ALTER TABLE job ADD cents; UPDATE job SET cents = price * 100 || zip",
            "ALTER TABLE job DROP zip",
            "ALTER TABLE job RENAME zip TO code",
            "DROP TABLE line",
            "CREATE TABLE j(id INTEGER PRIMARY KEY, zip INTEGER, price TEXT); INSERT INTO j SELECT *"
                + replacement,
            "CREATE TABLE j(id TEXT PRIMARY KEY NOT NULL, zip TEXT, price INTEGER); INSERT INTO j SELECT *"
                + replacement,
            "DROP TABLE line; CREATE TABLE j(id INTEGER NOT NULL, zip TEXT, price INTEGER, region INTEGER NOT NULL DEFAULT 7, PRIMARY KEY(id, region)); INSERT INTO j(id, zip, price) SELECT *"
                + replacement)
        .flatMap(
            migration ->
                Stream.of(
                        "$UNCAPTURED; $WRITES",
                        "$REBUILD; $WRITES",
                        "$WRITES; $ENFORCE; DROP TABLE job")
                    .map(drift -> Arguments.of(migration, drift)));
  }

  @ParameterizedTest
  @MethodSource("listMigrationsAndDrift")
  void givesResultOfPlainSqliteBehindPendingMigration(String migration, String drift) {
    String writes =
        "UPDATE job SET price = 11 WHERE id = 1; DELETE FROM job WHERE id = 2; INSERT INTO job VALUES (4, 'n', 4)";
    executeStatements(drift.replace("$WRITES", writes));
    fleet.publishMigration(migration);

    List<String> problems = fleet.repairDevice(fleet.writeReference()).problems();
    if (drift.startsWith("$REBUILD")) {
      executeSuggestedDelete(problems.remove(0));
    }
    if (drift.contains("$ENFORCE")) {
      problems.removeIf(problem -> problem.startsWith("local_absent_line lists 2 restored rows"));
    }
    assertThat(problems).allMatch(problem -> problem.contains("local_unverified_line"));

    try (Database plain = Database.createInMemory()) {
      plain.executeScript(String.join(";", SCHEMA, writes, migration));
      assertThat(fleet.queryConvergedRows(JOBS)).isEqualTo(TestSite.queryRows(plain, JOBS));
    }
  }

  @Test
  void skipsKeysOfLaterVersionAndNamesUncomparedTable() {
    executeStatements("$UNCAPTURED; UPDATE job SET price = 11 WHERE id = 1");
    fleet.publishMigration(
        """
        DROP TABLE line;
        CREATE TABLE j(id INTEGER NOT NULL, zip TEXT, price INTEGER, region INTEGER NOT NULL DEFAULT 7, PRIMARY KEY(id, region));
        INSERT INTO j(id, zip, price) SELECT * FROM job; DROP TABLE job; ALTER TABLE j RENAME TO job""");
    fleet.depot.getDatabase().executeScript("INSERT INTO job VALUES (1, 'n', 5, 8)");

    RepairReport report = new ReplicaRepair(fleet.device).repairAndCompare(fleet.writeReference());

    assertThat(report.problems()).anyMatch(problem -> problem.contains("line was not compared"));
    assertThat(queryConverged("SELECT price FROM job ORDER BY id, region")).isEqualTo("11 5 20 30");
  }

  @Test
  void restoresHiddenInputsOfChainedTransforms() {
    fleet.otherDevice.getDatabase().executeScript("UPDATE job SET zip = 'late' WHERE id = 1");
    executeStatements("UPDATE job SET zip = 'own' WHERE id = 2; DROP TABLE job");
    fleet.publishMigration(TRANSFORM);
    fleet.publishMigration("UPDATE job SET zip = zip || price");

    assertThat(fleet.repairDevice(fleet.writeReference()).problems()).isEmpty();

    assertThat(queryConverged(JOBS)).isEqualTo("1,'late1000',1000 2,'own2000',2000 3,'x3000',3000");
  }

  @Test
  void refusesToMigratePinnedSiteAndChangesNothing() {
    fleet.device.getSchema().setPin(fleet.device.getSchema().getVersion());
    executeStatements("DROP TABLE job");
    fleet.publishMigration(TRANSFORM);

    assertThatThrownBy(() -> fleet.repairDevice(fleet.writeReference()))
        .hasMessageContaining("unpin");
    fleet.device.getSchema().clearPin();
    fleet.repairDevice(fleet.writeReference());

    assertThat(queryConverged("SELECT price FROM job ORDER BY id")).isEqualTo("1000 2000 3000");
  }

  /** With 70 later batches, the reference has forgotten the record of the forked one. */
  @ParameterizedTest
  @CsvSource({"0, 0", "70, 1"})
  void keepsEditsOfForkedChainBeforeHorizon(
      int laterBatchCount, int problemCount, @TempDir Path directory) {
    Path forkFile = directory.resolve("fork.db");
    fleet.depot.writeSnapshot(forkFile);
    try (Replica fork =
        Replica.createFromSnapshot(forkFile, fleet.otherDevice.getSiteId(), Clock.SYSTEM)) {
      fork.getDatabase()
          .executeScript(
              "UPDATE job SET price = 11 WHERE id = 1; DELETE FROM job WHERE id = 2; INSERT INTO job VALUES (4, 'n', 4)");
      waitForNextMillisecond();
      fleet.otherDevice.getDatabase().executeScript("UPDATE line SET job = 8 WHERE job = 9");
      SchemaRepairTest.sendEdits(fleet.otherDevice, fleet.device);
      SchemaRepairTest.sendEdits(fleet.otherDevice, fleet.depot);
      fork.sealEdits();
      fleet.depot.mergeBatches(fork.getSealedBatches().listBatches(0, 1), Map.of(1L, 1L));
    }
    for (int index = 0; index < laterBatchCount; index++) {
      fleet.otherDevice.getDatabase().executeScript("UPDATE line SET job = job + 1 WHERE job > 3");
      fleet.otherDevice.sealEdits();
    }
    SchemaRepairTest.sendEdits(fleet.otherDevice, fleet.depot);
    Database database = fleet.device.getDatabase();
    new GarbageCollectionHorizon(Timestamp.toClock(System.currentTimeMillis()), 1)
        .storeHorizon(database);
    executeStatements("$UNCAPTURED; UPDATE job SET price = 31 WHERE id = 3");

    RepairReport report = fleet.repairDevice(fleet.writeReference());

    assertThat(report.actions()).contains("recorded 1 missed edits to job");
    assertThat(report.problems())
        .filteredOn(problem -> problem.contains("of job"))
        .hasSize(problemCount);
    assertThat(TestSite.queryRows(database, JOBS))
        .containsExactly("1,'01',11", "3,'x',31", "4,'n',4");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "held",
        "skipped",
        "pending_update",
        "conflict",
        "difference",
        "dropped",
        "missed",
        "restamping",
        "clock_refusal",
        "verified_schema"
      })
  void recreatesInternalTableThatNoMergeDependsOn(String name) {
    executeStatements("UPDATE job SET price = 11 WHERE id = 1; DROP TABLE _syncline_" + name);

    assertThat(new ReplicaRepair(fleet.device).repairReplica(null).problems()).isEmpty();

    assertThat(queryConverged("SELECT price FROM job ORDER BY id")).isEqualTo("11 20 30");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '`',
      textBlock =
          """
          id INTEGER PRIMARY KEY, zip TEXT, amount INTEGER => UPDATE job SET zip = zip => 0
          id INTEGER PRIMARY KEY, zip TEXT, amount INTEGER => UPDATE job SET amount = 11 WHERE id = 1 => 1
          id INTEGER PRIMARY KEY, zip TEXT, amount INTEGER => INSERT INTO job VALUES (4, 'n', 4) => 1
          number INTEGER PRIMARY KEY, zip TEXT, price INTEGER => UPDATE job SET price = 11 => 1
          id TEXT PRIMARY KEY, zip TEXT, price INTEGER => INSERT INTO job VALUES ('text', 'n', 4) => 1
          """)
  void reportsWriteThatOnlyRecoveredCopyHas(String columns, String writeSql, int problemCount) {
    executeStatements(
        "CREATE TABLE j(" + columns + "); INSERT INTO j SELECT * FROM job; $REPLACE; " + writeSql);

    assertThat(fleet.repairDevice(fleet.writeReference()).problems())
        .hasSize(problemCount)
        .allMatch(problem -> problem.contains("local_recovered_job"));

    assertThat(queryConverged("SELECT * FROM job WHERE id < 4")).isEqualTo(ORIGINAL_JOBS);
  }

  @Test
  void keepsTransformThatWasAppliedAfterCopy() {
    executeStatements("CREATE TABLE j$COLUMNS; INSERT INTO j SELECT * FROM job WHERE id = 1");
    fleet.publishMigration(TRANSFORM);
    fleet.device.applyPendingMigrations();
    executeStatements("INSERT INTO j SELECT * FROM job WHERE id > 1; $REPLACE");

    assertThat(fleet.repairDevice(fleet.writeReference()).problems()).hasSize(1);

    assertThat(queryConverged("SELECT price FROM job ORDER BY id")).isEqualTo("1000 2000 3000");
  }

  @Test
  void recordsUpdateOfMergedValueIfAssignedKeyDatesCopy() {
    fleet
        .depot
        .getDatabase()
        .executeScript(
            "UPDATE job SET price = 11 WHERE id = 1; INSERT INTO job(price) VALUES (40)");
    queryConverged(JOBS);
    executeStatements("$REBUILD; UPDATE job SET price = price + 1 WHERE id NOT IN (2, 3)");

    assertThat(fleet.repairDevice(fleet.writeReference()).problems()).isEmpty();

    assertThat(queryConverged("SELECT price FROM job ORDER BY id")).isEqualTo("12 20 30 41");
  }

  private void executeSuggestedDelete(String problem) {
    assertThat(problem).contains("DELETE FROM");
    executeStatements(problem.substring(problem.indexOf("DELETE FROM")));
  }

  static void waitForNextMillisecond() {
    long startMillis = System.currentTimeMillis();
    while (System.currentTimeMillis() == startMillis) {
      Thread.onSpinWait();
    }
  }

  private String queryConverged(String sql) {
    return String.join(" ", fleet.queryConvergedRows(sql));
  }

  /** Runs each statement in its own millisecond, by which the outbox separates statements. */
  private void executeStatements(String script) {
    String sql =
        script
            .replace("$ENFORCE", "PRAGMA foreign_keys = ON")
            .replace(
                "$REBUILD", "CREATE TABLE j$COLUMNS; INSERT INTO j SELECT * FROM job; $REPLACE")
            .replace(
                "$REPLACE",
                "PRAGMA legacy_alter_table = ON; DROP TABLE job; ALTER TABLE j RENAME TO job")
            .replace("$COLUMNS", JOB_COLUMNS);
    try (Database client = Database.open(fleet.device.getDatabase().getFile(), Clock.SYSTEM)) {
      client.executeScript("PRAGMA foreign_keys = OFF");
      for (String statement : sql.split("; ", -1)) {
        if (statement.equals("$UNCAPTURED")) {
          SchemaRepairTest.dropCaptureTriggers(fleet.device);
        } else {
          client.executeScript(statement);
        }
        waitForNextMillisecond();
      }
    }
  }
}
