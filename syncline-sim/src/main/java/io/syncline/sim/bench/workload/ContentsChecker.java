package io.syncline.sim.bench.workload;

import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.pages.sqlite.StorageException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.LongStream;

/** Compares every value and type in a SQLite file, edited or not, with the expected contents. */
public record ContentsChecker(ExpectedContents expected, int schemaVersion) {

  private static final int ROWS_PER_RANGE = 150_000;

  /** An inclusive range of rowids. The ranges of a table cover every possible rowid. */
  private record RowidRange(TableSpec table, long firstRowid, long lastRowid) {}

  /** The number of covered rows in a range, and its first difference. */
  private record RangeResult(long rowCount, Optional<String> difference) {}

  /** Returns the first difference of each table that differs. Scans ranges in parallel. */
  public List<String> findDifferences(Path file) {
    return expected.getWorkload().tables().parallelStream()
        .map(table -> findDifference(file, table).map(text -> table.name() + ": " + text))
        .flatMap(Optional::stream)
        .toList();
  }

  /** Throws if the file differs from the expected contents. */
  public void checkContents(Path file) {
    List<String> differences = findDifferences(file);
    if (!differences.isEmpty()) {
      throw new SynclineException(
          Text.format(
              "%s differs from the reference model in %d tables; the first is %s",
              file, differences.size(), differences.get(0)));
    }
  }

  private Optional<String> findDifference(Path file, TableSpec table) {
    List<RangeResult> results =
        splitTable(table).parallelStream().map(range -> checkRange(file, range)).toList();
    long rowCount = results.stream().mapToLong(RangeResult::rowCount).sum();
    long expectedRowCount = countExpectedRows(table);
    return results.stream()
        .flatMap(result -> result.difference().stream())
        .findFirst()
        .or(
            () ->
                rowCount == expectedRowCount
                    ? Optional.empty()
                    : Optional.of(
                        "expectedRowCount=" + expectedRowCount + ", actualRowCount=" + rowCount));
  }

  private static List<RowidRange> splitTable(TableSpec table) {
    List<RowidRange> ranges = new ArrayList<>();
    long firstRowid = Long.MIN_VALUE;
    for (long end = ROWS_PER_RANGE; end <= table.rowCount(); end += ROWS_PER_RANGE) {
      ranges.add(new RowidRange(table, firstRowid, end - 1));
      firstRowid = end;
    }
    ranges.add(new RowidRange(table, firstRowid, Long.MAX_VALUE));
    return ranges;
  }

  private RangeResult checkRange(Path file, RowidRange range) {
    TableSpec table = range.table();
    long columnMask = table.getColumnMask(schemaVersion);
    List<String> names = table.listColumnNames(columnMask, schemaVersion);
    int[] columnIndexes = TableSpec.listColumnIndexes(columnMask);
    String query =
        Text.format(
            "SELECT %s FROM %s WHERE rowid BETWEEN ? AND ?",
            String.join(", ", names), table.name());
    long rowCount = 0;
    try (Database database = Database.open(file, Clock.SYSTEM);
        Statement rows = database.prepare(query)) {
      rows.bindAll(range.firstRowid(), range.lastRowid());
      while (rows.step()) {
        long rowIndex = table.keyKind().decodeRowIndex(rows);
        if (expected.coversRow(rowIndex)) {
          List<Value> key = readValues(rows, 0, names.size() - columnIndexes.length);
          List<Value> actualValues = readValues(rows, key.size(), names.size());
          List<Value> expectedValues =
              expected
                  .findRow(table, rowIndex)
                  .map(row -> listValues(table, row, columnIndexes))
                  .orElse(null);
          if (!Objects.equals(actualValues, expectedValues)
              || !key.equals(table.createKey(rowIndex))) {
            return new RangeResult(
                rowCount,
                Optional.of(
                    "key=" + key + ", expected=" + expectedValues + ", actual=" + actualValues));
          }
          rowCount++;
        }
      }
      return new RangeResult(rowCount, Optional.empty());
    } catch (StorageException e) {
      return new RangeResult(rowCount, Optional.of(e.toString()));
    }
  }

  private long countExpectedRows(TableSpec table) {
    long rowCount = LongStream.range(0, table.rowCount()).filter(expected::coversRow).count();
    return rowCount
        + expected.getEditedRowIndexes(table).parallelStream()
            .mapToLong(
                rowIndex ->
                    (expected.findRow(table, rowIndex).isPresent() ? 1 : 0)
                        - (rowIndex < table.rowCount() ? 1 : 0))
            .sum();
  }

  private List<Value> listValues(TableSpec table, IntFunction<Value> row, int[] columnIndexes) {
    List<Value> values = new ArrayList<>(columnIndexes.length);
    for (int columnIndex : columnIndexes) {
      values.add(
          table.columns().get(columnIndex).convertValue(row.apply(columnIndex), schemaVersion));
    }
    return values;
  }

  private static List<Value> readValues(Statement row, int startIndex, int endIndex) {
    List<Value> values = new ArrayList<>(endIndex - startIndex);
    for (int index = startIndex; index < endIndex; index++) {
      values.add(row.getValue(index));
    }
    return values;
  }
}
