package io.syncline.jdbc;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class LargeValueTest {
  @Test
  void storesPhotosTwiceDuringSeal(@TempDir Path directory) throws Exception {
    checkPhotoStorage(directory, /* awaitsBackup= */ false);
  }

  @Test
  @Tag("full")
  void storesPhotosTwiceAfterOutboxBackup(@TempDir Path directory) throws Exception {
    checkPhotoStorage(directory, /* awaitsBackup= */ true);
  }

  private static void checkPhotoStorage(Path directory, boolean awaitsBackup) throws Exception {
    try (TestFleet fleet =
            new TestFleet(directory, "CREATE TABLE photo(id INTEGER PRIMARY KEY, image BLOB)");
        Syncline site = Syncline.open(fleet.joinDevice("a"));
        Connection connection = site.openConnection()) {
      String hasCommitPointSql =
          "SELECT 1 FROM _syncline_commit_point WHERE sequence = (SELECT max(sequence) FROM _syncline_outbox)";
      for (int index = 0; index < 4; index++) {
        TestFleet.executeSql(connection, "INSERT INTO photo(image) VALUES (randomblob(9000000))");
        while (TestFleet.queryColumn(connection, hasCommitPointSql).isEmpty()) {
          Thread.sleep(20);
        }
      }
      String hasBackupSql =
          "SELECT 1 FROM _syncline_outbox_backup WHERE sequence = (SELECT max(sequence) FROM _syncline_outbox)";
      while (awaitsBackup && TestFleet.queryColumn(connection, hasBackupSql).isEmpty()) {
        Thread.sleep(20);
      }

      site.syncOnce().get();

      String byteCount =
          TestFleet.queryColumn(
                  connection,
                  "SELECT page_count * page_size FROM pragma_page_count, pragma_page_size")
              .get(0);
      assertThat(Long.parseLong(byteCount)).isBetween(72_000_000L, 80_000_000L);
    }
  }
}
