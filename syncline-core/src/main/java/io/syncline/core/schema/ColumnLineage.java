package io.syncline.core.schema;

import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.util.Text;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The dependencies that derivations create among the columns of one table. Immutable.
 *
 * <p>A <em>hidden</em> column is a dropped one that a live column reads, directly or through other
 * hidden ones. Only older schema versions write it, and row clocks store its values.
 */
public final class ColumnLineage {
  private static final BitSet NO_COLUMNS = new BitSet();

  private final BitSet[] sourceIdsByColumnId;
  private final BitSet[] replacedIdsByColumnId;
  private final BitSet sourceIds = new BitSet();
  private final int[] endVersionsByColumnId;
  private final BitSet exactCopyIds = new BitSet();
  private final List<Column> derivedColumns;

  ColumnLineage(List<Column> columns, List<Column> cellColumns) {
    sourceIdsByColumnId = new BitSet[columns.get(columns.size() - 1).id() + 1];
    replacedIdsByColumnId = new BitSet[sourceIdsByColumnId.length];
    endVersionsByColumnId = new int[sourceIdsByColumnId.length];
    Arrays.fill(endVersionsByColumnId, Catalog.NOT_DROPPED);
    Map<Integer, Column> earlierColumns = new HashMap<>();
    for (Column column : columns) {
      addColumn(column, earlierColumns);
      earlierColumns.put(column.id(), column);
      if (!column.isDropped()) {
        sourceIds.or(sourceIdsByColumnId[column.id()]);
      }
      endVersionsByColumnId[column.id()] = column.droppedVersion();
      replacedIdsByColumnId[column.id()].stream()
          .forEach(
              id ->
                  endVersionsByColumnId[id] =
                      Math.max(endVersionsByColumnId[id], column.droppedVersion()));
    }
    derivedColumns = cellColumns.stream().filter(column -> column.derivation() != null).toList();
  }

  public boolean hasDerivedColumns() {
    return !derivedColumns.isEmpty();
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
   * Returns whether the derived value of {@code columnId} has the timestamp of {@code sourceId}.
   */
  public boolean replaces(int columnId, int sourceId) {
    return replacedIdsByColumnId[columnId].get(sourceId);
  }

  /**
   * Returns whether {@code columnId} is live or a live column replaces it. A late write of any
   * other column is listed as dropped.
   */
  public boolean isContinued(int columnId) {
    return getEndVersion(columnId) == Catalog.NOT_DROPPED;
  }

  /** Returns the version that dropped {@code columnId} or the last column that replaces it. */
  public int getEndVersion(int columnId) {
    return endVersionsByColumnId[columnId];
  }

  /** Returns whether the derived value of {@code columnId} is always that of its hidden source. */
  public boolean isExactCopy(int columnId) {
    return exactCopyIds.get(columnId);
  }

  private void addColumn(Column column, Map<Integer, Column> earlierColumns) {
    Derivation derivation = column.derivation();
    BitSet readIds = derivation == null ? NO_COLUMNS : new BitSet();
    BitSet replacedIds = derivation == null ? NO_COLUMNS : new BitSet();
    sourceIdsByColumnId[column.id()] = readIds;
    replacedIdsByColumnId[column.id()] = replacedIds;
    for (Derivation.Source source : column.getSources()) {
      Column sourceColumn = earlierColumns.get(source.columnId());
      if (sourceColumn == null) {
        throw new MalformedDataException(
            Text.format(
                "columnId=%d reads sourceId=%d, which is not an earlier column",
                column.id(), source.columnId()));
      }
      readIds.set(source.columnId());
      readIds.or(sourceIdsByColumnId[source.columnId()]);
      if (source.isReplaced()) {
        replacedIds.set(source.columnId());
        replacedIds.or(replacedIdsByColumnId[source.columnId()]);
      }
      if (derivation != null && derivation.isCopy() && canStoreUnchanged(column, sourceColumn)) {
        exactCopyIds.set(column.id());
      }
    }
  }

  private static boolean canStoreUnchanged(Column column, Column source) {
    return source.isDropped()
        && column.affinity() == source.affinity()
        && (column.strictType() == null || column.strictType() == source.strictType())
        && (column.isNullableAt(column.addedVersion()) || source.isNotNull());
  }
}
