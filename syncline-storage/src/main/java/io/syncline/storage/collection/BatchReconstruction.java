package io.syncline.storage.collection;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchBuilder;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.storage.batch.UnverifiedBatches;
import io.syncline.storage.integrity.RowStateReader;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.RowValues;
import io.syncline.storage.schema.ReplicaSchema;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Encodes merged writes whose batches the site no longer has, from its rows and their clocks. Each
 * write keeps its author and timestamp. Use an instance once, on one snapshot.
 */
public final class BatchReconstruction {
  private static final long MAX_BUFFERED_BYTES = 8 << 20;

  private final Database database;
  private final Catalog catalog;
  private final long schemaHash;
  private final Predicate<Timestamp> isSelected;
  private final Consumer<Batch> consumer;
  private final Map<Integer, OpenBatch> batchesBySiteId = new TreeMap<>();
  private long bufferedByteCount;

  private record OpenBatch(BatchBuilder builder, ByteWriter body) {}

  public BatchReconstruction(
      Database database,
      ReplicaSchema schema,
      Predicate<Timestamp> isSelected,
      Consumer<Batch> consumer) {
    this.database = database;
    this.isSelected =
        isSelected.and(time -> time.siteId() != 0 && time.siteId() != Migration.RESIDUAL_SITE_ID);
    this.consumer = consumer;
    catalog = schema.getCatalog();
    schemaHash = schema.getSchemaHash(catalog.getVersion());
  }

  public void encodeBatches() {
    try (RowStateReader states = new RowStateReader(database)) {
      for (Table table : catalog.getLiveTables()) {
        new RowClocks(database)
            .forEachClock(
                table,
                clock -> {
                  for (int siteId : listAuthorIds(clock)) {
                    addEdit(
                        siteId,
                        table,
                        selectWrites(table, states.readState(table, clock.key()), siteId));
                  }
                });
      }
    }
    flushBatches();
  }

  private List<Integer> listAuthorIds(RowState row) {
    return Stream.concat(
            Stream.of(row.insertTime(), row.deleteTime()),
            row.cells().stream().map(Cell::timestamp))
        .filter(Objects::nonNull)
        .filter(isSelected)
        .map(Timestamp::siteId)
        .distinct()
        .toList();
  }

  /** An INSERT needs every column. Where a later write has replaced one, that write wins again. */
  private RowState selectWrites(Table table, RowState row, int siteId) {
    Timestamp insertTime = row.isVisible() ? selectTime(row.insertTime(), siteId) : null;
    List<Cell> cells = new ArrayList<>();
    RowState live =
        row.withCells(
            row.cells().stream()
                .filter(cell -> !table.getColumn(cell.columnId()).isDropped())
                .toList());
    for (Cell cell : RowValues.addDefaults(table, live)) {
      Timestamp time = selectTime(cell.timestamp(), siteId);
      time = time != null ? time : insertTime;
      if (time != null) {
        cells.add(
            new Cell(
                cell.columnId(),
                insertTime != null && insertTime.isAfter(time) ? insertTime : time,
                cell.value()));
      }
    }
    return new RowState(row.key(), insertTime, selectTime(row.deleteTime(), siteId), cells);
  }

  private @Nullable Timestamp selectTime(@Nullable Timestamp time, int siteId) {
    return time != null && time.siteId() == siteId && isSelected.test(time) ? time : null;
  }

  private void addEdit(int siteId, Table table, RowState edit) {
    if (edit.getMaxClock() == 0) {
      return;
    }
    batchesBySiteId
        .computeIfAbsent(siteId, unused -> openBatch())
        .builder
        .addEdit(table.getId(), edit);
    bufferedByteCount += edit.estimateHeapBytes();
    if (bufferedByteCount >= MAX_BUFFERED_BYTES) {
      flushBatches();
    }
  }

  private OpenBatch openBatch() {
    ByteWriter body = new ByteWriter();
    return new OpenBatch(new BatchBuilder(catalog, catalog.getVersion(), body::writeBytes), body);
  }

  private void flushBatches() {
    batchesBySiteId.forEach(
        (siteId, batch) ->
            consumer.accept(
                batch.builder.buildBatch(
                    siteId,
                    UnverifiedBatches.RECONSTRUCTED_HEAD,
                    schemaHash,
                    () -> ByteSource.of(batch.body.toByteArray()))));
    batchesBySiteId.clear();
    bufferedByteCount = 0;
  }
}
