package io.syncline.sim.bench.workload;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchBuilder;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.row.Cell;
import io.syncline.core.row.DeletedRow;
import io.syncline.core.row.ReplacedTime;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntToLongFunction;

/**
 * Turns an author's edits into the batches that its replica would seal, without the replica.
 * Thread-safe if {@code schemaHashByVersion} is.
 *
 * @param catalog the catalog at any version that no author exceeds
 */
public record BatchEncoder(
    Workload workload, Catalog catalog, IntToLongFunction schemaHashByVersion) {

  /** Ends each batch at the first commit that gives it at least {@code minEditCount} edits. */
  public List<Batch> createBatches(Author author, int minEditCount) {
    List<Batch> batches = new ArrayList<>();
    List<Edit> edits = workload.generateEdits(author);
    ChainHead predecessor = ChainHead.EMPTY;
    int startIndex = 0;
    for (int endIndex = 1; endIndex <= edits.size(); endIndex++) {
      boolean isFull =
          edits.get(endIndex - 1).endsTransaction() && endIndex - startIndex >= minEditCount;
      if (isFull || endIndex == edits.size()) {
        Batch batch =
            createBatch(
                author, edits.subList(startIndex, endIndex), predecessor, Edit::generateValue);
        batches.add(batch);
        predecessor = batch.toChainHead();
        startIndex = endIndex;
      }
    }
    return batches;
  }

  /** {@code valueSource} returns the value that an edit writes to a column index. */
  Batch createBatch(
      Author author,
      List<Edit> edits,
      ChainHead predecessor,
      BiFunction<Edit, Integer, Value> valueSource) {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    BatchBuilder builder = new BatchBuilder(catalog, author.schemaVersion(), body::writeBytes);
    for (Edit edit : edits) {
      Table table = catalog.findLiveTable(edit.table().name()).orElseThrow();
      builder.addEdit(table.getId(), toRowState(edit, table, valueSource));
    }
    long schemaHash = schemaHashByVersion.applyAsLong(author.schemaVersion());
    return builder.buildBatch(
        author.siteId(), predecessor, schemaHash, () -> ByteSource.of(body.toByteArray()));
  }

  /** The catalog lists the columns in the order of their creation, as the workload does. */
  private static RowState toRowState(
      Edit edit, Table table, BiFunction<Edit, Integer, Value> valueSource) {
    RowKey key = RowKey.of(table, edit.table().createKey(edit.rowIndex()));
    Timestamp timestamp = new Timestamp(edit.clock(), edit.author().siteId());
    // Every author edits the adopted base, and has received no other edit.
    Timestamp replacedTime = edit.kind() == Edit.Kind.INSERT ? ReplacedTime.NO_ROW : Timestamp.ZERO;
    List<Cell> cells = new ArrayList<>();
    for (int columnIndex : TableSpec.listColumnIndexes(edit.columnMask())) {
      ColumnSpec spec = edit.table().columns().get(columnIndex);
      int version = edit.author().schemaVersion();
      Column column =
          spec.isConvertedAt(version)
              ? table.getLineage().getDerivedColumns().get(0)
              : table.getColumns().get(table.getKeyColumns().size() + columnIndex);
      cells.add(
          new Cell(
              column.id(),
              timestamp,
              spec.convertValue(valueSource.apply(edit, columnIndex), version),
              replacedTime));
    }
    cells.sort(Comparator.comparingInt(Cell::columnId));
    return switch (edit.kind()) {
      case INSERT -> new RowState(key, timestamp, null, cells, replacedTime, DeletedRow.UNKNOWN);
      case UPDATE -> RowState.ofUpdate(key, cells);
      case DELETE ->
          RowState.ofDelete(key, timestamp)
              .withDeletedRow(new DeletedRow(replacedTime, List.of(), false));
    };
  }
}
