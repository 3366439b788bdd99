package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.Chunk;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.storage.feed.ChangeTracker;
import io.syncline.storage.integrity.RowRepair;
import io.syncline.storage.integrity.RowVersion;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What every path through the apply pipeline decodes, and reports to its listener. */
class ApplyPipelineTest {
  @TempDir Path directory;
  private ReplicaFixture fleet;
  private Replica author;
  private Replica reader;

  @BeforeEach
  void createFleet() {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT)");
    author = fleet.createReplica();
    fleet.commitBatch(author, "INSERT INTO job VALUES (1, 'new'), (2, 'new')");
    reader = fleet.joinFrom(author);
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @CsvSource({"SQL, false", "SQL, true", "PAGE, false", "PAGE, true"})
  void decodesEachBatchOnce(WriterMode mode, boolean isReplay) {
    reader.setWriterMode(mode);
    Replica updater = fleet.joinFrom(author);
    fleet.publishMigration("ALTER TABLE job ADD note TEXT");
    (isReplay ? List.of(author, updater) : List.of(author, updater, reader))
        .forEach(fleet::applyMigrations);
    Batch insert = fleet.commitBatch(author, "INSERT INTO job VALUES (3, 'new', '')");
    mergeBatches(updater, insert);
    Batch delete = fleet.commitBatch(author, "DELETE FROM job WHERE id = 2");
    Batch update = fleet.commitBatch(updater, "UPDATE job SET note = 'urgent'");
    long previousCount = Chunk.getDecodeCount();

    mergeBatches(reader, update, delete, insert);
    fleet.applyMigrations(reader);
    reader.replayBatches();

    assertThat(Chunk.getDecodeCount() - previousCount).isEqualTo(3);
    assertThat(queryRows(reader, "SELECT id FROM job WHERE note = 'urgent'"))
        .containsExactly("1", "3");
  }

  @Test
  void reportsRowThatASealChanges() {
    long errorMillis = 2 * 3_600_000;
    fleet.advanceClock(errorMillis + 10_000);
    fleet.executeSql(reader, "UPDATE job SET state = 'fast' WHERE id = 1");
    fleet.advanceClock(60_000 - errorMillis);
    Batch remote = fleet.commitBatch(author, "UPDATE job SET state = 'remote' WHERE id = 1");
    fleet.advanceClock(errorMillis);
    mergeBatches(reader, remote);
    assertThat(queryRows(reader, "SELECT state FROM job")).startsWith("'fast'");
    reader.getOutbox().recordClockRefusal(errorMillis, true);
    fleet.advanceClock(60_000 - errorMillis);
    reader.getOutbox().recordClockAccepted(0);
    List<List<Value>> keys = recordChangedKeys();

    reader.sealEdits();

    assertThat(queryRows(reader, "SELECT state FROM job")).startsWith("'remote'");
    assertThat(keys).containsExactly(List.of(Value.ofInteger(1)));
  }

  @Test
  void reportsRowThatARepairRestores() {
    Table table = reader.getSchema().getCatalog().findLiveTable("job").orElseThrow();
    List<Value> key = List.of(Value.ofInteger(3));
    fleet.commitBatch(author, "INSERT INTO job VALUES (3, 'lost')");
    List<List<Value>> keys = recordChangedKeys();

    reader.applyRepairs(
        List.of(
            new RowRepair(
                RowRepair.Action.RESTORE,
                RowVersion.readVersion(reader.getDatabase(), table, RowKey.of(table, key)),
                RowVersion.readVersion(author.getDatabase(), table, RowKey.of(table, key)),
                "depot")));

    assertThat(queryRows(reader, "SELECT state FROM job")).endsWith("'lost'");
    assertThat(keys).containsExactly(key);
  }

  private List<List<Value>> recordChangedKeys() {
    List<List<Value>> keys = new ArrayList<>();
    ChangeTracker tracker =
        new ChangeTracker(changes -> changes.findKeys("job").ifPresent(keys::addAll));
    tracker.startTracking(reader.getSchema().getSiteContext());
    reader.getChangeReporter().setTracker(tracker);
    return keys;
  }
}
