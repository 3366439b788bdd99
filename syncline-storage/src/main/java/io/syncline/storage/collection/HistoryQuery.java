package io.syncline.storage.collection;

import io.syncline.core.SynclineException;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.Hash;
import io.syncline.core.codec.ValueCodec;
import io.syncline.core.partition.Subscription;
import io.syncline.core.row.Cell;
import io.syncline.core.row.DeletedRow;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.integrity.RowStateReader;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.row.RowClockRecords;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A request for the clocks of some rows. Its reply is the responder's {@link HistorySource}, then
 * one sized {@link RowClockRecords record} for each of a prefix of the rows.
 *
 * <p>Layout, in varints: the number of authors, and each one's id and clock; then per row the
 * varint {@code tableId << 1 | isStored} and the sized key. A last entry with the header 0 has, in
 * place of a key, the bit set of the rows that need no transform.
 */
public final class HistoryQuery {
  static final int MAX_ROW_COUNT = 10_000;

  /** A query or a reply ends with the row that reaches this size. */
  static final int TARGET_BYTE_COUNT = 1 << 20;

  /** Bounds the time that one query takes. */
  private static final long MAX_READ_BYTE_COUNT = 64 << 20;

  /** For the authors of the late batches, the greatest clock that the requester has applied. */
  private final Map<Integer, Long> authorClocks = new HashMap<>();

  /**
   * Whether the requester's table has the row, in which case it needs only digests of the values.
   */
  private final Map<RowReference, Boolean> isStoredByRow = new LinkedHashMap<>();

  /** The indexes of the rows whose late writes are all UPDATEs of columns outside transforms. */
  private final BitSet untransformedIndexes = new BitSet();

  private HistoryQuery(byte[] encoded) {
    ByteReader reader = new ByteReader(encoded);
    for (int count = reader.readBoundedInt("authorCount", Timestamp.MAX_SITE_ID);
        count > 0;
        count--) {
      authorClocks.put(reader.readInt("siteId"), reader.readVarint());
    }
    while (reader.hasRemaining()) {
      int header = reader.readInt("tableId");
      byte[] key = reader.readSizedBytes();
      if (header == 0) {
        untransformedIndexes.or(BitSet.valueOf(key));
      } else if (isStoredByRow.size() < MAX_ROW_COUNT) {
        isStoredByRow.put(new RowReference(header >> 1, RowKey.fromBytes(key)), (header & 1) != 0);
      }
    }
  }

  /** Returns a writer that has a query without rows. */
  static ByteWriter startQuery(Map<Integer, Long> authorClocks) {
    ByteWriter writer = new ByteWriter();
    writer.writeVarint(authorClocks.size());
    authorClocks.forEach(
        (siteId, clock) -> {
          writer.writeVarint(siteId);
          writer.writeVarint(clock);
        });
    return writer;
  }

  static void finishQuery(BitSet untransformedIndexes, ByteWriter writer) {
    if (!untransformedIndexes.isEmpty()) {
      writer.writeVarint(0);
      writer.writeSizedBytes(untransformedIndexes.toByteArray());
    }
  }

  static void appendRow(RowReference row, boolean isStored, ByteWriter writer) {
    writer.writeVarint(row.tableId() << 1 | (isStored ? 1 : 0));
    writer.writeSizedBytes(row.key().getBytes());
  }

  /** Answers a site that holds all partitions. */
  public static byte[] answerQuery(
      byte[] encoded, Database database, ReplicaSchema schema, Outbox outbox) {
    return answerQuery(encoded, Subscription.ALL, database, schema, outbox);
  }

  /**
   * Returns the reply to an encoded query, which ends before the first row outside {@code
   * subscription}. It reads one snapshot, and writes nothing.
   */
  public static byte[] answerQuery(
      byte[] encoded,
      Subscription subscription,
      Database database,
      ReplicaSchema schema,
      Outbox outbox) {
    HistoryQuery query = new HistoryQuery(encoded);
    return database.callInSnapshot(
        () -> {
          if (!schema.findDrift().isEmpty()) {
            throw new SynclineException("its schema was changed outside a migration");
          }
          ByteWriter writer = new ByteWriter();
          HistorySource.readSource(database, subscription).encodeSource(writer);
          try (RowStateReader states =
              new RowStateReader(
                  database, outbox, schema.getCatalog(), query.isStoredByRow.keySet())) {
            query.writeRows(states, schema.getCatalog(), subscription, writer);
          }
          return writer.toByteArray();
        });
  }

  /** Returns a value of at most 16 bytes that identifies {@code value}. Idempotent. */
  static Value digestValue(Value value) {
    if (value.getByteCount() <= Hash.BYTE_COUNT) {
      return value;
    }
    ByteWriter writer = new ByteWriter();
    ValueCodec.writeValue(value, writer);
    return Value.ofBlob(Hash.compute(writer.toByteArray()).toBytes());
  }

  private void writeRows(
      RowStateReader states, Catalog catalog, Subscription subscription, ByteWriter writer) {
    long readByteCount = 0;
    int rowIndex = 0;
    for (Map.Entry<RowReference, Boolean> entry : isStoredByRow.entrySet()) {
      RowReference row = entry.getKey();
      Table table = catalog.findTable(row.tableId());
      if (table == null || table.isDropped() || !subscription.containsRow(table, row.key())) {
        return;
      }
      RowState state = states.readState(table, row.key());
      RowState unsealedEdits = states.findUnsealedEdits(row);
      if (unsealedEdits != null) {
        // Neither the table nor a shadowed row's clock has the values that they replaced.
        state = state.join(unsealedEdits);
      }
      readByteCount += state.estimateHeapBytes();
      if (untransformedIndexes.get(rowIndex++)) {
        state = omitTransforms(table, state);
      }
      writer.writeSizedBytes(
          RowClockRecords.encodeClock(table, reduceValues(table, state, entry.getValue())));
      if (writer.getSize() >= TARGET_BYTE_COUNT || readByteCount >= MAX_READ_BYTE_COUNT) {
        return;
      }
    }
  }

  /**
   * Omits the inputs and results of transforms, which then stay collected on the requester. A
   * DELETE would reset those results, so that of a visible row is omitted too, unless only it dates
   * a column.
   */
  private static RowState omitTransforms(Table table, RowState row) {
    List<Cell> cells =
        row.cells().stream().filter(cell -> !isTransformed(table, cell.columnId())).toList();
    if (!row.isVisible() || row.deleteTime() == null) {
      return row.withCells(cells);
    }
    boolean hasUndatedColumn =
        table.getCellColumns().stream()
            .anyMatch(
                column -> !isTransformed(table, column.id()) && row.findCell(column.id()) == null);
    return hasUndatedColumn
        ? row
        : new RowState(
            row.key(), row.insertTime(), null, cells, row.insertReplacedTime(), DeletedRow.UNKNOWN);
  }

  static boolean isTransformed(Table table, int columnId) {
    Column column = table.findColumn(columnId);
    return column == null || column.derivation() != null || table.getLineage().isSource(columnId);
  }

  /**
   * Omits the values of live columns that the requester has in its table or in the late batches.
   */
  private RowState reduceValues(Table table, RowState state, boolean isStored) {
    List<Cell> cells = new ArrayList<>(state.cells());
    cells.replaceAll(
        cell -> {
          Timestamp time = cell.timestamp();
          if (table.getColumn(cell.columnId()).isDropped()) {
            return cell;
          } else if (time.clock() == 0
              || time.clock() > authorClocks.getOrDefault(time.siteId(), Long.MAX_VALUE)) {
            return cell.withValue(null);
          }
          return isStored && cell.value() != null
              ? cell.withValue(digestValue(cell.requireValue()))
              : cell;
        });
    return state.withCells(cells);
  }
}
