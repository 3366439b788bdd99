package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.foldCase;

import io.syncline.core.schema.Collation;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.value.Value;
import io.syncline.storage.schema.TableInfo;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where the rows and values of one table come from, at the present point of a migration file. */
final class TableLineage {
  private final Map<String, ColumnState> statesByName = new HashMap<>();
  private final boolean isOriginal;
  private TableInfo info;
  private TableDefinition definition;
  private @Nullable Table origin;
  private String location = "";
  private int copyLine;
  private final Set<ValueLineage> guardedValues = new HashSet<>();
  private final Map<ValueLineage, List<Value>> fallbacksByValue = new HashMap<>();
  private final Set<Integer> triggerColumnIds = new TreeSet<>();
  private boolean isWritten;
  private boolean hasResidualRows;
  private boolean hasDeletedRows;
  private boolean hasFreedKeys;
  private boolean canReuseKeys;

  /**
   * A stored column.
   *
   * @param predecessor the column of the origin whose place it has, through renames and copies
   * @param isResidual whether a statement that only headquarters runs can give it another value
   * @param isAssigned whether that statement is more than a foreign-key action, so that it can
   *     change the meaning of the values
   * @param residualInputIds the origin's columns that the file's own residual statements read or
   *     overwrite in assigning it
   */
  record ColumnState(
      ValueLineage value,
      @Nullable Column predecessor,
      boolean isResidual,
      boolean isAssigned,
      Set<Integer> residualInputIds) {
    ColumnState(
        ValueLineage value, @Nullable Column predecessor, boolean isResidual, boolean isAssigned) {
      this(value, predecessor, isResidual, isAssigned, Set.of());
    }
  }

  /** Creates the lineage of the table {@code origin} itself, or of a new table if that is null. */
  TableLineage(TableInfo info, TableDefinition definition, @Nullable Table origin) {
    this.info = info;
    this.definition = definition;
    this.origin = origin;
    isOriginal = origin != null;
    if (origin != null) {
      origin.getColumns().stream()
          .filter(column -> !column.isDropped())
          .forEach(
              column ->
                  setState(
                      column.name(),
                      new ColumnState(ValueLineage.ofStoredColumn(column), column, false, false)));
    }
  }

  String getName() {
    return info.name();
  }

  TableInfo getInfo() {
    return info;
  }

  TableDefinition getDefinition() {
    return definition;
  }

  void setDefinition(TableInfo newInfo, TableDefinition newDefinition) {
    info = newInfo;
    definition = newDefinition;
  }

  /** Returns the table of the previous version whose rows this one has, one for one. */
  @Nullable Table getOrigin() {
    return origin;
  }

  /** Records that the statement at {@code line} fills this table with the rows of {@code table}. */
  void setOrigin(Table table, int line) {
    origin = table;
    copyLine = line;
  }

  /** Returns the line of the statement that copied the origin's rows, or 0. */
  int getCopyLine() {
    return copyLine;
  }

  /** Returns whether this is the origin itself, perhaps altered, and not a copy of it. */
  boolean isOriginal() {
    return isOriginal;
  }

  /** Returns the last statement that created or altered the table, or an empty string. */
  String getLocation() {
    return location;
  }

  void setLocation(String newLocation) {
    location = newLocation;
  }

  /** Returns whether {@link TransformGuards} has created {@code value}. */
  boolean isGuarded(ValueLineage value) {
    return guardedValues.contains(value);
  }

  /** Returns the fallbacks of {@code value} that {@link TransformGuards} allows; empty if any. */
  List<Value> getFallbacks(ValueLineage value) {
    return fallbacksByValue.getOrDefault(value, List.of());
  }

  void setFallbacks(ValueLineage value, List<Value> fallbacks) {
    fallbacksByValue.put(value, fallbacks);
  }

  void markGuarded(ValueLineage value) {
    guardedValues.add(value);
  }

  /** Returns whether a data statement, a trigger or a cascade can have changed its rows. */
  boolean isWritten() {
    return isWritten;
  }

  void markWritten() {
    isWritten = true;
  }

  /** Returns whether a statement that only headquarters runs can have inserted rows. */
  boolean hasResidualRows() {
    return hasResidualRows;
  }

  void markResidualRows() {
    hasResidualRows = true;
  }

  /** Returns whether a statement that only headquarters runs can have deleted rows. */
  boolean hasDeletedRows() {
    return hasDeletedRows;
  }

  void markDeletedRows() {
    hasDeletedRows = true;
    hasFreedKeys = true;
  }

  /** Records a REPLACE, which takes a row with an equal key for the same row. */
  void markReplacedRows() {
    hasDeletedRows = true;
  }

  /** Returns whether a statement can have given the key of one row to another. */
  boolean canReuseKeys() {
    return canReuseKeys || (hasFreedKeys && hasResidualRows);
  }

  void markKeyReuse() {
    canReuseKeys = true;
  }

  /** Returns null for a generated or unknown column. */
  @Nullable ColumnState findState(String columnName) {
    return statesByName.get(foldCase(columnName));
  }

  ColumnState getState(String columnName) {
    return Objects.requireNonNull(findState(columnName), columnName);
  }

  void setState(String columnName, ColumnState state) {
    statesByName.put(foldCase(columnName), state);
  }

  @Nullable ColumnState removeState(String columnName) {
    return statesByName.remove(foldCase(columnName));
  }

  /** Returns the origin's columns that determine the present values of {@code columnNames}. */
  Set<Integer> findInputIds(Collection<String> columnNames) {
    Set<Integer> ids = new TreeSet<>();
    for (String name : columnNames) {
      ColumnState state = findState(name);
      if (state != null) {
        ids.addAll(state.value().getStoredColumnIds());
        ids.addAll(state.residualInputIds());
      }
    }
    return ids;
  }

  /** Returns the origin's columns that an {@link OwnRowTrigger} has set. The set is mutable. */
  Set<Integer> getTriggerColumnIds() {
    return triggerColumnIds;
  }

  void markResidual(String columnName, boolean isAssigned, Set<Integer> inputIds) {
    statesByName.computeIfPresent(
        foldCase(columnName),
        (name, state) ->
            new ColumnState(
                state.value(),
                state.predecessor(),
                true,
                isAssigned || state.isAssigned(),
                Stream.concat(inputIds.stream(), state.residualInputIds().stream())
                    .collect(Collectors.toSet())));
  }

  /** Returns whether the column stands for a key column of the origin and has its value. */
  boolean holdsOriginKey(String columnName) {
    ColumnState state = getState(columnName);
    Column column = state.value().getStoredColumn();
    return origin != null
        && column != null
        && column.equals(state.predecessor())
        && origin.getKeyColumns().contains(column);
  }

  /** Returns whether a constraint declares ON CONFLICT with the case-folded {@code action}. */
  boolean hasConflictAction(String action) {
    return Stream.of(Constraint.Kind.PRIMARY_KEY, Constraint.Kind.UNIQUE)
            .flatMap(kind -> definition.getConstraints(kind).stream())
            .anyMatch(constraint -> constraint.conflictAction().equals(action))
        || (origin != null
            && origin.getUniqueConstraints().stream()
                .anyMatch(constraint -> constraint.conflictAction().equals(action)));
  }

  /** Returns whether {@code columnName} declares NOT NULL ON CONFLICT {@code action}. */
  boolean hasNullAction(String columnName, String action) {
    return definition.findColumn(columnName).stream()
        .flatMap(column -> column.constraints().stream())
        .filter(constraint -> constraint.kind() == Constraint.Kind.NOT_NULL)
        .reduce((first, second) -> second) // SQLite uses the last clause.
        .filter(constraint -> constraint.conflictAction().equals(action))
        .isPresent();
  }

  /** Returns the column that {@code name} denotes, also as a name of the rowid. */
  Optional<TableInfo.ColumnInfo> resolveColumn(String name) {
    boolean isRowidAlias = info.hasRowidAlias() && isRowidName(name);
    return info.findColumn(name)
        .or(() -> isRowidAlias ? info.findColumn(info.key().get(0).name()) : Optional.empty());
  }

  static boolean isRowidName(String name) {
    return foldCase(name).matches("rowid|_rowid_|oid");
  }

  Collation getCollation(String columnName) {
    return definition
        .findColumn(columnName)
        .flatMap(column -> column.findConstraint(Constraint.Kind.COLLATE))
        .map(
            collate ->
                Collation.valueOf(collate.operand().get(0).getName().toUpperCase(Locale.ROOT)))
        .orElse(Collation.BINARY);
  }
}
