package io.syncline.storage.row;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ValueCodec;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Reads the row clock records of format version 1, which stay as they are until their row changes.
 *
 * <p>Layout, in varints: flags (1: has an insert time, 2: has a delete time, 4: has values); those
 * times; {@code coveredColumnId}; the exception count; and per exception the column id, a timestamp
 * reference and, with flag 4, the value. Every column up to {@code coveredColumnId} that is not an
 * exception was last written by the INSERT. A reference is an index into the timestamps read so
 * far; the next unused index is followed by a new timestamp. A timestamp is its milliseconds, then
 * {@code counter << 18 | siteId}.
 */
final class RowClockCodecVersion1 {
  private static final int HAS_INSERT = 1;
  private static final int HAS_DELETE = 2;
  private static final int HAS_VALUES = 4;
  private static final int SITE_BITS = 18;

  private final ByteReader reader;
  private final List<Timestamp> timestamps = new ArrayList<>(4);

  RowClockCodecVersion1(ByteReader reader) {
    this.reader = reader;
  }

  RowState readRecord(Table table, RowKey key) {
    int flags = reader.readByte();
    Timestamp insertTime = (flags & HAS_INSERT) != 0 ? readNewTimestamp() : null;
    Timestamp deleteTime = (flags & HAS_DELETE) != 0 ? readNewTimestamp() : null;
    int coveredColumnId = reader.readInt("coveredColumnId");
    SortedMap<Integer, Cell> cells = new TreeMap<>();
    for (Column column : table.getColumns()) {
      if (column.id() <= coveredColumnId
          && (table.hasAmbiguousKey() || !table.getKeyColumns().contains(column))) {
        cells.put(column.id(), new Cell(column.id(), Objects.requireNonNull(insertTime), null));
      }
    }
    for (int count = reader.readInt("exceptionCount"); count > 0; count--) {
      int columnId = reader.readInt("columnId");
      int reference = reader.readBoundedInt("timestampReference", timestamps.size());
      Timestamp time =
          reference < timestamps.size() ? timestamps.get(reference) : readNewTimestamp();
      Value value = (flags & HAS_VALUES) != 0 ? ValueCodec.readValue(reader) : null;
      cells.put(columnId, new Cell(columnId, time, value));
    }
    cells.keySet().removeIf(columnId -> !RowClockCodec.hasClock(table, columnId));
    return new RowState(key, insertTime, deleteTime, List.copyOf(cells.values()));
  }

  private Timestamp readNewTimestamp() {
    long clock = Timestamp.toClock(reader.readVarint());
    long counterAndSite = reader.readVarint();
    Timestamp timestamp =
        new Timestamp(
            clock + (counterAndSite >>> SITE_BITS), (int) counterAndSite & ((1 << SITE_BITS) - 1));
    timestamps.add(timestamp);
    return timestamp;
  }
}
