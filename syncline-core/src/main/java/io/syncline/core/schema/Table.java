package io.syncline.core.schema;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A replicated table with its permanent id, including its dropped columns. Immutable. */
public final class Table {
  private final int id;
  private final String name;
  private final List<Column> columns;
  private final List<Column> keyColumns;
  private final List<Column> cellColumns;
  private final @Nullable Column[] columnsById;
  private final boolean hasAmbiguousKey;
  private final boolean hasChangedKey;
  private final int createdVersion;
  private final int droppedVersion;
  private final List<UniqueConstraint> uniqueConstraints;
  private final ColumnLineage lineage;

  /** Creates a table without UNIQUE constraints. */
  public Table(
      int id,
      String name,
      List<Column> columns,
      List<Integer> keyColumnIds,
      int createdVersion,
      int droppedVersion) {
    this(id, name, columns, keyColumnIds, createdVersion, droppedVersion, List.of());
  }

  /**
   * Creates a table.
   *
   * @param columns live and dropped columns in ascending id order
   * @param keyColumnIds the primary key in index order
   * @param droppedVersion {@link Catalog#NOT_DROPPED} for a live table
   */
  public Table(
      int id,
      String name,
      List<Column> columns,
      List<Integer> keyColumnIds,
      int createdVersion,
      int droppedVersion,
      List<UniqueConstraint> uniqueConstraints) {
    this.id = id;
    this.uniqueConstraints = List.copyOf(uniqueConstraints);
    this.name = name;
    this.columns = List.copyOf(columns);
    this.createdVersion = createdVersion;
    this.droppedVersion = droppedVersion;
    @Nullable Column[] index = new Column[columns.get(columns.size() - 1).id() + 1];
    columns.forEach(column -> index[column.id()] = column);
    this.columnsById = index;
    this.keyColumns =
        keyColumnIds.stream().map(columnId -> Objects.requireNonNull(index[columnId])).toList();
    boolean isAmbiguous =
        keyColumns.stream()
            .anyMatch(
                column ->
                    column.keyCollation() != Collation.BINARY
                        || column.affinity() == Affinity.BLOB);
    this.hasAmbiguousKey = isAmbiguous;
    this.hasChangedKey =
        keyColumns.stream()
            .anyMatch(column -> column.isWidenedKey() || column.addedVersion() > createdVersion);
    this.cellColumns =
        columns.stream()
            .filter(
                column ->
                    !column.isDropped() && (isAmbiguous || !keyColumnIds.contains(column.id())))
            .toList();
    this.lineage = new ColumnLineage(columns, cellColumns);
  }

  public int getId() {
    return id;
  }

  public String getName() {
    return name;
  }

  /** Returns live and dropped columns, key columns included, in ascending id order. */
  public List<Column> getColumns() {
    return columns;
  }

  /** Returns the primary key's columns in index order. */
  public List<Column> getKeyColumns() {
    return keyColumns;
  }

  /** Returns the key as of {@code schemaVersion}. Added columns are always the last ones. */
  public List<Column> getKeyColumnsAt(int schemaVersion) {
    return hasChangedKey
        ? keyColumns.stream().filter(column -> column.addedVersion() <= schemaVersion).toList()
        : keyColumns;
  }

  /** Returns whether a migration has widened a key column or added one. */
  public boolean hasChangedKey() {
    return hasChangedKey;
  }

  public boolean isAddedColumn(Column column) {
    return column.addedVersion() > createdVersion;
  }

  /** Returns whether row clocks still have a cell for each column of the older {@code previous}. */
  public boolean keepsClocksOf(Table previous) {
    return !isDropped()
        && previous.getCellColumns().stream()
            .allMatch(
                column ->
                    !getColumn(column.id()).isDropped() || getLineage().isSource(column.id()));
  }

  /** Returns whether copying a row of the older version {@code previous} gives it its key. */
  public boolean hasKeyValuesOf(Table previous) {
    return keyColumns.stream()
        .map(Column::keyFormat)
        .toList()
        .equals(previous.keyColumns.stream().map(Column::keyFormat).toList());
  }

  /** Returns this table with only those key columns that {@code previous} has. */
  public Table withKeyColumnsOf(Table previous) {
    return new Table(
        id,
        name,
        columns,
        previous.keyColumns.stream().map(Column::id).toList(),
        createdVersion,
        droppedVersion,
        uniqueConstraints);
  }

  /** Returns the live columns that an INSERT carries as cells, in ascending id order. */
  public List<Column> getCellColumns() {
    return cellColumns;
  }

  /** Returns the columns that an INSERT made at {@code schemaVersion} carries as cells. */
  public List<Column> getCellColumnsAt(int schemaVersion) {
    return columns.stream()
        .filter(
            column ->
                column.existsAt(schemaVersion) && (hasAmbiguousKey || !keyColumns.contains(column)))
        .toList();
  }

  /** Returns which columns derive their values from which. */
  public ColumnLineage getLineage() {
    return lineage;
  }

  /** Returns the live or dropped column with {@code columnId}. */
  public @Nullable Column findColumn(int columnId) {
    return columnId < columnsById.length ? columnsById[columnId] : null;
  }

  /** Returns the live or dropped column with {@code columnId}, which must exist. */
  public Column getColumn(int columnId) {
    return Objects.requireNonNull(columnsById[columnId]);
  }

  /** Returns the live columns, key columns included, in ascending id order. */
  public List<Column> getLiveColumns() {
    return columns.stream().filter(column -> !column.isDropped()).toList();
  }

  /**
   * Returns whether equal keys can be stored differently ('a' and 'A', 1 and 1.0). An INSERT then
   * carries its key columns as cells too, so the latest INSERT decides the spelling.
   */
  public boolean hasAmbiguousKey() {
    return hasAmbiguousKey;
  }

  /** Returns the constraints that capture triggers enforce. */
  public List<UniqueConstraint> getUniqueConstraints() {
    return uniqueConstraints;
  }

  public int getCreatedVersion() {
    return createdVersion;
  }

  public int getDroppedVersion() {
    return droppedVersion;
  }

  public boolean isDropped() {
    return droppedVersion != Catalog.NOT_DROPPED;
  }

  public boolean existsAt(int schemaVersion) {
    return createdVersion <= schemaVersion && schemaVersion < droppedVersion;
  }
}
