package io.syncline.planner.correction;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.ExpectedFailure;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A corrected result equals plain SQLite's up to a renaming that keeps each published key's row.
 */
class PublishedKeyTest {
  private static final String SCHEMA =
      """
      CREATE TABLE customer(id INTEGER PRIMARY KEY, name TEXT UNIQUE);
      CREATE TABLE job(id INTEGER PRIMARY KEY, customer_id INT REFERENCES customer, worker TEXT, buyer TEXT);
      CREATE TABLE tag(code TEXT PRIMARY KEY, label TEXT); INSERT INTO tag VALUES ('m', 'first'), ('n', 'second');
      INSERT INTO customer VALUES (1, 'Acme'), (2, 'Bolt');
      INSERT INTO job VALUES (1, 1, 'Dora', 'Acme'), (2, 1, 'Emil', 'Acme'), (3, 2, 'Dora', 'Bolt'), (4, NULL, 'Emil', NULL)""";
  private static final String TECHNICIAN_SQL =
      "CREATE TABLE technician(id INTEGER PRIMARY KEY, name TEXT); %s; ALTER TABLE job ADD technician_id INT %s; UPDATE job SET technician_id = (%s); ALTER TABLE job DROP worker";
  private static final String GROUP_SQL =
      "INSERT INTO technician SELECT min(id), worker FROM job GROUP BY worker";
  private static final String LOOKUP_SQL = "SELECT id FROM technician WHERE name = worker";
  private static final String RECOMPUTATION_SQL =
      "SELECT min(id) FROM job AS other WHERE other.worker = job.worker";
  private static final String TECHNICIAN_QUERY =
      "SELECT job.id, name FROM job LEFT JOIN technician ON technician.id = technician_id";
  private static final String SUPERVISOR_QUERY =
      "SELECT job.id, name FROM job LEFT JOIN technician ON technician.id = supervisor_id";
  private static final String CUSTOMER_QUERY =
      "SELECT job.id, name FROM job FULL JOIN customer ON customer.id = customer_id";
  private static final String REASSIGNMENT_SQL = "UPDATE job SET worker = 'Carl' WHERE id = 1";

  private CorrectionFleet fleet;
  private Replica laptop;

  @BeforeEach
  void createFleet(@TempDir Path directory) {
    fleet = new CorrectionFleet(directory, 2, WriterMode.SQL, SCHEMA);
    laptop = fleet.getReplicas().get(1);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        GROUP_SQL,
        "INSERT INTO technician SELECT DISTINCT (" + RECOMPUTATION_SQL + "), worker FROM job",
        "INSERT INTO technician SELECT first + 10, worker FROM (SELECT worker, min(id) AS first FROM job GROUP BY 1)",
        "WITH used AS (SELECT min(id), worker FROM job GROUP BY worker) INSERT INTO technician SELECT * FROM used",
        "CREATE TEMP TABLE used AS SELECT min(id) AS id, worker FROM job GROUP BY 2; INSERT INTO technician SELECT id, worker FROM used; DROP TABLE used",
        "CREATE TEMP TABLE used AS SELECT worker, count(*) FROM job GROUP BY 1; INSERT INTO technician SELECT u.rowid, worker FROM used u; DROP TABLE used",
        "CREATE TEMP TABLE used(worker); INSERT INTO used SELECT DISTINCT worker FROM job; INSERT INTO technician SELECT rowid, worker FROM used; DROP TABLE used"
      })
  void computedKeyKeepsItsRow(String insertSql) {
    assertCorrected(
        Text.format(TECHNICIAN_SQL, insertSql, "", LOOKUP_SQL),
        REASSIGNMENT_SQL,
        TECHNICIAN_QUERY,
        "SELECT * FROM technician");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void repairsDeclaredReferenceThatTheFileComputesAgain(boolean isLegacy) {
    fleet.setLegacyRecipes(isLegacy);
    assertCorrected(
        Text.format(TECHNICIAN_SQL, GROUP_SQL, "REFERENCES technician", RECOMPUTATION_SQL),
        REASSIGNMENT_SQL,
        TECHNICIAN_QUERY,
        "SELECT * FROM technician");
  }

  @Test
  void listsEditThatWouldRedirectUndeclaredComputedReference() {
    fleet.publishMigration(Text.format(TECHNICIAN_SQL, GROUP_SQL, "", RECOMPUTATION_SQL));
    fleet.editRows(laptop, REASSIGNMENT_SQL + "; INSERT INTO job VALUES (5, 1, 'Finn', NULL)");
    fleet.syncAll();
    fleet.assertRows(TECHNICIAN_QUERY, "1|'Dora'", "2|'Emil'", "3|'Dora'", "4|'Emil'", "5|'Finn'");
    fleet.assertListedWrites("[1] {worker='Carl'}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '~',
      textBlock =
          """
      CREATE TABLE latest(id INTEGER PRIMARY KEY, name); INSERT INTO latest SELECT max(id), worker FROM job GROUP BY worker # INSERT INTO job(worker, id) VALUES ('Dora', 9) # SELECT * FROM latest
      CREATE TABLE latest(id INTEGER PRIMARY KEY REFERENCES job, name); INSERT INTO latest SELECT max(id), worker FROM job GROUP BY worker # UPDATE job SET worker = 'Emil' WHERE id = 3; DELETE FROM job WHERE id = 4 # SELECT * FROM latest
      CREATE TABLE copy(id INTEGER PRIMARY KEY, name TEXT UNIQUE); INSERT INTO copy SELECT min(id), name FROM customer GROUP BY lower(name); DROP TABLE customer; ALTER TABLE copy RENAME TO customer # UPDATE customer SET name = 'Cole' WHERE id = 1 # SELECT * FROM customer
      """)
  void computedKeyThatNamesSourceRowIsNotRenamed(String sql, String lateSql, String query) {
    assertCorrected(sql, lateSql, query, "SELECT 1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '~',
      textBlock =
          """
      INSERT INTO customer(name) VALUES ('house') # SELECT max(id) FROM customer
      INSERT INTO customer(name) VALUES ('house') # SELECT rowid FROM customer ORDER BY rowid DESC
      INSERT INTO customer VALUES ((SELECT max(id) + 1 FROM customer), 'house') # SELECT last_insert_rowid()
      INSERT INTO customer SELECT max(id) + 1, 'house' FROM customer # SELECT id FROM customer WHERE name = 'house'
      """)
  void greatestKeySelectsRowOfTheFile(String insertSql, String keySql) {
    assertCorrected(
        insertSql + "; UPDATE job SET customer_id = (" + keySql + ") WHERE customer_id IS NULL",
        "INSERT INTO customer(name) VALUES ('Miller'); INSERT INTO job(id) VALUES (5)",
        CUSTOMER_QUERY,
        "SELECT * FROM customer");
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT", "INSERT OR IGNORE", "REPLACE"})
  void rowOfTheFileYieldsItsKeyToLateRow(String verb) {
    String sql =
        verb
            + " INTO customer(name) VALUES ('house'); UPDATE job SET customer_id = (SELECT id FROM customer WHERE name = 'house') WHERE customer_id IS NULL";
    String lateSql =
        "INSERT INTO customer VALUES (3, 'Dune'); UPDATE job SET customer_id = 3 WHERE id = 1";
    fleet.editRows(laptop, lateSql);
    fleet.publishMigration(sql);
    fleet.syncAll();
    assertPlainRows(sql, lateSql, CUSTOMER_QUERY);
    assertThat(laptop.getQuarantine().listDroppedValues(0, 10))
        .map(entry -> entry.reason() + " " + entry.edit().values())
        .containsExactly("possibly_missed {name='Dune'}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '~',
      textBlock =
          """
      true # job JOIN customer ON customer.id = customer_id
      true # customer, job WHERE customer.id = job.customer_id
      false # customer c JOIN job ON (job.customer_id = c.id AND c.id > 0)
      false # job LEFT JOIN customer ON name = buyer
      false # customer LEFT JOIN job ON 1 WHERE customer_id IS customer.id
      false # (SELECT id AS customer_id, name FROM customer) JOIN job USING (customer_id)
      false # (SELECT id AS customer_id, name FROM customer) NATURAL JOIN job
      """)
  void joinedRowKeepsKeyAndRandomValue(boolean isLegacy, String from) {
    fleet.setLegacyRecipes(isLegacy);
    assertCorrected(
        "CREATE TABLE invoice(id INTEGER PRIMARY KEY, job_id, recipient, token); INSERT INTO invoice(job_id, recipient, token) SELECT job.id, name, random() FROM "
            + from,
        "UPDATE job SET customer_id = 2, buyer = 'Bolt'",
        "SELECT job_id, recipient FROM invoice",
        "SELECT id, job_id, token FROM invoice");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '~',
      textBlock =
          """
      true # SELECT worker FROM job GROUP BY worker COLLATE NOCASE # upper(worker)
      false # SELECT worker FROM job GROUP BY 1 COLLATE NOCASE # upper(worker)
      false # SELECT name FROM (SELECT worker AS name FROM job GROUP BY name COLLATE NOCASE) # upper(worker)
      false # SELECT DISTINCT lower(worker) COLLATE RTRIM FROM job # worker || ' '
      false # SELECT DISTINCT iif(length(worker) = 4, 1, 1.0) * unicode(worker) FROM job # worker || 'x'
      """)
  void groupKeepsKeyUnderAnotherSpelling(boolean isLegacy, String select, String spelling) {
    fleet.setLegacyRecipes(isLegacy);
    fleet.publishMigration(
        "CREATE TABLE technician(id INTEGER PRIMARY KEY, name); INSERT INTO technician(name) "
            + select);
    fleet.editRows(laptop, "UPDATE job SET worker = " + spelling + " WHERE id = 1");
    fleet.syncAll();
    fleet.assertRows("SELECT id FROM technician", "1", "2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '~',
      textBlock =
          """
      CREATE TABLE counter(number INTEGER PRIMARY KEY); INSERT INTO counter SELECT max(id) + 1 FROM job # INSERT INTO job(id) VALUES (5) # SELECT * FROM counter
      CREATE TABLE counter(number INTEGER PRIMARY KEY, name); INSERT INTO counter VALUES ((SELECT max(id) + 1 FROM job), 'job') # INSERT INTO job(id) VALUES (5) # SELECT * FROM counter
      CREATE TABLE client(id INTEGER PRIMARY KEY, name UNIQUE); INSERT INTO client SELECT min(id), name FROM customer GROUP BY name # UPDATE customer SET name = 'Cole' WHERE id = 2 # SELECT * FROM client
      CREATE TABLE copy(id INTEGER PRIMARY KEY, code); INSERT INTO copy SELECT rowid, code FROM tag # INSERT INTO tag VALUES ('z', 'third') # SELECT * FROM copy
      """)
  void unreferencedComputedKeyEqualsPlainSqlite(String sql, String lateSql, String query) {
    assertCorrected(sql, lateSql, query, "SELECT 1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "ALTER TABLE job ADD client_id INT REFERENCES client; UPDATE job SET client_id = customer_id",
        "CREATE TABLE new_job(id INTEGER PRIMARY KEY, client_id INT REFERENCES client); INSERT INTO new_job SELECT id, customer_id FROM job; DROP TABLE job; ALTER TABLE new_job RENAME TO job"
      })
  void transformedReferenceNamesLateRow(String referenceSql) {
    assertCorrected(
        "CREATE TABLE client(id INTEGER PRIMARY KEY, name); INSERT INTO client SELECT min(id), name FROM customer GROUP BY name; "
            + referenceSql,
        "INSERT INTO customer VALUES (9, 'Miller'); INSERT INTO job(id, customer_id) VALUES (5, 9)",
        "SELECT job.id, name FROM job LEFT JOIN client ON client.id = client_id",
        "SELECT * FROM client");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '~',
      textBlock =
          """
      SELECT min(id) FROM job AS other WHERE other.worker = job.worker # UPDATE job SET worker = 'Carl' WHERE id = 1
      SELECT min(id) FROM job AS other WHERE other.worker = job.worker # DELETE FROM job WHERE id = 1
      SELECT min(id) FROM job AS other WHERE other.worker = job.worker # INSERT INTO job(id, worker) VALUES (5, 'Finn')
      SELECT min(id) FROM job AS other WHERE other.worker = job.worker AND job.worker IN (SELECT name FROM technician) # UPDATE job SET worker = 'Carl' WHERE id = 1
      SELECT id FROM technician WHERE name = worker # UPDATE job SET worker = 'Carl' WHERE id = 1
      SELECT id FROM technician WHERE name = worker AND job.id = 3 # UPDATE job SET worker = 'Carl' WHERE id = 1
      SELECT technician_id FROM job AS other WHERE other.id = 3 # UPDATE job SET worker = 'Carl' WHERE id = 1
      """)
  void referenceOfLaterFileNamesRenamedRow(String keySql, String lateSql) {
    String firstSql = createTechnicianSql();
    String secondSql = formatSupervisorSql(keySql);
    fleet.editRows(laptop, lateSql);
    fleet.publishMigration(firstSql);
    fleet.publishMigration(secondSql);
    fleet.syncAll();
    assertPlainRows(firstSql + ";" + secondSql, lateSql, SUPERVISOR_QUERY);
    fleet.assertListedWrites();
  }

  @Test
  @ExpectedFailure("corr74")
  void laterFileThatReadsRenamedTableComputesKeyOfOtherRow() {
    referenceOfLaterFileNamesRenamedRow(
        RECOMPUTATION_SQL + " AND job.id = 1 AND job.worker IN (SELECT name FROM technician)",
        REASSIGNMENT_SQL);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void seedOfLaterFileReturnsWhenLateUserOfItsValueIsGone(
      boolean isReferenced, boolean hasOtherRun) {
    laptop.getSchema().setPin(1);
    fleet.publishMigration(
        Text.format(
                TECHNICIAN_SQL,
                "INSERT INTO technician(name) SELECT DISTINCT worker FROM job",
                "REFERENCES technician",
                LOOKUP_SQL)
            .replace("name TEXT", "name TEXT UNIQUE, phone TEXT"));
    fleet.publishMigration("INSERT OR IGNORE INTO technician(name, phone) VALUES ('Carl', '555')");
    if (isReferenced) {
      fleet.editRows(fleet.getHeadquarters(), "UPDATE job SET technician_id = 3 WHERE id = 4");
    }
    fleet.editRows(laptop, REASSIGNMENT_SQL);
    fleet.syncAll();
    if (hasOtherRun) {
      fleet.editRows(laptop, "UPDATE job SET worker = 'Finn' WHERE id = 2");
      fleet.syncAll();
    }
    fleet.editRows(laptop, "UPDATE job SET worker = 'Dora' WHERE id = 1");
    fleet.syncAll();
    laptop.getSchema().clearPin();
    fleet.syncAll();
    fleet.assertRows("SELECT id, phone FROM technician WHERE name = 'Carl'", "3|'555'");
    fleet.assertListedWrites();
  }

  @Test
  @ExpectedFailure("corr74")
  void laterFileComputesKeyOfOtherRow() {
    referenceOfLaterFileNamesRenamedRow(RECOMPUTATION_SQL + " AND job.id = 1", REASSIGNMENT_SQL);
  }

  private static String createTechnicianSql() {
    return Text.format(TECHNICIAN_SQL, GROUP_SQL, "REFERENCES technician", LOOKUP_SQL)
        .replace("; ALTER TABLE job DROP worker", "");
  }

  private static String formatSupervisorSql(String keySql) {
    return "ALTER TABLE job ADD supervisor_id INT REFERENCES technician; UPDATE job SET supervisor_id = ("
        + keySql
        + ")";
  }

  @Test
  void offsetKeysKeepTheirRows() {
    assertCorrected(
        "INSERT INTO customer SELECT id + (SELECT max(id) FROM customer), worker || id FROM job",
        "INSERT INTO customer(name) VALUES ('Miller'); INSERT INTO job(id, worker) VALUES (5, 'Finn')",
        "SELECT name FROM customer",
        "SELECT * FROM customer");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '~',
      textBlock =
          """
      ALTER TABLE tag ADD position; UPDATE tag SET position = rowid # SELECT * FROM tag # SELECT 1
      UPDATE job SET worker = (SELECT group_concat(label) FROM tag) # SELECT worker FROM job # SELECT 1
      CREATE TABLE copy(id INTEGER PRIMARY KEY, name); INSERT INTO copy SELECT rowid, code FROM tag # SELECT name FROM copy # SELECT * FROM copy
      """)
  void lateRowsHaveRowidsInOrderOfInsertion(String sql, String query, String stableQuery) {
    assertCorrected(
        sql,
        "INSERT INTO tag VALUES ('z', 'third'); REPLACE INTO tag VALUES ('m', 'fourth'); INSERT INTO tag VALUES ('a', 'fifth')",
        query,
        stableQuery);
  }

  private void assertCorrected(String sql, String lateSql, String query, String stableQuery) {
    fleet.editRows(laptop, lateSql);
    assertThat(fleet.publishMigration(sql)).doesNotContain("not corrected");
    Database headquarters = fleet.getHeadquarters().getDatabase();
    List<String> publishedRows = CorrectionFleet.queryRows(headquarters, stableQuery);

    fleet.syncAll();

    assertPlainRows(sql, lateSql, query);
    assertThat(CorrectionFleet.queryRows(laptop.getDatabase(), stableQuery))
        .containsAll(publishedRows);
    fleet.assertListedWrites();
  }

  private void assertPlainRows(String sql, String lateSql, String query) {
    assertThat(new LateEditQueue(fleet.getHeadquarters().getDatabase()).listClosings(0)).isEmpty();
    try (Database plain = Database.createInMemory()) {
      plain.executeScript(String.join(";", SCHEMA, lateSql, sql));
      fleet.assertRows(query, CorrectionFleet.queryRows(plain, query).toArray(String[]::new));
    }
  }
}
