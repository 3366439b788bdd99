package io.syncline.storage;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.storage.batch.UnverifiedBatches;
import io.syncline.storage.log.BatchCursor;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.LoggedBatch;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.row.RowClocks;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the writes that the kept branch lacks, and that the rows of an abandoned branch no longer
 * show, because one of its migrations has dropped or replaced the values. Only batches still have
 * them.
 */
final class MigratedWrites {
  private final Replica abandoned;
  private final Replica kept;
  private final int commonVersion;
  private final long commonClock;
  private final BiConsumer<Table, RowState> consumer;
  private final Set<Hash> visitedHashes = new HashSet<>();

  MigratedWrites(Replica abandoned, Replica kept, BiConsumer<Table, RowState> consumer) {
    this.abandoned = abandoned;
    this.kept = kept;
    this.consumer = consumer;
    commonVersion = ForkedKeys.findCommonVersion(abandoned, kept);
    commonClock = ForkedKeys.findLastMigrationClock(abandoned, commonVersion);
  }

  /**
   * Passes each such write to the consumer. Returns false if {@code logFile} lacks batches that can
   * have more.
   */
  boolean visitWrites(Path logFile) {
    if (abandoned.getSchema().getVersion() <= commonVersion) {
      return true;
    }
    boolean isComplete = visitLog(logFile);
    abandoned.getSealedBatches().listBatches(0, Integer.MAX_VALUE).forEach(this::visitBatch);
    return isComplete || !hasDiscardedValues();
  }

  private boolean visitLog(Path logFile) {
    List<Interval> intervals = kept.getAppliedVector().listMissing(abandoned.getAppliedVector());
    if (!Files.exists(logFile)) {
      return intervals.isEmpty();
    }
    try (StreamLog log = StreamLog.open(logFile, abandoned.getSchema().getClock())) {
      VersionVector startOffsets = log.getLogStartOffsets();
      BatchCursor cursor =
          log.getReader()
              .openBatchCursor(
                  intervals.stream()
                      .map(interval -> interval.skipTo(startOffsets.getOffset(interval.streamId())))
                      .filter(interval -> !interval.isEmpty() && log.containsInterval(interval))
                      .toList());
      for (LoggedBatch logged = cursor.readNextBatch();
          logged != null;
          logged = cursor.readNextBatch()) {
        visitBatch(Batch.decode(logged.encoded()));
      }
      return intervals.stream().allMatch(log::containsInterval);
    }
  }

  private boolean hasDiscardedValues() {
    ReplicaSchema schema = abandoned.getSchema();
    return ForkedKeys.findLastMigrationClock(abandoned, schema.getVersion()) > commonClock
        || schema.getCatalog().getTables().stream()
            .anyMatch(
                table ->
                    table.isDropped()
                        ? table.getDroppedVersion() > commonVersion
                        : table.getColumns().stream()
                            .anyMatch(column -> isDiscarded(table, column)));
  }

  private void visitBatch(Batch batch) {
    BatchHeader header = batch.header();
    if (!batch.isEnvelope()
        && !Migration.isReservedSiteId(header.siteId())
        && header.schemaVersion() < abandoned.getSchema().getVersion()
        && !(header.schemaVersion() <= commonVersion
            && new UnverifiedBatches(kept.getDatabase())
                .isApplied(batch, kept.getSchema().getCatalog()))
        && visitedHashes.add(batch.hash())) {
      batch.forEachRow(
          (tableId, change) ->
              visitChange(abandoned.getSchema().getCatalog().getTable(tableId), change));
    }
  }

  private void visitChange(Table table, RowState change) {
    if (table.isDropped()) {
      if (table.getDroppedVersion() > commonVersion) {
        consumer.accept(table, change);
      }
      return;
    }
    RowState clock =
        Objects.requireNonNullElse(
            new RowClocks(abandoned.getDatabase()).findClock(table, change.key()),
            RowState.ofUpdate(change.key(), List.of()));
    if (isWrittenAfterFork(clock.deleteTime())) {
      consumer.accept(table, change);
      return;
    }
    List<Cell> cells =
        change.cells().stream()
            .filter(
                cell ->
                    isDiscarded(table, table.getColumn(cell.columnId()))
                        || clock.cells().stream()
                            .anyMatch(
                                other ->
                                    isWrittenAfterFork(other.timestamp())
                                        && (other.columnId() == cell.columnId()
                                            || table
                                                .getLineage()
                                                .replaces(other.columnId(), cell.columnId()))))
            .toList();
    if (!cells.isEmpty()) {
      consumer.accept(table, RowState.ofUpdate(change.key(), cells));
    }
  }

  private boolean isDiscarded(Table table, Column column) {
    return column.isDropped()
        && column.droppedVersion() > commonVersion
        && !table.getLineage().isContinued(column.id());
  }

  private boolean isWrittenAfterFork(@Nullable Timestamp time) {
    return ForkedKeys.isMigrationWrite(time, commonClock);
  }
}
