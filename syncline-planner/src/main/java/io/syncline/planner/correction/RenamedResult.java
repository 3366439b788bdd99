package io.syncline.planner.correction;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.migration.CorrectionRecipe;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.pages.sqlite.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Compares a file's result under stored keys with its result under {@linkplain RunKeys natural
 * keys}. They must be equal up to the renaming. A file can obtain a reference without reading the
 * key that it inserted, as with {@code min(id)} or {@code max(id)}; such a reference is repaired.
 */
final class RenamedResult {
  private final Migration migration;
  private final CorrectionRecipe recipe;
  private final Database natural;
  private final RowReader renamed;
  private final Map<Integer, Map<Long, Long>> renaming;
  private boolean isEquivalent = true;
  private boolean hasReference;

  /** A column without a foreign key that still has a natural key of table {@code parentId}. */
  private record PossibleReference(Table table, Column column, int parentId) {}

  private final Set<PossibleReference> possibleReferences = new HashSet<>();

  /** {@code renaming} has the stored keys by table id and natural key. */
  RenamedResult(
      Migration migration,
      CorrectionRecipe recipe,
      Database natural,
      RowReader renamed,
      Map<Integer, Map<Long, Long>> renaming) {
    this.migration = migration;
    this.recipe = recipe;
    this.natural = natural;
    this.renamed = renamed;
    this.renaming = renaming;
  }

  /**
   * Repairs the references, and returns whether the results are then equal up to the renaming.
   *
   * @param newTableIds the tables that the file adds, and in which a computed key is renamed
   */
  boolean repairReferences(Set<Integer> newTableIds) {
    Set<Integer> unreferencedIds = new HashSet<>(newTableIds);
    Database database = renamed.getDatabase();
    database.runInTransaction(
        () -> {
          disableTriggersAndChecks(database);
          for (Table table : migration.getCatalog().getLiveTables()) {
            Map<Integer, Integer> parentIds = readParentIds(natural, migration.getCatalog(), table);
            hasReference |= parentIds.values().stream().anyMatch(renaming::containsKey);
            unreferencedIds.removeAll(parentIds.values());
            if (recipe.writtenTableIds().contains(table.getId())) {
              compareTable(table, parentIds);
            }
            parentIds.forEach(
                (columnId, parentId) ->
                    isEquivalent &= !newTableIds.contains(parentId) || canRepair(table, columnId));
          }
        });
    return isEquivalent
        && possibleReferences.stream().noneMatch(this::containsOnlyKeys)
        && unreferencedIds.stream().noneMatch(id -> splitsSharedKey(id, newTableIds));
  }

  static void disableTriggersAndChecks(Database result) {
    SchemaTable.editRows(
        result, () -> result.execute("DELETE FROM sqlite_schema WHERE type = 'trigger'"));
    result.executeScript("PRAGMA ignore_check_constraints = ON");
  }

  /**
   * Returns false for a column that a rebuild, a transform or a later file fills. It can get
   * natural keys from late edits that the shadow replica lacks.
   */
  private boolean canRepair(Table table, int columnId) {
    return table.getCreatedVersion() == migration.getVersion()
        ? recipe.writtenTableIds().contains(table.getId())
        : isAssigned(recipe, table, columnId);
  }

  /** The key of {@code tableId} can be an undeclared reference to one of {@code otherIds}. */
  private boolean splitsSharedKey(int tableId, Set<Integer> otherIds) {
    Map<Long, Long> keys = renaming.getOrDefault(tableId, Map.of());
    return otherIds.stream()
        .flatMap(id -> renaming.getOrDefault(id, Map.of()).entrySet().stream())
        .anyMatch(
            entry -> !entry.getValue().equals(keys.getOrDefault(entry.getKey(), entry.getValue())));
  }

  /** Without a reference to them, computed keys can stand for the rows of the file's source. */
  boolean hasReference() {
    return hasReference;
  }

  /** Returns the parent table of each column that has a foreign key, by column id. */
  static Map<Integer, Integer> readParentIds(Database result, Catalog catalog, Table table) {
    Map<Integer, Integer> parentIds = new HashMap<>();
    for (Column column : table.getLiveColumns()) {
      result
          .queryFirst(
              """
              SELECT "table" FROM pragma_foreign_key_list(?) AS reference WHERE "from" = ? COLLATE NOCASE AND ("to" IS NULL
                OR "to" COLLATE NOCASE IN (SELECT name FROM pragma_table_info(reference."table") WHERE pk))""",
              row -> row.getString(0),
              table.getName(),
              column.name())
          .flatMap(catalog::findLiveTable)
          .ifPresent(parent -> parentIds.put(column.id(), parent.getId()));
    }
    return parentIds;
  }

  private void compareTable(Table table, Map<Integer, Integer> parentIds) {
    String countSql = "SELECT count(*) FROM " + quoteIdentifier(table.getName());
    isEquivalent &= natural.queryLong(countSql) == renamed.getDatabase().queryLong(countSql);
    natural.forEachRow(
        Text.format(
            "SELECT %s FROM %s",
            Stream.concat(table.getKeyColumns().stream(), table.getCellColumns().stream())
                .map(column -> quoteIdentifier(column.name()))
                .collect(Collectors.joining(", ")),
            quoteIdentifier(table.getName())),
        row -> {
          if (isEquivalent) {
            compareRow(table, parentIds, row);
          }
        });
  }

  private void compareRow(Table table, Map<Integer, Integer> parentIds, Statement row) {
    List<Value> key = new ArrayList<>();
    for (Column column : table.getKeyColumns()) {
      int ownerId = parentIds.getOrDefault(column.id(), table.getId());
      Value value = row.getValue(key.size());
      key.add(findStoredKey(ownerId, value).orElse(value));
    }
    Map<Integer, Value> actualValues =
        key.contains(Value.NULL)
            ? Map.of()
            : renamed.readValues(new RowId(table.getId(), RowKey.of(table, key)));
    int index = key.size();
    for (Column column : table.getCellColumns()) {
      Value value = row.getValue(index++);
      Value actual = actualValues.get(column.id());
      if (actual != null && !table.getKeyColumns().contains(column)) {
        Integer parentId = parentIds.get(column.id());
        Value expected =
            parentId != null && (renaming.containsKey(parentId) || actual.equals(value))
                ? findStoredKey(parentId, value).orElse(value)
                : inferValue(table, column, value, actual);
        if (!expected.equals(actual)) {
          writeValue(renamed.getDatabase(), table, key, column, expected);
        }
      }
    }
    isEquivalent &= !actualValues.isEmpty();
  }

  /**
   * Returns the right value of a cell that no foreign key declares a reference to a renamed key.
   */
  private Value inferValue(Table table, Column column, Value value, Value actual) {
    List<Integer> parentIds =
        renaming.keySet().stream().filter(id -> findStoredKey(id, value).isPresent()).toList();
    if (actual.equals(value)) {
      parentIds.stream()
          .filter(id -> id != table.getId() && isComputed(table, column))
          .forEach(id -> possibleReferences.add(new PossibleReference(table, column, id)));
      return actual;
    }
    hasReference = true;
    if (parentIds.stream().anyMatch(id -> findStoredKey(id, value).orElseThrow().equals(actual))) {
      return actual;
    }
    // Each execution has selected another row of that table by its key.
    if (parentIds.size() == 1
        && actual instanceof Value.IntegerValue key
        && StoredKeys.containsKey(renamed.getDatabase(), getName(parentIds.get(0)), key.value())) {
      return findStoredKey(parentIds.get(0), value).orElseThrow();
    }
    isEquivalent = false;
    return actual;
  }

  private boolean isComputed(Table table, Column column) {
    return table.getCreatedVersion() == migration.getVersion()
        || column.addedVersion() == migration.getVersion()
        || isAssigned(recipe, table, column.id());
  }

  static boolean isAssigned(CorrectionRecipe recipe, Table table, int columnId) {
    return recipe.assignments().stream()
        .anyMatch(
            assignment ->
                assignment.tableId() == table.getId() && assignment.columnId() == columnId);
  }

  /** A reference column can have one other value, which stands for no row. */
  private boolean containsOnlyKeys(PossibleReference reference) {
    return natural.queryLong(
            Text.format(
                "SELECT count(DISTINCT %1$s) FROM %2$s WHERE %1$s NOT IN (SELECT _rowid_ FROM %3$s)",
                quoteIdentifier(reference.column.name()),
                quoteIdentifier(reference.table.getName()),
                quoteIdentifier(getName(reference.parentId))))
        <= 1;
  }

  private Optional<Value> findStoredKey(int tableId, Value naturalKey) {
    return naturalKey instanceof Value.IntegerValue key
        ? Optional.ofNullable(renaming.getOrDefault(tableId, Map.of()).get(key.value()))
            .map(Value::ofInteger)
        : Optional.empty();
  }

  static void writeValue(
      Database result, Table table, List<Value> key, Column column, Value value) {
    result.execute(
        Text.format(
            "UPDATE OR ABORT %s SET %s = ? WHERE %s",
            quoteIdentifier(table.getName()),
            quoteIdentifier(column.name()),
            table.getKeyColumns().stream()
                .map(keyColumn -> quoteIdentifier(keyColumn.name()) + " = ?")
                .collect(Collectors.joining(" AND "))),
        Stream.concat(Stream.of(value), key.stream()).toArray());
  }

  private String getName(int tableId) {
    return migration.getCatalog().getTable(tableId).getName();
  }
}
