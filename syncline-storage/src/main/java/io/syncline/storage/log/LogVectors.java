package io.syncline.storage.log;

import io.syncline.core.SynclineException;
import io.syncline.pages.sqlite.Database;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Reads the log's vectors as checkpoints and the rows of the table {@code stream} that have changed
 * since. Those have a NULL {@code checkpoint_bytes}, which a trigger ensures.
 */
final class LogVectors {
  private static final String CHANGED_STREAMS =
      " FROM stream INDEXED BY changed_stream WHERE checkpoint_bytes IS NULL";

  /** A checkpoint serves both kinds of head, so it excludes a stream that ends within a batch. */
  private static final String WHOLE_STREAMS =
      CHANGED_STREAMS + " AND head_offset = batch_end_offset";

  private final Database database;
  private final CheckpointTable checkpoints;

  LogVectors(Database database) {
    this.database = database;
    checkpoints = new CheckpointTable(database, "checkpoint");
  }

  VersionVector readHeads() {
    return readVector("heads_id", "head_offset");
  }

  VersionVector readBatchHeads() {
    return readVector("heads_id", "batch_end_offset");
  }

  VersionVector readStartOffsets() {
    return readVector("floors_id", "floor_offset");
  }

  long countRetainedBytes() {
    return database.callInSnapshot(
        () ->
            database.queryLong("SELECT sum(byte_count) FROM partition_checkpoint")
                + new LogReader(database).countBytes(listRetainedIntervals(CHANGED_STREAMS)));
  }

  void storeCheckpointsIfDue() {
    Map<Integer, List<Long>> streamIdsByPartition = new TreeMap<>();
    database.forEachRow(
        "SELECT partition_id, stream_id" + WHOLE_STREAMS,
        row ->
            streamIdsByPartition
                .computeIfAbsent(row.getInt(0), id -> new ArrayList<>())
                .add(row.getLong(1)));
    List<Integer> duePartitionIds = PartitionVector.listDuePartitionIds(streamIdsByPartition);
    if (!duePartitionIds.isEmpty()) {
      database.runOptionalTransaction(() -> storeCheckpoints(duePartitionIds));
    }
  }

  private void storeCheckpoints(List<Integer> partitionIds) {
    VersionVector heads = readHeads();
    VersionVector floors = readStartOffsets();
    partitionIds.forEach(
        partitionId ->
            storeCheckpoints(
                partitionId,
                storeCheckpoint(heads, partitionId),
                storeCheckpoint(floors, partitionId)));
    checkpoints.retainCheckpoints(
        "SELECT heads_id FROM partition_checkpoint UNION SELECT floors_id FROM partition_checkpoint");
  }

  private void storeCheckpoints(int partitionId, long headsId, long floorsId) {

    long totalByteCount = 0;
    for (Interval retained :
        listRetainedIntervals(WHOLE_STREAMS + " AND partition_id = ?", partitionId)) {
      long byteCount = new LogReader(database).countBytes(List.of(retained));
      database.execute(
          "UPDATE stream SET checkpoint_bytes = ? WHERE stream_id = ?",
          byteCount,
          retained.streamId());
      totalByteCount += byteCount;
    }

    database.execute(
        """
        INSERT INTO partition_checkpoint VALUES(?1, ?2, ?3, ?4) ON CONFLICT DO UPDATE
        SET heads_id = ?2, floors_id = ?3, byte_count = byte_count + ?4""",
        partitionId,
        headsId,
        floorsId,
        totalByteCount);
  }

  private long storeCheckpoint(VersionVector vector, int partitionId) {
    return checkpoints.storeCheckpoint(
        Objects.requireNonNull(vector.getPartitions().get(partitionId)).createCheckpoint());
  }

  private List<Interval> listRetainedIntervals(String sourceSql, Object... parameters) {
    return database.queryList(
        "SELECT stream_id, floor_offset, head_offset" + sourceSql,
        row -> new Interval(row.getLong(0), row.getLong(1), row.getLong(2)),
        parameters);
  }

  private VersionVector readVector(String checkpointColumn, String offsetColumn) {
    return database.callInSnapshot(
        () -> {
          VersionVector vector = new VersionVector();
          database.forEachRow(
              "SELECT partition_id, " + checkpointColumn + " FROM partition_checkpoint",
              row ->
                  vector
                      .getPartitions()
                      .put(row.getInt(0), new PartitionVector(getCheckpoint(row.getLong(1)))));
          database.forEachRow(
              "SELECT partition_id, stream_id, " + offsetColumn + CHANGED_STREAMS,
              row -> vector.setHead(new StreamHead(row.getInt(0), row.getLong(1), row.getLong(2))));
          return vector;
        });
  }

  private VectorCheckpoint getCheckpoint(long id) {
    return checkpoints
        .findCheckpoint(id)
        .orElseThrow(
            () ->
                new SynclineException(
                    database.getFile()
                        + " has a corrupt checkpoint of its streams; stop the site and move the file away"));
  }
}
