package io.syncline.storage.drift;

import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the differences that DDL explains as well as missed writes do: the rows that a recreated
 * table never got or that an uncaptured cascade deleted, and the values of a column that was added
 * again. None of them counts as a write.
 */
final class SuspectedLoss {
  private final Table table;
  private final Cause cause;
  private final Set<Column> clearedColumns = new HashSet<>();
  private long absentRowCount;
  private long presentRowCount;
  private long unchangedRowCount;

  /** The greatest rowid that the table can have assigned since it was recreated empty, or 0. */
  private final long maxReassignedKey;

  private long reassignedKeyCount;

  /**
   * The DDL that a table underwent.
   *
   * @param isRecreated whether another table has taken its name
   * @param hasRenamedOriginal whether the replicated table still exists under another name
   * @param cascadeColumns the foreign key columns through which a DROP TABLE reached it
   * @param driftedDefaults the defaults of its columns in the changed definition
   */
  record Cause(
      boolean isRedefined,
      boolean isRecreated,
      boolean hasRenamedOriginal,
      List<Column> cascadeColumns,
      Map<Column, Value> driftedDefaults) {
    static final Cause NONE = new Cause(false, false, false, List.of(), Map.of());
  }

  SuspectedLoss(Table table, Cause cause, long maxReassignedKey) {
    this.maxReassignedKey = maxReassignedKey;
    this.table = table;
    this.cause = cause;
  }

  /**
   * Counts a row that the table should have.
   *
   * @param values the stored ones, or null if the row is absent
   * @param isRestored whether the repair restores the column's value in any case
   */
  void countRow(
      ExpectedRows.Row row, @Nullable List<Value> values, BiPredicate<Column, Value> isRestored) {
    boolean isExposed =
        cause.isRecreated
            || cause.cascadeColumns.stream()
                .anyMatch(column -> !Value.NULL.equals(row.findCell(column).value()));
    if (values == null) {
      absentRowCount += isExposed ? 1 : 0;
      return;
    }
    boolean isUnchanged = true;
    for (int index = 0; index < values.size(); index++) {
      Column column = table.getCellColumns().get(index);
      ExpectedRows.ExpectedCell cell = row.findCell(column);
      Value value = values.get(index);
      if (cell.relation() != ExpectedRows.Relation.LATER && !isRestored.test(column, value)) {
        boolean isEqual =
            cell.relation() == ExpectedRows.Relation.MIGRATED
                ? row.matchesAfterMigration(column, values).orElse(true)
                : cell.value() == null || value.equals(cell.value());
        isUnchanged &= isEqual;
        if (!isEqual && isInitialValue(column, value)) {
          clearedColumns.add(column);
        }
      }
    }
    presentRowCount += isExposed ? 1 : 0;
    unchangedRowCount += isExposed && isUnchanged ? 1 : 0;
    long rowid = StaleCopyDetector.toRowid(row.getKey());
    reassignedKeyCount += !isUnchanged && rowid >= 1 && rowid <= maxReassignedKey ? 1 : 0;
  }

  /** Returns whether most rows can be new ones that got the keys of the dropped table's rows. */
  private boolean hasReassignedKeys() {
    return reassignedKeyCount > presentRowCount - reassignedKeyCount;
  }

  boolean hasLostRows() {
    return absentRowCount > 0;
  }

  /** In a table that is no copy of the replicated one, a row with the same key is unrelated. */
  boolean isLostValue(Column column, Value value) {
    return (cause.isRecreated
            && absentRowCount > (cause.hasRenamedOriginal ? 0 : unchangedRowCount))
        || hasReassignedKeys()
        || (isCleared(column) && isInitialValue(column, value));
  }

  /** Returns whether anything suggests that the differences are writes after all. */
  boolean isAmbiguous() {
    return (hasLostRows() && presentRowCount > 0)
        || hasReassignedKeys()
        || table.getCellColumns().stream().anyMatch(this::isCleared);
  }

  /** Returns what is to be restored, or an empty string. */
  String describeLoss() {
    return Stream.concat(
            hasLostRows()
                ? Stream.of(Text.format("%,d absent rows", absentRowCount))
                : Stream.empty(),
            table.getCellColumns().stream()
                .filter(this::isCleared)
                .map(column -> "the cleared column " + column.name()))
        .collect(Collectors.joining(" and "));
  }

  private boolean isCleared(Column column) {
    return (cause.isRedefined || cause.cascadeColumns.contains(column))
        && clearedColumns.contains(column);
  }

  private boolean isInitialValue(Column column, Value value) {
    return value.equals(Value.NULL)
        || value.equals(column.defaultValue())
        || value.equals(cause.driftedDefaults.get(column))
        || value.equals(TableRestoration.createPlaceholder(column));
  }
}
