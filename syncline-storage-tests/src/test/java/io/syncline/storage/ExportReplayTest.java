package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.batch.Batch;
import io.syncline.core.sql.SqlScript;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The replay of exports gives the rows that a merge of their edits gives, in any order. */
class ExportReplayTest {
  private static final String CONVERSION_SQL =
      "UPDATE job SET price = price * 100; ALTER TABLE job RENAME note TO remark; ALTER TABLE job ADD kind DEFAULT 'visit'";
  private static final String SELECT_JOBS_SQL = "SELECT * FROM job ORDER BY id";

  private ReplicaFixture fleet;
  private Replica target;
  private Replica ana;
  private Replica ben;

  @BeforeEach
  void createFleet(@TempDir Path directory) {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration(
        "CREATE TABLE job(id INTEGER PRIMARY KEY, price INTEGER, note TEXT, code TEXT UNIQUE,"
            + " low DEFAULT 0, high DEFAULT 1000, CHECK (low < high))");
    target = fleet.createReplica();
    fleet.commitBatch(
        target, "INSERT INTO job(id, price, code) VALUES (1, 10, 'a'), (2, 20, 'b'), (3, 30, 'c')");
    ana = fleet.joinFrom(target);
    ben = fleet.joinFrom(target);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void matchesMergeOfTheSameEdits(long seed) throws SQLException {
    boolean isConverted = seed % 2 == 0;
    Random random = new Random(seed);
    Replica merged = fleet.joinFrom(target);
    Replica office = fleet.joinFrom(target);
    if (isConverted) {
      fleet.publishMigration(CONVERSION_SQL);
      List.of(target, office, merged).forEach(fleet::applyMigrations);
    }
    List<String> history = new ArrayList<>();
    List<Replica> sites = List.of(target, office, ana, ben);
    for (int step = 0; step < 32; step++) {
      int siteIndex = random.nextInt(sites.size());
      Replica site = sites.get(siteIndex);
      String noteName = isConverted && siteIndex < 2 ? "remark" : "note";
      List<String> templates =
          List.of(
              "UPDATE job SET price = %2$d WHERE id = %1$d",
              "UPDATE job SET %3$s = %2$d WHERE id = %1$d",
              "UPDATE job SET price = %2$d, %3$s = %2$d WHERE id = %1$d",
              "INSERT OR IGNORE INTO job(id, price) VALUES (max(%1$d, 4), %2$d)",
              "INSERT OR IGNORE INTO job(id, price) VALUES (%4$d, %2$d)",
              "DELETE FROM job WHERE id = %4$d",
              "DELETE FROM job WHERE id = %1$d AND id <= 3",
              "UPDATE job SET id = %2$d WHERE id = %1$d AND id <= 3",
              "UPDATE OR REPLACE job SET code = char(97 + %2$d %% 4) WHERE id = %1$d AND id <= 3",
              "UPDATE job SET low = %2$d, high = %2$d + 1 WHERE id = %1$d",
              "UPDATE job SET low = high - 1 WHERE id = %1$d");
      String sql =
          Text.format(
              templates.get(random.nextInt(templates.size())),
              1 + random.nextInt(5),
              100 + step,
              noteName,
              10 + siteIndex);
      history.add(siteIndex + ": " + sql);
      fleet.executeSql(site, sql);
      if (random.nextInt(6) == 0) {
        site.sealEdits();
      }
    }
    List<String> scripts = new ArrayList<>(List.of(exportEdits(ana), exportEdits(ben)));
    scripts.add(scripts.get(0));
    Collections.shuffle(scripts, random);
    for (Replica site : sites) {
      site.sealEdits();
      mergeBatches(merged, site.getSealedBatches().listBatches(0, 100).toArray(Batch[]::new));
    }
    mergeBatches(target, office.getSealedBatches().listBatches(0, 100).toArray(Batch[]::new));

    for (String script : scripts) {
      replayScript(script);
    }

    assertThat(queryRows(target, SELECT_JOBS_SQL))
        .as("%s", history)
        .isEqualTo(queryRows(merged, SELECT_JOBS_SQL));
    assertThat(queryRows(target, "PRAGMA integrity_check"))
        .isEqualTo(queryRows(merged, "PRAGMA integrity_check"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportsEachOmittedWrite(boolean isSealed) throws SQLException {
    fleet.executeSql(target, "UPDATE job SET note = 'earlier' WHERE id = 1");
    fleet.executeSql(
        ana,
        """
        UPDATE job SET price = 50, note = 'ana', code = 'x' WHERE id = 1; DELETE FROM job WHERE id = 2;
        UPDATE job SET price = 51 WHERE id = 3; INSERT INTO job(id, code) VALUES (4, 'd')""");
    fleet.executeSql(
        target,
        "UPDATE job SET price = 80 WHERE id = 1; UPDATE job SET price = 81 WHERE id = 2; DELETE FROM job WHERE id = 3");
    if (isSealed) {
      List.of(ana, target).forEach(Replica::sealEdits);
    }

    List<String> warnings = replayScript(exportEdits(ana));

    assertThat(
            queryRows(target, "SELECT concat_ws(' ', id, price, note, code) FROM job ORDER BY id"))
        .containsExactly("'1 80 ana x'", "'4 d'");
    assertThat(warnings)
        .satisfiesExactlyInAnyOrder(
            warning -> assertThat(warning).contains("price = 50", "later value 80"),
            warning -> assertThat(warning).contains("the DELETE", "replaced price = 81"),
            warning -> assertThat(warning).contains("price = 51", "deleted later"));
  }

  @Test
  void restoresLaterValueAfterTemporaryOne() throws SQLException {
    fleet.commitBatch(
        ana,
        "UPDATE job SET code = 'x' WHERE id = 1; UPDATE job SET code = 'y' WHERE id = 2; UPDATE job SET code = 'z' WHERE id = 3");
    fleet.executeSql(target, "UPDATE job SET code = 'x' WHERE id = 1");

    assertThat(replayScript(exportEdits(ana))).isEmpty();

    assertThat(queryRows(target, "SELECT code FROM job ORDER BY id"))
        .containsExactly("'x'", "'y'", "'z'");
  }

  @Test
  void refusesConvertedValueOnEarlierVersion() {
    fleet.publishMigration(CONVERSION_SQL);
    fleet.applyMigrations(ana);
    fleet.executeSql(ana, "UPDATE job SET price = 1500 WHERE id = 1");

    assertThatThrownBy(() -> replayScript(exportEdits(ana)))
        .hasMessageContaining("has converted job.price");
    assertThat(queryRows(target, "SELECT price FROM job WHERE id = 1")).containsExactly("10");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandonedBranchExportsEditsOfOtherAuthors(boolean isAuthorExported) throws SQLException {
    mergeBatches(
        ben,
        fleet.commitBatch(
            ana,
            "DELETE FROM job WHERE id = 1; UPDATE job SET price = 21 WHERE id = 2; INSERT INTO job(id, price, note, code) VALUES (4, 40, 'ana', 'd')"));
    fleet.commitBatch(
        ben, "UPDATE job SET price = 41 WHERE id = 4; INSERT INTO job(id, code) VALUES (5, 'a')");
    List<String> scripts = new ArrayList<>();
    for (Replica site : isAuthorExported ? List.of(ben, ana) : List.of(ben)) {
      StringWriter script = new StringWriter();
      EditExporter.exportMissingEdits(
          site, Path.of("absent-log.db"), target, new PrintWriter(script), () -> {}, warning -> {});
      scripts.add(script.toString());
    }

    for (String script : scripts) {
      assertThat(replayScript(script)).isEmpty();
    }

    assertThat(queryRows(target, SELECT_JOBS_SQL)).isEqualTo(queryRows(ben, SELECT_JOBS_SQL));
  }

  /** Ben has the added column, which Ana's INSERTs lack. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void matchesMergeOfInsertsFromTwoVersions(long seed) throws SQLException {
    Random random = new Random(seed);
    fleet.publishMigration("ALTER TABLE job ADD kind");
    List.of(target, ben).forEach(fleet::applyMigrations);
    Replica merged = fleet.joinFrom(target);
    for (int step = 0; step < 12; step++) {
      boolean hasKind = random.nextBoolean();
      fleet.executeSql(
          hasKind ? ben : ana,
          Text.format(
              "INSERT OR IGNORE INTO job(id, %s) VALUES (%d, %d)",
              hasKind ? "kind" : "price", 4 + random.nextInt(3), step));
    }
    for (Replica site : List.of(ana, ben)) {
      replayScript(exportEdits(site));
      site.sealEdits();
      mergeBatches(merged, site.getSealedBatches().listBatches(0, 100).toArray(Batch[]::new));
    }

    assertThat(queryRows(target, SELECT_JOBS_SQL)).isEqualTo(queryRows(merged, SELECT_JOBS_SQL));
  }

  @Test
  void storesKeyChangeThatCollidesWithLaterUniqueValue() throws SQLException {
    fleet.executeSql(
        ana,
        "UPDATE job SET price = 11 WHERE id = 2; UPDATE job SET id = 7, code = 'x' WHERE id = 1");
    fleet.executeSql(target, "UPDATE job SET price = 12, code = 'x' WHERE id = 2");

    assertThat(replayScript(exportEdits(ana))).anyMatch(warning -> warning.contains("UNIQUE"));
    assertThat(queryRows(target, "SELECT id FROM job WHERE code = 'x' ORDER BY id"))
        .containsExactly("2", "7");
    assertThat(queryRows(target, "SELECT id FROM job WHERE id = 1")).isEmpty();
    assertThatThrownBy(() -> fleet.executeSql(target, "UPDATE job SET code = 'x' WHERE id = 3"))
        .hasMessageContaining("UNIQUE");
  }

  @Test
  void keepsLaterValueOfAnotherSite() throws SQLException {
    fleet.executeSql(ana, "UPDATE job SET price = 50 WHERE id = 1");
    mergeBatches(target, fleet.commitBatch(ben, "UPDATE job SET price = 80 WHERE id = 1"));

    assertThat(replayScript(exportEdits(ana)))
        .singleElement()
        .asString()
        .contains("price = 50", "later value 80");
    assertThat(queryRows(target, "SELECT price FROM job WHERE id = 1")).containsExactly("80");
  }

  /** An edit that directly follows a replay is not marked as one. */
  @Test
  void keepsLaterValuesOfAnotherSiteAfterItsReplay() throws SQLException {
    Replica office = fleet.joinFrom(target);
    fleet.executeSql(ana, "UPDATE job SET price = 50 WHERE id = 1");
    fleet.executeSql(ben, "UPDATE job SET price = 60 WHERE id <= 2");
    replayScript(office, exportEdits(ana));
    mergeBatches(target, fleet.commitBatch(office, "UPDATE job SET price = 80 WHERE id = 2"));

    replayScript(exportEdits(ben));

    assertThat(queryRows(target, "SELECT price FROM job ORDER BY id"))
        .containsExactly("60", "80", "30");
  }

  @Test
  void reportsReplacedReplayOfAnotherSiteAndOrdersItsScript() throws SQLException {
    Replica office = fleet.joinFrom(target);
    fleet.executeSql(ana, "UPDATE job SET price = 50 WHERE id = 1");
    fleet.executeSql(ben, "UPDATE job SET price = 80 WHERE id = 1");
    replayScript(office, exportEdits(ben));
    office.sealEdits();
    mergeBatches(target, office.getSealedBatches().listBatches(0, 100).toArray(Batch[]::new));

    assertThat(replayScript(exportEdits(ana)))
        .singleElement()
        .asString()
        .contains("price = 50", "replaced price = 80");
    assertThat(replayScript(exportEdits(ben))).isEmpty();
    assertThat(queryRows(target, "SELECT price FROM job WHERE id = 1")).containsExactly("80");
  }

  @Test
  void storesAndReportsMergedDuplicate() throws SQLException {
    fleet.commitBatch(ben, "INSERT INTO job(id, code) VALUES (4, 'd'), (6, 'f')");
    mergeBatches(ben, fleet.commitBatch(ana, "INSERT INTO job(id, code) VALUES (5, 'd')"));
    StringWriter script = new StringWriter();
    EditExporter.exportMissingEdits(
        ben, Path.of("absent-log.db"), target, new PrintWriter(script), () -> {}, warning -> {});

    assertThat(replayScript(script.toString())).singleElement().asString().contains("UNIQUE");
    assertThat(queryRows(target, "SELECT id FROM job WHERE id > 3 ORDER BY id"))
        .containsExactly("4", "5", "6");
  }

  /** Throws the exception type of a JDBC connection. */
  private static long executeUpdate(Database database, String sql) throws SQLException {
    try {
      return database.execute(sql);
    } catch (RuntimeException exception) {
      throw new SQLException(exception.getMessage(), exception);
    }
  }

  private static String exportEdits(Replica site) {
    StringWriter script = new StringWriter();
    EditExporter.exportEdits(site, false, new PrintWriter(script));
    return script.toString();
  }

  /** Runs {@code script} on the target as {@code syncline sql} does, and returns the warnings. */
  private List<String> replayScript(String script) throws SQLException {
    return replayScript(target, script);
  }

  private List<String> replayScript(Replica site, String script) throws SQLException {
    List<String> statements =
        SqlScript.splitStatements(script).stream().map(SqlStatement::getSql).toList();
    try (Database database = Database.open(site.getDatabase().getFile(), fleet);
        ExportReplay replay =
            new ExportReplay(
                site,
                statements.get(0),
                database.getConnection(),
                sql -> executeUpdate(database, sql))) {
      for (String sql : statements) {
        if (!replay.tryReplayStatement(sql)) {
          replay.finishWrites();
          database.executeScript(sql);
        }
      }
      return replay.listWarnings();
    }
  }
}
