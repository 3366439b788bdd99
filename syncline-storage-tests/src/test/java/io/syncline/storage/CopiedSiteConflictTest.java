package io.syncline.storage;

import static io.syncline.storage.ReplicaFixture.mergeBatches;
import static io.syncline.storage.ReplicaFixture.queryRows;
import static io.syncline.storage.ReplicaFixture.sealBatch;

import io.syncline.core.batch.Batch;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.conflict.RestoredEdits;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.rebuild.LogReplay;
import io.syncline.storage.rebuild.RebuildPipeline;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A site's file is copied with an unsealed edit, and then each copy edits the row. For every such
 * history and delivery, a write that lost to the other copy is listed, and the shared edit is never
 * a certain conflict.
 */
class CopiedSiteConflictTest {
  private static final List<RowHistory> HISTORIES = listHistories();

  @TempDir Path directory;
  private ReplicaFixture fleet;
  private Replica depot;

  private enum Operation {
    NONE(""),
    UPDATE("UPDATE job SET note = '%2$s' WHERE id = %1$d;"),
    DELETE("DELETE FROM job WHERE id = %1$d;"),
    REPLACE("REPLACE INTO job VALUES (%1$d, '%2$s');"),
    REINSERT("DELETE FROM job WHERE id = %1$d; INSERT INTO job VALUES (%1$d, '%2$s');");

    final String sqlFormat;

    Operation(String sqlFormat) {
      this.sqlFormat = sqlFormat;
    }

    boolean leavesRow(boolean hadRow) {
      return this == NONE ? hadRow : this != DELETE;
    }

    static List<Operation> listApplicable(boolean hasRow) {
      return hasRow ? List.of(values()) : List.of(NONE, REPLACE);
    }
  }

  enum Delivery {
    BATCH,
    BATCH_BEFORE_SEAL,
    BATCH_AFTER_EXPIRY,
    SNAPSHOT,
    SNAPSHOT_BEFORE_SEAL,
    REBUILD,
    REBUILD_AFTER_PUSH
  }

  /** The operations on one row in timestamp order; {@code initial} is the depot's. */
  private record RowHistory(
      int rowId, Operation initial, Operation shared, Operation earlier, Operation later) {}

  @BeforeEach
  void createFleet() {
    fleet = new ReplicaFixture(directory);
    fleet.publishMigration("CREATE TABLE job(id INTEGER PRIMARY KEY, note TEXT)");
    depot = fleet.createReplica();
    executeOperations(depot, RowHistory::initial, "initial");
    depot.sealEdits();
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  static Stream<Arguments> listDeliveries() {
    return Stream.of(Delivery.values())
        .flatMap(
            delivery ->
                Stream.of(
                    Arguments.of(delivery, true, false),
                    Arguments.of(delivery, true, true),
                    Arguments.of(delivery, false, false)));
  }

  @ParameterizedTest
  @MethodSource("listDeliveries")
  void listsOnlyWritesThatTheOtherCopyHadNotSeen(
      Delivery delivery, boolean isReceiverEarlier, boolean isRestored) {
    Replica earlierCopy = fleet.joinFrom(depot);
    long sharedMillis = executeOperations(earlierCopy, RowHistory::shared, "shared");
    DatabaseFiles.copyPages(earlierCopy.getDatabase(), directory.resolve("copy.db"));
    try (Replica laterCopy = Replica.open(directory.resolve("copy.db"), fleet)) {
      long earlierMillis = executeOperations(earlierCopy, RowHistory::earlier, "earlier");
      if (isRestored) {
        new RestoredEdits(earlierCopy.getDatabase())
            .recordEdits(earlierCopy.getOutbox(), earlierMillis + 1);
      }
      executeOperations(laterCopy, RowHistory::later, "later");
      Replica receiver = isReceiverEarlier ? earlierCopy : laterCopy;

      deliverBatch(delivery, sealBatch(isReceiverEarlier ? laterCopy : earlierCopy), receiver);

      SoftAssertions softly = new SoftAssertions();
      for (RowHistory history : HISTORIES) {
        softly
            .assertThat(listKinds(receiver, history, sharedMillis))
            .as("shared edit of %s", history)
            .isSubsetOf(
                delivery.name().startsWith("BATCH") ? List.of() : List.of("'undetermined'"));
        if (isReceiverEarlier) {
          softly
              .assertThat(!listKinds(receiver, history, earlierMillis).isEmpty())
              .as("whether the earlier edit of %s is listed", history)
              .isEqualTo(hasLostWrite(history));
        }
      }
      softly.assertAll();
    }
  }

  private static boolean hasLostWrite(RowHistory history) {
    return history.earlier == Operation.DELETE
        ? history.later == Operation.REPLACE || history.later == Operation.REINSERT
        : history.earlier != Operation.NONE && history.later != Operation.NONE;
  }

  private void deliverBatch(Delivery delivery, Batch batch, Replica receiver) {
    mergeBatches(depot, batch);
    if (delivery == Delivery.REBUILD_AFTER_PUSH) {
      mergeBatches(depot, sealBatch(receiver));
    } else if (delivery != Delivery.BATCH_BEFORE_SEAL
        && delivery != Delivery.SNAPSHOT_BEFORE_SEAL) {
      receiver.sealEdits();
    }
    if (delivery == Delivery.BATCH_AFTER_EXPIRY) {
      receiver.getDatabase().execute("DELETE FROM _syncline_sealed");
    }
    Path snapshotFile = directory.resolve("snapshot.db");
    depot.writeSnapshot(snapshotFile);
    switch (delivery) {
      case BATCH, BATCH_BEFORE_SEAL, BATCH_AFTER_EXPIRY -> mergeBatches(receiver, batch);
      case SNAPSHOT, SNAPSHOT_BEFORE_SEAL -> receiver.mergeSnapshot(snapshotFile);
      case REBUILD, REBUILD_AFTER_PUSH ->
          new RebuildPipeline(
                  receiver,
                  new LogReplay(
                      () -> StreamLog.open(directory.resolve("log.db"), fleet), depotId -> false),
                  staged -> {},
                  RebuildPipeline.Scope.CONFIRMED_TRANSACTIONS)
              .rebuildReplica(snapshotFile, () -> {});
    }
    receiver.sealEdits();
  }

  /** Returns the wall time of the edits. */
  private long executeOperations(
      Replica replica, Function<RowHistory, Operation> selector, String note) {
    StringBuilder sql = new StringBuilder("BEGIN;");
    HISTORIES.forEach(
        history -> sql.append(Text.format(selector.apply(history).sqlFormat, history.rowId, note)));
    fleet.executeSql(replica, sql + "COMMIT");
    return fleet.getEpochMillis();
  }

  private static List<String> listKinds(Replica replica, RowHistory history, long editMillis) {
    return queryRows(
        replica,
        Text.format(
            "SELECT kind FROM _syncline_conflict WHERE table_id > 0 AND kind != 'tracked' AND shown_key = %d AND clock >> 16 = %d",
            history.rowId, editMillis));
  }

  private static List<RowHistory> listHistories() {
    List<RowHistory> histories = new ArrayList<>();
    for (Operation initial : Operation.listApplicable(false)) {
      for (Operation shared : Operation.listApplicable(initial.leavesRow(false))) {
        List<Operation> operations =
            Operation.listApplicable(shared.leavesRow(initial.leavesRow(false)));
        for (Operation earlier : operations) {
          for (Operation later : operations) {
            histories.add(new RowHistory(histories.size(), initial, shared, earlier, later));
          }
        }
      }
    }
    return histories;
  }
}
