package io.syncline.core.batch;

import static io.syncline.core.batch.Section.BYTES;
import static io.syncline.core.batch.Section.KEYS;
import static io.syncline.core.batch.Section.KEY_LENGTHS;
import static io.syncline.core.batch.Section.NUMBERS;
import static io.syncline.core.batch.Section.REPLACED_TIMES;
import static io.syncline.core.batch.Section.STRUCTURE;
import static io.syncline.core.batch.Section.TIMESTAMPS;

import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.ValueCodec;
import io.syncline.core.row.Cell;
import io.syncline.core.row.DeletedRow;
import io.syncline.core.row.ReplacedTime;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.row.TimestampCodec;
import io.syncline.core.value.Value.IntegerValue;
import java.util.Arrays;

/** Encodes the rows of one {@link Section}, which documents the layout. */
final class SectionWriter {
  private final ChunkLayout layout;
  private final TimestampDictionary timestamps;
  private final ByteWriter[] streams;
  private final long[] references = new long[Section.REFERENCE_COUNT];
  private RowKey previousKey = RowKey.MINIMUM;
  private int timestampIndex;
  private Timestamp timestamp;
  private Timestamp replacedTime = Timestamp.ZERO;
  private Timestamp defaultReplacedTime = Timestamp.ZERO;

  /** For {@link ChunkLayout#INLINE}, all elements of {@code streams} are one writer. */
  SectionWriter(ChunkLayout layout, TimestampDictionary timestamps, ByteWriter[] streams) {
    this.layout = layout;
    this.timestamps = timestamps;
    this.streams = streams;
    timestamp = timestamps.getTimestamp(0);
  }

  static SectionWriter createInline(TimestampDictionary base, ByteWriter writer) {
    ByteWriter[] streams = new ByteWriter[ChunkLayout.STREAMS.streamCount];
    Arrays.fill(streams, writer);
    return new SectionWriter(ChunkLayout.INLINE, base, streams);
  }

  /** Appends {@code row}, whose key is greater than the previous one. */
  void writeRow(RowState row) {
    writeKey(row.key());
    Timestamp insertTime = row.insertTime();
    Timestamp deleteTime = row.deleteTime();
    replacedTime = insertTime != null ? ReplacedTime.NO_ROW : defaultReplacedTime;
    boolean hasReplacedTime =
        insertTime != null
            ? !row.insertReplacedTime().equals(replacedTime)
            : ReplacedTime.hasHorizon(row.insertReplacedTime())
                || (row.insertReplacedTime().clock() != 0
                    && row.insertReplacedTime().siteId() != 0);
    streams[STRUCTURE].writeVarint(
        row.cells().size() << 3
            | (hasReplacedTime ? 4 : 0)
            | (deleteTime != null ? 2 : 0)
            | (insertTime != null ? 1 : 0));
    if (deleteTime != null) {
      writeTimestamp(deleteTime);
      row.deletedRow().writeTimes(deleteTime, streams[REPLACED_TIMES]);
    }
    if (insertTime != null) {
      writeTimestamp(insertTime);
    }
    if (hasReplacedTime) {
      if (insertTime == null
          && deleteTime == null
          && !row.deletedRow().equals(DeletedRow.UNKNOWN)) {
        TimestampCodec.writeTimestamp(
            Section.SEEN_DELETE_MARKER, timestamp, streams[REPLACED_TIMES]);
        TimestampCodec.writeTimestamp(
            row.deletedRow().rowTime(), timestamp, streams[REPLACED_TIMES]);
      }
      writeReplacedTime(row.insertReplacedTime());
    }
    int previousColumnId = 0;
    for (Cell cell : row.cells()) {
      writeCell(cell, cell.columnId() - previousColumnId - 1);
      previousColumnId = cell.columnId();
    }
  }

  private void writeKey(RowKey key) {
    int sharedLength = Math.min(Section.MAX_SHARED_KEY_BYTES, key.countSharedBytes(previousKey));
    int suffixLength = key.getBytes().length - sharedLength;
    streams[KEY_LENGTHS].writeVarint(sharedLength);
    streams[KEY_LENGTHS].writeVarint(suffixLength);
    streams[KEYS].writeBytes(key.getBytes(), sharedLength, suffixLength);
    previousKey = key;
  }

  private void writeCell(Cell cell, int columnIdGap) {
    boolean hasTimestamp = !cell.timestamp().equals(timestamp);
    boolean hasReplacedTime = !cell.replacedTime().equals(replacedTime);
    streams[STRUCTURE].writeVarint(
        columnIdGap << 2 | (hasReplacedTime ? 2 : 0) | (hasTimestamp ? 1 : 0));
    if (hasTimestamp) {
      writeTimestamp(cell.timestamp());
    }
    if (hasReplacedTime) {
      writeReplacedTime(cell.replacedTime());
    }
    int slot = cell.columnId() % Section.REFERENCE_COUNT;
    ValueCodec.writeValue(
        cell.requireValue(),
        references[slot],
        streams[STRUCTURE],
        streams[NUMBERS],
        streams[BYTES]);
    if (cell.value() instanceof IntegerValue integer) {
      references[slot] = integer.value();
    }
  }

  private void writeTimestamp(Timestamp time) {
    if (layout == ChunkLayout.INLINE) {
      TimestampCodec.writeTimestamp(time, timestamp, streams[TIMESTAMPS]);
    } else {
      timestampIndex = timestamps.writeIndex(time, timestampIndex, streams[TIMESTAMPS]);
    }
    timestamp = time;
  }

  private void writeReplacedTime(Timestamp time) {
    TimestampCodec.writeTimestamp(time, timestamp, streams[REPLACED_TIMES]);
    replacedTime = time;
    defaultReplacedTime = time.siteId() == 0 ? time : defaultReplacedTime;
  }
}
