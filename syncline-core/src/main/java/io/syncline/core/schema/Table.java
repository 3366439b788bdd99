package io.syncline.core.schema;

import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A replicated table with its permanent id, including its dropped columns. Immutable. */
public final class Table {
  /** Each version's catalog has every table, and few of them change. */
  private static final WeakInterner<List<Object>, Layout> LAYOUTS =
      new WeakInterner<>(layout -> layout.definition);

  private final int id;
  private final Layout layout;
  private final String name;
  private final List<Column> columns;
  private final List<Column> keyColumns;
  private final List<Column> cellColumns;
  private final @Nullable Column[] columnsById;
  private final boolean hasAmbiguousKey;
  private final boolean hasChangedKey;
  private final int createdVersion;
  private final int keyReuseVersion;
  private final int droppedVersion;
  private final List<UniqueConstraint> uniqueConstraints;
  private final Set<Integer> consumedColumnIds;
  private final @Nullable Column partitionColumn;

  /** What follows from the columns and the key alone. */
  private static final class Layout {
    final List<Object> definition;
    final List<Column> columns;
    final List<Column> keyColumns;
    final List<Column> cellColumns;
    final @Nullable Column[] columnsById;
    final boolean hasAmbiguousKey;
    final ColumnLineage lineage;

    Layout(List<Column> columns, List<Integer> keyColumnIds) {
      this.columns = List.copyOf(columns);
      definition = List.of(this.columns, List.copyOf(keyColumnIds));
      @Nullable Column[] index = new Column[columns.get(columns.size() - 1).id() + 1];
      columns.forEach(column -> index[column.id()] = column);
      columnsById = index;
      keyColumns =
          keyColumnIds.stream().map(columnId -> Objects.requireNonNull(index[columnId])).toList();
      hasAmbiguousKey =
          keyColumns.stream()
              .anyMatch(
                  column ->
                      column.keyCollation() != Collation.BINARY
                          || column.affinity() == Affinity.BLOB);
      cellColumns =
          columns.stream()
              .filter(
                  column ->
                      !column.isDropped()
                          && (hasAmbiguousKey || !keyColumnIds.contains(column.id())))
              .toList();
      lineage = new ColumnLineage(columns, cellColumns);
    }
  }

  /** Creates a table without UNIQUE constraints. */
  public Table(
      int id,
      String name,
      List<Column> columns,
      List<Integer> keyColumnIds,
      int createdVersion,
      int droppedVersion) {
    this(id, name, columns, keyColumnIds, createdVersion, droppedVersion, List.of(), 0, List.of());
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
      List<UniqueConstraint> uniqueConstraints,
      int keyReuseVersion,
      Collection<Integer> consumedColumnIds) {
    this(
        id,
        name,
        columns,
        keyColumnIds,
        createdVersion,
        droppedVersion,
        uniqueConstraints,
        keyReuseVersion,
        consumedColumnIds,
        null);
  }

  private Table(
      int id,
      String name,
      List<Column> columns,
      List<Integer> keyColumnIds,
      int createdVersion,
      int droppedVersion,
      List<UniqueConstraint> uniqueConstraints,
      int keyReuseVersion,
      Collection<Integer> consumedColumnIds,
      @Nullable Column partitionColumn) {
    this.partitionColumn = partitionColumn;
    this.consumedColumnIds = Set.copyOf(consumedColumnIds);
    this.keyReuseVersion = keyReuseVersion;
    this.id = id;
    this.uniqueConstraints = List.copyOf(uniqueConstraints);
    this.name = name;
    this.layout =
        LAYOUTS.getOrCreateValue(
            List.of(columns, keyColumnIds), () -> new Layout(columns, keyColumnIds));
    this.columns = layout.columns;
    this.createdVersion = createdVersion;
    this.droppedVersion = droppedVersion;
    this.columnsById = layout.columnsById;
    this.keyColumns = layout.keyColumns;
    this.hasAmbiguousKey = layout.hasAmbiguousKey;
    this.hasChangedKey =
        keyColumns.stream()
            .anyMatch(column -> column.isWidenedKey() || column.addedVersion() > createdVersion);
    this.cellColumns = layout.cellColumns;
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

  /** Returns the last version that can have given the key of one row to another, or 0. */
  public int getKeyReuseVersion() {
    return keyReuseVersion;
  }

  public boolean isAddedColumn(Column column) {
    return column.addedVersion() > createdVersion;
  }

  /**
   * Returns whether an old application's INSERT can leave {@code column} unwritten, as an INSERT
   * from before the column was added does.
   */
  public boolean canInsertOmit(Column column) {
    return isAddedColumn(column)
        && column.derivation() == null
        && !keyColumns.contains(column)
        && column.canStore(column.defaultValue().getStorageClass());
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
        uniqueConstraints,
        keyReuseVersion,
        consumedColumnIds,
        partitionColumn);
  }

  /** Returns this table partitioned by its key column {@code columnId}. */
  public Table withPartitionColumn(int columnId) {
    return new Table(
        id,
        name,
        columns,
        keyColumns.stream().map(Column::id).toList(),
        createdVersion,
        droppedVersion,
        uniqueConstraints,
        keyReuseVersion,
        consumedColumnIds,
        getColumn(columnId));
  }

  /** Returns null for a shared table. */
  public @Nullable Column getPartitionColumn() {
    return partitionColumn;
  }

  /**
   * Returns this table with {@code columnIds}, and the columns that they replace, also consumed.
   */
  public Table withConsumedColumns(Collection<Integer> columnIds) {
    return new Table(
        id,
        name,
        columns,
        keyColumns.stream().map(Column::id).toList(),
        createdVersion,
        droppedVersion,
        uniqueConstraints,
        keyReuseVersion,
        columns.stream()
            .map(Column::id)
            .filter(
                columnId ->
                    isConsumed(columnId)
                        || columnIds.stream()
                            .anyMatch(
                                consumedId ->
                                    consumedId.equals(columnId)
                                        || getLineage().replaces(consumedId, columnId)))
            .toList(),
        partitionColumn);
  }

  /**
   * Returns whether a migration has accounted for the late writes of {@code columnId}, so that they
   * are no loss: they are the input of its corrections, or a trigger that it fired sets the column.
   * The id 0 stands for an INSERT without values.
   */
  public boolean isConsumed(int columnId) {
    return columnId == 0
        ? isDropped() && keyColumns.stream().anyMatch(key -> consumedColumnIds.contains(key.id()))
        : consumedColumnIds.contains(columnId);
  }

  public Set<Integer> getConsumedColumnIds() {
    return consumedColumnIds;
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
    return layout.lineage;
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
