package io.syncline.storage.row;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.Cell;
import io.syncline.core.row.DeletedRow;
import io.syncline.core.row.ReplacedTime;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Compares the splicer with decoding, adding the values and encoding, on generated row clocks. */
class ClockValueSplicerTest {
  private static final Table TABLE = RowClockStoreTest.createTable(Catalog.NOT_DROPPED);
  private static final int COLUMN_COUNT = TABLE.getColumns().size();

  @Test
  void equalsDecodingAndAddingTheValues() {
    int splicedCount = 0;
    for (int seed = 0; seed < 20_000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      BitSet columnIds = BitSet.valueOf(new long[] {random.nextLong(1, 1 << COLUMN_COUNT) << 1});
      Value[] values = new Value[COLUMN_COUNT + 1];
      columnIds.stream().forEach(id -> values[id] = Value.ofText("x".repeat(random.nextInt(200))));
      RowState row = createRow(random);
      byte[] record =
          (random.nextInt(4) == 0
                  ? RowClockCodec.encodeShortRecord(TABLE, row)
                  : RowClockCodec.encodeRecord(TABLE, row, true))
              .readAll();
      RowState stored = decodeRecord(record);
      RowState expected =
          stored.withCells(
              stored.cells().stream()
                  .map(
                      cell ->
                          cell.value() == null && columnIds.get(cell.columnId())
                              ? cell.withValue(values[cell.columnId()])
                              : cell)
                  .toList());

      ClockValueSplicer splicer = new ClockValueSplicer(columnIds);
      boolean lacksValue = splicer.lacksValue(new ByteReader(record));

      assertThat(lacksValue).as("seed=%d", seed).isEqualTo(!expected.equals(stored));
      if (lacksValue) {
        ByteWriter writer = new ByteWriter();
        splicer.writeRecord(values, writer);
        assertThat(decodeRecord(writer.toByteArray())).as("seed=%d", seed).isEqualTo(expected);
        splicedCount++;
      }
    }
    assertThat(splicedCount).isGreaterThan(10_000);
  }

  private static RowState decodeRecord(byte[] record) {
    return RowClockCodec.readRecord(TABLE, RowKey.MINIMUM, new ByteReader(record));
  }

  /** Draws from few times, so that neighboring cells often form a group. */
  private static RowState createRow(SplittableRandom random) {
    List<Timestamp> times = List.of(createTime(random, 2), createTime(random, 3));
    List<Timestamp> replacedTimes =
        List.of(ReplacedTime.NO_ROW, new Timestamp(0, 77), createTime(random, 0), times.get(0));
    Timestamp insertReplacedTime = replacedTimes.get(random.nextInt(3));
    List<Cell> cells = new ArrayList<>();
    Cell cell = new Cell(1, times.get(0), null, insertReplacedTime);
    for (int columnId = 2; columnId <= COLUMN_COUNT; columnId++) {
      if (random.nextInt(3) == 0) {
        cell =
            new Cell(
                columnId,
                times.get(random.nextInt(2)),
                random.nextInt(4) == 0 ? Value.ofInteger(random.nextLong()) : null,
                replacedTimes.get(random.nextInt(4)));
      }
      if (random.nextInt(6) > 0) {
        cells.add(new Cell(columnId, cell.timestamp(), cell.value(), cell.replacedTime()));
      }
    }
    Timestamp deleteTime = random.nextInt(4) == 0 ? createTime(random, 1) : null;
    boolean hasInsert = random.nextInt(4) > 0;
    return new RowState(
        RowKey.MINIMUM,
        hasInsert ? times.get(0) : null,
        deleteTime,
        cells,
        hasInsert ? insertReplacedTime : ReplacedTime.UNKNOWN,
        deleteTime == null ? DeletedRow.UNKNOWN : DeletedRow.ofSeenDelete(deleteTime));
  }

  private static Timestamp createTime(SplittableRandom random, int dayIndex) {
    long epochMillis = 1_800_000_000_000L + dayIndex * 86_400_000L + random.nextInt(1_000_000);
    return new Timestamp(
        Timestamp.toClock(epochMillis) + random.nextInt(2) * 200L, 1 + random.nextInt(2) * 500);
  }
}
