package io.syncline.storage.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes through the SQLite builds of other programs. A missing program skips its test. */
class ExternalClientTest extends CapturedSiteTestBase {
  private static final String WRITES =
      """
      PRAGMA trusted_schema = OFF;
      INSERT INTO meter(serial, photo) VALUES('s1', x'0102'), ('s2', 0.1 + 0.2), ('s3', 0.0);
      INSERT OR REPLACE INTO meter(serial, photo) VALUES('S1', x'0304');
      INSERT OR IGNORE INTO meter(serial) VALUES('S2');
      UPDATE meter SET photo = -0.0 WHERE serial = 's3';
      INSERT INTO tag VALUES('a', 1) ON CONFLICT DO UPDATE SET n = n + 1;
      INSERT INTO tag VALUES('A', 1) ON CONFLICT DO UPDATE SET n = n + 1;
      UPDATE tag SET name = 'b';
      VACUUM;
      DELETE FROM meter WHERE serial = 's2';
      """;

  @BeforeEach
  void createTables() {
    createSite(
        """
        CREATE TABLE meter(id INTEGER PRIMARY KEY, serial TEXT, photo);
        CREATE UNIQUE INDEX meter_serial ON meter(lower(serial));
        CREATE TABLE tag(name TEXT COLLATE NOCASE NOT NULL PRIMARY KEY, n INT);
        CREATE TABLE part(code TEXT NOT NULL PRIMARY KEY, n INT);
        CREATE TABLE bin(code NOT NULL PRIMARY KEY, n INT);
        CREATE TABLE line(id INT NOT NULL PRIMARY KEY,
          part INT REFERENCES part ON DELETE CASCADE ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED,
          tag REAL REFERENCES tag DEFERRABLE INITIALLY DEFERRED, bin NUMERIC REFERENCES bin);
        CREATE INDEX line_part ON line(part);
        CREATE INDEX line_tag ON line(tag);
        CREATE INDEX line_bin ON line(bin);
        CREATE TABLE old(id INTEGER PRIMARY KEY, serial TEXT UNIQUE, n INT);
        CREATE TABLE badge(id INTEGER PRIMARY KEY, serial TEXT UNIQUE CHECK (serial > ''), n INT CHECK (n > 0))""");
  }

  @Test
  void capturesWritesOfSqliteShell() throws Exception {
    assertThat(runProgram("sqlite3", getFileName(), WRITES + "PRAGMA integrity_check"))
        .isEqualTo("ok");
    assertWritesCaptured();
  }

  @Test
  void capturesWritesOfPythonAndRefusesIncrementalBlobWrite() throws Exception {
    String program =
        """
        import sqlite3, sys
        connection = sqlite3.connect(sys.argv[1])
        connection.executescript(sys.argv[2])
        (key,) = connection.execute("SELECT id FROM meter WHERE serial = 'S1'").fetchone()
        try:
            connection.blobopen('meter', 'photo', key).write(b'x')
        except (sqlite3.OperationalError, AttributeError):  # Python before 3.11 has no blobopen.
            print('refused')
        """;
    assertThat(runProgram("python3", "-c", program, getFileName(), WRITES)).isEqualTo("refused");
    assertWritesCaptured();
  }

  @ParameterizedTest
  @ValueSource(strings = {"1002", "007", "1.50", " 1e3", "123456789012345678901234"})
  void capturesTextKeysThatForeignKeyScansConvert(String key) throws Exception {
    String writes =
        """
        INSERT INTO TABLE VALUES('KEY', 1); DELETE FROM TABLE; INSERT INTO TABLE VALUES('KEY', 2);
        UPDATE TABLE SET COLUMN = '08'; UPDATE TABLE SET COLUMN = 'KEY'; UPDATE TABLE SET COLUMN = COLUMN, n = 3;
        """
            .replace("KEY", key);
    runProgram(
        "sqlite3",
        getFileName(),
        "PRAGMA foreign_keys = ON;"
            + writes.replace("TABLE", "part").replace("COLUMN", "code")
            + writes.replace("TABLE", "bin").replace("COLUMN", "code")
            + writes.replace("TABLE", "tag").replace("COLUMN", "name")
            + "BEGIN; INSERT INTO line VALUES(1, 9, NULL, NULL); INSERT INTO tag VALUES('09', 1); INSERT INTO part VALUES('9', 1); COMMIT");
    site.assertEditsReproduceTables();
  }

  @ParameterizedTest
  @CsvSource({"old, ON", "old, OFF", "badge, ON", "badge, OFF"})
  void refusedDuplicateChangesNothingWhateverTheTriggersDo(String table, String foreignKeys)
      throws Exception {
    String program =
        """
        import itertools, sqlite3, sys
        file, table, foreign_keys = sys.argv[1:]
        connection = sqlite3.connect(file, isolation_level=None)
        connection.executescript(f"PRAGMA foreign_keys = {foreign_keys}; PRAGMA synchronous = OFF; PRAGMA trusted_schema = OFF;"
            f"INSERT INTO {table} VALUES(1, 'a', 1), (2, 'b', 1); REPLACE INTO {table} VALUES(3, 'b', 1);"
            "CREATE TABLE local_once(id UNIQUE); INSERT INTO local_once VALUES(1)")
        for temp, timing, event, body, sql in itertools.product(
                ['', 'TEMP'], ['BEFORE', 'AFTER'], ['INSERT', 'UPDATE'],
                ["SELECT RAISE(FAIL, 'large')", 'SELECT RAISE(IGNORE)', 'INSERT OR FAIL INTO local_once VALUES(1)'],
                [f"INSERT INTO {table} VALUES(4, 'a', 1)", f"UPDATE {table} SET serial = 'a' WHERE id = 3"]):
            connection.execute(f'CREATE {temp} TRIGGER local_check {timing} {event} ON {table} WHEN max(NEW.n, NEW.id) > 9 BEGIN {body}; END')
            try:
                connection.execute(sql)
                print('accepted')
            except sqlite3.IntegrityError as error:
                assert temp or str(error).endswith(f'UNIQUE constraint failed: {table}.serial'), error
            print(connection.execute(f'SELECT * FROM {table}').fetchall())
            connection.execute('DROP TRIGGER local_check')
        """;
    assertThat(runProgram("python3", "-c", program, getFileName(), table, foreignKeys).lines())
        .hasSize(48)
        .containsOnly("[(1, 'a', 1), (3, 'b', 1)]");
    site.assertEditsReproduceTables();
  }

  private void assertWritesCaptured() {
    assertThat(site.outbox.getEditCount()).isEqualTo(11);
    assertThat(site.dumpRows("SELECT serial FROM meter ORDER BY id"))
        .containsExactly("['s3']", "['S1']");
    assertThat(site.database.queryList("SELECT id FROM meter", row -> row.getLong(0)))
        .allMatch(key -> KeyLayout.isKeyOfSite(key, CapturedSite.SITE_ID));
    site.assertEditsReproduceTables();
  }

  private String getFileName() {
    return site.database.getFile().toString();
  }

  private static String runProgram(String... command) throws IOException, InterruptedException {
    Process process;
    try {
      process = new ProcessBuilder(command).redirectErrorStream(true).start();
    } catch (IOException e) {
      return abort(command[0] + " is not installed");
    }
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output.strip();
  }
}
