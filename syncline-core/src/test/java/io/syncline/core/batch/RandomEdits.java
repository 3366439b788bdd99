package io.syncline.core.batch;

import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.Cell;
import io.syncline.core.row.DeletedRow;
import io.syncline.core.row.ReplacedTime;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Collation;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Generates valid edits to a two-table catalog. */
final class RandomEdits {
  static final int SITE_ID = 7;
  static final Catalog CATALOG =
      new Catalog(
          3,
          List.of(
              new Table(
                  1,
                  "job",
                  List.of(
                      createColumn(1, Affinity.INTEGER, 1),
                      createColumn(2, Affinity.BLOB, 1),
                      createColumn(3, Affinity.BLOB, 3)),
                  List.of(1),
                  1,
                  Catalog.NOT_DROPPED),
              new Table(
                  2,
                  "tag",
                  List.of(createColumn(1, Affinity.TEXT, 2), createColumn(2, Affinity.BLOB, 2)),
                  List.of(1),
                  2,
                  Catalog.NOT_DROPPED)));
  private static final List<Value> EDGE_VALUES =
      List.of(
          Value.NULL,
          Value.ofInteger(Long.MIN_VALUE),
          Value.ofInteger(Long.MAX_VALUE),
          Value.ofReal(-0.0),
          Value.ofReal(0.1 + 0.2),
          Value.ofReal(Double.NEGATIVE_INFINITY),
          Value.ofText(""),
          Value.ofBlob(new byte[0]),
          Value.ofText(new byte[] {0, -1, 0}));

  private final SplittableRandom random;
  private long clock = Timestamp.toClock(1_800_000_000_000L);

  RandomEdits(long seed) {
    random = new SplittableRandom(seed);
  }

  private static Column createColumn(int id, Affinity affinity, int addedVersion) {
    return new Column(
        id,
        "c" + id,
        affinity,
        Collation.BINARY,
        null,
        false,
        Value.NULL,
        addedVersion,
        Catalog.NOT_DROPPED);
  }

  static Batch buildBatch(Consumer<BatchBuilder> edits) {
    ByteWriter body = new ByteWriter();
    BatchBuilder builder = new BatchBuilder(CATALOG, 3, body::writeBytes);
    edits.accept(builder);
    return builder.buildBatch(
        SITE_ID, ChainHead.EMPTY, 99, () -> ByteSource.of(body.toByteArray()));
  }

  Batch createBatch(int editCount, BiConsumer<Integer, RowState> observer) {
    return buildBatch(
        builder -> {
          for (int index = 0; index < editCount; index++) {
            int tableId = 1 + random.nextInt(2);
            RowState edit = createEdit(tableId, editCount / 2 + 1);
            observer.accept(tableId, edit);
            builder.addEdit(tableId, edit);
          }
        });
  }

  RowState createEdit(int tableId, int keyCount) {
    Table table = CATALOG.getTable(tableId);
    long keyNumber = (random.nextInt(keyCount) - keyCount / 2) * 1_000_003L;
    RowKey key =
        RowKey.of(
            table,
            List.of(tableId == 1 ? Value.ofInteger(keyNumber) : Value.ofText("k\0" + keyNumber)));
    clock += random.nextBoolean() ? 1 : random.nextLong(1L << 30) + 1;
    Timestamp timestamp = new Timestamp(clock, SITE_ID);
    List<Cell> cells =
        table.getCellColumns().stream()
            .map(column -> new Cell(column.id(), timestamp, createValue(), createReplacedTime()))
            .toList();
    return switch (random.nextInt(4)) {
      case 0 -> new RowState(key, timestamp, null, cells, createReplacedTime(), DeletedRow.UNKNOWN);
      case 1 ->
          RowState.ofDelete(key, timestamp)
              .withDeletedRow(
                  new DeletedRow(
                      createReplacedTime(),
                      List.of(new DeletedRow.ColumnTime(2, createReplacedTime())),
                      random.nextBoolean()));
      default -> RowState.ofUpdate(key, List.of(cells.get(random.nextInt(cells.size()))));
    };
  }

  private Value createValue() {
    return switch (random.nextInt(5)) {
      case 0 -> Value.ofInteger(1_790_000_000L + random.nextInt(1_000));
      case 1 -> Value.ofReal(random.nextInt(-100_000, 100_000) / 100.0);
      case 2 -> Value.ofText("note " + random.nextInt(100));
      default -> EDGE_VALUES.get(random.nextInt(EDGE_VALUES.size()));
    };
  }

  private Timestamp createReplacedTime() {
    return switch (random.nextInt(5)) {
      case 0 -> ReplacedTime.NO_ROW;
      case 1 -> ReplacedTime.UNKNOWN;
      case 2 -> new Timestamp(Timestamp.toClock(random.nextInt(2)), 0);
      default -> new Timestamp(clock - random.nextLong(1L << 40), 1 + random.nextInt(9));
    };
  }
}
