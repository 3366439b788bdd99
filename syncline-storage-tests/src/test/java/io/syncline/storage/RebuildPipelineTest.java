package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.syncline.core.batch.Batch;
import io.syncline.core.codec.Hash;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.CommitObserver;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.collection.StaleSnapshotException;
import io.syncline.storage.log.Entry;
import io.syncline.storage.log.Range;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.merge.StorageExecutors;
import io.syncline.storage.merge.WriterMode;
import io.syncline.storage.rebuild.LogReplay;
import io.syncline.storage.rebuild.RebuildPipeline;
import io.syncline.storage.rebuild.RebuildPipeline.Scope;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * In generated histories, each commit of a rebuild leaves either the whole old or the whole new
 * state.
 */
class RebuildPipelineTest {
  private static final String ROWS_SQL = "SELECT * FROM job ORDER BY id";
  private static final long STREAM_ID = 1;

  @TempDir Path directory;
  private ReplicaFixture fleet;
  private Replica depot;
  private Replica author;
  private Replica device;
  private final ObservingClock clock = new ObservingClock();
  private long endOffset;
  private Hash endHash = Hash.ZERO;

  private static final class CrashException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private final class ObservingClock implements Clock, CommitObserver {
    Runnable commitListener = () -> {};

    @Override
    public long getEpochMillis() {
      return fleet.getEpochMillis();
    }

    @Override
    public long getMonotonicNanos() {
      return 0;
    }

    @Override
    public void onCommit(Path file, boolean isDurable) {
      commitListener.run();
    }
  }

  @BeforeEach
  void createReplicas() {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration("CREATE TABLE job(id INTEGER PRIMARY KEY, state TEXT)");
    depot = fleet.createReplica();
    fleet.commitBatch(depot, "INSERT INTO job VALUES (0, 'new'), (1, 'new')");
    author = fleet.joinFrom(depot);
    device = Replica.open(fleet.joinFrom(depot).getDatabase().getFile(), clock);
  }

  @AfterEach
  void closeReplicas() {
    clock.commitListener = () -> {};
    device.close();
    fleet.close();
  }

  @ParameterizedTest
  @CsvSource({
    "1, SQL, ALL_TRANSACTIONS",
    "2, PAGE, ALL_TRANSACTIONS",
    "3, PAGE, CONFIRMED_TRANSACTIONS",
    "4, SQL, CONFIRMED_TRANSACTIONS"
  })
  void showsOldOrNewStateAfterACrashAtEachCommit(int seed, WriterMode mode, Scope scope) {
    device.setWriterMode(mode).setExecutors(StorageExecutors.DIRECT);
    generateHistory(new Random(seed), /* migrates= */ seed % 2 == 0);
    if (scope == Scope.CONFIRMED_TRANSACTIONS) {
      device.mergeBatches(
          List.of(
              fleet.commitBatch(
                  fleet.joinFrom(author), "REPLACE INTO job VALUES (0, 'forged'), (99, 'forged')")),
          Map.of(STREAM_ID + 1, 1L));
    }
    List<String> oldRows = queryRows(device, ROWS_SQL);
    List<String> newRows = queryRows(author, ROWS_SQL);
    int crashCount = 0;
    try (Replica reader = Replica.open(device.getDatabase().getFile(), fleet)) {
      while (!tryRebuild(
          scope,
          crashCount + 1,
          () -> assertThat(queryRows(reader, ROWS_SQL)).isIn(oldRows, newRows))) {
        crashCount++;
      }
    }

    assertThat(crashCount).isGreaterThan(3);
    assertThat(device.computeDigest()).isEqualTo(author.computeDigest());
    assertThat(device.getAppliedVector()).isEqualTo(Map.of(STREAM_ID, endOffset));
    assertThat(device.getStatus().pendingEditCount()).isPositive();
  }

  /** Another process seals a batch while the pipeline replays the log. */
  @ParameterizedTest
  @CsvSource({
    "SQL, ALL_TRANSACTIONS",
    "PAGE, ALL_TRANSACTIONS",
    "SQL, CONFIRMED_TRANSACTIONS",
    "PAGE, CONFIRMED_TRANSACTIONS"
  })
  void keepsBatchesSealedDuringStaging(WriterMode mode, Scope scope) {
    device.setWriterMode(mode).setExecutors(StorageExecutors.DIRECT);
    generateHistory(new Random(7), /* migrates= */ false);
    try (Replica watcher = Replica.open(device.getDatabase().getFile(), fleet)) {
      rebuildDevice(
          scope,
          () -> {
            ReplicaFixture.mergeBatches(
                author, fleet.commitBatch(watcher, "REPLACE INTO job VALUES (60, 'concurrent')"));
            return openLog();
          });
    }

    assertThat(queryRows(device, "SELECT id FROM job WHERE state = 'concurrent'")).hasSize(1);
    assertThat(device.computeDigest()).isEqualTo(author.computeDigest());
  }

  @Test
  void firesNoLocalTriggerForRowsThatStay() {
    generateHistory(new Random(5), /* migrates= */ false);
    fleet.executeSql(
        device,
        "CREATE TABLE local_deleted(id); CREATE TRIGGER local_delete AFTER DELETE ON job BEGIN INSERT INTO local_deleted VALUES (old.id); END");

    rebuildDevice(Scope.ALL_TRANSACTIONS);

    assertThat(queryRows(device, "SELECT id FROM local_deleted")).isEmpty();
  }

  @Test
  void keepsOldStateIfTheLogLacksAVisibleTransaction() {
    generateHistory(new Random(6), /* migrates= */ false);
    DatabaseFiles.deleteDatabase(directory.resolve("log.db"));

    assertThatThrownBy(() -> rebuildDevice(Scope.ALL_TRANSACTIONS))
        .isInstanceOf(StaleSnapshotException.class);
    assertThat(device.computeDigest()).isEqualTo(author.computeDigest());
  }

  /** The depot gets a prefix of the log, and the author every transaction. */
  private void generateHistory(Random random, boolean migrates) {
    int depotBatchCount = random.nextInt(8);
    for (int index = 0; index < 16; index++) {
      if (migrates && index == 10) {
        fleet.publishMigration("UPDATE job SET state = upper(state)");
        List.of(author, device).forEach(fleet::applyMigrations);
      }
      Batch batch =
          fleet.commitBatch(
              random.nextInt(3) == 0 ? device : author,
              Text.format(
                  "DELETE FROM job WHERE id = %d; UPDATE job SET state = 'u%d' WHERE id %% 3 = %d; REPLACE INTO job VALUES (%d, 'i%2$d')",
                  random.nextInt(8), index, random.nextInt(3), random.nextInt(8)));
      appendToLog(batch);
      for (Replica replica :
          index < depotBatchCount ? List.of(author, device, depot) : List.of(author, device)) {
        replica.mergeBatches(List.of(batch), Map.of(STREAM_ID, endOffset));
      }
    }
    ReplicaFixture.mergeBatches(
        author,
        fleet.commitBatch(
            device,
            "UPDATE job SET state = 'unsent' WHERE id % 2; INSERT INTO job VALUES (50, 'unsent')"));
  }

  private void appendToLog(Batch batch) {
    Range range =
        Range.create(
            STREAM_ID,
            endOffset++,
            endHash,
            List.of(Entry.ofWholeBatch(batch.getEncoded().readAll())),
            ByteString.copyFrom(new byte[64]));
    endHash = range.endHash();
    try (StreamLog log = openLog()) {
      log.appendRange(range);
    }
  }

  /** Returns false if the rebuild reached {@code maxCommitCount} commits, to any file. */
  private boolean tryRebuild(Scope scope, int maxCommitCount, Runnable stateCheck) {
    int[] commitCount = {0};
    clock.commitListener =
        () -> {
          stateCheck.run();
          if (++commitCount[0] == maxCommitCount) {
            throw new CrashException();
          }
        };
    try {
      rebuildDevice(scope);
      return true;
    } catch (CrashException expected) {
      return false;
    } finally {
      clock.commitListener = () -> {};
      stateCheck.run();
    }
  }

  private void rebuildDevice(Scope scope) {
    rebuildDevice(scope, this::openLog);
  }

  private void rebuildDevice(Scope scope, Supplier<StreamLog> logOpener) {
    Path snapshotFile = directory.resolve("snapshot.db");
    DatabaseFiles.deleteDatabase(snapshotFile);
    depot.writeSnapshot(snapshotFile);
    new RebuildPipeline(
            device,
            new LogReplay(logOpener, depotId -> false),
            staged -> device.getSchema().getMigrations().forEach(staged.getSchema()::addMigration),
            scope)
        .rebuildReplica(snapshotFile, () -> {});
  }

  private StreamLog openLog() {
    return StreamLog.open(directory.resolve("log.db"), fleet);
  }
}
