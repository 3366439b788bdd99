package io.syncline.storage.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
        CREATE TABLE tag(name TEXT COLLATE NOCASE NOT NULL PRIMARY KEY, n INT)""");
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
