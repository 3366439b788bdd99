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
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Generates a fleet's edits day after day at a constant row count: 5% are deletes, 5% are inserts,
 * and the updates choose their rows as in {@link EditGenerator}. All are on schema version 1.
 *
 * <p>An author sees another's edit only after both have synced. Otherwise batches would depend on
 * each other in cycles, which no fleet can produce. Every author syncs at the end of each day,
 * except {@link #FIRST_SITE_ID}, which syncs at {@link #recordAbsentAuthorSync}.
 */
public final class ChurnGenerator {
  /** Each stands for 2% of the fleet. */
  public static final int AUTHOR_COUNT = 50;

  public static final int FIRST_SITE_ID = 1_000;

  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();
  private static final int WORKING_SET_SIZE = 40;
  private static final double REPLACEMENT_PROBABILITY = 0.05 / 0.95;

  private final Catalog catalog;
  private final long schemaHash;
  private final long historyMillis;
  private final SplittableRandom random;
  private final List<TableState> tables = new ArrayList<>();
  private final ChainHead[] heads = new ChainHead[AUTHOR_COUNT];
  private long dayStartMillis;
  private long absentAuthorSyncMillis;

  /** A cell's writes, latest first, down to one that every author has received. */
  private record CellWrite(Timestamp time, @Nullable CellWrite previous) {}

  /** The current row of one index, with the timestamps from which its replaced times follow. */
  private static final class LiveRow {
    long rowIndex;
    Timestamp insertTime = Timestamp.ZERO;
    final CellWrite[] cellWrites;

    LiveRow(long rowIndex, int columnCount) {
      this.rowIndex = rowIndex;
      cellWrites = new CellWrite[columnCount];
      Arrays.fill(cellWrites, new CellWrite(Timestamp.ZERO, null));
    }
  }

  /** {@code historyMillis} is the age at which the authors collect a timestamp. */
  public ChurnGenerator(Workload workload, Catalog catalog, long schemaHash, long historyMillis) {
    this.catalog = catalog;
    this.schemaHash = schemaHash;
    this.historyMillis = historyMillis;
    random = new SplittableRandom(workload.seed());
    Arrays.fill(heads, ChainHead.EMPTY);
    for (TableSpec spec : workload.tables()) {
      tables.add(new TableState(spec, catalog.findLiveTable(spec.name()).orElseThrow()));
    }
  }

  /** Returns at most one batch per author, and runs the same edits as SQL on {@code plain}. */
  public List<Batch> generateDay(long startMillis, double editsPerRow, Database plain) {
    dayStartMillis = startMillis;
    List<ByteArrayOutputStream> bodies =
        Stream.generate(ByteArrayOutputStream::new).limit(AUTHOR_COUNT).toList();
    Map<Integer, BatchBuilder> builders = new TreeMap<>();
    Map<String, Statement> statements = new HashMap<>();
    for (TableState state : tables) {
      state.generateEdits(
          startMillis,
          editsPerRow,
          (edit, change) -> {
            builders
                .computeIfAbsent(
                    edit.author().siteId() - FIRST_SITE_ID,
                    index -> new BatchBuilder(catalog, 1, bodies.get(index)::writeBytes))
                .addEdit(state.table.getId(), change);
            RowStatement statement = RowStatement.of(edit);
            statement.execute(statements.computeIfAbsent(statement.sql, plain::prepare));
          });
    }
    statements.values().forEach(Statement::close);
    List<Batch> batches = new ArrayList<>();
    builders.forEach(
        (index, builder) -> {
          Batch batch =
              builder.buildBatch(
                  FIRST_SITE_ID + index,
                  heads[index],
                  schemaHash,
                  () -> ByteSource.of(bodies.get(index).toByteArray()));
          heads[index] = batch.toChainHead();
          batches.add(batch);
        });
    return batches;
  }

  /** Records that {@link #FIRST_SITE_ID} has exchanged all edits before {@code epochMillis}. */
  public void recordAbsentAuthorSync(long epochMillis) {
    absentAuthorSyncMillis = epochMillis;
  }

  private boolean isWriteVisible(Timestamp writeTime, int siteId) {
    boolean involvesAbsentAuthor = siteId == FIRST_SITE_ID || writeTime.siteId() == FIRST_SITE_ID;
    return writeTime.siteId() == siteId
        || writeTime.equals(Timestamp.ZERO)
        || writeTime.getEpochMillis()
            < (involvesAbsentAuthor ? absentAuthorSyncMillis : dayStartMillis);
  }

  private Timestamp findVisibleTime(CellWrite latestWrite, int siteId) {
    CellWrite write = latestWrite;
    while (write.previous != null && !isWriteVisible(write.time, siteId)) {
      write = write.previous;
    }
    return write.time;
  }

  private final class TableState {
    private final TableSpec spec;
    private final Table table;
    private final List<LiveRow> rows;
    private final int[] updatedColumnIndexes;
    private final int[] workingSet = new int[WORKING_SET_SIZE];
    private long nextRowIndex;

    TableState(TableSpec spec, Table table) {
      this.spec = spec;
      this.table = table;
      rows =
          IntStream.range(0, spec.rowCount())
              .mapToObj(index -> new LiveRow(index, spec.columns().size()))
              .toList();
      updatedColumnIndexes =
          IntStream.of(TableSpec.listColumnIndexes(spec.getColumnMask(1)))
              .filter(index -> spec.columns().get(index).isUpdated())
              .toArray();
      nextRowIndex = spec.rowCount();
    }

    void generateEdits(long startMillis, double editsPerRow, BiConsumer<Edit, RowState> consumer) {
      int editCount = (int) (rows.size() * editsPerRow);
      for (int editIndex = 0; editIndex < editCount; editIndex++) {
        Author author =
            new Author(FIRST_SITE_ID + random.nextInt(AUTHOR_COUNT), 1, 0, EditMix.REFERENCE);
        long clock =
            Timestamp.toClock(startMillis + DAY_MILLIS * editIndex / editCount)
                + random.nextInt(EditMix.REFERENCE.maxTransactionSize() / 2);
        boolean isReplacement = random.nextDouble() < REPLACEMENT_PROBABILITY;
        int index =
            findVisibleIndex(
                isReplacement ? random.nextInt(rows.size()) : chooseUpdatedIndex(),
                author.siteId());
        if (index < 0) {
          continue;
        }
        LiveRow row = rows.get(index);
        if (isReplacement) {
          addEdit(
              new Edit(author, clock, Edit.Kind.DELETE, spec, row.rowIndex, 0, 0, false),
              row,
              consumer);
          addEdit(
              new Edit(
                  author,
                  clock + 1,
                  Edit.Kind.INSERT,
                  spec,
                  nextRowIndex++,
                  spec.getColumnMask(1),
                  random.nextLong(),
                  true),
              row,
              consumer);
          editIndex++;
        } else {
          workingSet[editIndex % WORKING_SET_SIZE] = index;
          addEdit(
              new Edit(
                  author,
                  clock,
                  Edit.Kind.UPDATE,
                  spec,
                  row.rowIndex,
                  chooseColumnMask(),
                  random.nextLong(),
                  true),
              row,
              consumer);
        }
      }
    }

    /**
     * Returns the first index from {@code startIndex}, wrapping around, of a row that {@code
     * siteId} has, or -1.
     */
    private int findVisibleIndex(int startIndex, int siteId) {
      return IntStream.range(startIndex, startIndex + rows.size())
          .map(index -> index % rows.size())
          .filter(index -> isWriteVisible(rows.get(index).insertTime, siteId))
          .findFirst()
          .orElse(-1);
    }

    private int chooseUpdatedIndex() {
      double draw = random.nextDouble();
      if (draw < 0.5) {
        return workingSet[random.nextInt(WORKING_SET_SIZE)];
      }
      return draw < 0.9
          ? rows.size() - (int) StrictMath.pow(rows.size(), random.nextDouble())
          : random.nextInt(rows.size());
    }

    private long chooseColumnMask() {
      int columnCount = Math.min(updatedColumnIndexes.length, random.nextInt(1, 4));
      long columnMask = 0;
      while (Long.bitCount(columnMask) < columnCount) {
        columnMask |= 1L << updatedColumnIndexes[random.nextInt(updatedColumnIndexes.length)];
      }
      return columnMask;
    }

    private void addEdit(Edit edit, LiveRow row, BiConsumer<Edit, RowState> consumer) {
      RowKey key = RowKey.of(table, spec.createKey(edit.rowIndex()));
      Timestamp time = new Timestamp(edit.clock(), edit.author().siteId());
      boolean isInsert = edit.kind() == Edit.Kind.INSERT;
      List<Cell> cells = new ArrayList<>();
      for (int index : TableSpec.listColumnIndexes(edit.columnMask())) {
        CellWrite previous = row.cellWrites[index];
        cells.add(
            new Cell(
                getColumnId(index),
                time,
                edit.generateValue(index),
                isInsert
                    ? ReplacedTime.NO_ROW
                    : getReplacedTime(findVisibleTime(previous, time.siteId()), time)));
        if (previous.time.getEpochMillis() < absentAuthorSyncMillis) {
          previous = new CellWrite(previous.time, null);
        }
        row.cellWrites[index] = new CellWrite(time, isInsert ? null : previous);
      }
      if (edit.kind() == Edit.Kind.DELETE) {
        consumer.accept(edit, RowState.ofDelete(key, time).withDeletedRow(describeRow(row, time)));
        return;
      }
      row.rowIndex = edit.rowIndex();
      row.insertTime = isInsert ? time : row.insertTime;
      consumer.accept(
          edit,
          new RowState(
              key,
              isInsert ? time : null,
              null,
              cells,
              isInsert ? ReplacedTime.NO_ROW : ReplacedTime.UNKNOWN,
              DeletedRow.UNKNOWN));
    }

    private DeletedRow describeRow(LiveRow row, Timestamp time) {
      Timestamp rowTime = getReplacedTime(row.insertTime, time);
      return new DeletedRow(
          rowTime,
          IntStream.of(updatedColumnIndexes)
              .mapToObj(
                  index ->
                      new DeletedRow.ColumnTime(
                          getColumnId(index),
                          getReplacedTime(
                              findVisibleTime(row.cellWrites[index], time.siteId()), time)))
              .filter(column -> !column.time().equals(rowTime))
              .toList(),
          false);
    }

    private Timestamp getReplacedTime(Timestamp replaced, Timestamp time) {
      long horizonClock = Timestamp.toClock(time.getEpochMillis() - historyMillis);
      return replaced.clock() < horizonClock ? new Timestamp(horizonClock, 0) : replaced;
    }

    private int getColumnId(int columnIndex) {
      return table.getColumns().get(table.getKeyColumns().size() + columnIndex).id();
    }
  }
}
