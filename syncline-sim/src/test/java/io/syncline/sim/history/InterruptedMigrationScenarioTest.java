package io.syncline.sim.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.sqlite.ProgressHandler;

/** A copy of the database and its WAL taken during a statement is what {@code kill -9} leaves. */
@Tag("full")
class InterruptedMigrationScenarioTest extends ScenarioTestBase {
  private static final int INSTRUCTIONS_PER_IMAGE = 200;
  private static final List<String> COLUMNS_BY_VERSION =
      List.of("'code,status,telex'", "'code,status,email'", "'code,phase,email'");

  private final List<Path> crashImages = new ArrayList<>();

  @Test
  void opensOnOneWholeVersionAndFinishesAfterCrashAtAnyPoint() throws SQLException {
    startFleet(
        "CREATE TABLE ticket(code TEXT PRIMARY KEY NOT NULL, status TEXT, telex TEXT);"
            + formatSeries(300)
            + "INSERT INTO ticket SELECT value, 'queued', zeroblob(50) FROM series");
    executeSql(second, "INSERT INTO ticket(code, status) VALUES ('before', 'unsent')");
    applyMigration(
        first, "ALTER TABLE ticket DROP COLUMN telex; ALTER TABLE ticket ADD COLUMN email TEXT");
    applyMigration(first, "ALTER TABLE ticket RENAME status TO phase");

    collectCrashImages();

    Set<Integer> versions = new TreeSet<>();
    for (Path image : crashImages) {
      second = replaceSite(second, image);
      int version = second.getReplica().getSchema().getVersion();
      versions.add(version);
      assertThat(queryRows(second, "SELECT group_concat(name) FROM pragma_table_info('ticket')"))
          .containsExactly(COLUMNS_BY_VERSION.get(version - 1));
      executeSql(second, "INSERT INTO ticket(code) VALUES ('after')");
      second.getReplica().getSchema().applyPendingMigrations();
      assertThat(second.getReplica().getSchema().getVersion()).isEqualTo(3);
      assertThat(second.getReplica().getOutbox().getEditCount()).isEqualTo(2);
    }
    assertThat(crashImages).hasSizeGreaterThan(20);
    assertThat(versions).contains(1, 3);
    assertConvergedRows(
        "SELECT code, phase FROM ticket WHERE code >= 'a'", "'after', NULL", "'before', 'unsent'");
  }

  private void collectCrashImages() throws SQLException {
    first
        .getReplica()
        .getSchema()
        .getMigrations()
        .forEach(second.getReplica().getSchema()::addMigration);
    // A small cache makes uncommitted pages reach the WAL.
    second.getReplica().getDatabase().executeScript("PRAGMA cache_size = 2");
    ProgressHandler.setHandler(
        second.getReplica().getDatabase().getConnection(),
        INSTRUCTIONS_PER_IMAGE,
        new ProgressHandler() {
          @Override
          protected int progress() {
            copyCrashImage();
            return 0;
          }
        });
    second.getReplica().getSchema().applyPendingMigrations();
    ProgressHandler.clearHandler(second.getReplica().getDatabase().getConnection());
    copyCrashImage();
  }

  private void copyCrashImage() {
    Path image = directory.resolve("image" + crashImages.size() + ".db");
    Directories.copyFile(second.getFile(), image);
    Directories.copyFile(Path.of(second.getFile() + "-wal"), Path.of(image + "-wal"));
    crashImages.add(image);
  }
}
