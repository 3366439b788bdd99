package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.batch.Batch;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.collection.StaleSnapshotException;
import io.syncline.storage.merge.MergeStart;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Another connection changes the replica between a decision and the transaction that needs it. */
class OutdatedMergeTest {
  @TempDir Path directory;
  private ReplicaFixture fleet;
  private Replica device;
  private Path snapshotFile;
  private Batch first;
  private Batch second;

  @BeforeEach
  void createReplicas() {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration("CREATE TABLE job(id INTEGER PRIMARY KEY)");
    Replica depot = fleet.createReplica();
    device = fleet.createReplica();
    snapshotFile = directory.resolve("snapshot.db");
    depot.writeSnapshot(snapshotFile);
    first = fleet.commitBatch(depot, "INSERT INTO job VALUES (1)");
    second = fleet.commitBatch(depot, "INSERT INTO job VALUES (2)");
  }

  @AfterEach
  void closeReplicas() {
    fleet.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"SQL", "PAGE"})
  void mergesNothingThatWasSelectedBeforeARebuild(WriterMode mode) {
    device.setWriterMode(mode);
    MergeStart start = MergeStart.readState(device.getDatabase());
    try (Replica other = Replica.open(device.getDatabase().getFile(), fleet)) {
      other.setWriterMode(mode).rebuildFromSnapshot(snapshotFile, () -> {});
    }

    device.mergeBatches(List.of(first), start, Map.of(1L, 1L));

    assertEmptyAndResumable();
  }

  @ParameterizedTest
  @EnumSource(names = {"SQL", "PAGE"})
  void keepsTheVectorOfARestoredFile(WriterMode mode) throws SQLException {
    device.setWriterMode(mode);
    Path backupFile = directory.resolve("backup.db");
    DatabaseFiles.copyPages(device.getDatabase(), backupFile);
    device.mergeBatches(List.of(first), Map.of(1L, 1L));
    MergeStart start = MergeStart.readState(device.getDatabase());
    try (Connection connection =
            DriverManager.getConnection("jdbc:sqlite:" + device.getDatabase().getFile());
        Statement statement = connection.createStatement()) {
      statement.executeUpdate("restore from '" + backupFile + "'");
    }

    device.mergeBatches(List.of(second), start, Map.of(1L, 2L));

    assertEmptyAndResumable();
  }

  @ParameterizedTest
  @EnumSource(names = {"SQL", "PAGE"})
  void cancelsAReplacementThatRemovesAnEntry(WriterMode mode) {
    device.setWriterMode(mode).mergeBatches(List.of(first), Map.of(1L, 1L));

    assertThatThrownBy(
            () ->
                device.rebuildFromSnapshot(
                    snapshotFile,
                    () -> {},
                    removed -> {
                      throw new StaleSnapshotException(removed);
                    },
                    () -> {}))
        .hasMessageContaining("1 log entries");
    assertThat(queryRows(device, "SELECT id FROM job")).containsExactly("1");
  }

  private void assertEmptyAndResumable() {
    assertThat(device.getAppliedVector()).isEmpty();
    assertThat(queryRows(device, "SELECT id FROM job")).isEmpty();
    device.mergeBatches(List.of(first, second), Map.of(1L, 2L));
    assertThat(queryRows(device, "SELECT id FROM job")).containsExactly("1", "2");
  }
}
