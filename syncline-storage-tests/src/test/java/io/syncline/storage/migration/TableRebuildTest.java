package io.syncline.storage.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.storage.Replica;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.sqlite.SQLiteLimits;

/** Rebuilds and conversions as tools and people write them, with a laptop editing offline. */
class TableRebuildTest {
  private static final String COLUMNS =
      "id TEXT PRIMARY KEY, customer INTEGER, hours TEXT, euros REAL, state TEXT";

  private MigrationFleet fleet;

  @BeforeEach
  void editOffline(@TempDir Path directory) {
    fleet = new MigrationFleet(directory);
    fleet.migrate(
        """
        CREATE TABLE customer(id INTEGER PRIMARY KEY, name TEXT COLLATE NOCASE);
        CREATE TABLE job(id TEXT PRIMARY KEY, customer INTEGER REFERENCES customer ON DELETE CASCADE,
          hours TEXT, euros REAL, state TEXT NOT NULL DEFAULT 'new');
        CREATE INDEX job_state ON job(state);
        CREATE TABLE tag(job TEXT NOT NULL, label TEXT NOT NULL, weight INT, UNIQUE(job, label));
        INSERT INTO customer(name) VALUES ('Ada'), ('Bo');
        INSERT INTO job VALUES ('j1', 1, '1.5', 10.5, 'new'), ('j2', 2, '2', 20, 'new'), ('j3', 2, '3', 30, 'done');
        INSERT INTO tag VALUES ('j1', 'red', 1), ('j2', 'red', 2);
        """);
    fleet.editRows(
        fleet.laptop,
        """
        UPDATE job SET euros = 99.99, hours = '7.25', state = 'done' WHERE id = 'j1';
        INSERT INTO job VALUES ('j4', 1, '4', 5.25, 'new');
        DELETE FROM job WHERE id = 'j3';
        UPDATE customer SET name = 'CY' WHERE id = 2;
        INSERT INTO tag VALUES ('j1', 'red', 5), ('j4', 'blue', 6) ON CONFLICT(job, label) DO UPDATE SET weight = excluded.weight;
        """);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  static Stream<String> streamExactFiles() {
    return Stream.of(
        "UPDATE job SET state = 'open' WHERE state = 'new'",
        "ALTER TABLE job ADD cents INTEGER; UPDATE job SET cents = round(euros * 100); ALTER TABLE job DROP euros",
        "ALTER TABLE job ADD code TEXT; UPDATE job SET code = 'J' || id; CREATE UNIQUE INDEX job_code ON job(code)",
        "UPDATE job AS j SET (hours, state) = (j.state, hours) WHERE euros IS DISTINCT FROM 20",
        "UPDATE job SET hours = state, state = hours",
        "ALTER TABLE job ADD parent TEXT CHECK (parent IS NOT id)",
        "UPDATE job SET state = \"closed\" WHERE state = \"done\"; UPDATE job SET euros = -euros WHERE state = 'closed'",
        "UPDATE customer SET name = name || rowid WHERE name = 'cy'",
        "UPDATE job SET hours = date('2020-01-01', '+' || hours || ' days')",
        "UPDATE job SET euros = euros + 1 WHERE euros < 50;".repeat(60),
        "ALTER TABLE job ADD g INT AS (euros * 4); ALTER TABLE job ADD h; UPDATE job SET h = g; ALTER TABLE job DROP g",
        "ALTER TABLE job RENAME hours TO old; ALTER TABLE job ADD hours REAL; UPDATE job SET hours = old; ALTER TABLE job DROP old",
        "ALTER TABLE job ADD next TEXT; UPDATE job SET next = hours; ALTER TABLE job DROP hours; ALTER TABLE job RENAME next TO hours",
        "ALTER TABLE job DROP hours; ALTER TABLE job RENAME euros TO hours; DROP TABLE tag; ALTER TABLE job RENAME TO tag",
        "ALTER TABLE job ALTER hours SET NOT NULL; ALTER TABLE job ALTER state DROP NOT NULL; ALTER TABLE job ADD CHECK (euros > 0)",
        // Prisma
        """
        PRAGMA defer_foreign_keys=ON; PRAGMA foreign_keys=OFF;
        CREATE TABLE "new_job" ("id" TEXT NOT NULL PRIMARY KEY, "state" TEXT NOT NULL DEFAULT 'open', "rank" INTEGER NOT NULL DEFAULT 3,
          "hours" REAL NOT NULL, "customer" INTEGER, CONSTRAINT "fk" FOREIGN KEY ("customer") REFERENCES "customer" ("id") ON DELETE SET NULL);
        INSERT INTO "new_job" ("customer", "hours", "id", "state") SELECT "customer", "hours", "id", "state" FROM "job";
        DROP TABLE "job"; ALTER TABLE "new_job" RENAME TO "job";
        CREATE UNIQUE INDEX "job_hours_key" ON "job"("hours");
        PRAGMA foreign_key_check; PRAGMA foreign_keys=ON; PRAGMA defer_foreign_keys=OFF;
        """,
        // Drizzle
        """
        PRAGMA foreign_keys=OFF;--> statement-breakpoint
        CREATE TABLE `__new_customer` (`id` integer PRIMARY KEY AUTOINCREMENT NOT NULL, `name` text DEFAULT 'x' UNIQUE);--> statement-breakpoint
        INSERT INTO `__new_customer`("id", "name") SELECT "id", "name" FROM `customer`;--> statement-breakpoint
        DROP TABLE `customer`; ALTER TABLE `__new_customer` RENAME TO `customer`; PRAGMA foreign_keys=ON;
        """,
        // Django
        """
        BEGIN;
        CREATE TABLE "new__customer" ("id" integer NOT NULL PRIMARY KEY AUTOINCREMENT, "vip" bool NOT NULL, "fax" text NULL, "title" varchar(9) NOT NULL);
        INSERT INTO "new__customer" ("id", "title", "vip", "fax") SELECT "id", coalesce("name", ''), 1, NULL FROM "customer";
        DROP TABLE "customer"; ALTER TABLE "new__customer" RENAME TO "customer";
        COMMIT;
        """,
        // Alembic
        """
        CREATE TABLE _alembic_tmp_tag (label VARCHAR NOT NULL, job VARCHAR NOT NULL, weight TEXT CHECK (weight <> ''), PRIMARY KEY (label, job));
        INSERT INTO _alembic_tmp_tag (job, label, weight) SELECT tag.job, tag.label, CAST(tag.weight AS TEXT) AS weight FROM tag;
        DROP TABLE tag; ALTER TABLE _alembic_tmp_tag RENAME TO tag;
        """,
        // EF Core
        """
        BEGIN TRANSACTION;
        CREATE TABLE "ef_temp_customer" ("id" INTEGER NOT NULL CONSTRAINT "PK" PRIMARY KEY AUTOINCREMENT, "name" TEXT NOT NULL);
        INSERT INTO "ef_temp_customer" ("id", "name") SELECT "id", IFNULL("name", '') FROM "customer";
        COMMIT; PRAGMA foreign_keys = 0;
        BEGIN TRANSACTION; DROP TABLE "customer"; ALTER TABLE "ef_temp_customer" RENAME TO "customer"; COMMIT;
        PRAGMA foreign_keys = 1;
        """,
        // Doctrine
        "CREATE TEMPORARY TABLE t AS SELECT * FROM job; DROP TABLE job; CREATE TABLE job("
            + COLUMNS
            + ") WITHOUT ROWID;"
            + "INSERT INTO job SELECT t.* FROM t ORDER BY id; DROP TABLE t; CREATE INDEX job_state ON job(state)",
        "CREATE TEMP TABLE t(a, b); INSERT INTO t SELECT id, hours FROM job; DROP TABLE job;"
            + "CREATE TABLE job(code TEXT PRIMARY KEY, hours NUMERIC, copy TEXT); INSERT INTO job SELECT a code, b, b FROM t",
        "PRAGMA legacy_alter_table = ON; ALTER TABLE job RENAME TO old; CREATE TABLE job("
            + COLUMNS
            + ");"
            + "UPDATE old SET euros = euros * 2; INSERT INTO job SELECT * FROM old; DROP TABLE old",
        "CREATE TABLE task(" + COLUMNS + "); INSERT INTO task SELECT * FROM job; DROP TABLE job");
  }

  @ParameterizedTest
  @MethodSource("streamExactFiles")
  @Tag("full")
  void givesResultOfPlainSqliteWithoutEdits(String sql) {
    assertThat(fleet.migrate(sql)).doesNotContain("missed_migration", "as edits");
    fleet.joinFromSnapshot();
    fleet.assertEqualsPlainSqlite();
    assertThat(MigrationFleet.listMissedEdits(fleet.headquarters)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '~',
      textBlock =
          """
          ALTER TABLE job ADD n INT NOT NULL => a literal DEFAULT => ALTER TABLE job ADD n INT NOT NULL DEFAULT 0
          ALTER TABLE job ADD n UNIQUE => then CREATE UNIQUE INDEX => ALTER TABLE job ADD n; CREATE UNIQUE INDEX i ON job(n)
          ALTER TABLE job ADD n AS (euros * 2) STORED => use VIRTUAL => ALTER TABLE job ADD n AS (euros * 2) VIRTUAL
          ALTER TABLE job ADD n AS (euros) NOT NULL => remove NOT NULL => ALTER TABLE job ADD n AS (euros)
          ALTER TABLE job ADD n TEXT DEFAULT 1.50 => a quoted string => ALTER TABLE job ADD n TEXT DEFAULT '1.50'
          ALTER TABLE job DROP state => drop that index => DROP INDEX job_state; ALTER TABLE job DROP state
          ALTER TABLE customer ADD n DEFAULT (1 + 1) => rebuild the table => CREATE TABLE t(id INTEGER PRIMARY KEY, name TEXT, n DEFAULT (1 + 1)); INSERT INTO t(id, name) SELECT * FROM customer; DROP TABLE customer; ALTER TABLE t RENAME TO customer
          CREATE INDEX i ON job(json(state)) => json_valid => CREATE INDEX i ON job(CASE WHEN json_valid(state) THEN json(state) END)
          CREATE INDEX i ON job(euros || '') => in a view => CREATE VIEW v AS SELECT euros || '' FROM job
          CREATE TABLE t AS SELECT id, euros FROM job; DROP TABLE job => declare one => CREATE TABLE t(id TEXT PRIMARY KEY, euros REAL); INSERT INTO t SELECT id, euros FROM job; DROP TABLE job
          CREATE TABLE t(id TEXT NOT NULL, euros REAL); INSERT INTO t SELECT id, euros FROM job; DROP TABLE job => CREATE UNIQUE INDEX at the end => CREATE TABLE t(id TEXT NOT NULL, euros REAL); INSERT INTO t SELECT id, euros FROM job; DROP TABLE job; CREATE UNIQUE INDEX t_id ON t(id)
          CREATE UNIQUE INDEX i ON customer(name); ALTER TABLE job ADD n REFERENCES customer(name) => reference the primary key => CREATE UNIQUE INDEX i ON customer(name); ALTER TABLE job ADD n REFERENCES customer(id)
          CREATE TABLE local_t(a PRIMARY KEY); ALTER TABLE job ADD n REFERENCES local_t => remove the foreign key => CREATE TABLE local_t(a PRIMARY KEY); ALTER TABLE job ADD n
          ALTER TABLE job ADD n INT DEFAULT 0 CHECK (n > 0) => satisfies the column => ALTER TABLE job ADD n INT DEFAULT 1 CHECK (n > 0)
          ALTER TABLE job ADD n AS (euros) CHECK (n > 0) => remove the CHECK => ALTER TABLE job ADD n AS (euros)
          ALTER TABLE job RENAME TO syncline_job => does not start with => ALTER TABLE job RENAME TO synced_job
          CREATE INDEX i ON job(date(hours)) => substr() => CREATE INDEX i ON job(substr(hours, 1, 10))
          CREATE INDEX i ON job(state) WHERE rowid > 1 => use the key column => CREATE INDEX i ON job(state) WHERE id > 'j1'
          CREATE VIEW v AS SELECT concat(id, state) FROM job => functions of SQLite 3.40 => CREATE VIEW v AS SELECT id || state FROM job
          CREATE VIEW v AS SELECT group_concat(id ORDER BY id), 1_000 FROM job => order in a subquery => CREATE VIEW v AS SELECT group_concat(id), 1000 FROM (SELECT id FROM job ORDER BY id)
          CREATE TEMP TABLE tag AS SELECT id FROM job => rename it => CREATE TEMP TABLE job_id AS SELECT id FROM job
          BEGIN; UPDATE job SET euros = euros * 2 => add COMMIT => BEGIN; UPDATE job SET euros = euros * 2; COMMIT
          UPDATE job SET euros = euros * ? => a literal => UPDATE job SET euros = euros * 2
          CREATE TABLE local_t(a); CREATE TRIGGER g AFTER DELETE ON job BEGIN DELETE FROM local_t; END => name it local_* => CREATE TABLE local_t(a); CREATE TRIGGER local_g AFTER DELETE ON job BEGIN DELETE FROM local_t; END
          CREATE TABLE t(id INTEGER PRIMARY KEY CHECK (id < 9)) => INT PRIMARY KEY => CREATE TABLE t(id INT PRIMARY KEY CHECK (id < 9))
          """)
  @Tag("full")
  void losesNoLateEditAfterPrintedFix(String refusedSql, String expectedFix, String fixedSql) {
    assertThatThrownBy(() -> fleet.migrate(refusedSql)).hasMessageContaining(expectedFix);
    givesResultOfPlainSqliteWithoutEdits(fixedSql);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE meter SET n = note; UPDATE meter SET n = n + 1",
        "UPDATE meter SET n = nullif(note, 'many'); UPDATE meter SET n = ifnull(n, 0) + 1",
        "CREATE TABLE t(id TEXT PRIMARY KEY, n INT NOT NULL) STRICT; INSERT INTO t SELECT id, note FROM meter; UPDATE t SET n = n + 1; DROP TABLE meter; ALTER TABLE t RENAME TO meter"
      })
  void listsLateValueOnWhichAnEarlierStatementFails(String sql) {
    fleet.migrate(
        "CREATE TABLE meter(id TEXT PRIMARY KEY, note TEXT, n INT NOT NULL) STRICT; INSERT INTO meter VALUES ('a', '1', 0), ('b', '2', 0)");
    fleet.laptop.getDatabase().executeScript("UPDATE meter SET note = iif(id = 'a', 'many', '7')");

    fleet.migrate(sql);

    assertEverySiteHas("SELECT n FROM meter WHERE id = 'b'", "8");
    assertThat(MigrationFleet.listMissedEdits(fleet.headquarters)).hasSize(1);
    assertThat(MigrationFleet.listMissedEdits(fleet.laptop)).hasSize(1);
  }

  @Test
  void sendsLateEditsToRebuiltTableAndItsBackup() {
    String plan =
        fleet.migrate(
            "ALTER TABLE job RENAME TO job_backup; CREATE TABLE job("
                + COLUMNS
                + "); INSERT INTO job SELECT * FROM job_backup");

    assertThat(plan)
        .contains("job_backup is an additional copy", "inserts 3 rows of table job_backup");
    assertEverySiteHas("SELECT id, euros FROM job", "'j1',99.99", "'j2',20.0", "'j4',5.25");
    assertEverySiteHas("SELECT id FROM job_backup", "'j1'", "'j2'", "'j4'");
  }

  @Test
  void keepsChildrenOfReplacedParentWhileForeignKeysAreOff() {
    fleet.migrate("PRAGMA foreign_keys=OFF; REPLACE INTO customer VALUES (1, 'Eve')");
    fleet.assertEqualsPlainSqlite();

    fleet.migrate(
        "PRAGMA foreign_keys=ON; BEGIN; PRAGMA foreign_keys=OFF; REPLACE INTO customer VALUES (1, 'Flo'); COMMIT");
    fleet.assertEqualsPlainSqlite();
    assertEverySiteHas("SELECT id FROM job", "'j2'");
  }

  @Test
  void cascadesFromRowThatConflictClauseReplaces() {
    fleet.migrate(
        "CREATE TABLE van(id TEXT PRIMARY KEY ON CONFLICT REPLACE);"
            + "CREATE TABLE seat(id TEXT PRIMARY KEY, van REFERENCES van ON DELETE CASCADE);"
            + "INSERT INTO van VALUES ('v'); INSERT INTO seat VALUES ('s', 'v')");
    fleet.migrate("PRAGMA foreign_keys = ON; INSERT INTO van VALUES ('v')");
    assertEverySiteHas("SELECT * FROM seat");
  }

  @Test
  void distinguishesQuotedDefaultFromKeyword() {
    fleet.migrate("CREATE TABLE van(id TEXT PRIMARY KEY, at DEFAULT \"CURRENT_DATE\")");
    fleet.migrate(
        "CREATE TABLE t(id TEXT PRIMARY KEY, at DEFAULT CURRENT_DATE);"
            + "INSERT INTO t SELECT * FROM van; DROP TABLE van; ALTER TABLE t RENAME TO van");
    fleet.assertEqualsPlainSqlite();
  }

  @Test
  void setsUserVersionOnEverySite() {
    fleet.migrate("PRAGMA user_version=8");
    fleet.migrate("-- A file without statements is an empty version.");
    assertThat(fleet.joinFromSnapshot().getSchema().getVersion()).isEqualTo(3);
    assertEverySiteHas("PRAGMA user_version", "8");
    fleet.migrate("PRAGMA main.user_version(-1)");
    assertEverySiteHas("PRAGMA user_version", "-1");
  }

  @Test
  void givesLateRowsTheTimeOfTheMigration() {
    String plan =
        fleet.migrate(
            "CREATE TABLE t(id TEXT PRIMARY KEY, at DATETIME NOT NULL DEFAULT CURRENT_TIMESTAMP, n);"
                + "INSERT INTO t(id, n) SELECT id, strftime('%s', 'now') FROM job; DROP TABLE job; ALTER TABLE t RENAME TO job");
    assertThat(plan).doesNotContain("as edits");
    assertEverySiteHas("SELECT count(DISTINCT at), sum(unixepoch(at) = n + 0) FROM job", "1,3");
  }

  @Test
  void mergesLateNullIntoColumnThatBecameNotNull() {
    fleet.laptop.getDatabase().executeScript("UPDATE job SET hours = NULL WHERE id = 'j2'");
    fleet.migrate("ALTER TABLE job ALTER hours SET NOT NULL");
    assertEverySiteHas("SELECT id FROM job WHERE hours IS NULL", "'j2'");

    fleet.migrate("ALTER TABLE job RENAME hours TO duration");
    assertThatThrownBy(() -> fleet.editRows(fleet.laptop, "UPDATE job SET duration = NULL"))
        .hasMessageContaining("NOT NULL constraint failed: job.duration");

    fleet.migrate("UPDATE job SET duration = '0' WHERE duration IS NULL");
    assertEverySiteHas("SELECT duration FROM job WHERE id = 'j2'", "'0'");
  }

  @Test
  void assignsKeysThatNoOtherSiteAssigns() {
    fleet.laptop.getDatabase().executeScript("INSERT INTO customer(name) VALUES ('synced')");
    fleet.syncAll();
    fleet.laptop.getDatabase().executeScript("INSERT INTO customer(name) VALUES ('late')");
    fleet.migrate(
        "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20000) INSERT INTO customer(name) SELECT i FROM n;"
            + "INSERT INTO customer(name) VALUES ('last'); INSERT INTO job(id, customer) VALUES ('j9', last_insert_rowid())");
    assertEverySiteHas("SELECT count(*) FROM customer", "20005");
    assertEverySiteHas(
        "SELECT name FROM job JOIN customer ON customer.id = customer WHERE job.id = 'j9'",
        "'last'");
  }

  @Test
  void maintainsShippedFullTextIndexOnEachSite() {
    fleet.migrate(
        """
        CREATE VIRTUAL TABLE local_search USING fts5(name, content='customer', content_rowid='id');
        CREATE TRIGGER local_search_insert AFTER INSERT ON customer BEGIN
          INSERT INTO local_search(rowid, name) VALUES (new.rowid, new.name); END;
        CREATE TRIGGER local_search_update AFTER UPDATE ON customer BEGIN
          INSERT INTO local_search(local_search, rowid, name) VALUES ('delete', old.id, old.name);
          INSERT INTO local_search(rowid, name) VALUES (new.id, new.name); END;
        INSERT INTO local_search(local_search) VALUES ('rebuild');
        """);
    fleet.joinFromSnapshot();
    assertEverySiteHas("SELECT rowid FROM local_search('ada OR bo OR cy')", "1", "2");
    assertEverySiteHas("SELECT rowid FROM local_search('bo')");

    fleet.migrate(
        "UPDATE customer SET name = name || ' Ltd'; INSERT INTO customer VALUES (3, 'Di Ltd')");
    assertEverySiteHas("SELECT rowid FROM local_search('ltd')", "1", "2", "3");

    fleet.migrate(
        "DROP TABLE local_search; DROP TRIGGER local_search_insert; DROP TRIGGER local_search_update;"
            + "ALTER TABLE customer RENAME name TO title");
    assertEverySiteHas("SELECT name FROM sqlite_schema WHERE name LIKE 'local%'");
  }

  @Test
  void maintainsFullTextIndexThatIsNotNamedLocal() {
    fleet.migrate(
        """
        CREATE VIRTUAL TABLE search USING fts5(state, content='job');
        CREATE TRIGGER job_insert AFTER INSERT ON job BEGIN
          INSERT INTO search(rowid, state) VALUES (new.rowid, new.state); END;
        CREATE TRIGGER job_delete AFTER DELETE ON job BEGIN
          INSERT INTO search(search, rowid, state) VALUES ('delete', old.rowid, old.state); END;
        CREATE TRIGGER job_update AFTER UPDATE ON job BEGIN
          INSERT INTO search(search, rowid, state) VALUES ('delete', old.rowid, old.state);
          INSERT INTO search(rowid, state) VALUES (new.rowid, new.state); END;
        INSERT INTO search(search) VALUES ('rebuild');
        """);
    assertThat(fleet.joinFromSnapshot().getSchema().findDrift()).isEmpty();

    assertEverySiteHas(
        "SELECT id FROM job WHERE rowid IN (SELECT rowid FROM search('new'))", "'j2'", "'j4'");
    assertEverySiteHas("INSERT INTO search(search, rank) VALUES ('integrity-check', 1)");
    fleet.migrate(
        "DROP TABLE search; DROP TRIGGER job_insert; DROP TRIGGER IF EXISTS job_delete; DROP TRIGGER job_update");
    assertEverySiteHas("SELECT name FROM sqlite_schema WHERE sql LIKE '%search%'");
  }

  @Test
  void acceptsJsonExpressionsOnRowsThatAreNotJson() {
    fleet.editRows(fleet.headquarters, "UPDATE job SET hours = '[7]' WHERE id = 'j2'");
    fleet.laptop.getDatabase().executeScript("UPDATE job SET hours = 'many' WHERE id = 'j1'");

    String plan =
        fleet.migrate(
            "ALTER TABLE job ADD n AS (hours -> '$' ->> 0); CREATE INDEX i ON job(state, json_extract(CAST(hours AS TEXT), '$[0]'))");

    assertThat(plan).contains("job gets the guard", "i gets the guard");
    assertEverySiteHas("SELECT hours, n FROM job", "'many',NULL", "'[7]',7", "'4',NULL");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "datetime('now', 'subsec')",
        "time('subsec', '+1 hour')",
        "date('SUBSEC')",
        "unixepoch('subsecond')",
        "cast(unixepoch(datetime('now', 'subsec'), 'subsec') * 1000 AS integer)"
      })
  void storesPortableEquivalentOfSubsecondModifier(String expression) {
    fleet.migrate("CREATE VIEW v(at) AS SELECT " + expression);

    assertEverySiteHas("SELECT quote(at) = quote(" + expression + ") FROM v", "1");
    assertEverySiteHas("SELECT name FROM sqlite_schema WHERE sql LIKE '%subsec%'");
  }

  @Test
  void keepsRowsOfUnreplicatedTableOnTheirSite() {
    String sql = "CREATE TABLE log(message); CREATE INDEX log_message ON log(message)";
    assertThatThrownBy(() -> fleet.migrate(sql)).hasMessageContaining("--unreplicated log");
    fleet.migrate(sql, "log");
    fleet.editRows(fleet.headquarters, "INSERT INTO log VALUES ('private')");
    fleet.editRows(fleet.laptop, "INSERT INTO log VALUES ('offline')");
    fleet.migrate(
        "ALTER TABLE log RENAME TO old; CREATE TABLE log(message TEXT); INSERT INTO log SELECT * FROM old; DROP TABLE old");
    fleet.migrate(
        "CREATE TABLE next(message, level DEFAULT 1); INSERT INTO next(message) SELECT * FROM log; DROP TABLE log; ALTER TABLE next RENAME TO log");

    assertThat(TestSite.queryRows(fleet.laptop.getDatabase(), "SELECT * FROM log"))
        .containsExactly("'offline',1");
    assertThat(TestSite.queryRows(fleet.joinFromSnapshot().getDatabase(), "SELECT * FROM log"))
        .isEmpty();
  }

  @Test
  void acceptsViewAndTriggerThatUseUnreplicatedTable() {
    fleet.migrate(
        "CREATE TABLE log(job); CREATE VIEW removed AS SELECT job FROM log;"
            + "CREATE TRIGGER audit AFTER DELETE ON job BEGIN INSERT INTO log VALUES (old.id); END",
        "log");
    fleet.editRows(fleet.laptop, "DELETE FROM job WHERE id = 'j1'");
    fleet.syncAll();

    assertThat(TestSite.queryRows(fleet.laptop.getDatabase(), "SELECT * FROM removed"))
        .containsExactly("'j1'");
    assertThat(TestSite.queryRows(fleet.joinFromSnapshot().getDatabase(), "SELECT * FROM removed"))
        .isEmpty();
  }

  @Test
  @Tag("full")
  void loadsBulkInsertsAndRefusesDeepNesting() throws SQLException {
    fleet.plain.getConnection().setLimit(SQLiteLimits.SQLITE_LIMIT_SQL_LENGTH, Integer.MAX_VALUE);
    String rows =
        IntStream.range(10, 30_010)
            .mapToObj(id -> "(" + id + ", 'so that the text exceeds 1 MB')")
            .collect(Collectors.joining(","));
    assertThat(
            fleet.migrate(
                "WITH r(customer, n) AS (VALUES "
                    + rows
                    + ") INSERT INTO customer SELECT * FROM r"))
        .contains("inserts 30,000 rows");
    assertThatThrownBy(() -> fleet.migrate("SELECT " + "(".repeat(15_000_000)))
        .hasMessageContaining("nested more than 1000 deep");
  }

  private void assertEverySiteHas(String query, String... expectedRows) {
    for (Replica replica : fleet.replicas) {
      assertThat(TestSite.queryRows(replica.getDatabase(), query))
          .as("siteId=%d", replica.getSiteId())
          .containsExactlyInAnyOrder(expectedRows);
    }
  }
}
