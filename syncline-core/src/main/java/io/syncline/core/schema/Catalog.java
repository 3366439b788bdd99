package io.syncline.core.schema;

import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The ids and names of all tables that existed at or before one schema version. Immutable. */
public final class Catalog {
  public static final int NOT_DROPPED = Integer.MAX_VALUE;
  public static final Catalog EMPTY = new Catalog(0, List.of());

  private final int version;
  private final List<Table> tables;
  private final Map<Integer, Table> tablesById = new HashMap<>();
  private final int userVersion;
  private final List<String> localObjectNames;
  private final @Nullable String partitionColumnName;

  /** Creates a catalog without a user version or local objects. */
  public Catalog(int version, List<Table> tables) {
    this(version, tables, 0, List.of());
  }

  /** Creates a catalog from live and dropped {@code tables} in ascending id order. */
  public Catalog(int version, List<Table> tables, int userVersion, List<String> localObjectNames) {
    this(version, tables, userVersion, localObjectNames, null);
  }

  private Catalog(
      int version,
      List<Table> tables,
      int userVersion,
      List<String> localObjectNames,
      @Nullable String partitionColumnName) {
    this.partitionColumnName = partitionColumnName;
    this.userVersion = userVersion;
    this.localObjectNames = List.copyOf(localObjectNames);
    this.version = version;
    this.tables = List.copyOf(tables);
    tables.forEach(table -> tablesById.put(table.getId(), table));
  }

  /**
   * Returns the catalog of a partitioned fleet. {@code columnIds} has each partitioned table's id
   * as a key.
   */
  public Catalog withPartitionColumns(String columnName, Map<Integer, Integer> columnIds) {
    List<Table> partitionedTables = new ArrayList<>();
    for (Table table : tables) {
      Integer columnId = columnIds.get(table.getId());
      partitionedTables.add(columnId == null ? table : table.withPartitionColumn(columnId));
    }
    return new Catalog(version, partitionedTables, userVersion, localObjectNames, columnName);
  }

  /** Returns the same schema as {@code newVersion}. */
  public Catalog withVersion(int newVersion) {
    return new Catalog(newVersion, tables, userVersion, localObjectNames, partitionColumnName);
  }

  /** Returns the name that makes a new table partitioned, or null in a fleet without partitions. */
  public @Nullable String getPartitionColumnName() {
    return partitionColumnName;
  }

  public boolean isPartitioned() {
    return partitionColumnName != null;
  }

  public int getVersion() {
    return version;
  }

  /** Returns the value that migrations have given {@code PRAGMA user_version}. */
  public int getUserVersion() {
    return userVersion;
  }

  /**
   * Returns the objects that migrations define and whose contents are not replicated: {@code
   * local_*} objects, and tables that stay unreplicated under another name.
   */
  public List<String> getLocalObjectNames() {
    return localObjectNames;
  }

  /** Returns whether {@link #getLocalObjectNames} has {@code name} in any letter case. */
  public boolean hasLocalObject(String name) {
    return localObjectNames.stream().anyMatch(other -> SqlText.isSameName(name, other));
  }

  /** Returns live and dropped tables in ascending id order. */
  public List<Table> getTables() {
    return tables;
  }

  public List<Table> getLiveTables() {
    return tables.stream().filter(table -> !table.isDropped()).toList();
  }

  /** Returns the live or dropped table with {@code tableId}. */
  public @Nullable Table findTable(int tableId) {
    return tablesById.get(tableId);
  }

  /** Returns the live or dropped table with {@code tableId}, or throws. */
  public Table getTable(int tableId) {
    Table table = findTable(tableId);
    if (table == null) {
      throw new MalformedDataException(
          Text.format("tableId=%d is unknown at schemaVersion=%d", tableId, version));
    }
    return table;
  }

  /**
   * Returns the live table named {@code name}, preferring an exact match to one in another case.
   */
  public Optional<Table> findLiveTable(String name) {
    return getLiveTables().stream()
        .filter(table -> table.getName().equalsIgnoreCase(name))
        .max(Comparator.comparing(table -> table.getName().equals(name)));
  }
}
