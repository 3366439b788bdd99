package io.syncline.storage.collection;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchBuilder;
import io.syncline.core.batch.PartitionGroup;
import io.syncline.core.batch.SegmentLink;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.migration.Migration;
import io.syncline.core.partition.Partitions;
import io.syncline.core.row.Cell;
import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowDeriver;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.MissingWriteDetector;
import io.syncline.storage.batch.UnverifiedBatches;
import io.syncline.storage.integrity.RowStateReader;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.row.RowClocks;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Encodes merged writes whose batches the site no longer has, from its rows and their clocks. Use
 * an instance once, on one snapshot.
 */
public final class BatchReconstruction {
  private static final long MAX_BUFFERED_BYTES = 8 << 20;

  private final Database database;
  private final Catalog catalog;
  private final ReplicaSchema schema;
  private final BiFunction<Table, RowState, Predicate<Timestamp>> selector;
  private final Consumer<Batch> consumer;
  private final Map<BatchKey, OpenBatch> openBatches = new LinkedHashMap<>();
  private long bufferedByteCount;

  private record OpenBatch(BatchBuilder builder, ByteWriter body) {}

  private record BatchKey(int siteId, int schemaVersion, int partitionId) {}

  /** {@code selector} returns, for a row clock, which of its writes to encode. */
  public BatchReconstruction(
      Database database,
      ReplicaSchema schema,
      BiFunction<Table, RowState, Predicate<Timestamp>> selector,
      Consumer<Batch> consumer) {
    this.database = database;
    this.selector = selector;
    this.schema = schema;
    this.consumer = consumer;
    catalog = schema.getCatalog();
  }

  /**
   * Encodes the writes of the site of {@code source} up to {@code maxClock} that {@code target} has
   * not merged. Call it on a read snapshot of {@code source}.
   */
  public static void encodeOwnWrites(
      ReplicaSchema source, ReplicaSchema target, long maxClock, Consumer<Batch> consumer) {
    MissingWriteDetector missingWrites =
        new MissingWriteDetector(target.getDatabase(), target.getCatalog());
    long appliedClock = new AppliedBatches(target.getDatabase()).getMaxClock(source.getSiteId());
    new BatchReconstruction(
            source.getDatabase(),
            source,
            (table, row) -> {
              List<Timestamp> missingTimes =
                  listWriteTimes(missingWrites.selectMissingWrites(table.getId(), row));
              return time ->
                  time.siteId() == source.getSiteId()
                      && time.clock() <= maxClock
                      && (time.clock() > appliedClock || missingTimes.contains(time));
            },
            consumer)
        .encodeBatches();
  }

  public void encodeBatches() {
    try (RowStateReader states = new RowStateReader(database)) {
      for (Table table : catalog.getLiveTables()) {
        new RowClocks(database).forEachClock(table, clock -> encodeRow(table, clock, states));
      }
    }
    flushBatches();
  }

  public static List<Timestamp> listWriteTimes(RowState row) {
    return Stream.concat(
            Stream.of(row.insertTime(), row.deleteTime()),
            row.cells().stream().map(Cell::timestamp))
        .filter(Objects::nonNull)
        .distinct()
        .toList();
  }

  private void encodeRow(Table table, RowState clock, RowStateReader states) {
    Set<Timestamp> selectedTimes =
        listWriteTimes(clock).stream()
            .filter(time -> time.siteId() != 0 && time.siteId() != Migration.RESIDUAL_SITE_ID)
            .filter(selector.apply(table, clock))
            .collect(Collectors.toSet());
    if (!selectedTimes.isEmpty()) {
      encodeWrites(table, states.readState(table, clock.key()), selectedTimes);
    }
  }

  /**
   * Encodes the writes that {@code target} lacks and whose clocks are collected, as those of {@code
   * authorId} at the latest time that they can have had. Both files have the same schema version.
   */
  public void encodeCollectedWrites(Database target, Outbox targetOutbox, int authorId) {
    SnapshotRecovery.forEachCollectedWrite(
        database,
        target,
        targetOutbox,
        catalog,
        (table, row) -> {
          Timestamp recoveryTime =
              listWriteTimes(row).stream()
                  .filter(Timestamp::isRecoveryTime)
                  .max(Comparator.naturalOrder())
                  .orElseThrow();
          Timestamp time = new Timestamp(recoveryTime.clock(), authorId);
          List<Cell> cells = new ArrayList<>(row.cells());
          cells.replaceAll(
              cell ->
                  cell.timestamp().equals(recoveryTime)
                      ? new Cell(cell.columnId(), time, cell.value())
                      : cell);
          encodeWrites(
              table,
              new RowState(
                  row.key(),
                  recoveryTime.equals(row.insertTime()) ? time : row.insertTime(),
                  recoveryTime.equals(row.deleteTime()) ? time : row.deleteTime(),
                  cells),
              Set.of(time));
        });
    flushBatches();
  }

  private void encodeWrites(Table table, RowState row, Set<Timestamp> selectedTimes) {
    Map<BatchKey, RowState> edits = new LinkedHashMap<>();
    Timestamp insertTime = row.insertTime();
    int partitionId = Partitions.computeId(table, row.key());
    int version = catalog.getVersion();
    if (insertTime != null && row.isVisible() && selectedTimes.contains(insertTime)) {
      version = findInsertVersion(table, row, insertTime);
      RowState insert = reconstructInsert(table, row, insertTime, version);
      edits.put(new BatchKey(insertTime.siteId(), version, partitionId), insert);
    }
    Timestamp deleteTime = row.deleteTime();
    if (deleteTime != null && selectedTimes.contains(deleteTime)) {
      edits.merge(
          new BatchKey(deleteTime.siteId(), version, partitionId),
          RowState.ofDelete(row.key(), deleteTime),
          RowState::join);
    }
    for (Cell cell : row.cells()) {
      if (selectedTimes.contains(cell.timestamp()) && hasWrittenValue(table, row, cell)) {
        Column column = table.getColumn(cell.columnId());
        int cellVersion =
            cell.timestamp().equals(insertTime) && isWritableAt(column, cell, version)
                ? version
                : Math.min(catalog.getVersion(), column.droppedVersion() - 1);
        edits.merge(
            new BatchKey(cell.timestamp().siteId(), cellVersion, partitionId),
            RowState.ofUpdate(
                row.key(), List.of(new Cell(cell.columnId(), cell.timestamp(), cell.value()))),
            RowState::join);
      }
    }
    edits.forEach((key, edit) -> addEdit(key, table, edit));
  }

  /**
   * Returns the latest schema version that has no derived column which the INSERT did not write.
   */
  private int findInsertVersion(Table table, RowState row, Timestamp insertTime) {
    int minVersion =
        Math.max(table.getCreatedVersion(), KeyVersions.findRequiredVersion(table, row.key()));
    Predicate<Column> isDerived =
        column -> {
          Cell cell = row.findCell(column.id());
          return column.derivation() != null
              && (cell == null || insertTime.isAfter(cell.timestamp()));
        };
    int version = catalog.getVersion();
    while (version > minVersion && table.getCellColumnsAt(version).stream().anyMatch(isDerived)) {
      version--;
    }
    return version;
  }

  /**
   * An INSERT needs every column. One that a later write has replaced gets its fallback value, and
   * the INSERT is then dated one tick earlier, so that the original wins if its author sends it.
   */
  private static RowState reconstructInsert(
      Table table, RowState row, Timestamp insertTime, int version) {
    Map<Integer, Value> values = new LinkedHashMap<>();
    boolean isExact = true;
    for (Column column : table.getCellColumnsAt(version)) {
      Cell cell = row.findCell(column.id());
      if (cell != null
          && (table.getKeyColumns().contains(column)
              || (!cell.timestamp().isAfter(insertTime)
                  && hasWrittenValue(table, row, cell)
                  && isWritableAt(column, cell, version)))) {
        values.put(column.id(), cell.requireValue());
      } else {
        values.put(column.id(), column.getFallbackValue());
        isExact = false;
      }
    }
    Timestamp earlierTime = new Timestamp(insertTime.clock() - 1, insertTime.siteId());
    Timestamp time = isExact || !earlierTime.isAfter(row.deleteTime()) ? insertTime : earlierTime;
    List<Cell> cells = new ArrayList<>();
    values.forEach((columnId, value) -> cells.add(new Cell(columnId, time, value)));
    return RowState.ofInsert(row.key(), time, cells);
  }

  /** Returns false if the table shows a value that is derived from a later write instead. */
  private static boolean hasWrittenValue(Table table, RowState row, Cell cell) {
    return table.getColumn(cell.columnId()).derivation() == null
        || !RowDeriver.isOverridden(table.getLineage(), row, cell);
  }

  private static boolean isWritableAt(Column column, Cell cell, int version) {
    return column.existsAt(version)
        && (column.isNullableAt(version) || !cell.requireValue().equals(Value.NULL));
  }

  private void addEdit(BatchKey key, Table table, RowState edit) {
    if (edit.getMaxClock() == 0) {
      return;
    }
    openBatches.computeIfAbsent(key, this::openBatch).builder.addEdit(table.getId(), edit);
    bufferedByteCount += edit.estimateHeapBytes();
    if (bufferedByteCount >= MAX_BUFFERED_BYTES) {
      flushBatches();
    }
  }

  private OpenBatch openBatch(BatchKey key) {
    ByteWriter body = new ByteWriter();
    BatchBuilder builder = new BatchBuilder(catalog, key.schemaVersion(), body::writeBytes);
    if (catalog.isPartitioned()) {
      builder.setSegmentLink(SegmentLink.DETACHED);
      builder.setGroup(new PartitionGroup(key.partitionId, key.partitionId, List.of(), List.of()));
    }
    return new OpenBatch(builder, body);
  }

  private void flushBatches() {
    openBatches.forEach(
        (key, batch) ->
            consumer.accept(
                batch.builder.buildBatch(
                    key.siteId(),
                    UnverifiedBatches.RECONSTRUCTED_HEAD,
                    schema.getSchemaHash(key.schemaVersion()),
                    () -> ByteSource.of(batch.body.toByteArray()))));
    openBatches.clear();
    bufferedByteCount = 0;
  }
}
