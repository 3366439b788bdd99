package io.syncline.storage.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.util.Text;
import io.syncline.storage.outbox.Outbox;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;

class ConstraintsTest extends CapturedSiteTestBase {
  private static final String METER =
      "CREATE TABLE meter(id INTEGER PRIMARY KEY, serial TEXT COLLATE NOCASE UNIQUE, note TEXT);";

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void reportsDuplicateWithSqlitesOwnErrorCode(boolean hasForeignKeys) {
    createSite(METER);
    site.execute("PRAGMA foreign_keys = " + hasForeignKeys);
    site.execute("INSERT INTO meter VALUES(1, 's1', ''), (2, NULL, ''), (3, NULL, '')");
    assertThatThrownBy(() -> site.execute("INSERT INTO meter(serial) VALUES('S1')"))
        .hasMessageContaining("(UNIQUE constraint failed: meter.serial)")
        .cause()
        .isInstanceOfSatisfying(
            SQLiteException.class,
            e -> assertThat(e.getResultCode()).isEqualTo(SQLiteErrorCode.SQLITE_CONSTRAINT_UNIQUE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesDuplicateWhoseAfterTriggersAreSkipped(boolean hasForeignKeys) {
    createSite(METER);
    site.execute("PRAGMA foreign_keys = " + hasForeignKeys);
    site.execute(
        """
        INSERT INTO meter VALUES(1, 's1', ''), (2, 's2', '');
        CREATE TEMP TRIGGER skip_insert AFTER INSERT ON meter BEGIN SELECT RAISE(IGNORE); END;
        CREATE TEMP TRIGGER skip_update AFTER UPDATE ON meter BEGIN SELECT RAISE(FAIL, 'no'); END""");
    assertRefused("INSERT INTO meter(serial) VALUES('s1')", "constraint failed");
    assertRefused("UPDATE meter SET serial = 's1' WHERE id = 2", "constraint failed");
    assertThat(site.dumpRows("SELECT serial FROM meter")).containsExactly("['s1']", "['s2']");
  }

  @Test
  void keepsOtherRowOfRefusedDuplicateUnderDeferredForeignKeys() {
    createSite(METER);
    site.execute(
        """
        INSERT INTO meter VALUES(1, 's1', '');
        CREATE TEMP TRIGGER stop AFTER UPDATE ON meter BEGIN SELECT RAISE(FAIL, 'stopped'); END;
        PRAGMA foreign_keys = ON; BEGIN; PRAGMA defer_foreign_keys = ON""");
    assertRefused("INSERT INTO meter VALUES(2, 's1', '')", "meter.serial");
    site.execute("PRAGMA defer_foreign_keys = OFF; COMMIT");
    assertThat(site.dumpRows("SELECT * FROM meter")).containsExactly("[1, 's1', '']");
  }

  @Test
  void ignoresDuplicateWhoseNullBecomesDefault() {
    createSite(
        "CREATE TABLE tag(id INTEGER PRIMARY KEY, name UNIQUE, n NOT NULL ON CONFLICT REPLACE DEFAULT 0)");
    site.execute("INSERT INTO tag VALUES(1, 'a', NULL), (2, 'a', NULL) ON CONFLICT DO NOTHING");
    assertThat(site.dumpRows("SELECT * FROM tag")).containsExactly("[1, 'a', 0]");
  }

  @Test
  void refusesDuplicateBesideRowWithKeyMinusOne() {
    createSite(METER);
    site.execute("INSERT INTO meter(id, serial) VALUES(-1, 'anonymous'), (1, 'admin')");
    assertRefused("INSERT INTO meter(serial) VALUES('admin')", "meter.serial");
    assertRefused("INSERT INTO meter(serial) VALUES('anonymous')", "meter.serial");
    site.execute(
        """
        INSERT INTO meter VALUES(-1, 'anonymous', 'x') ON CONFLICT(id) DO UPDATE SET note = 'x';
        REPLACE INTO meter VALUES(-1, 'admin', 'y') ON CONFLICT(id) DO NOTHING""");

    assertThat(site.dumpRows("SELECT * FROM meter"))
        .containsExactly("[-1, 'anonymous', 'x']", "[1, 'admin', NULL]");
    site.assertEditsReproduceTables();
  }

  @Test
  void replacesNothingIfUpsertStoresNoRow() {
    createSite(METER);
    site.execute(
        """
        INSERT INTO meter(id, serial) VALUES(1, 's1'), (2, 's2');
        INSERT OR REPLACE INTO meter(id, serial) VALUES(2, 's1') ON CONFLICT(id) DO NOTHING""");
    assertThat(site.dumpRows("SELECT id, serial FROM meter"))
        .containsExactly("[1, 's1']", "[2, 's2']");
  }

  @Test
  void appliesUpsertWithoutTarget() {
    createSite(METER);
    site.execute("INSERT INTO meter(id, serial) VALUES(1, 's1'), (1, 's2') ON CONFLICT DO NOTHING");
    site.execute("INSERT INTO meter(serial) VALUES('s1') ON CONFLICT DO NOTHING");
    site.execute("INSERT INTO meter(serial) VALUES('s1') ON CONFLICT DO UPDATE SET note = 1");
    assertThat(site.dumpRows("SELECT * FROM meter")).containsExactly("[1, 's1', '1']");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "REPLACE INTO meter VALUES(1, 's3', '')",
        "REPLACE INTO meter(serial) VALUES('s1')",
        "UPDATE OR REPLACE meter SET serial = 's1'"
      })
  void countsReplaceWhoseAfterTriggersAreSkipped(String sql) {
    createSite(METER);
    site.executeAsMerge("INSERT INTO meter(id, serial) VALUES(1, 's1'), (2, 's2')");
    site.execute(
        """
        CREATE TEMP TRIGGER skip_insert AFTER INSERT ON meter BEGIN SELECT RAISE(IGNORE); END;
        CREATE TEMP TRIGGER skip_update AFTER UPDATE ON meter BEGIN SELECT RAISE(IGNORE); END;
        ANALYZE; INSERT OR IGNORE INTO meter VALUES(1, 's3', '')""");
    assertThat(site.database.queryLong(Outbox.ESTIMATE_EDIT_COUNT_SQL)).isZero();

    site.execute(sql);

    assertThat(site.database.queryLong(Outbox.ESTIMATE_EDIT_COUNT_SQL)).isOne();
  }

  @Test
  void countsNoPendingEditForIgnoredDuplicate() {
    createSite(METER);
    site.executeAsMerge("INSERT INTO meter(id, serial) VALUES(1, 's1'), (2, 's2')");

    site.execute(
        "INSERT OR IGNORE INTO meter(serial) VALUES('s1'); UPDATE OR IGNORE meter SET serial = 's1'");

    assertThat(site.database.queryLong(Outbox.ESTIMATE_EDIT_COUNT_SQL)).isZero();
  }

  @Test
  void forgetsReplacementThatTriggerStopped() {
    createSite(
        METER
            + "CREATE TRIGGER keep BEFORE DELETE ON meter WHEN OLD.note = 'keep' BEGIN SELECT RAISE(FAIL, 'in use'); END");
    site.execute(
        "PRAGMA recursive_triggers = ON; INSERT INTO meter VALUES(1, 's1', 'keep'), (2, 's2', '')");
    assertRefused("REPLACE INTO meter VALUES(3, 's1', '')", "in use");

    site.execute("UPDATE meter SET note = ''; REPLACE INTO meter VALUES(4, 's2', '')");

    assertThat(site.dumpRows("SELECT id FROM meter ORDER BY id")).containsExactly("[1]", "[4]");
  }

  @Test
  void rebuildsDroppedEnforcingIndex() {
    createSite(METER);
    site.execute(
        "DROP INDEX _syncline_enforce_unique_meter_serial; INSERT INTO meter(serial) VALUES('s1')");
    assertRefused("INSERT INTO meter(serial) VALUES('s1')", "meter.serial");
    site.migrate("CREATE TABLE other(id INTEGER PRIMARY KEY)");
    site.execute("INSERT INTO meter(serial) VALUES('s1') ON CONFLICT DO NOTHING");
    assertRefused(
        "INSERT INTO meter(serial) VALUES('s1')", "UNIQUE constraint failed: meter.serial)");
    assertThat(site.dumpRows("SELECT serial FROM meter")).containsExactly("['s1']");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "PRIMARY KEY(id)); CREATE UNIQUE INDEX u ON t(serial) WHERE depot = 1 AND deleted_at IS NULL;"
            + " CREATE INDEX by_depot ON t(depot, deleted_at)",
        "PRIMARY KEY(depot, id), UNIQUE(serial))",
        "PRIMARY KEY(depot, id), UNIQUE(serial)) WITHOUT ROWID",
        "PRIMARY KEY(depot, id)); CREATE UNIQUE INDEX u ON t(lower(serial))",
        "PRIMARY KEY(id)); CREATE UNIQUE INDEX u ON t(depot, trim(serial) COLLATE NOCASE DESC)",
        "PRIMARY KEY(id)); CREATE UNIQUE INDEX u ON t(ifnull(deleted_at, ''), depot || \"serial\")"
      })
  void takesConstantStepCountAsTableGrows(String ddlSuffix) throws SQLException {
    createSite("CREATE TABLE t(id INTEGER, depot INT, serial TEXT, deleted_at TEXT, " + ddlSuffix);
    site.execute(
        """
        WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 4000)
        INSERT INTO t SELECT i, 1, 's' || i, NULL FROM n""");
    AtomicLong stepCount = site.startCountingSteps();
    site.execute(
        """
        INSERT INTO t VALUES(5000, 1, 'new', NULL); REPLACE INTO t VALUES(5001, 1, 's9', NULL);
        UPDATE t SET serial = 'other' WHERE depot = 1 AND id = 1""");
    assertRefused("INSERT INTO t VALUES(5002, 1, 'new', NULL)", "UNIQUE");

    assertThat(stepCount).hasValueBetween(100, 3_999);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "(id TEXT, serial UNIQUE, note, PRIMARY KEY(id) ON CONFLICT IGNORE)",
        "(id INT NOT NULL, serial UNIQUE, note, UNIQUE(id))",
        "(id INT PRIMARY KEY, serial UNIQUE, note); CREATE UNIQUE INDEX noted ON meter(id, note)",
        "(id INT PRIMARY KEY, serial UNIQUE, note, UNIQUE(id, note))"
      })
  void refusesDoubleMatchUnderUnsupportedConstraintOrder(String definition) {
    createSite("CREATE TABLE meter" + definition);
    site.execute("INSERT INTO meter VALUES(1, 's1', 0), (2, 's2', 5)");
    String insert = "INSERT INTO meter VALUES(1, 's2', 0)";
    String upsert = " ON CONFLICT DO UPDATE SET note = note + 1";

    assertRefused(insert + upsert, "DELETE one of them first");
    assertRefused(insert + upsert + " WHERE note < 1", "DELETE one of them first");
    site.execute("INSERT INTO meter VALUES(3, 's2', 0), (1, 's1', 0)" + upsert);
    assertThat(site.dumpRows("SELECT note FROM meter ORDER BY id")).containsExactly("[1]", "[6]");
    site.execute("DELETE FROM meter WHERE id = 2;" + insert + upsert);

    assertThat(site.dumpRows("SELECT note FROM meter")).containsExactly("[2]");
    site.assertEditsReproduceTables();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TEMP TRIGGER log BEFORE",
        "TEMP TRIGGER log AFTER",
        "TRIGGER local_log BEFORE",
        "TRIGGER local_log AFTER"
      })
  void refusesReplaceOfMergedDuplicateThatFiresTrigger(String head) {
    createSite(METER + "CREATE TABLE deleted(id INTEGER PRIMARY KEY)");
    site.executeAsMerge("INSERT INTO meter VALUES(1, 's1', ''), (2, 's1', '')");
    site.execute(
        "CREATE " + head + " DELETE ON meter BEGIN INSERT INTO deleted VALUES(OLD.id); END");
    String replace = "REPLACE INTO meter VALUES(3, 's1', '')";

    assertRefused(replace, "DELETE that row first");
    site.execute("PRAGMA recursive_triggers = ON; BEGIN;" + replace);
    assertThat(site.dumpRows("SELECT id FROM deleted")).containsExactly("[1]", "[2]");
    site.execute(
        "ROLLBACK; PRAGMA recursive_triggers = OFF; DELETE FROM meter WHERE id = 2;" + replace);

    assertThat(site.dumpRows("SELECT id FROM meter")).containsExactly("[3]");
    assertThat(site.dumpRows("SELECT id FROM deleted")).containsExactly("[2]");
  }

  @Test
  void refusesUpsertThatMatchesKeyAndExemptRow() {
    createSite("CREATE TABLE meter(id INT PRIMARY KEY, serial UNIQUE, note)");
    site.executeAsMerge("INSERT INTO meter VALUES(1, 's1', 0), (2, 's2', 0), (3, 's2', 0)");
    String upsert = " ON CONFLICT DO UPDATE SET note = 1";

    site.execute(
        "INSERT INTO meter VALUES(3, 's2', 0)" + upsert + "; DELETE FROM meter WHERE id = 2");
    assertRefused("INSERT INTO meter VALUES(1, 's2', 0)" + upsert, "meter.serial");

    assertThat(site.dumpRows("SELECT note FROM meter ORDER BY id")).containsExactly("[0]", "[1]");
  }

  @Test
  void hidesReplacedDuplicateFromTriggersOfMigration() {
    createSite(
        METER
            + """
        CREATE TABLE deleted(id INTEGER PRIMARY KEY, meter_id REFERENCES meter ON DELETE CASCADE);
        CREATE TRIGGER log_before BEFORE DELETE ON meter BEGIN INSERT INTO deleted(id) VALUES(-OLD.id); END;
        CREATE TRIGGER log_after AFTER DELETE ON meter BEGIN INSERT INTO deleted(id) VALUES(OLD.id); END""");
    site.executeAsMerge("INSERT INTO meter VALUES(1, 's1', ''), (2, 's1', ''), (3, 's1', '')");

    site.execute("PRAGMA foreign_keys = ON; REPLACE INTO meter VALUES(4, 's1', '')");

    assertThat(site.dumpRows("SELECT id FROM meter UNION ALL SELECT id FROM deleted"))
        .containsExactly("[4]");
  }

  @Test
  void keepsRowsOfMergedClashEditable() {
    createSite(METER);
    site.executeAsMerge("INSERT INTO meter VALUES(1, 's1', ''), (2, 'S1', ''), (3, 's3', '')");
    assertThat(describeViolations())
        .containsExactly("UNIQUE meter.serial [1] ['s1']", "UNIQUE meter.serial [2] ['S1']");

    site.execute(
        """
        UPDATE meter SET serial = upper(serial), note = 'x';
        INSERT INTO meter VALUES(1, 's1', 'y') ON CONFLICT(id) DO UPDATE SET serial = excluded.serial;
        UPDATE meter SET id = 7 WHERE id = 1""");
    assertRefused("UPDATE meter SET serial = 's1' WHERE id = 3", "meter.serial");
    site.execute("UPDATE meter SET serial = 's2' WHERE id = 2");
    assertThat(describeViolations()).isEmpty();
  }

  @Test
  void listsClashesOfPartialExpressionIndex() {
    createSite(
        """
        CREATE TABLE person(id INTEGER PRIMARY KEY, mail TEXT, active INT);
        CREATE UNIQUE INDEX person_mail ON person(lower(mail)) WHERE active""");
    site.executeAsMerge(
        "INSERT INTO person VALUES(1, 'a', 1), (2, 'A', 1), (3, 'a', 0), (4, NULL, 1), (5, NULL, 1)");
    assertThat(describeViolations())
        .containsExactly(
            "UNIQUE index 'person_mail' [1] ['a']", "UNIQUE index 'person_mail' [2] ['a']");
    site.execute("UPDATE person SET mail = 'A' WHERE id = 1");
    assertRefused("UPDATE person SET active = 1", "person_mail");
  }

  @Test
  void matchesParentByCollationOfItsKey() {
    createSite(
        "CREATE TABLE t(k TEXT NOT NULL, f TEXT REFERENCES t, PRIMARY KEY(k COLLATE RTRIM))");
    site.execute("PRAGMA foreign_keys = ON; INSERT INTO t VALUES('a', NULL), ('b', 'a ')");
    assertThat(describeViolations()).isEmpty();
  }

  @Test
  void listsOrphansAndFailedChecks() {
    createSite(
        """
        CREATE TABLE job(site TEXT NOT NULL, n INT NOT NULL, PRIMARY KEY(n, site)) WITHOUT ROWID;
        CREATE TABLE line(id INTEGER PRIMARY KEY, site, n, low, high, CHECK (low <= high),
          FOREIGN KEY(n, site) REFERENCES job)""");
    site.executeAsMerge(
        """
        INSERT INTO job VALUES('a', 1);
        INSERT INTO line VALUES(1, 'a', '1', 1, 2), (2, 'a', 2, 1, NULL), (3, NULL, 5, 2, 1)""");
    assertThat(describeViolations())
        .containsExactly(
            "FOREIGN_KEY (n, site) REFERENCES job [2] [2, 'a']", "CHECK low <= high [3] [2, 1]");
    assertThat(site.createViolations().countViolations()).isEqualTo(2);
    assertThat(site.createViolations().listViolations(1)).hasSize(1);
  }

  private List<String> describeViolations() {
    return site.createViolations().listViolations(100).stream()
        .map(
            found ->
                Text.format(
                    "%s %s %s %s", found.kind(), found.constraint(), found.key(), found.values()))
        .toList();
  }
}
