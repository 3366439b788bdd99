package io.syncline.sim.bench.workload;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Single statements that each write many rows of {@code target}, at schema version 1.
 *
 * @param source the table that inserts copy from
 */
public record BulkStatements(TableSpec target, TableSpec source, int rowCount) {
  /**
   * Targets the table with an integer key that is cheapest for plain SQLite to write, the one with
   * the fewest indexes. Returns nothing if the workload lacks two such tables.
   */
  public static Optional<BulkStatements> create(Workload workload, int rowCount) {
    List<TableSpec> tables =
        workload.tables().stream()
            .filter(table -> table.keyKind() == KeyKind.INTEGER)
            .sorted(Comparator.comparingInt(table -> table.indexes().size()))
            .toList();
    return tables.size() < 2
        ? Optional.empty()
        : Optional.of(new BulkStatements(tables.get(0), tables.get(1), rowCount));
  }

  public String createUpdate() {
    return Text.format(
        "UPDATE %s SET updated_at = updated_at + 1 WHERE id < %d", target.name(), rowCount);
  }

  /** Returns an insert whose keys start at {@code firstKey}. */
  public String createInsert(long firstKey) {
    return Text.format(
        "INSERT INTO %s(id, %s) SELECT id + %d, %s",
        target.name(), listValueColumns(), firstKey, selectSourceRows());
  }

  public String createInsertWithAssignedKeys() {
    return Text.format(
        "INSERT INTO %s(%s) SELECT %s", target.name(), listValueColumns(), selectSourceRows());
  }

  /** Compares the values of the rows in key order. Assigned keys differ between the files. */
  public void checkEqualRows(Path expectedFile, Path file) {
    String query = Text.format("SELECT %s FROM %s ORDER BY id", listValueColumns(), target.name());
    try (Database expectedDatabase = Database.openReadOnly(expectedFile);
        Database database = Database.openReadOnly(file)) {
      Statement expected = expectedDatabase.prepare(query);
      Statement actual = database.prepare(query);
      boolean hasRow = true;
      for (long rowIndex = 0; hasRow; rowIndex++) {
        hasRow = expected.step();
        if (hasRow != actual.step() || (hasRow && !hasEqualValues(expected, actual))) {
          throw new SynclineException(
              Text.format(
                  "%s in %s differs from %s at rowIndex=%d",
                  target.name(), file, expectedFile, rowIndex));
        }
      }
    }
  }

  private static boolean hasEqualValues(Statement expected, Statement actual) {
    return IntStream.range(0, expected.getColumnCount())
        .allMatch(column -> expected.getValue(column).equals(actual.getValue(column)));
  }

  private String selectSourceRows() {
    return Text.format("%s FROM %s WHERE id < %d", listValueColumns(), source.name(), rowCount);
  }

  private String listValueColumns() {
    List<String> names = target.listColumnNames(target.getColumnMask(1), 1);
    return String.join(", ", names.subList(1, names.size()));
  }
}
