package io.syncline.storage.log;

import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.UpgradeStep;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Stores a replica's applied vector in {@code _syncline_vector}. The row with the stream id {@code
 * -1 - partitionId} has the id of that partition's checkpoint as its offset, and the other rows
 * raise the checkpoint's offsets. A lost row or checkpoint lowers the vector, which only repeats
 * merges.
 */
public final class AppliedVectorStore {
  /** Adds the partition and the checkpoints. */
  public static final UpgradeStep UPGRADE =
      database -> {
        AppliedVectorStore store = new AppliedVectorStore(database);
        VersionVector vector = store.readVector();
        database.executeScript("DROP TABLE _syncline_vector");
        store.createTables();
        store.advanceVector(vector.listHeads());
      };

  private final Database database;
  private final CheckpointTable checkpoints;

  public AppliedVectorStore(Database database) {
    this.database = database;
    checkpoints = new CheckpointTable(database, "_syncline_checkpoint");
  }

  public void createTables() {
    database.executeScript(
        "CREATE TABLE _syncline_vector(stream_id INTEGER PRIMARY KEY, end_offset INTEGER NOT NULL, partition_id INTEGER NOT NULL DEFAULT 0)");
    checkpoints.createTable();
  }

  /** Also reads a file of an earlier format, which has no partition column. */
  public VersionVector readVector() {
    VersionVector vector = new VersionVector();
    database.forEachRow(
        "SELECT * FROM _syncline_vector ORDER BY stream_id",
        row -> {
          StreamHead head =
              new StreamHead(
                  row.getColumnCount() > 2 ? row.getInt(2) : 0, row.getLong(0), row.getLong(1));
          if (head.streamId() < 0) {
            checkpoints
                .findCheckpoint(head.offset())
                .ifPresent(
                    found ->
                        vector.getPartitions().put(head.partitionId(), new PartitionVector(found)));
          } else {
            vector.advanceTo(head);
          }
        });
    return vector;
  }

  /** Raises each offset to at least that in {@code heads}, in the caller's transaction. */
  public void advanceVector(List<StreamHead> heads) {
    boolean hasNewRow = false;
    for (StreamHead head : heads) {
      if (database.execute(
              "UPDATE _syncline_vector SET end_offset = max(end_offset, ?) WHERE stream_id = ?",
              head.offset(),
              head.streamId())
          == 0) {
        insertRow(head);
        hasNewRow = true;
      }
    }
    if (hasNewRow) {
      storeCheckpointsIfDue();
    }
  }

  public void clearVector() {
    database.executeScript("DELETE FROM _syncline_vector; DELETE FROM _syncline_checkpoint");
  }

  private void storeCheckpointsIfDue() {
    Map<Integer, List<Long>> streamIdsByPartition = new TreeMap<>();
    database.forEachRow(
        "SELECT partition_id, stream_id FROM _syncline_vector WHERE stream_id >= 0",
        row ->
            streamIdsByPartition
                .computeIfAbsent(row.getInt(0), id -> new ArrayList<>())
                .add(row.getLong(1)));
    List<Integer> duePartitionIds = PartitionVector.listDuePartitionIds(streamIdsByPartition);
    if (duePartitionIds.isEmpty()) {
      return;
    }
    Map<Integer, PartitionVector> partitions = readVector().getPartitions();
    database.execute(
        "DELETE FROM _syncline_vector WHERE partition_id IN (SELECT value FROM json_each(?))",
        duePartitionIds.toString());
    for (int partitionId : duePartitionIds) {
      long checkpointId =
          checkpoints.storeCheckpoint(
              partitions
                  .getOrDefault(partitionId, new PartitionVector(VectorCheckpoint.EMPTY))
                  .createCheckpoint());
      insertRow(new StreamHead(partitionId, -1L - partitionId, checkpointId));
    }
    checkpoints.retainCheckpoints("SELECT end_offset FROM _syncline_vector WHERE stream_id < 0");
  }

  private void insertRow(StreamHead head) {
    database.execute(
        "INSERT INTO _syncline_vector VALUES (?, ?, ?)",
        head.streamId(),
        head.offset(),
        head.partitionId());
  }
}
