package io.syncline.storage.capture;

import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Column;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.storage.capture.CapturedTable.RowidKind;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Selects the rows of a table's unique guards: partial unique indexes that raise the errors of
 * {@link UniqueActions}. A row is in a guard if {@code column} has a value reserved for it.
 *
 * <p>Outside the key, an UPDATE sets that value in two duplicates. If constraints read every other
 * column, two copies are inserted under reserved keys, which takes much longer to compile.
 */
record UniqueGuard(CapturedTable table, Column column) {
  /**
   * In a run of site id 0, which no site has. A double represents it exactly. The reserved values
   * differ from those of release 0.2.0, which its rows can contain.
   */
  private static final long FIRST_RESERVED_NUMBER = 0x5AC3A1E7L << 32;

  /** Prefers a column whose update fires no trigger of {@code indexes}. */
  static UniqueGuard of(CapturedTable table, List<UniqueIndex> indexes) {
    Set<String> constrainedNames = table.findExpressionInputNames();
    Set<String> indexedNames =
        indexes.stream()
            .flatMap(index -> index.findInputColumns().stream())
            .map(input -> SqlText.foldCase(input.name()))
            .collect(Collectors.toSet());
    List<Column> keyColumns = table.table().getKeyColumns();
    return new UniqueGuard(
        table,
        table.table().getCellColumns().stream()
            .filter(
                column ->
                    !keyColumns.contains(column)
                        && !constrainedNames.contains(SqlText.foldCase(column.name())))
            .min(
                Comparator.comparing(
                    column -> indexedNames.contains(SqlText.foldCase(column.name()))))
            .orElse(keyColumns.get(0)));
  }

  boolean isOnKey() {
    return table.table().getKeyColumns().contains(column);
  }

  String getQuotedName() {
    return SqlText.quoteIdentifier(column.name());
  }

  /** Returns the condition that a row is in the guard of one of {@code indexes}. */
  String createMembershipTest(String qualifier, List<UniqueIndex> indexes) {
    // The unary plus keeps SQLite from matching the condition against bound parameters.
    return indexes.stream()
        .flatMap(index -> Stream.of(getReservedValue(index, 0), getReservedValue(index, 1)))
        .distinct()
        .map(value -> "+" + qualifier + getQuotedName() + "=" + value)
        .collect(Collectors.joining(" OR "));
  }

  /** Returns the literal for the row {@code rowIndex}, 0 or 1, in the guard of {@code index}. */
  String getReservedValue(UniqueIndex index, int rowIndex) {
    // SQLite checks the rowid before the guard, and any other key after it.
    long offset =
        2L * index.number() + (isOnKey() && table.rowidKind() == RowidKind.KEY ? rowIndex : 0);
    long number = FIRST_RESERVED_NUMBER + (offset << 32);
    // A CHECK on a key is most likely to require a UUID. A number is valid JSON for an index.
    if (column.affinity() == Affinity.TEXT) {
      return isOnKey()
          ? Text.format("'5ac3a1e7-62d4-4b08-9f1c-%012x'", offset)
          : "'" + number + "'";
    }
    boolean isBlob =
        column.affinity() == Affinity.BLOB && (isOnKey() || column.strictType() != null);
    return isBlob ? Text.format("x'5ac3a1e762d44b089f1c%012x'", offset) : Long.toString(number);
  }
}
