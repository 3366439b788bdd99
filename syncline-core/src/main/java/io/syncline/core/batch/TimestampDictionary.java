package io.syncline.core.batch;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;

/**
 * The distinct timestamps of a chunk. In time order they differ little; in key order they would
 * take twice the bytes.
 *
 * <p>Layout, in varints: {@code count << 1 | hasSiteIds} (in format version 1, the count), then per
 * timestamp {@code millisDelta << 1 | hasCounter}, the counter if it has one, and with {@code
 * hasSiteIds} the site id. Version 2 always has the first site id. Within one millisecond the
 * counter is the gap after the previous one, or with {@code hasSiteIds} the difference. An index is
 * stored as its distance from the previous index, modulo the count, in 1 byte or, above 256
 * timestamps, in 2.
 */
final class TimestampDictionary {
  private final long[] clocks;

  /** One per clock, or a single one for all. */
  private final int[] siteIds;

  private boolean isSequential;

  private TimestampDictionary(int count, boolean hasSiteIds) {
    this(new long[count], new int[hasSiteIds ? count : 1]);
  }

  private TimestampDictionary(long[] clocks, int[] siteIds) {
    this.clocks = clocks;
    this.siteIds = siteIds;
  }

  /** Returns the dictionary of an inline chunk, whose timestamps are relative to {@code base}. */
  static TimestampDictionary ofBase(Timestamp base) {
    TimestampDictionary dictionary = new TimestampDictionary(1, false);
    dictionary.setTimestamp(0, base.clock(), base.siteId());
    return dictionary;
  }

  /** Collects at most {@link Chunk#MAX_ROW_COUNT} timestamps. */
  static TimestampDictionary collectTimestamps(Collection<List<RowState>> tables) {
    List<Timestamp> all = new ArrayList<>();
    tables.forEach(rows -> rows.forEach(row -> forEachTimestamp(row, all::add)));
    return createDictionary(all);
  }

  /** Takes 1 to {@link Chunk#MAX_ROW_COUNT} distinct timestamps, in any order and with repeats. */
  static TimestampDictionary createDictionary(List<Timestamp> all) {
    int firstSiteId = all.get(0).siteId();
    if (all.stream().allMatch(time -> time.siteId() == firstSiteId)) {
      return new TimestampDictionary(sortDistinctClocks(all), new int[] {firstSiteId});
    }
    List<Timestamp> times = all.stream().sorted().distinct().toList();
    TimestampDictionary dictionary = new TimestampDictionary(times.size(), true);
    for (int index = 0; index < times.size(); index++) {
      dictionary.setTimestamp(index, times.get(index).clock(), times.get(index).siteId());
    }
    return dictionary;
  }

  /**
   * Passes each timestamp of {@code row} that differs from the one before, and returns their count.
   */
  static int forEachTimestamp(RowState row, Consumer<Timestamp> consumer) {
    int count = 0;
    Timestamp deleteTime = row.deleteTime();
    if (deleteTime != null) {
      consumer.accept(deleteTime);
      count++;
    }
    Timestamp previous = row.insertTime();
    if (previous != null) {
      consumer.accept(previous);
      count++;
    }
    for (Cell cell : row.cells()) {
      if (!cell.timestamp().equals(previous)) {
        previous = cell.timestamp();
        consumer.accept(previous);
        count++;
      }
    }
    return count;
  }

  static TimestampDictionary decode(byte[] bytes, BatchHeader batchHeader) {
    ByteReader reader = new ByteReader(bytes);
    boolean isVersion1 = batchHeader.formatVersion() == 1;
    int maxCount = Math.min(Chunk.MAX_ROW_COUNT, bytes.length);
    int countAndFlag =
        isVersion1
            ? reader.readBoundedInt("timestampCount", maxCount) << 1
            : reader.readBoundedInt("timestampCount", maxCount << 1 | 1);
    if (countAndFlag < 2) {
      throw new MalformedDataException("a chunk has no timestamps");
    }
    TimestampDictionary dictionary =
        new TimestampDictionary(countAndFlag >> 1, (countAndFlag & 1) != 0);
    long clock = 0;
    int siteId = batchHeader.siteId();
    for (int index = 0; index < dictionary.clocks.length; index++) {
      long header =
          reader.readBoundedLong(
              "timestampHeader",
              2 * (Timestamp.MAX_EPOCH_MILLIS - Timestamp.toEpochMillis(clock)) + 1);
      clock =
          dictionary.predictClock(clock, header >> 1)
              + ((header & 1) != 0 ? reader.readBoundedLong("counter", Timestamp.MAX_COUNTER) : 0);
      if (!isVersion1 && index < dictionary.siteIds.length) {
        siteId = reader.readBoundedInt("siteId", Timestamp.MAX_SITE_ID);
      }
      dictionary.setTimestamp(index, clock, siteId);
    }
    return dictionary;
  }

  byte[] encode() {
    ByteWriter writer = new ByteWriter();
    writer.writeVarint(clocks.length << 1 | (hasSiteIds() ? 1 : 0));
    long previousClock = 0;
    for (int index = 0; index < clocks.length; index++) {
      long clock = clocks[index];
      long millisDelta = Timestamp.toEpochMillis(clock) - Timestamp.toEpochMillis(previousClock);
      long counter = clock - predictClock(previousClock, millisDelta);
      writer.writeVarint(millisDelta << 1 | (counter != 0 ? 1 : 0));
      if (counter != 0) {
        writer.writeVarint(counter);
      }
      if (index < siteIds.length) {
        writer.writeVarint(siteIds[index]);
      }
      previousClock = clock;
    }
    return writer.toByteArray();
  }

  long[] getClocks() {
    return clocks;
  }

  Timestamp getTimestamp(int index) {
    return new Timestamp(clocks[index], getSiteId(index));
  }

  /** Like {@link #pack}, for the first timestamp and then those that {@code indexes} refers to. */
  void packSelection(ByteReader indexes, ByteWriter writer) {
    int indexCount = indexes.getRemaining() / getIndexByteCount();
    writer.writeVarint((1 + indexCount) << 1 | (hasSiteIds() ? 1 : 0));
    writer.writeVarint(siteIds[0]);
    writer.writeFixed(clocks[0], Long.BYTES);
    for (int count = 0, index = 0; count < indexCount; count++) {
      index = readIndex(index, indexes);
      if (hasSiteIds()) {
        writer.writeVarint(siteIds[index]);
      }
      writer.writeFixed(clocks[index], Long.BYTES);
    }
  }

  /** Appends the base of an inline chunk, in a form that is kept only in memory. */
  void pack(ByteWriter writer) {
    packSelection(new ByteReader(new byte[0]), writer);
  }

  /** The result has its timestamps in the order of their use, and so needs no indexes. */
  static TimestampDictionary unpack(ByteReader reader) {
    int countAndFlag = reader.readInt("timestampCount");
    TimestampDictionary dictionary =
        new TimestampDictionary(countAndFlag >> 1, (countAndFlag & 1) != 0);
    dictionary.isSequential = true;
    for (int index = 0; index < dictionary.clocks.length; index++) {
      if (index < dictionary.siteIds.length) {
        dictionary.siteIds[index] = reader.readInt("siteId");
      }
      dictionary.clocks[index] = reader.readFixed(Long.BYTES);
    }
    return dictionary;
  }

  int readIndex(int previousIndex, ByteReader stream) {
    if (isSequential && previousIndex + 1 < clocks.length) {
      return previousIndex + 1; // After the last one, the empty stream reports truncated data.
    }
    int index = previousIndex + (int) stream.readFixed(getIndexByteCount());
    return index % clocks.length;
  }

  /** Writes the index of {@code timestamp} and returns it. */
  int writeIndex(Timestamp timestamp, int previousIndex, ByteWriter stream) {
    int index = Arrays.binarySearch(clocks, timestamp.clock());
    while (getSiteId(index) != timestamp.siteId()) {
      index += Integer.signum(timestamp.siteId() - getSiteId(index));
    }
    stream.writeFixed(Math.floorMod(index - previousIndex, clocks.length), getIndexByteCount());
    return index;
  }

  private static long[] sortDistinctClocks(List<Timestamp> times) {
    long[] sorted = times.stream().mapToLong(Timestamp::clock).sorted().toArray();
    int count = 1;
    for (long clock : sorted) {
      if (clock != sorted[count - 1]) {
        sorted[count++] = clock;
      }
    }
    return Arrays.copyOf(sorted, count);
  }

  private boolean hasSiteIds() {
    return siteIds.length > 1;
  }

  private int getSiteId(int index) {
    return siteIds[hasSiteIds() ? index : 0];
  }

  private void setTimestamp(int index, long clock, int siteId) {
    clocks[index] = clock;
    siteIds[hasSiteIds() ? index : 0] = siteId;
  }

  private int getIndexByteCount() {
    return clocks.length <= 256 ? 1 : 2;
  }

  private long predictClock(long previousClock, long millisDelta) {
    return millisDelta == 0
        ? previousClock + (hasSiteIds() ? 0 : 1)
        : Timestamp.toClock(Timestamp.toEpochMillis(previousClock) + millisDelta);
  }
}
