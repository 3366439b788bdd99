package io.syncline.sim.bench.workload;

import io.syncline.core.Clock;
import io.syncline.core.SynclineException;
import io.syncline.core.row.Value;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.Statement;
import io.syncline.storage.sqlite.StorageException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.LongStream;

/** Compares every value and type in a SQLite file, edited or not, with the expected contents. */
public record ContentsChecker(ExpectedContents expected, int schemaVersion) {

  /** Returns the first difference of each table that differs. Scans the tables in parallel. */
  public List<String> findDifferences(Path file) {
    return expected.getWorkload().tables().parallelStream()
        .flatMap(
            table -> findDifference(file, table).map(text -> table.name() + ": " + text).stream())
        .toList();
  }

  /** Throws if the file differs from the expected contents. */
  public void checkContents(Path file) {
    List<String> differences = findDifferences(file);
    if (!differences.isEmpty()) {
      throw new SynclineException(
          "%s differs from the reference model in %d tables; the first is %s"
              .formatted(file, differences.size(), differences.get(0)));
    }
  }

  private Optional<String> findDifference(Path file, TableSpec table) {
    long columnMask = table.getColumnMask(schemaVersion);
    List<String> names = table.listColumnNames(columnMask, schemaVersion);
    int[] columnIndexes = TableSpec.listColumnIndexes(columnMask);
    String query = "SELECT " + String.join(", ", names) + " FROM " + table.name();
    try (Database database = Database.open(file, Clock.SYSTEM);
        Statement rows = database.prepare(query)) {
      long rowCount = 0;
      while (rows.step()) {
        long rowIndex = table.keyKind().decodeRowIndex(rows);
        if (expected.coversRow(rowIndex)) {
          List<Value> key = readValues(rows, 0, names.size() - columnIndexes.length);
          List<Value> actualValues = readValues(rows, key.size(), names.size());
          List<Value> expectedValues =
              expected
                  .findRow(table, rowIndex)
                  .map(row -> listValues(row, columnIndexes))
                  .orElse(null);
          if (!Objects.equals(actualValues, expectedValues)
              || !key.equals(table.createKey(rowIndex))) {
            return Optional.of(
                "key=" + key + ", expected=" + expectedValues + ", actual=" + actualValues);
          }
          rowCount++;
        }
      }
      long expectedRowCount = countExpectedRows(table);
      return rowCount == expectedRowCount
          ? Optional.empty()
          : Optional.of("expectedRowCount=" + expectedRowCount + ", actualRowCount=" + rowCount);
    } catch (StorageException e) {
      return Optional.of(e.toString());
    }
  }

  private long countExpectedRows(TableSpec table) {
    long rowCount = LongStream.range(0, table.rowCount()).filter(expected::coversRow).count();
    for (long rowIndex : expected.getEditedRowIndexes(table)) {
      rowCount += expected.findRow(table, rowIndex).isPresent() ? 1 : 0;
      rowCount -= rowIndex < table.rowCount() ? 1 : 0;
    }
    return rowCount;
  }

  private static List<Value> listValues(IntFunction<Value> row, int[] columnIndexes) {
    List<Value> values = new ArrayList<>(columnIndexes.length);
    for (int columnIndex : columnIndexes) {
      values.add(row.apply(columnIndex));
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
