package io.syncline.core.batch;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The distinct timestamps of a chunk. In time order they differ little; in key order they would
 * take twice the bytes.
 *
 * <p>Layout, in varints: the count, then per timestamp {@code millisDelta << 1 | hasCounter} and,
 * if it has one, the counter. Within one millisecond the counter is the gap after the previous one.
 * An index is stored as its distance from the previous index, modulo the count, in 1 byte or, above
 * 256 timestamps, in 2.
 */
final class TimestampDictionary {
  private static final long MAX_COUNTER = (1L << Timestamp.COUNTER_BITS) - 1;
  private static final long MAX_MILLIS = Timestamp.toEpochMillis(Long.MAX_VALUE);

  private final long[] clocks;
  private final int siteId;

  private TimestampDictionary(long[] clocks, int siteId) {
    this.clocks = clocks;
    this.siteId = siteId;
  }

  /** Collects the clocks of at most {@link Chunk#MAX_ROW_COUNT} edits. The site id is left 0. */
  static TimestampDictionary collectTimestamps(Collection<List<RowState>> tables) {
    LongStream.Builder builder = LongStream.builder();
    for (List<RowState> rows : tables) {
      for (RowState row : rows) {
        Timestamp previous =
            addClock(row.insertTime(), addClock(row.deleteTime(), null, builder), builder);
        for (Cell cell : row.cells()) {
          previous = addClock(cell.timestamp(), previous, builder);
        }
      }
    }
    long[] clocks = builder.build().toArray();
    Arrays.sort(clocks);
    int count = 0;
    for (long clock : clocks) {
      if (count == 0 || clock != clocks[count - 1]) {
        clocks[count++] = clock;
      }
    }
    if (count > Chunk.MAX_ROW_COUNT) {
      throw new IllegalArgumentException("an edit has more than one timestamp: count=" + count);
    }
    return new TimestampDictionary(Arrays.copyOf(clocks, count), 0);
  }

  static TimestampDictionary decode(byte[] bytes, int siteId) {
    ByteReader reader = new ByteReader(bytes);
    long[] clocks =
        new long
            [reader.readBoundedInt("timestampCount", Math.min(Chunk.MAX_ROW_COUNT, bytes.length))];
    if (clocks.length == 0) {
      throw new MalformedDataException("a chunk has no timestamps");
    }
    long clock = 0;
    for (int index = 0; index < clocks.length; index++) {
      long header =
          reader.readBoundedLong(
              "timestampHeader", 2 * (MAX_MILLIS - Timestamp.toEpochMillis(clock)) + 1);
      clock =
          predictClock(clock, header >> 1)
              + ((header & 1) != 0 ? reader.readBoundedLong("counter", MAX_COUNTER) : 0);
      clocks[index] = clock;
    }
    return new TimestampDictionary(clocks, siteId);
  }

  byte[] encode() {
    ByteWriter writer = new ByteWriter();
    writer.writeVarint(clocks.length);
    long previousClock = 0;
    for (long clock : clocks) {
      long millisDelta = Timestamp.toEpochMillis(clock) - Timestamp.toEpochMillis(previousClock);
      long counter = clock - predictClock(previousClock, millisDelta);
      writer.writeVarint(millisDelta << 1 | (counter != 0 ? 1 : 0));
      if (counter != 0) {
        writer.writeVarint(counter);
      }
      previousClock = clock;
    }
    return writer.toByteArray();
  }

  Timestamp getTimestamp(int index) {
    return new Timestamp(clocks[index], siteId);
  }

  /**
   * Returns a dictionary with only the timestamps that {@code indexes} refers to, in that order,
   * and writes the equivalent indexes into {@code newIndexes}.
   */
  TimestampDictionary selectTimestamps(ByteReader indexes, ByteWriter newIndexes) {
    long[] selectedClocks = new long[1 + indexes.getRemaining() / getIndexByteCount()];
    TimestampDictionary selected = new TimestampDictionary(selectedClocks, siteId);
    selectedClocks[0] = clocks[0];
    int index = 0;
    for (int newIndex = 1; newIndex < selectedClocks.length; newIndex++) {
      index = readIndex(index, indexes);
      selectedClocks[newIndex] = clocks[index];
      newIndexes.writeFixed(1, selected.getIndexByteCount());
    }
    return selected;
  }

  /** Appends the site id, the count and each clock's signed difference from the previous one. */
  void pack(ByteWriter writer) {
    writer.writeVarint(siteId);
    writer.writeVarint(clocks.length);
    long previousClock = 0;
    for (long clock : clocks) {
      writer.writeSignedVarint(clock - previousClock);
      previousClock = clock;
    }
  }

  static TimestampDictionary unpack(ByteReader reader) {
    int siteId = reader.readInt("siteId");
    long[] clocks = new long[reader.readInt("timestampCount")];
    long clock = 0;
    for (int index = 0; index < clocks.length; index++) {
      clock += reader.readSignedVarint();
      clocks[index] = clock;
    }
    return new TimestampDictionary(clocks, siteId);
  }

  int readIndex(int previousIndex, ByteReader stream) {
    return (previousIndex + (int) stream.readFixed(getIndexByteCount())) % clocks.length;
  }

  /**
   * Writes the index of {@code timestamp} unless it is null, and returns the last index written.
   */
  int writeIndex(@Nullable Timestamp timestamp, int previousIndex, ByteWriter stream) {
    if (timestamp == null) {
      return previousIndex;
    }
    int index = Arrays.binarySearch(clocks, timestamp.clock());
    stream.writeFixed(Math.floorMod(index - previousIndex, clocks.length), getIndexByteCount());
    return index;
  }

  private int getIndexByteCount() {
    return clocks.length <= 256 ? 1 : 2;
  }

  private static long predictClock(long previousClock, long millisDelta) {
    return millisDelta == 0
        ? previousClock + 1
        : Timestamp.toClock(Timestamp.toEpochMillis(previousClock) + millisDelta);
  }

  private static @Nullable Timestamp addClock(
      @Nullable Timestamp timestamp, @Nullable Timestamp previous, LongStream.Builder clocks) {
    if (timestamp == null || timestamp.equals(previous)) {
      return previous;
    }
    clocks.add(timestamp.clock());
    return timestamp;
  }
}
