package io.syncline.sim.bench.workload;

import io.syncline.core.row.Timestamp;
import io.syncline.core.value.Value;
import io.syncline.sim.bench.workload.Edit.Kind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Generates one site's edits. Each is a real edit when run as SQL on the base: its row exists at
 * the site, and an update changes every column that it assigns.
 */
final class EditGenerator {

  private static final int WORKING_SET_SIZE = 40;

  private final Workload workload;
  private final Author author;
  private final SplittableRandom random;
  private final int[] cumulativeRowCounts;
  private final List<int[]> updatedColumnsByTable = new ArrayList<>();
  private final List<List<Long>> workingSets = new ArrayList<>();
  private final Set<Long> deletedRowIds = new HashSet<>();
  private final Map<Long, List<Edit>> writesByRowId = new HashMap<>();
  private final List<Edit> edits = new ArrayList<>();
  private long clock;
  private int transactionEndIndex;

  EditGenerator(Workload workload, Author author) {
    this.workload = workload;
    this.author = author;
    random = new SplittableRandom(Seeds.deriveSeed(~workload.seed(), author.siteId()));
    cumulativeRowCounts = workload.tables().stream().mapToInt(TableSpec::rowCount).toArray();
    Arrays.parallelPrefix(cumulativeRowCounts, Integer::sum);
    for (TableSpec table : workload.tables()) {
      workingSets.add(new ArrayList<>());
      updatedColumnsByTable.add(
          IntStream.of(TableSpec.listColumnIndexes(table.getColumnMask(author.schemaVersion())))
              .filter(columnIndex -> table.columns().get(columnIndex).isUpdated())
              .toArray());
    }
  }

  List<Edit> generateEdits() {
    while (edits.size() < author.editCount()) {
      if (edits.size() == transactionEndIndex) {
        beginTransaction();
      }
      if (edits.size() == author.editCount() - 1) {
        addInsert(workload.tables().get(0)); // Visibility looks for this row.
      } else {
        generateEdit(chooseTable());
      }
    }
    return edits;
  }

  /** Spreads the transactions over the offline week, each at a random time within its share. */
  private void beginTransaction() {
    EditMix mix = author.mix();
    int size = random.nextInt(mix.minTransactionSize(), mix.maxTransactionSize() + 1);
    transactionEndIndex = Math.min(author.editCount(), edits.size() + size);
    double position = random.nextDouble(edits.size(), transactionEndIndex) / author.editCount();
    long epochMillis = workload.startMillis() + (long) (position * Workload.OFFLINE_MILLIS);
    clock = Math.max(clock, Timestamp.toClock(epochMillis));
  }

  private TableSpec chooseTable() {
    int rowNumber = 1 + random.nextInt(cumulativeRowCounts[cumulativeRowCounts.length - 1]);
    int position = Arrays.binarySearch(cumulativeRowCounts, rowNumber);
    return workload.tables().get(position >= 0 ? position : -position - 1);
  }

  /** Adds one edit, or none if the drawn row is deleted. */
  private void generateEdit(TableSpec table) {
    double draw = random.nextDouble();
    if (draw < author.mix().insertFraction()) {
      addInsert(table);
    } else if (draw < author.mix().insertFraction() + author.mix().deleteFraction()) {
      long rowIndex = random.nextInt(table.rowCount() - author.mix().hotRowCount());
      if (deletedRowIds.add(table.getRowId(rowIndex))) {
        addEdit(Kind.DELETE, table, rowIndex, 0, 0);
      }
    } else {
      long rowIndex = chooseUpdatedRow(table);
      if (!deletedRowIds.contains(table.getRowId(rowIndex))) {
        addUpdate(table, rowIndex);
      }
    }
  }

  /** 50%: a row that the site edited recently. 40%: a recent row, Zipf with s=1. 10%: any row. */
  private long chooseUpdatedRow(TableSpec table) {
    if (author.mix().hotRowCount() > 0) {
      return table.rowCount() - 1L - random.nextInt(author.mix().hotRowCount());
    }
    List<Long> workingSet = workingSets.get(table.index());
    double draw = random.nextDouble();
    if (draw < 0.5 && !workingSet.isEmpty()) {
      int age = random.nextInt(Math.min(WORKING_SET_SIZE, workingSet.size()));
      return workingSet.get(workingSet.size() - 1 - age);
    }
    // StrictMath gives the same rows on every machine of a storm.
    return draw < 0.9
        ? table.rowCount() - (long) StrictMath.pow(table.rowCount(), random.nextDouble())
        : random.nextInt(table.rowCount());
  }

  private void addInsert(TableSpec table) {
    long columnMask = table.getColumnMask(author.schemaVersion());
    addEdit(
        Kind.INSERT,
        table,
        author.getInsertedRowIndex(edits.size()),
        columnMask,
        random.nextLong());
  }

  private void addUpdate(TableSpec table, long rowIndex) {
    int[] candidates = updatedColumnsByTable.get(table.index());
    int columnCount = Math.min(candidates.length, random.nextInt(1, 4));
    long columnMask = workload.profile().getRequiredColumnMask();
    while (Long.bitCount(columnMask) < columnCount) {
      columnMask |= 1L << candidates[random.nextInt(candidates.length)];
    }
    long valueSeed = random.nextLong();
    while (!changesEveryColumn(table, rowIndex, columnMask, valueSeed)) {
      valueSeed = random.nextLong();
    }
    addEdit(Kind.UPDATE, table, rowIndex, columnMask, valueSeed);
  }

  private boolean changesEveryColumn(TableSpec table, long rowIndex, long mask, long valueSeed) {
    for (int columnIndex : TableSpec.listColumnIndexes(mask)) {
      Value value = table.generateValue(columnIndex, valueSeed, rowIndex);
      if (isStoredValue(table, rowIndex, columnIndex, value)) {
        return false;
      }
    }
    return true;
  }

  private boolean isStoredValue(TableSpec table, long rowIndex, int columnIndex, Value value) {
    List<Edit> writes = writesByRowId.getOrDefault(table.getRowId(rowIndex), List.of());
    for (int writeIndex = writes.size() - 1; writeIndex >= 0; writeIndex--) {
      if ((writes.get(writeIndex).columnMask() & 1L << columnIndex) != 0) {
        return value.equals(writes.get(writeIndex).generateValue(columnIndex));
      }
    }
    return value.equals(workload.generateBaseValue(table, rowIndex, columnIndex));
  }

  private void addEdit(Kind kind, TableSpec table, long rowIndex, long columnMask, long valueSeed) {
    boolean endsTransaction = edits.size() + 1 == transactionEndIndex;
    Edit edit =
        new Edit(author, clock++, kind, table, rowIndex, columnMask, valueSeed, endsTransaction);
    edits.add(edit);
    if (kind != Kind.DELETE) {
      workingSets.get(table.index()).add(rowIndex);
      writesByRowId.computeIfAbsent(table.getRowId(rowIndex), id -> new ArrayList<>(2)).add(edit);
    }
  }
}
