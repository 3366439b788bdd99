package io.syncline.storage.capture;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.outbox.UnsealedEdit;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CaptureTest extends CapturedSiteTestBase {
  private static final String JOB =
      "CREATE TABLE job(id TEXT PRIMARY KEY NOT NULL, state TEXT, n);";

  @Test
  void capturesOneEditPerChangedRow() {
    createSite(JOB);
    site.execute(
        """
        INSERT INTO job VALUES('j1', 'new', 1);
        UPDATE job SET state = 'open', n = 2;
        UPDATE job SET state = 'open', n = 3;
        UPDATE job SET state = state;
        DELETE FROM job""");
    assertThat(site.outbox.getEditCount()).isEqualTo(4);
    assertThat(site.describeEdits())
        .containsExactly(
            "INSERT job['j1'] state='new' n=1",
            "UPDATE job['j1'] state='open' n=2",
            "UPDATE job['j1'] n=3",
            "DELETE job['j1']");
  }

  @Test
  void capturesExactTypesAndBytes() {
    createSite("CREATE TABLE v(id INTEGER PRIMARY KEY, x, r REAL, n NUMERIC, t TEXT)");
    for (String value :
        List.of(
            "9e999",
            "-9e999",
            "9223372036854775807",
            "-9223372036854775808",
            "0.1 + 0.2",
            "x''",
            "''",
            "NULL",
            "'007'",
            "5",
            "2.0",
            "CAST(x'61ff0062' AS TEXT)",
            "zeroblob(3)")) {
      site.execute(Text.format("INSERT INTO v VALUES(NULL, %1$s, %1$s, %1$s, %1$s)", value));
      site.execute(
          Text.format(
              "UPDATE v SET x = %1$s, r = %1$s, n = %1$s, t = %1$s WHERE id = (SELECT min(id) FROM v)",
              value));
      site.assertEditsReproduceTables();
    }
  }

  @Test
  void capturesChangesThatCompareEqual() {
    createSite("CREATE TABLE v(id INTEGER PRIMARY KEY, x, t TEXT COLLATE NOCASE)");
    site.execute(
        """
        INSERT INTO v VALUES(1, 1, 'a'); UPDATE v SET x = 1.0; UPDATE v SET t = 'A';
        UPDATE v SET x = 0.0; UPDATE v SET x = 0.0; UPDATE v SET x = -0.0; UPDATE v SET x = 0""");
    assertThat(site.describeEdits().subList(1, 6))
        .containsExactly(
            "UPDATE v[1] x=1.0",
            "UPDATE v[1] t='A'",
            "UPDATE v[1] x=0.0",
            "UPDATE v[1] x=-0.0",
            "UPDATE v[1] x=0");
  }

  @Test
  void capturesSignChangeOfZeroKey() {
    createSite("CREATE TABLE v(id NOT NULL PRIMARY KEY)");
    site.execute("INSERT INTO v VALUES(0.0); UPDATE v SET id = 0.0");
    assertThat(site.describeEdits()).hasSize(1);
    site.execute("UPDATE v SET id = -0.0");
    assertThat(site.describeEdits()).endsWith("INSERT v[0] id=-0.0");
  }

  @Test
  void capturesEveryKeyKind() {
    createSite(
        """
        CREATE TABLE stock(van TEXT NOT NULL, part TEXT NOT NULL, n INT, PRIMARY KEY(part, van));
        CREATE TABLE photo(id BLOB PRIMARY KEY NOT NULL) WITHOUT ROWID;
        CREATE TABLE tag(name TEXT, n INT, PRIMARY KEY(name COLLATE NOCASE)) STRICT;
        CREATE TABLE "odd "" name"("a b" REAL PRIMARY KEY, "c'd", g AS ("c'd" + 1))""");
    site.execute(
        """
        INSERT INTO stock VALUES('a|b', 'c', 1), ('a', 'b|c', 2); UPDATE stock SET van = van || n;
        INSERT INTO photo VALUES(x''), (x'00'), ('A'), (1); UPDATE photo SET id = 1.0 WHERE id = 1;
        INSERT INTO tag VALUES('a', 1), ('b', 2); REPLACE INTO tag VALUES('A', 3);
        UPDATE tag SET name = 'B' WHERE name = 'b';
        INSERT INTO "odd "" name" VALUES(1.5, 2), (2, 3); UPDATE "odd "" name" SET "c'd" = 9""");
    site.assertEditsReproduceTables();
  }

  @Test
  void capturesKeyChangeAsDeleteAndInsert() {
    createSite("CREATE TABLE asset(id INTEGER PRIMARY KEY, model TEXT)");
    site.execute("INSERT INTO asset VALUES(1, 'pump'); UPDATE asset SET rowid = 5, model = 'fan'");
    assertThat(site.describeEdits())
        .containsExactly(
            "INSERT asset[1] model='pump'", "DELETE asset[1]", "INSERT asset[5] model='fan'");
  }

  @Test
  void capturesTableOfThousandColumns() {
    createSite(
        Text.format("CREATE TABLE wide(id INTEGER PRIMARY KEY, %s)", listColumns("c%d", 999)));
    site.execute("INSERT INTO wide(c1, c999) VALUES(1, 2); UPDATE wide SET c500 = 'x'");
    assertThat(site.describeEdits().get(1)).endsWith("] c500='x'");
    site.execute("UPDATE wide SET " + listColumns("c%1$d = %1$d", 999));
    site.execute("INSERT OR IGNORE INTO wide SELECT * FROM wide; UPDATE wide SET id = 7");
    assertThat(site.outbox.getEditCount()).isEqualTo(5);
    site.assertEditsReproduceTables();
  }

  @Test
  void capturesKeyWiderThanOneOutboxRow() {
    createSite(Text.format("CREATE TABLE k(%1$s, v, PRIMARY KEY(%1$s))", listColumns("c%d", 20)));
    site.execute(Text.format("INSERT INTO k VALUES(%s, 0)", listColumns("%d", 20)));
    site.execute("UPDATE k SET v = 1; UPDATE k SET v = 1");
    assertThat(site.outbox.getEditCount()).isEqualTo(2);
    site.assertEditsReproduceTables();
  }

  @Test
  void capturesNothingForIgnoredOrRolledBackWrites() {
    createSite("CREATE TABLE job(id TEXT PRIMARY KEY NOT NULL, n INT CHECK (n < 9))");
    site.execute(
        """
        INSERT INTO job VALUES('j1', 1);
        INSERT OR IGNORE INTO job VALUES('j1', 1), ('j1', 2), ('j2', 10), (NULL, 1);
        UPDATE OR IGNORE job SET n = 10;
        BEGIN; SAVEPOINT s; DELETE FROM job; ROLLBACK TO s;
        INSERT INTO job VALUES('j1', 2) ON CONFLICT DO UPDATE SET n = excluded.n; COMMIT""");
    assertThat(site.describeEdits())
        .containsExactly("INSERT job['j1'] n=1", "UPDATE job['j1'] n=2");
  }

  @Test
  void capturesDefaultThatReplacesNull() {
    createSite("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT NOT NULL DEFAULT 'new')");
    site.execute(
        "REPLACE INTO job VALUES(1, NULL), (2, 'x'); UPDATE OR REPLACE job SET state = NULL");
    assertThat(site.describeEdits())
        .containsExactly(
            "INSERT job[1] state='new'", "INSERT job[2] state='x'", "UPDATE job[2] state='new'");
  }

  @Test
  void capturesRowsThatReplaceDeletesByHiddenRowid() {
    createSite(JOB);
    site.execute(
        """
        INSERT INTO job(rowid, id) VALUES(1, 'a'), (2, 'b'), (3, 'c');
        REPLACE INTO job(rowid, id) VALUES(1, 'd');
        UPDATE OR REPLACE job SET rowid = 2 WHERE id = 'c'""");
    assertThat(site.describeEdits()).contains("DELETE job['a']", "DELETE job['b']").hasSize(6);
  }

  @Test
  void capturesCascadesWithFinalValues() {
    createSite(
        """
        CREATE TABLE node(id INTEGER PRIMARY KEY,
          parent REFERENCES node ON UPDATE CASCADE ON DELETE CASCADE)""");
    site.execute(
        """
        PRAGMA foreign_keys = ON; INSERT INTO node VALUES(1, 1), (2, 1), (3, 2), (4, 3);
        UPDATE node SET id = 9 WHERE id = 1; DELETE FROM node WHERE id = 3""");
    site.assertEditsReproduceTables();
  }

  @Test
  void capturesEffectsOfApplicationTriggerAfterTheirCause() {
    createSite(
        JOB
            + "CREATE TRIGGER touch AFTER INSERT ON job BEGIN UPDATE job SET n = 7 WHERE id = NEW.id; END");
    site.execute("INSERT INTO job VALUES('j1', 'new', 0)");
    assertThat(site.describeEdits())
        .containsExactly("INSERT job['j1'] state='new' n=0", "UPDATE job['j1'] n=7");
  }

  @Test
  void repairsWritesWhoseAfterTriggersWereSkipped() {
    createSite(JOB);
    site.execute("INSERT INTO job VALUES('a', 's', 1), ('b', 's', 1), ('c', 's', 1)");
    for (String event : List.of("INSERT", "UPDATE", "DELETE")) {
      site.execute(
          Text.format(
              "CREATE TEMP TRIGGER skip_%1$s AFTER %1$s ON job BEGIN SELECT RAISE(IGNORE); END",
              event));
    }
    site.execute(
        """
        INSERT INTO job VALUES('d', 's', 1); UPDATE job SET n = 2 WHERE id = 'a';
        DELETE FROM job WHERE id = 'b'; REPLACE INTO job VALUES('c', 't', 1)""");
    assertThat(site.describeEdits().subList(3, 7))
        .containsExactly(
            "INSERT job['d'] state='s' n=1",
            "UPDATE job['a'] n=2",
            "DELETE job['b']",
            "UPDATE job['c'] state='t'");
  }

  @Test
  void repairsOrderInvertedByTemporaryTrigger() {
    createSite(JOB);
    site.execute(
        """
        CREATE TEMP TRIGGER touch AFTER INSERT ON job BEGIN UPDATE job SET n = 7; END;
        INSERT INTO job VALUES('j1', 'new', 0)""");
    site.execute(Outbox.RECORD_COMMIT_POINT_SQL);
    site.assertEditsReproduceTables();
    assertThat(site.readEdits()).filteredOn(UnsealedEdit::isCommitPoint).hasSize(1);
  }

  @Test
  void refusesNullKey() {
    createSite("CREATE TABLE job(id TEXT PRIMARY KEY)");
    assertRefused("INSERT INTO job VALUES(NULL)", "NOT NULL constraint failed: job.id");
    site.execute("INSERT INTO job VALUES('j1')");
    assertRefused("UPDATE job SET id = NULL", "NOT NULL constraint failed: job.id");
  }

  @Test
  void refusesRealKeyThatPeersWouldStoreAsInteger() {
    createSite("CREATE TABLE t(k INT PRIMARY KEY NOT NULL)");
    assertRefused("INSERT INTO t VALUES(-9223372036854775808.0)", "real -2^63");
    site.execute("INSERT INTO t VALUES(-9223372036854775808)");
    assertRefused("UPDATE t SET k = -9223372036854775808.0", "real -2^63");
  }

  @Test
  void refusesOversizedEdit() {
    createSite(JOB);
    String half = Text.format("zeroblob(%d)", Capture.MAX_EDIT_BYTES / 2 + 1);
    assertRefused(Text.format("INSERT INTO job VALUES('j1', %1$s, %1$s)", half), "32 MiB");
    site.execute("INSERT INTO job(id) VALUES('j1')");
    assertRefused(Text.format("UPDATE job SET state = %1$s, n = %1$s", half), "32 MiB");
    assertThat(site.outbox.getEditCount()).isOne();
  }

  @Test
  void countsKeyInSizeOfUpdate() {
    createSite(JOB);
    int keyBytes = 100 << 10;
    int maxValueBytes = Capture.MAX_EDIT_BYTES - 2 * keyBytes;
    site.execute(Text.format("INSERT INTO job(id) VALUES(zeroblob(%d))", keyBytes));
    assertRefused(Text.format("UPDATE job SET n = zeroblob(%d)", maxValueBytes + 1), "32 MiB");
    site.execute(Text.format("UPDATE job SET n = zeroblob(%d)", maxValueBytes));
    assertThat(site.outbox.getEditCount()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "WITHOUT ROWID"})
  void capturesUpdateWhoseNullKeyBecomesItsDefault(String option) {
    createSite(
        "CREATE TABLE stock(part TEXT NOT NULL, bin TEXT NOT NULL DEFAULT 'main', n INT NOT NULL DEFAULT 0, PRIMARY KEY(part, bin)) "
            + option);
    site.execute("INSERT INTO stock VALUES('pump', 'main', 1), ('fan', 'van', 1)");
    site.assertEditsReproduceTables();
    site.execute("UPDATE OR IGNORE stock SET bin = NULL, n = 5");
    assertThat(site.describeEdits()).hasSize(2);
    for (String value : List.of("9", "NULL")) {
      site.execute("UPDATE OR REPLACE stock SET bin = NULL, n = " + value);
      site.assertEditsReproduceTables();
    }
  }

  @Test
  void capturesReplacementOfHiddenRowidMinusOne() {
    createSite(JOB);
    site.execute("INSERT INTO job(rowid, id) VALUES(-1, 'a'); INSERT INTO job(id) VALUES('b')");
    assertThat(site.describeEdits()).hasSize(2);
    site.execute("REPLACE INTO job(rowid, id) VALUES(-1, 'c')");
    assertThat(site.describeEdits()).contains("DELETE job['a']").hasSize(4);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "WITHOUT ROWID"})
  void capturesWriteWhoseBeforeTriggerChangedTheRow(String option) {
    createSite("CREATE TABLE t(id TEXT COLLATE NOCASE PRIMARY KEY NOT NULL, x, y) " + option);
    for (String assignment : List.of("x = 5", "x = -0.0", "id = 'A'", "id = 'b'")) {
      for (String sql :
          List.of(
              "UPDATE t SET y = 2",
              "UPDATE t SET id = 'a', x = 0.0, y = 2",
              "UPDATE t SET id = 'c'",
              "DELETE FROM t")) {
        site.execute("DELETE FROM t; INSERT INTO t VALUES('a', 0.0, 1)");
        site.assertEditsReproduceTables();
        site.execute(
            Text.format(
                "CREATE TEMP TRIGGER change BEFORE %s ON t BEGIN UPDATE t SET %s; END; %s; DROP TRIGGER change",
                sql.substring(0, 6), assignment, sql));
        site.assertEditsReproduceTables();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"INSERT INTO job(id) VALUES('b')", "UPDATE job SET n = 2", "DELETE FROM job"})
  void countsWriteWhoseAfterTriggersWereSkipped(String sql) {
    createSite(JOB);
    site.executeAsMerge("INSERT INTO job VALUES('a', 's', 1)");
    site.execute("INSERT OR IGNORE INTO job(id) VALUES('a'); UPDATE job SET n = n");
    assertPendingEditCount(0);
    site.execute(
        Text.format(
            "CREATE TEMP TRIGGER skip AFTER %s ON job BEGIN SELECT RAISE(IGNORE); END; %s",
            sql.substring(0, 6), sql));
    assertPendingEditCount(1);
    assertThat(site.readEdits()).hasSize(1);
    assertPendingEditCount(1);
  }

  private void assertPendingEditCount(long expectedCount) {
    assertThat(site.outbox.countPendingEdits(site.getCatalog())).isEqualTo(expectedCount);
    assertThat(site.database.queryLong(Outbox.ESTIMATE_EDIT_COUNT_SQL)).isEqualTo(expectedCount);
  }

  private static String listColumns(String format, int count) {
    return IntStream.rangeClosed(1, count)
        .mapToObj(index -> Text.format(format, index))
        .collect(Collectors.joining(","));
  }
}
