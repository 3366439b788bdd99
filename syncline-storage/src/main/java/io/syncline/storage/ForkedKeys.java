package io.syncline.storage;

import io.syncline.core.migration.Migration;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.value.Value;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.sqlite.Affinities;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Finds the keys that can name different rows in two branches of publications, because a migration
 * after the fork has inserted the row in either. The same file assigns other keys if it reads other
 * rows. Such a key is safe only if both rows exist, and agree in every value that no user has
 * edited.
 */
final class ForkedKeys {
  private final Replica abandoned;
  private final Catalog keptCatalog;
  private final int commonVersion;
  private final long commonClock;
  private final CurrentRows abandonedRows;
  private final CurrentRows keptRows;
  private final DuplicateValues abandonedDuplicates;
  private final DuplicateValues keptDuplicates;

  /** By abandoned table id, for the tables that a migration after the fork can have filled. */
  private final Map<Integer, Table> filledTables = new TreeMap<>();

  private final Map<Integer, List<Reference>> referencesByTableId = new HashMap<>();

  /** {@code columns} hold a primary key of {@code parent}, in the order of that key. */
  private record Reference(Table parent, List<Column> columns) {}

  ForkedKeys(Replica abandoned, Replica kept) {
    this.abandoned = abandoned;
    abandonedDuplicates = new DuplicateValues(abandoned.getDatabase());
    keptDuplicates = new DuplicateValues(kept.getDatabase());
    keptCatalog = kept.getSchema().getCatalog();
    commonVersion = findCommonVersion(abandoned, kept);
    commonClock = findLastMigrationClock(abandoned, commonVersion);
    abandonedRows = abandoned.getDatabase().callInSnapshot(() -> new CurrentRows(abandoned));
    keptRows = kept.getDatabase().callInSnapshot(() -> new CurrentRows(kept));
    for (Table table : abandoned.getSchema().getCatalog().getLiveTables()) {
      if (isUsedAfterFork(abandoned, table)
          || findKeptTable(table)
              .filter(keptTable -> isUsedAfterFork(kept, keptTable))
              .isPresent()) {
        filledTables.put(table.getId(), table);
      }
    }
  }

  /** Returns the last schema version that {@code kept} has applied and both branches share. */
  static int findCommonVersion(Replica abandoned, Replica kept) {
    int version = kept.getSchema().getVersion();
    while (abandoned.getSchema().getSchemaHash(version)
        != kept.getSchema().getSchemaHash(version)) {
      version--;
    }
    return version;
  }

  /**
   * Returns the tables in which a row that a migration of the abandoned branch inserted has an
   * unsafe key.
   */
  List<Table> listAffectedTables() {
    return filledTables.values().stream().filter(this::hasUnsafeKey).toList();
  }

  /** Returns the table of an unsafe key that a write names, as its own key or in a foreign key. */
  Optional<Table> findUnsafeTable(Table table, RowKey key, Map<Column, Value> writtenValues) {
    if (filledTables.isEmpty() || table.isDropped()) {
      return Optional.empty();
    } else if (isUnsafeKey(table, key)) {
      return Optional.of(table);
    }
    Map<Column, Value> values = ExportStatements.mapKeyValues(table, key);
    values.putAll(writtenValues);
    return referencesByTableId.computeIfAbsent(table.getId(), id -> listReferences(table)).stream()
        .filter(reference -> reference.columns.stream().anyMatch(values::containsKey))
        .filter(reference -> refersToUnsafeKey(reference, table, key, values))
        .map(Reference::parent)
        .findFirst();
  }

  private boolean isUsedAfterFork(Replica replica, Table table) {
    return replica.getSchema().getMigrations().stream()
        .skip(commonVersion)
        .map(Migration::getResidualEffects)
        .anyMatch(
            effects ->
                effects.findTableUse(table.getId()).isPresent()
                    || effects.batches().stream()
                        .anyMatch(batch -> batch.tableId() == table.getId()));
  }

  private Optional<Table> findKeptTable(Table table) {
    return (table.getCreatedVersion() <= commonVersion
            ? Optional.of(keptCatalog.getTable(table.getId()))
            : keptCatalog.findLiveTable(table.getName()))
        .filter(
            keptTable ->
                !keptTable.isDropped()
                    && keptTable.getKeyColumns().size() == table.getKeyColumns().size());
  }

  private boolean hasUnsafeKey(Table table) {
    AtomicBoolean isFound = new AtomicBoolean();
    new RowClocks(abandoned.getDatabase())
        .forEachClock(
            table,
            RowKey.MINIMUM,
            clock -> {
              isFound.set(isInsertedAfterFork(clock) && isUnsafeKey(table, clock.key()));
              return !isFound.get();
            });
    return isFound.get();
  }

  private List<Reference> listReferences(Table table) {
    Map<Long, Reference> referencesById = new TreeMap<>();
    abandoned
        .getDatabase()
        .forEachRow(
            """
            SELECT id, "table", "from" FROM pragma_foreign_key_list(?) AS f
            JOIN pragma_table_info(f."table") AS p ON p.pk > 0 AND coalesce(p.name = f."to" COLLATE NOCASE, p.pk = f.seq + 1)
            ORDER BY id, p.pk""",
            row ->
                filledTables.values().stream()
                    .filter(parent -> SqlText.isSameName(parent.getName(), row.getString(1)))
                    .forEach(
                        parent ->
                            findLiveColumn(table, row.getString(2))
                                .ifPresent(
                                    referencesById.computeIfAbsent(
                                                row.getLong(0),
                                                id -> new Reference(parent, new ArrayList<>()))
                                            .columns
                                        ::add)),
            table.getName());
    return referencesById.values().stream()
        .filter(reference -> reference.columns.size() == reference.parent.getKeyColumns().size())
        .toList();
  }

  private boolean refersToUnsafeKey(
      Reference reference, Table table, RowKey key, Map<Column, Value> values) {
    List<Value> keyValues = new ArrayList<>();
    for (Column column : reference.columns) {
      Value value = values.get(column);
      if (value == null) {
        Cell cell = abandonedRows.readRow(table, key).findCell(column.id());
        value = cell == null ? null : cell.value();
      }
      if (value == null || value.equals(Value.NULL)) {
        return false;
      }
      Affinity affinity = reference.parent.getKeyColumns().get(keyValues.size()).affinity();
      keyValues.add(Affinities.convertValue(abandoned.getDatabase(), value, affinity));
    }
    return isUnsafeKey(reference.parent, RowKey.of(reference.parent, keyValues));
  }

  private boolean isUnsafeKey(Table table, RowKey key) {
    if (!filledTables.containsKey(table.getId())) {
      return false;
    }
    RowState row = abandonedRows.readRow(table, key);
    Table keptTable = findKeptTable(table).orElse(null);
    if (keptTable == null) {
      return isInsertedAfterFork(row);
    }
    RowState keptRow =
        keptRows.readRow(keptTable, RowKey.of(keptTable, key.toStoredKey(table).getValues()));
    return (isInsertedAfterFork(row) || isInsertedAfterFork(keptRow))
        && !(row.isVisible()
            && keptRow.isVisible()
            && hasEqualValues(table, row, keptTable, keptRow));
  }

  private boolean isInsertedAfterFork(RowState row) {
    return isMigrationWrite(row.insertTime(), commonClock);
  }

  /**
   * Returns the greatest clock of the statements and corrections of the migrations up to {@code
   * version}.
   */
  static long findLastMigrationClock(Replica replica, int version) {
    return replica.getSchema().getMigrations().stream()
        .limit(version)
        .mapToLong(migration -> migration.getResidualEffects().clock())
        .max()
        .orElse(0);
  }

  /** Returns whether {@code time} is that of a statement or correction after {@code afterClock}. */
  static boolean isMigrationWrite(@Nullable Timestamp time, long afterClock) {
    return time != null && Migration.isReservedSiteId(time.siteId()) && time.clock() > afterClock;
  }

  /** If users have edited a value, the others must also tell the row from the rest of its table. */
  private boolean hasEqualValues(Table table, RowState row, Table keptTable, RowState keptRow) {
    List<String> names = new ArrayList<>();
    List<Value> values = new ArrayList<>();
    boolean hasEditedValue = false;
    for (Column column : table.getCellColumns()) {
      Cell cell = row.findCell(column.id());
      Cell keptCell =
          findLiveColumn(keptTable, column.name())
              .map(kept -> keptRow.findCell(kept.id()))
              .orElse(null);
      if (cell == null || keptCell == null) {
        continue;
      }
      if (isEdited(cell) || isEdited(keptCell)) {
        hasEditedValue = true;
      } else if (Objects.equals(cell.value(), keptCell.value())) {
        names.add(column.name());
        values.add(cell.requireValue());
      } else {
        return false;
      }
    }
    if (names.isEmpty()) {
      return table.getCellColumns().isEmpty();
    }
    return !hasEditedValue
        || !(abandonedDuplicates.mayBeDuplicate(table, names, values)
            || keptDuplicates.mayBeDuplicate(keptTable, names, values));
  }

  private static boolean isEdited(Cell cell) {
    return cell.timestamp().clock() != 0 && !Migration.isReservedSiteId(cell.timestamp().siteId());
  }

  private static Optional<Column> findLiveColumn(Table table, String name) {
    return table.getLiveColumns().stream()
        .filter(column -> SqlText.isSameName(column.name(), name))
        .findFirst();
  }
}
