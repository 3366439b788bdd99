package io.syncline.planner.correction;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.ValueCodec;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.LateEditQueue.Row;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The edits of one migration's earlier corrections, in the order in which they were sent. */
final class SentEdits {
  /** A larger selection reads all edits, one part at a time. */
  private static final long MAX_SELECTED_HEAP_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private final Iterable<Row> allEdits;
  private final @Nullable Database index;

  /** {@code index} has all of {@code allEdits} by row, if it is not null. */
  SentEdits(Iterable<Row> allEdits, @Nullable Database index) {
    this.allEdits = allEdits;
    this.index = index;
  }

  /** Adds {@code edits} to {@code index}, which can be a new file. Needs a transaction. */
  static void indexEdits(Database index, Iterable<Row> edits) {
    index.executeScript(
        """
        CREATE TABLE IF NOT EXISTS edit(table_id, row_key, sequence, content, PRIMARY KEY(table_id, row_key, sequence)) WITHOUT ROWID;
        CREATE TABLE IF NOT EXISTS deleted_row(table_id, row_key, PRIMARY KEY(table_id, row_key)) WITHOUT ROWID;
        CREATE TABLE IF NOT EXISTS counter AS SELECT 0 AS sequence""");
    long sequence = index.queryLong("SELECT sequence FROM counter");
    for (Row edit : edits) {
      byte[] key = edit.state().key().getBytes();
      index.execute(
          "INSERT INTO edit VALUES (?, ?, ?, ?)",
          edit.tableId(),
          key,
          ++sequence,
          encodeState(edit.state()));
      if (edit.state().deleteTime() != null) {
        index.execute("INSERT OR IGNORE INTO deleted_row VALUES (?, ?)", edit.tableId(), key);
      }
    }
    index.execute("UPDATE counter SET sequence = ?", sequence);
  }

  Iterable<Row> listAll() {
    return allEdits;
  }

  /**
   * Returns at least the edits of the rows that {@code rows} passes to its argument, and of each
   * row that a correction has deleted. A row's later edits then cost a lookup, and the others
   * nothing.
   */
  Iterable<Row> selectRows(Consumer<Consumer<RowId>> rows) {
    if (index == null) {
      return allEdits;
    }
    Set<RowId> selectedRows = new TreeSet<>(RowId.KEY_ORDER);
    long[] heapByteCount = {0};
    Consumer<RowId> selector =
        row -> {
          if (heapByteCount[0] < MAX_SELECTED_HEAP_BYTES && selectedRows.add(row)) {
            heapByteCount[0] += 128 + row.key().getBytes().length;
          }
        };
    rows.accept(selector);
    Map<Long, Row> editsBySequence = new TreeMap<>();
    index.callInSnapshot(
        () -> {
          index.forEachRow(
              "SELECT * FROM deleted_row",
              row -> selector.accept(new RowId(row.getInt(0), RowKey.fromBytes(row.getBytes(1)))));
          for (RowId row : selectedRows) {
            if (heapByteCount[0] < MAX_SELECTED_HEAP_BYTES) {
              index.forEachRow(
                  "SELECT sequence, content FROM edit WHERE table_id = ? AND row_key = ?",
                  result -> {
                    RowState state = decodeState(row.key(), new ByteReader(result.getBytes(1)));
                    heapByteCount[0] += state.estimateHeapBytes();
                    editsBySequence.put(result.getLong(0), new Row(row.tableId(), state));
                  },
                  row.tableId(),
                  row.key().getBytes());
            }
          }
          return true;
        });
    return heapByteCount[0] < MAX_SELECTED_HEAP_BYTES ? editsBySequence.values() : allEdits;
  }

  /** Layout: the times of the INSERT and the DELETE, then each cell's column id, time and value. */
  private static byte[] encodeState(RowState state) {
    ByteWriter writer = new ByteWriter();
    writeTime(state.insertTime(), writer);
    writeTime(state.deleteTime(), writer);
    for (Cell cell : state.cells()) {
      writer.writeVarint(cell.columnId());
      writeTime(cell.timestamp(), writer);
      ValueCodec.writeValue(cell.requireValue(), writer);
    }
    return writer.toByteArray();
  }

  private static void writeTime(@Nullable Timestamp time, ByteWriter writer) {
    writer.writeVarint(time == null ? 0 : time.siteId() + 1L);
    if (time != null) {
      writer.writeVarint(time.clock());
    }
  }

  private static RowState decodeState(RowKey key, ByteReader reader) {
    Timestamp insertTime = readTime(reader);
    Timestamp deleteTime = readTime(reader);
    List<Cell> cells = new ArrayList<>();
    while (reader.hasRemaining()) {
      cells.add(
          new Cell(
              reader.readInt("columnId"),
              Objects.requireNonNull(readTime(reader)),
              ValueCodec.readValue(reader)));
    }
    return new RowState(key, insertTime, deleteTime, cells);
  }

  private static @Nullable Timestamp readTime(ByteReader reader) {
    int siteId = reader.readInt("siteId") - 1;
    return siteId < 0 ? null : new Timestamp(reader.readVarint(), siteId);
  }
}
