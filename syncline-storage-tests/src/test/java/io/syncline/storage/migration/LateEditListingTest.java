package io.syncline.storage.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.migration.Migration;
import io.syncline.planner.plan.MigrationPlan;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.planner.publish.MigrationWorkflow;
import io.syncline.storage.Replica;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A late edit shows in the result, or headquarters and its author list it. */
@Tag("full")
class LateEditListingTest {
  private static final String CREATE_COPY =
      "CREATE TABLE copy(id INTEGER PRIMARY KEY, phone TEXT, mobile TEXT, price INT);";
  private static final String RENAME_COPY =
      "; DROP TABLE customer; ALTER TABLE copy RENAME TO customer;";

  private MigrationFleet fleet;

  @BeforeEach
  void createFleet(@TempDir Path directory) {
    fleet = new MigrationFleet(directory);
    fleet.disableCorrections();
    fleet.migrate(
        """
        CREATE TABLE customer(id INTEGER PRIMARY KEY, phone TEXT, mobile TEXT, price INT, UNIQUE (phone, mobile));
        INSERT INTO customer VALUES (1, 'old', 'a', 100), (2, NULL, 'b', 100), (3, 'c', 'c', 100)
        """);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PRAGMA syncline_keys = 'REUSE ON customer'; UPDATE customer SET id = id - 1",
        "PRAGMA syncline_keys = 'REUSE ON customer'; UPDATE customer SET rowid = rowid - 1",
        "PRAGMA syncline_keys = 'REUSE ON customer'; UPDATE customer SET id = -id; UPDATE customer SET id = 1 + -id % 3",
        CREATE_COPY
            + "INSERT INTO copy SELECT * FROM customer WHERE id <> 2"
            + RENAME_COPY
            + "INSERT INTO customer VALUES (2, 'x', 'x', 100)",
        CREATE_COPY
            + "INSERT INTO copy VALUES (2, 'x', 'x', 100); INSERT INTO copy SELECT * FROM customer WHERE id <> 2"
            + RENAME_COPY,
        CREATE_COPY
            + "INSERT INTO copy SELECT id, phone, mobile, price AS cost FROM customer WHERE cost < 120"
            + RENAME_COPY,
        CREATE_COPY
            + "INSERT INTO copy SELECT id, phone, mobile, price FROM customer ORDER BY 4, 1 LIMIT 2"
            + RENAME_COPY
      })
  void listsWriteOfRowThatStatementRenumbersOrSelects(String sql) {
    fleet.editRows(fleet.laptop, "UPDATE customer SET price = 150 WHERE id = 2");
    fleet.migrate(sql);
    assertListedValues("missed_migration [2] {price=150}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE OR REPLACE customer SET phone = 'c'",
        "UPDATE OR IGNORE customer SET phone = 'c'",
        "INSERT OR IGNORE INTO customer VALUES (9, 'old', 'a', 1)",
        "INSERT INTO customer VALUES (9, 'old', 'a', 1) ON CONFLICT DO NOTHING"
      })
  void listsWriteThatChangesUniqueConflict(String sql) {
    fleet.editRows(fleet.laptop, "UPDATE customer SET mobile = 'c' WHERE id = 1");
    fleet.migrate(sql);
    assertListedValues("missed_migration [1] {mobile='c'}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"date(mobile)", "CASE mobile WHEN 'a' THEN 'first' WHEN 'b' THEN 'second' END"})
  void listsValueThatTransformTurnsIntoNull(String expression) {
    fleet.editRows(fleet.laptop, "UPDATE customer SET mobile = 'late' WHERE id = 1");
    fleet.migrate("UPDATE customer SET mobile = " + expression);
    assertListedValues("missed_migration [1] {mobile='late'}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE ranking(number INTEGER PRIMARY KEY, id); INSERT INTO ranking(id) SELECT id FROM customer ORDER BY price",
        "CREATE TEMP TABLE ranking AS SELECT id, price FROM customer ORDER BY 2; DELETE FROM customer WHERE id = (SELECT id FROM ranking WHERE rowid = 3)",
        "CREATE TEMP TABLE prices AS SELECT price FROM customer; DELETE FROM customer WHERE 150 IN prices",
        "ALTER TABLE customer RENAME price TO end; DELETE FROM customer WHERE end > 120; ALTER TABLE customer RENAME end TO price",
        "ALTER TABLE customer RENAME price TO match; DELETE FROM customer WHERE 150 LIKE match; ALTER TABLE customer RENAME match TO price",
        "DELETE FROM customer WHERE customer.'price' > 120",
        "CREATE TABLE ranking(number INTEGER PRIMARY KEY, id); INSERT INTO ranking SELECT NULL, id FROM customer ORDER BY price"
      })
  void listsWriteOfIndirectlyReadColumn(String sql) {
    fleet.editRows(fleet.laptop, "UPDATE customer SET price = 150 WHERE id = 2");
    fleet.migrate(sql);
    assertListedValues("missed_migration [2] {price=150}");
  }

  @Test
  void listsWriteOfColumnThatLongStatementReads() {
    fleet.editRows(fleet.laptop, "UPDATE customer SET price = 150 WHERE id = 2");
    fleet.migrate(
        CREATE_COPY
            + "WITH ids(n) AS (VALUES (2)"
            + ", (0)".repeat(30_000)
            + ") INSERT INTO copy SELECT * FROM customer WHERE id IN ids");
    assertListedValues("missed_migration [2] {price=150}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE customer SET phone = mobile WHERE phone IS NULL",
        "UPDATE customer SET phone = coalesce(phone, mobile)",
        "UPDATE customer SET phone = iif(id = 2, mobile, phone)",
        "UPDATE customer SET phone = 'none' WHERE mobile = 'b'",
        "UPDATE customer SET phone = mobile WHERE id = 2; UPDATE customer SET phone = trim(phone)",
        "UPDATE customer SET phone = NULL; UPDATE customer SET phone = mobile WHERE mobile = 'b'"
      })
  void conditionalInputDoesNotRevertWriteOfResult(String sql) {
    writeResultAndThenInput(sql);
    assertPhone("'new'");
    assertListedValues("dropped [1] {mobile='0171'}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE customer SET phone = trim(mobile)",
        "UPDATE customer SET phone = substr(phone, 9) || coalesce(mobile, '')",
        "UPDATE customer SET phone = CASE id WHEN 1 THEN mobile ELSE upper(mobile) END",
        "UPDATE customer SET phone = NULL; UPDATE customer SET phone = mobile WHERE mobile IS NOT NULL"
      })
  void laterWriteOfUnconditionalInputWins(String sql) {
    writeResultAndThenInput(sql);
    assertPhone("'0171'");
    assertListedValues();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE customer SET price = 120 WHERE id = 1",
        "UPDATE customer SET price = 120 WHERE phone = 'old' AND price > 110",
        "UPDATE customer SET price = length(phone) WHERE id = 1; UPDATE customer SET price = price * 100",
        "UPDATE customer SET price = min(price, 120)",
        "UPDATE customer SET price = max(5, min(price, 120))",
        "UPDATE customer SET price = 120 WHERE price > 120; UPDATE customer SET price = price * 100",
        "UPDATE customer SET price = price * 100; UPDATE customer SET price = NULL WHERE price > 12000",
        CREATE_COPY
            + "INSERT INTO copy SELECT id, phone, mobile, iif(id = 1, NULL, price) FROM customer"
            + RENAME_COPY
      })
  void listsWriteThatTransformReplaces(String sql) {
    fleet.editRows(fleet.laptop, "UPDATE customer SET price = 150 / id");
    fleet.migrate(sql);
    fleet.assertEqualsPlainSqlite();
    assertListedValues("missed_migration [1] {price=150}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE customer SET price = price / 100",
        "UPDATE customer SET price = price / 100; UPDATE customer SET price = price * 100",
        "UPDATE customer SET price = 1 WHERE price = 150",
        "UPDATE customer SET phone = CASE phone WHEN 'old' THEN 'known' ELSE 'other' END"
      })
  void doesNotListWriteThatTransformConverts(String sql) {
    fleet.editRows(fleet.laptop, "UPDATE customer SET price = 150, phone = 'late'");
    fleet.migrate(sql);
    fleet.assertEqualsPlainSqlite();
    assertListedValues();
  }

  @Test
  void listsReplacedWriteInLargeMerge() {
    fleet.editRows(
        fleet.laptop,
        "WITH RECURSIVE n(i) AS (SELECT 10 UNION ALL SELECT i + 1 FROM n LIMIT 6000) INSERT INTO customer(id, price) SELECT i, 150 FROM n");
    fleet.migrate("UPDATE customer SET price = 120 WHERE id = 77");
    assertListedValues("missed_migration [77] {price=150}");
  }

  /** When the laptop's edits are sealed, and when headquarters merges them. */
  enum Timing {
    SEALED_AFTER_MIGRATION,
    SEALED_BEFORE_MIGRATION,
    MERGED_AFTER_DRY_RUN
  }

  @ParameterizedTest
  @EnumSource(Timing.class)
  void listsOnlyLateWritesThatMigrationDiscards(Timing timing) {
    fleet.migrate(
        "ALTER TABLE customer ADD memo; CREATE TABLE tag(name TEXT PRIMARY KEY); CREATE TABLE job(code TEXT PRIMARY KEY) STRICT");
    fleet.editRows(
        fleet.laptop,
        "UPDATE customer SET memo = 'early', price = 7 WHERE id = 3; INSERT INTO tag VALUES ('early')");
    fleet.syncAll();
    fleet.editRows(fleet.headquarters, "UPDATE customer SET price = 8 WHERE id = 2");
    fleet
        .laptop
        .getDatabase()
        .executeScript(
            "UPDATE customer SET memo = 'late', price = 150 WHERE id = 1; INSERT INTO tag VALUES ('late'); INSERT INTO job VALUES ('J2b')");
    ReplicaSchema schema = fleet.headquarters.getSchema();
    MigrationPlan plan =
        MigrationPlanner.planNext(
            schema.getMigrations(),
            """
        UPDATE customer SET price = 120 WHERE id < 9; ALTER TABLE customer DROP memo; DROP TABLE tag;
        ALTER TABLE job ADD number INT; UPDATE job SET number = substr(code, 2)
        """,
            fleet);
    Migration migration =
        new MigrationWorkflow(schema)
            .prepareToPublish(List.of(plan), schema.getDatabase().getFile().getParent())
            .get(0);
    if (timing == Timing.SEALED_BEFORE_MIGRATION) {
      fleet.laptop.sealEdits();
    } else if (timing == Timing.MERGED_AFTER_DRY_RUN) {
      fleet.syncAll();
    }
    for (Replica site : fleet.replicas) {
      site.getSchema().addMigration(migration);
      site.getSchema().applyPendingMigrations();
    }
    fleet.syncAll();
    assertListedValues(
        "missed_migration [1] {price=150}",
        "dropped [1] {memo='late'}",
        "dropped ['late'] {}",
        "missed_migration ['J2b'] {}");
  }

  private void writeResultAndThenInput(String sql) {
    fleet.laptop.getSchema().setPin(1);
    fleet.migrate(
        sql
            + "; CREATE TABLE copy(id INTEGER PRIMARY KEY, phone TEXT); INSERT INTO copy SELECT id, phone FROM customer"
            + RENAME_COPY);
    fleet.editRows(fleet.headquarters, "UPDATE customer SET phone = 'new' WHERE id = 1");
    fleet.editRows(fleet.laptop, "SELECT 'advances the clock'");
    fleet.laptop.getDatabase().executeScript("UPDATE customer SET mobile = '0171' WHERE id = 1");
    unpinLaptop();
  }

  @ParameterizedTest
  @CsvSource({"false, SQL", "false, PAGE", "true, SQL", "true, PAGE"})
  void listsOnlyTheLateEditsOfASnapshot(
      boolean isRebuild, WriterMode mode, @TempDir Path directory) {
    Replica reader = fleet.replicas.get(2);
    fleet.laptop.getSchema().setPin(1);
    fleet.migrate("UPDATE customer SET price = (SELECT sum(price) FROM customer)");
    fleet.editRows(fleet.laptop, "UPDATE customer SET price = 150 WHERE id = 2");
    fleet.laptop.getSchema().clearPin();
    fleet.laptop.getSchema().applyPendingMigrations();
    fleet.editRows(fleet.laptop, "UPDATE customer SET price = 160 WHERE id = 3");
    fleet.laptop.sealEdits();
    reader.mergeBatches(
        fleet.laptop.getSealedBatches().listBatches(0, 10).stream()
            .map(batch -> Batch.decode(batch.getEncoded().readAll()))
            .toList(),
        Map.of());
    Path snapshotFile = directory.resolve("snapshot.db");
    reader.writeSnapshot(snapshotFile);

    fleet.headquarters.setWriterMode(mode);
    if (isRebuild) {
      fleet.headquarters.rebuildFromSnapshot(snapshotFile, () -> {});
    } else {
      fleet.headquarters.mergeSnapshot(snapshotFile);
    }

    assertListedValues("missed_migration [2] {price=150}");
  }

  private void unpinLaptop() {
    fleet.laptop.getSchema().clearPin();
    fleet.laptop.getSchema().applyPendingMigrations();
    fleet.syncAll();
  }

  private void assertPhone(String expectedPhone) {
    for (Replica site : fleet.replicas) {
      assertThat(TestSite.queryRows(site.getDatabase(), "SELECT phone FROM customer WHERE id = 1"))
          .containsExactly(expectedPhone);
    }
  }

  private void assertListedValues(String... expectedEntries) {
    for (Replica site : List.of(fleet.headquarters, fleet.laptop)) {
      assertThat(site.getQuarantine().listDroppedValues(0, 100))
          .as("siteId=%d", site.getSiteId())
          .map(entry -> entry.reason() + " " + entry.edit().key() + " " + entry.edit().values())
          .containsExactlyInAnyOrder(expectedEntries);
    }
  }
}
