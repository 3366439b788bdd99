package io.syncline.storage.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.migration.Migration;
import io.syncline.core.schema.SchemaRefusedException;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.time.Clock;
import io.syncline.planner.plan.MigrationPlan;
import io.syncline.planner.plan.MigrationPlanner;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MigrationRefusalTest {
  private static final List<Migration> HISTORY =
      CatalogDerivationTest.planMigrations(
          """
          CREATE TABLE job(id INTEGER PRIMARY KEY, code TEXT UNIQUE, hours TEXT, rate REAL, doc TEXT);
          CREATE TABLE line(id TEXT PRIMARY KEY, job INTEGER REFERENCES job, note TEXT, n INTEGER);
          CREATE TABLE part(id TEXT PRIMARY KEY, n INTEGER) STRICT;
          """);

  private static MigrationPlan planSql(String sql) {
    return MigrationPlanner.planNext(HISTORY, sql, Clock.SYSTEM);
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '~',
      textBlock =
          """
          CREATE TABLE t(a, b) => has no primary key
          CREATE TABLE t AS SELECT * FROM job => --unreplicated t
          CREATE VIRTUAL TABLE t USING fts5(a) => virtual table
          ALTER TABLE part RENAME TO local_part => belongs to one site
          CREATE TABLE _syncline_t(id TEXT PRIMARY KEY) => is reserved
          CREATE VIEW syncline_v AS SELECT 1 => is reserved
          CREATE TABLE t(id TEXT PRIMARY KEY, rowid) => 'rowid' is reserved
          ALTER TABLE line ADD _ROWID_ => rowid alias
          CREATE TABLE t(id TEXT PRIMARY KEY COLLATE german) => built-in
          CREATE TABLE t(id TEXT PRIMARY KEY, c REFERENCES job(code)) => reference the primary key
          ALTER TABLE job ADD c TEXT NOT NULL => NOT NULL without a default
          ALTER TABLE job ADD c TEXT DEFAULT CURRENT_TIMESTAMP => not a literal of its type
          ALTER TABLE job ADD c INTEGER DEFAULT (1 + 1) => not a literal of its type
          ALTER TABLE job ADD c TEXT DEFAULT 1.50 => not a literal of its type
          ALTER TABLE job ADD c DEFAULT 5.0 => not a literal of its type
          ALTER TABLE job ADD c INTEGER AS (id + 1) STORED => use VIRTUAL
          ALTER TABLE job ADD c TEXT AS (hours) NOT NULL => NOT NULL on the generated column
          ALTER TABLE job ADD c INTEGER DEFAULT 0 CHECK (c > 0) => fails on a site whose table has rows
          ALTER TABLE part ADD c INTEGER DEFAULT 'many' => fails on a site whose table has rows
          ALTER TABLE part ADD c INTEGER AS (id) => STRICT type
          ALTER TABLE job ADD c INTEGER AS (c + 1) => generated column loop
          ALTER TABLE job ADD c TEXT UNIQUE => CREATE UNIQUE INDEX
          ALTER TABLE job DROP code => drop that index
          CREATE VIEW v AS SELECT "hours" FROM job; ALTER TABLE job DROP hours => view v
          CREATE TRIGGER g AFTER INSERT ON line BEGIN UPDATE job SET hours = 1; END; ALTER TABLE job DROP hours => trigger g
          CREATE TRIGGER g AFTER DELETE ON job BEGIN DELETE FROM local_log; END => name it local_*
          CREATE TRIGGER g AFTER INSERT ON line BEGIN INSERT INTO job(code) VALUES (1) ON CONFLICT(code) DO NOTHING; END => must be the primary key
          CREATE VIEW v AS SELECT missing FROM job => no such column: missing
          CREATE INDEX i ON job(rate || '') => real number to text
          CREATE INDEX i ON job(CAST(rate AS VARCHAR)) => real number to text
          ALTER TABLE job ADD c TEXT AS (rate * 2) => real number to text
          ALTER TABLE job ADD c AS (rate); CREATE INDEX i ON job(id) WHERE length(c) > 3 => real number to text
          CREATE UNIQUE INDEX i ON line(n) WHERE rowid > 5 => reads the rowid
          CREATE TABLE t(id TEXT PRIMARY KEY, g INTEGER AS (g + 1) STORED) => generated column loop
          CREATE INDEX i ON job(doc ->> code) => depends on a site's rows
          CREATE INDEX i ON job(json_extract(doc, code)) => use a literal path
          CREATE INDEX i ON job(CASE WHEN json_valid(code) THEN json(doc) END) => depends on a site's rows
          CREATE INDEX i ON job(CASE WHEN json_valid(doc) THEN 1 ELSE json(doc) END) => depends on a site's rows
          CREATE INDEX i ON line(abs(n)) => depends on a site's rows
          CREATE TABLE t(id TEXT PRIMARY KEY, a, b, c AS (coalesce(a, b)) NOT NULL) => merged rows
          CREATE TABLE t(id TEXT PRIMARY KEY, n DEFAULT 1_000) => digit separators
          CREATE TABLE t(id TEXT PRIMARY KEY CHECK (octet_length(id) < 9)) => octet_length()
          CREATE TABLE t(id TEXT PRIMARY KEY, at DEFAULT (strftime('%s', 'subsec'))) => 'subsec'
          CREATE TABLE t(id TEXT PRIMARY KEY DEFAULT (uuid())) => no such function: uuid
          CREATE VIEW v AS SELECT concat(code, hours) FROM job => concat()
          CREATE VIEW v AS SELECT group_concat(code ORDER BY code) FROM job => ORDER BY inside
          CREATE VIEW v AS SELECT iif(id, 1) FROM job => iif() with 2 arguments
          CREATE VIEW v AS SELECT strftime('%F', hours) FROM job => '%F'
          CREATE TRIGGER g BEFORE INSERT ON job BEGIN SELECT RAISE(ABORT, 'a' || NEW.id); END => RAISE
          UPDATE job SET missing = 1 => no such column
          UPDATE job SET rate = ? => parameter
          PRAGMA writable_schema = ON => cannot be part of a migration
          ATTACH 'other.db' AS other => cannot be part of a migration
          BEGIN; ALTER TABLE job ADD a; ROLLBACK => cannot be part of a migration
          BEGIN ALTER TABLE job ADD a; COMMIT => ended by a semicolon
          BEGIN; ALTER TABLE job ADD a => may be truncated
          CREATE TABLE t(id TEXT PRIMARY KEY, a DEFAULT 'x) => never closed
          CREATE TEMP TABLE job(id TEXT PRIMARY KEY) => has the name of a table
          CREATE TABLE t(id TEXT PRIMARY KEY, c REFERENCES local_t) => not a replicated table
          CREATE TABLE t(id INTEGER PRIMARY KEY CHECK (id < 1000000)) => INT PRIMARY KEY
          CREATE TABLE t(a NOT NULL, b, UNIQUE(a, b)) => has no primary key
          CREATE TABLE local_log(a); CREATE TRIGGER g AFTER DELETE ON job BEGIN DELETE FROM local_log; END => name it local_*
          CREATE TRIGGER local_g AFTER DELETE ON job BEGIN DELETE FROM part; END => writes the replicated table
          CREATE TABLE local_t(a); CREATE TRIGGER g AFTER INSERT ON local_t BEGIN DELETE FROM part; END; INSERT INTO local_t VALUES (1) => every site runs
          PRAGMA user_version = 3 PRAGMA foreign_keys = OFF => ended by a semicolon
          CREATE TABLE => incomplete
          CREATE VIRTUAL TABLE local_t USING fts5(a, content='', contentless_delete=1) => option contentless_delete
          CREATE VIRTUAL TABLE local_t USING FTS5(a, LOCALE = 1) => option locale
          CREATE VIRTUAL TABLE local_t USING fts5(a, tokenize="trigram remove_diacritics 1") => trigram tokenizer
          CREATE VIRTUAL TABLE local_t USING fts5(a); INSERT INTO local_t(local_t, rank) VALUES ('secure-delete', 1) => option secure-delete
          ALTER TABLE job ADD c REAL DEFAULT 1.13374838 => not a literal of its type
          CREATE INDEX i ON job(round(rate, 2)) => round(x * 100) / 100
          CREATE INDEX local_i ON job(id) WHERE "ROUND"(rate, 1) > 2 => round() with decimal places
          ALTER TABLE job ADD c REAL AS (log10(rate)) => log10() depends on
          CREATE TABLE t(id TEXT PRIMARY KEY, at TEXT, day AS (date(at)) STORED) => date() depends on
          CREATE INDEX i ON line(printf('%.2f', n)) => printf() with this format
          CREATE INDEX i ON job(json_valid(doc)) => json_valid() of NULL
          CREATE INDEX i ON job(id) WHERE NOT json_valid(doc) => json_valid() of NULL
          CREATE INDEX i ON job(doc ->> 'a.b') => the JSON path 'a.b'
          CREATE INDEX i ON job(CAST(hours AS REAL)) => text to a real number
          CREATE INDEX i ON job(rate * 1.13374838) => the literal 1.13374838
          CREATE INDEX i ON job(id) WHERE rate NOT LIKE '%5' => real number to text
          CREATE INDEX i ON line(sqrt(n) || '') => real number to text
          ALTER TABLE job ADD c REAL AS (trim(hours)) => a column's numeric type
          ALTER TABLE job ADD c INT AS (coalesce(hours, 0)) => a column's numeric type
          ALTER TABLE job ADD c DECIMAL AS (iif(rate, '1.13374838', 0)) => a column's numeric type
          CREATE INDEX i ON job(id) WHERE rate BETWEEN 1 AND hours => a column's numeric type
          CREATE INDEX i ON job(id) WHERE (id, hours) > (1, rate) => a column's numeric type
          CREATE INDEX i ON job(id) WHERE hours COLLATE NOCASE IN ('a', rate * 3) => real number to text
          CREATE INDEX i ON job(CASE hours WHEN 'a' THEN 1 WHEN rate * 3 THEN 2 END) => real number to text
          CREATE INDEX i ON job(code LIKE doc) => literal pattern
          CREATE INDEX i ON job(doc ->> 'a' ->> 'b') => '$.a.b'
          ALTER TABLE job ADD c AS (CASE WHEN json_valid(doc) THEN json_type(json_extract(doc, '$.a')) END) => a site's rows
          CREATE INDEX i ON job(CASE WHEN json_valid(doc) THEN abs(doc ->> 'a') END) => max(x, -x)
          CREATE TABLE t(id TEXT PRIMARY KEY, a INT, b INT); CREATE INDEX i ON t(abs(a + b)) => max(x, -x)
          CREATE TABLE t(id TEXT PRIMARY KEY, a TEXT, b INT); CREATE INDEX i ON t(json(a)) WHERE b => a site's rows
          CREATE TABLE t(id TEXT PRIMARY KEY, a REAL, b INT, c INT AS (a * b) STORED) STRICT => STRICT type
          CREATE TABLE t(id TEXT PRIMARY KEY, a REAL, c INT AS (a * 2)) STRICT => STRICT type
          ALTER TABLE part ADD c INT AS (CAST(n AS INT) * 1.5) => STRICT type
          ALTER TABLE part ADD c INT AS (CAST(id AS TEXT)) => STRICT type
          CREATE TABLE t(id TEXT PRIMARY KEY, n INT, c INT AS (n / 2.0) STORED) STRICT; INSERT INTO t SELECT * FROM part; DROP TABLE part; ALTER TABLE t RENAME TO part => STRICT type
          """)
  void refusesWithReasonAndFix(String sql, String expectedText) {
    assertThatThrownBy(() -> planSql(sql))
        .isInstanceOf(SchemaRefusedException.class)
        .hasMessageContaining("migration V2__")
        .hasMessageContaining(expectedText)
        .hasMessageContaining("Fix: ");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE INDEX i ON job(lower(code), rate * 2) WHERE rate > 0.5",
        "CREATE INDEX i ON job(CASE WHEN json_valid(doc) THEN doc ->> 'a' END)",
        "CREATE TABLE t(id TEXT PRIMARY KEY, doc TEXT, a AS (doc ->> 'a') STORED)",
        "ALTER TABLE job ADD size TEXT AS (CASE WHEN rate > 1.5 THEN 'large' END)",
        "ALTER TABLE job ADD state TEXT NOT NULL DEFAULT 'new' CHECK (state IN ('new', 'done'))",
        "CREATE TABLE reverse(id TEXT PRIMARY KEY, at DEFAULT (strftime('%Y-%m-%d', 'now')))",
        "CREATE TABLE t(rowid INTEGER PRIMARY KEY, at DEFAULT CURRENT_TIMESTAMP, n DEFAULT (1 + (2)))",
        "CREATE VIEW v AS SELECT \"n\" FROM part; ALTER TABLE line DROP n",
        "CREATE VIEW v(a) AS WITH c(x) AS (SELECT 1) SELECT sum(x) OVER (ORDER BY x) FROM c",
        "ALTER TABLE job ADD kind TEXT AS (typeof(rate) || CAST(rate AS INTEGER) || iif(rate, 1, 2))",
        "CREATE INDEX i ON job(round(rate * 100) / 100, substr(code, instr(code, '@') + 1))",
        "CREATE INDEX i ON job(doc -> 'a' ->> 'b')",
        "CREATE INDEX i ON job(id) WHERE rate <> '' AND rate > '1.5' AND hours = 1 AND code <> id",
        "ALTER TABLE line ADD c INT AS (CASE WHEN n THEN '1' ELSE CAST(note AS INTEGER) END)",
        "CREATE TABLE t(id TEXT PRIMARY KEY, a INT, b INT, c AS (a * abs(b)))",
        "CREATE TABLE t(id TEXT PRIMARY KEY, a INT, b INT, c INT AS (a * b) STORED, d REAL AS (c / 2.0)) STRICT",
        "CREATE TABLE t(id TEXT PRIMARY KEY, a TEXT, b INT); CREATE INDEX i ON t(a ->> 'x') WHERE b",
        "ALTER TABLE part ADD c INT AS (CAST(n * 1.5 AS INTEGER))",
        "CREATE VIRTUAL TABLE local_t USING fts5(locale, prefix=2, tokenize='unicode61 remove_diacritics 2')",
        "CREATE TABLE t(oid TEXT PRIMARY KEY)",
        "DROP TABLE job; DROP TABLE line",
        "COMMIT; PRAGMA foreign_keys = OFF; BEGIN; DROP TABLE part; COMMIT; BEGIN",
        "UPDATE line SET n = 1; ALTER TABLE line DROP note",
        "PRAGMA foreign_keys = OFF; BEGIN TRANSACTION; DROP TABLE part; END; VACUUM"
      })
  void acceptsSafeStatements(String sql) {
    assertThatCode(() -> planSql(sql)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      textBlock =
          """
          a REAL, c INT AS (a) STORED) => a REAL, c INT AS (a) STORED) STRICT
          a INT, c INT AS (a / 2) STORED) STRICT => a REAL, c INT AS (a / 2) STORED) STRICT
          a INT, c INT AS (a)) => a INT, c INT AS (a) NOT NULL)
          """)
  void refusesRebuildThatConstrainsUnchangedExpression(String olderColumns, String newColumns) {
    List<Migration> history =
        CatalogDerivationTest.planMigrations(
            "CREATE TABLE t(id INTEGER PRIMARY KEY, " + olderColumns);
    String sql =
        "CREATE TABLE s(id INTEGER PRIMARY KEY, "
            + newColumns
            + "; INSERT INTO s SELECT id, a FROM t; DROP TABLE t; ALTER TABLE s RENAME TO t";
    assertThatThrownBy(() -> MigrationPlanner.planNext(history, sql, Clock.SYSTEM))
        .hasMessageContaining("can fail on older or merged rows");
  }

  @ParameterizedTest
  @CsvSource(
      delimiterString = " => ",
      quoteCharacter = '~',
      textBlock =
          """
          a INT => a REAL => (a || 'x') => real number to text
          a BOOLEAN => a DECIMAL => (id) WHERE a LIKE '1%' => real number to text
          a BOOLEAN, c TEXT AS (a) => a DECIMAL, c TEXT AS (a) => (id) => real number to text
          a INT, c AS (a) => a INT, c AS (a / 3.0) => (lower(c)) => real number to text
          a REAL => a TEXT => (a * 2) => text to a real number
          a REAL => a INT => (abs(a)) => max(x, -x)
          """)
  void refusesRebuildThatRetypesInputOfUnchangedExpression(
      String olderColumns, String newColumns, String indexTerms, String expectedText) {
    String indexSql = "; CREATE INDEX i ON t" + indexTerms;
    List<Migration> history =
        CatalogDerivationTest.planMigrations(
            "CREATE TABLE t(id INTEGER PRIMARY KEY, " + olderColumns + ")" + indexSql);
    String sql =
        "CREATE TABLE s(id INTEGER PRIMARY KEY, "
            + newColumns
            + "); INSERT INTO s SELECT id, a FROM t; DROP TABLE t; ALTER TABLE s RENAME TO t"
            + indexSql;
    assertThatThrownBy(() -> MigrationPlanner.planNext(history, sql, Clock.SYSTEM))
        .hasMessageContaining(expectedText);
  }

  @ParameterizedTest
  @ValueSource(strings = {"IGNORE", "REPLACE", "FAIL", "ROLLBACK"})
  void refusesDeclaredConflictClause(String action) {
    assertThatThrownBy(
            () ->
                planSql(
                    "CREATE TABLE t(id INTEGER PRIMARY KEY, a UNIQUE ON CONFLICT " + action + ")"))
        .hasMessageContainingAll(
            "unique_t_a declares ON CONFLICT " + action, "write INSERT OR " + action);
  }

  @Test
  void refusesNestingThatOverflowsTheOldParser() {
    String expression = "replace(1, 2, ".repeat(18) + "3" + ")".repeat(18);
    assertThatThrownBy(() -> planSql("CREATE VIEW v AS SELECT " + expression))
        .hasMessageContaining("nesting is too deep");
  }

  @Test
  void refusesNonBreakingSpaceThatWouldJoinNameAndType() {
    assertThatThrownBy(() -> planSql("ALTER TABLE job ADD mail" + (char) 0xA0 + "TEXT"))
        .hasMessageContaining("non-breaking");
  }

  @Test
  void reportsEveryObstacleWithItsLine() {
    assertThatThrownBy(
            () -> planSql("-- note\nCREATE TABLE t(a);\n\nALTER TABLE job ADD c NOT NULL"))
        .isInstanceOfSatisfying(
            SchemaRefusedException.class,
            error ->
                assertThat(error.getObstacles())
                    .extracting(ValidationError::object)
                    .containsExactlyInAnyOrder("line 2", "line 4"));
  }
}
