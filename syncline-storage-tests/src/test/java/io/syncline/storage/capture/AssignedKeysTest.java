package io.syncline.storage.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.sqlite.Function;

class AssignedKeysTest extends CapturedSiteTestBase {
  private static final String INVOICE = "CREATE TABLE invoice(id INTEGER PRIMARY KEY, cents INT);";
  private static final String INSERT = "INSERT INTO invoice(cents) VALUES(1)";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TEXT NOT NULL DEFAULT '', kind AS (json_extract(body, '$.kind')))",
        "TEXT DEFAULT '' CHECK (json_type(body) = 'integer'))",
        "TEXT CHECK (json(ifnull(body, '')) NOTNULL))",
        "INT DEFAULT '') STRICT"
      })
  void assignsKeyAlthoughRowOfDefaultsIsInvalid(String ddlSuffix) {
    createSite("CREATE TABLE event(id INTEGER PRIMARY KEY, body " + ddlSuffix);
    site.execute("INSERT INTO event(body) VALUES(1), (2)");
    assertThat(site.database.queryList("SELECT id FROM event", row -> row.getLong(0)))
        .hasSize(2)
        .allMatch(key -> KeyLayout.isKeyOfSite(key, CapturedSite.SITE_ID));
    site.assertEditsReproduceTables();
  }

  @Test
  void reportsAssignedKeyToClient() {
    createSite(INVOICE);
    long key = site.database.queryLong(INSERT + " RETURNING id");
    assertThat(site.database.queryLong("SELECT last_insert_rowid()")).isEqualTo(key);
    assertThat(site.database.queryLong("SELECT changes()")).isOne();
    assertThat(site.describeEdits()).containsExactly("INSERT invoice[" + key + "] cents=1");
    assertAssignedKeysAreOwn(1);
  }

  @Test
  void assignsOwnKeysUnderEveryStatementForm() {
    createSite(
        "CREATE TABLE invoice(id INTEGER PRIMARY KEY, cents INT NOT NULL CHECK (cents < 9))");
    for (String action : List.of("ABORT", "FAIL", "IGNORE", "REPLACE", "ROLLBACK")) {
      site.execute(Text.format("INSERT OR %s INTO invoice VALUES(NULL, 1), (NULL, 1)", action));
    }
    site.execute(
        """
        INSERT INTO invoice(cents) VALUES(1) ON CONFLICT DO NOTHING;
        INSERT OR IGNORE INTO invoice VALUES(NULL, 10), (NULL, 1), (NULL, 10), (NULL, 1);
        INSERT OR IGNORE INTO invoice VALUES(4503599627370496, 10), (NULL, 1);
        PRAGMA recursive_triggers = ON;
        WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20000)
        INSERT INTO invoice(cents) SELECT 1 FROM n""");
    assertAssignedKeysAreOwn(20_014);
    site.assertEditsReproduceTables();
  }

  @Test
  void assignsOwnKeyAfterCounterReset() {
    createSite(INVOICE);
    site.execute(INSERT + "; DELETE FROM invoice; DELETE FROM sqlite_sequence; " + INSERT);
    assertAssignedKeysAreOwn(1);
  }

  @Test
  void assignsKeyAboveAnotherSitesKey() {
    createSite(INVOICE);
    long key = site.database.queryLong(INSERT + " RETURNING id");
    for (long otherKey : List.of(key + (1 << 13), key + (1L << 40) - (1 << 13))) {
      site.execute(Text.format("INSERT INTO invoice VALUES(%d, 2)", otherKey));
      assertThat(site.database.queryLong(INSERT + " RETURNING id")).isGreaterThan(otherKey);
    }
    assertAssignedKeysAreOwn(3);
  }

  @Test
  void assignsOwnKeysUnderWrongClocks() {
    createSite(INVOICE);
    for (long errorMillis :
        List.of(-SteppableClock.START_MILLIS, 100 * SteppableClock.START_MILLIS)) {
      site.clock.setError(errorMillis);
      site.execute("INSERT INTO invoice VALUES(last_insert_rowid() % 999, 2);" + INSERT);
    }
    assertAssignedKeysAreOwn(2);
  }

  @Test
  void hidesMarkerFromApplicationTriggers() {
    createSite(
        INVOICE
            + """
            CREATE TABLE audit(id INTEGER PRIMARY KEY, cents);
            CREATE TRIGGER validate BEFORE INSERT ON invoice WHEN NEW.cents IS NULL OR NEW.cents < 0
              BEGIN SELECT RAISE(ABORT, 'invalid cents'); END;
            CREATE TRIGGER log_before INSERT ON invoice
              BEGIN INSERT INTO audit(cents) VALUES(NEW.cents); END;
            """);
    site.execute(
        "CREATE TEMP TRIGGER log_after AFTER INSERT ON invoice"
            + " BEGIN INSERT INTO audit(cents) VALUES(NEW.cents); END;"
            + INSERT);
    assertThat(site.dumpRows("SELECT cents FROM audit")).containsExactly("[1]", "[1]");
    assertRefused("INSERT INTO invoice(cents) VALUES(-1)", "invalid cents");
    assertAssignedKeysAreOwn(1);
  }

  @Test
  void refusesInsertThatCannotGetOwnKey() {
    createSite(INVOICE);
    assertRefused("PRAGMA ignore_check_constraints = ON;" + INSERT, "ignore_check_constraints");
    site.execute(
        """
        PRAGMA ignore_check_constraints = OFF;
        CREATE TEMP TRIGGER skip BEFORE INSERT ON invoice WHEN NEW.cents IS NULL
          BEGIN SELECT RAISE(IGNORE); END""");
    assertRefused(INSERT, "needs the condition WHEN last_insert_rowid()");
    site.execute("DROP TRIGGER skip; INSERT INTO invoice VALUES(9223372036854775807, 2)");
    assertRefused(INSERT, "no key is left");
    assertAssignedKeysAreOwn(0);
  }

  @Test
  void refusesInsertWhoseMarkerAnUnguardedTriggerWouldRecord() {
    createSite(INVOICE + "CREATE TABLE audit(id INTEGER PRIMARY KEY, cents);");
    site.execute(
        "CREATE TEMP TRIGGER log BEFORE INSERT ON invoice"
            + " BEGIN INSERT INTO audit(cents) VALUES(NEW.cents); END");

    assertRefused(INSERT, "needs the condition WHEN last_insert_rowid()");
    assertThat(site.dumpRows("SELECT cents FROM audit")).isEmpty();
  }

  /** Rows with assigned keys have cents = 1. */
  private void assertAssignedKeysAreOwn(int expectedCount) {
    assertThat(
            site.database.queryList(
                "SELECT id FROM invoice WHERE cents = 1", row -> row.getLong(0)))
        .hasSize(expectedCount)
        .allMatch(key -> key < 1L << 53 && KeyLayout.isKeyOfSite(key, CapturedSite.SITE_ID));
  }

  /** SQLite evaluates the key of a single VALUES row twice if the table has any BEFORE trigger. */
  @Test
  void evaluatesKeyExpressionOnceInInsertFromSelect() throws SQLException {
    createSite("CREATE TABLE invoice(id INTEGER PRIMARY KEY, cents)");
    Function.create(
        site.database.getConnection(),
        "get_next_number",
        new Function() {
          private int number;

          @Override
          protected void xFunc() throws SQLException {
            result(++number);
          }
        });

    site.execute("INSERT INTO invoice SELECT get_next_number(), 100;".repeat(3));
    assertThat(site.dumpRows("SELECT id FROM invoice")).containsExactly("[1]", "[2]", "[3]");

    site.execute("INSERT INTO invoice VALUES(get_next_number(), 100)");
    site.assertEditsReproduceTables();
  }
}
