package io.syncline.sim.bench.workload;

import io.syncline.core.time.Clock;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.sim.bench.workload.Edit.Kind;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * The least work by which plain SQLite gets from one state to another: the DDL, then one statement
 * per row that differs, sorted by table and key, all in one fsynced WAL transaction. Folding,
 * sorting and building the parameters are not timed, and values are bound by the same native calls
 * as in the merge.
 */
public final class Baseline {
  /** The page cache holds every dirty page, so that none is written twice. */
  private static final String PRAGMAS =
      """
      PRAGMA wal_autocheckpoint=0;
      PRAGMA temp_store=MEMORY;
      PRAGMA cache_size=-8000000;
      PRAGMA mmap_size=64000000000;
      """;

  private final List<String> ddl;
  private final RowStatement[] statements;

  /** The times of the statements, of COMMIT and of the checkpoint after it. */
  public record Timing(double sqlSeconds, double commitSeconds, double checkpointSeconds) {
    /** Returns the time until the transaction is durable and visible. */
    public double getSeconds() {
      return sqlSeconds + commitSeconds;
    }
  }

  public Baseline(ExpectedContents before, int fromVersion, ExpectedContents after, int toVersion) {
    Workload workload = after.getWorkload();
    ddl =
        IntStream.rangeClosed(fromVersion + 1, toVersion)
            .mapToObj(workload::createDdl)
            .flatMap(List::stream)
            .toList();
    statements =
        workload.tables().parallelStream()
            .flatMap(table -> listNetChanges(table, toVersion, before, after).stream())
            .toArray(RowStatement[]::new);
  }

  public int getRowCount() {
    return statements.length;
  }

  /** Applies the changes to a file that has the earlier state. Only a durable commit fsyncs. */
  public Timing applyChanges(Path file, boolean isDurable) {
    try (Database database = Database.open(file, Clock.SYSTEM)) {
      database.executeScript(PRAGMAS);
      database.setDurable(isDurable);
      Map<String, Statement> statementsBySql = new HashMap<>();
      long startNanos = System.nanoTime();
      database.execute("BEGIN IMMEDIATE");
      ddl.forEach(database::executeScript);
      for (RowStatement statement : statements) {
        statement.execute(statementsBySql.computeIfAbsent(statement.sql, database::prepare));
      }
      long sqlEndNanos = System.nanoTime();
      database.execute("COMMIT");
      long commitEndNanos = System.nanoTime();
      database.executeScript("PRAGMA wal_checkpoint(TRUNCATE)");
      return new Timing(
          (sqlEndNanos - startNanos) / 1e9,
          (commitEndNanos - sqlEndNanos) / 1e9,
          (System.nanoTime() - commitEndNanos) / 1e9);
    }
  }

  private static List<RowStatement> listNetChanges(
      TableSpec table, int version, ExpectedContents before, ExpectedContents after) {
    List<Long> rowIndexes = new ArrayList<>(after.getEditedRowIndexes(table));
    rowIndexes.sort(
        table.keyKind() == KeyKind.RANDOM_UUID
            ? Comparator.comparing(rowIndex -> table.createKey(rowIndex).get(0))
            : Comparator.<Long>naturalOrder());
    List<RowStatement> changes = new ArrayList<>();
    for (long rowIndex : rowIndexes) {
      Optional<IntFunction<Value>> oldRow = before.findRow(table, rowIndex);
      Optional<IntFunction<Value>> newRow = after.findRow(table, rowIndex);
      long columnMask = table.getColumnMask(version);
      if (newRow.isEmpty()) {
        oldRow.ifPresent(
            row -> changes.add(new RowStatement(Kind.DELETE, table, version, rowIndex, 0, row)));
      } else if (oldRow.isEmpty()) {
        changes.add(
            new RowStatement(Kind.INSERT, table, version, rowIndex, columnMask, newRow.get()));
      } else {
        long changedMask = findChangedColumns(columnMask, oldRow.get(), newRow.get());
        if (changedMask != 0) {
          changes.add(
              new RowStatement(Kind.UPDATE, table, version, rowIndex, changedMask, newRow.get()));
        }
      }
    }
    return changes;
  }

  private static long findChangedColumns(
      long columnMask, IntFunction<Value> oldRow, IntFunction<Value> newRow) {
    return IntStream.of(TableSpec.listColumnIndexes(columnMask))
        .filter(
            columnIndex -> !Objects.equals(oldRow.apply(columnIndex), newRow.apply(columnIndex)))
        .mapToLong(columnIndex -> 1L << columnIndex)
        .sum();
  }
}
