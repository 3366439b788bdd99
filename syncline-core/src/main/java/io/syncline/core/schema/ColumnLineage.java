package io.syncline.core.schema;

import io.syncline.core.Text;
import io.syncline.core.codec.MalformedDataException;
import java.util.BitSet;
import java.util.List;

/**
 * The dependencies that derivations create among the columns of one table. Immutable.
 *
 * <p>A <em>hidden</em> column is a dropped one that a live column reads, directly or through other
 * hidden ones. Only older schema versions write it, and row clocks store its values.
 */
public final class ColumnLineage {
  private static final BitSet NO_COLUMNS = new BitSet();

  private final BitSet[] sourceIdsByColumnId;
  private final BitSet sourceIds = new BitSet();
  private final BitSet continuedIds = new BitSet();
  private final List<Column> derivedColumns;

  ColumnLineage(List<Column> columns, List<Column> cellColumns) {
    sourceIdsByColumnId = new BitSet[columns.get(columns.size() - 1).id() + 1];
    columns.forEach(column -> sourceIdsByColumnId[column.id()] = collectSourceIds(column));
    derivedColumns = cellColumns.stream().filter(column -> column.derivation() != null).toList();
    derivedColumns.forEach(column -> sourceIds.or(sourceIdsByColumnId[column.id()]));
    for (int index = columns.size() - 1; index >= 0; index--) {
      Column column = columns.get(index);
      if (!column.isDropped() || continuedIds.get(column.id())) {
        continuedIds.set(column.id());
        column.getSources().stream()
            .filter(Derivation.Source::isReplaced)
            .forEach(source -> continuedIds.set(source.columnId()));
      }
    }
  }

  /** Returns the live columns that have a derivation, in ascending id order. */
  public List<Column> getDerivedColumns() {
    return derivedColumns;
  }

  /**
   * Returns whether a live column depends on {@code columnId}, which is then hidden or part of the
   * key. A row clock stores each cell of such a column with its value, even at time zero.
   */
  public boolean isSource(int columnId) {
    return sourceIds.get(columnId);
  }

  /** Returns whether {@code columnId} reads {@code sourceId}, directly or indirectly. */
  public boolean dependsOn(int columnId, int sourceId) {
    return sourceIdsByColumnId[columnId].get(sourceId);
  }

  /**
   * Returns whether {@code columnId} is live or a live column replaces it. A late write of any
   * other column is listed as dropped.
   */
  public boolean isContinued(int columnId) {
    return continuedIds.get(columnId);
  }

  private BitSet collectSourceIds(Column column) {
    BitSet ids = column.derivation() == null ? NO_COLUMNS : new BitSet();
    for (Derivation.Source source : column.getSources()) {
      if (source.columnId() >= column.id() || sourceIdsByColumnId[source.columnId()] == null) {
        throw new MalformedDataException(
            Text.format(
                "columnId=%d reads sourceId=%d, which is not an earlier column",
                column.id(), source.columnId()));
      }
      ids.set(source.columnId());
      ids.or(sourceIdsByColumnId[source.columnId()]);
    }
    return ids;
  }
}
