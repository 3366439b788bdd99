package io.syncline.planner.correction;

import static io.syncline.core.sql.SqlText.foldCase;

import io.syncline.core.migration.CorrectionRecipe;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.Tokenizer;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.LateEditQueue.Row;
import io.syncline.storage.schema.SchemaObject;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Records in a shadow the values of late rows that can name a row of the new schema. A pinned site
 * receives such rows if they fit its version, but the file never sees them.
 */
final class LateReferences {
  /** The column id of a value that is an encoded {@link RowKey}. */
  private static final int WHOLE_KEY = 0;

  private final Migration migration;
  private final RowReader shadow;
  private final List<Join> joins = new ArrayList<>();

  /** Columns that the file can compare with the key or one UNIQUE column of another row. */
  private record Join(ForeignKey columns, int parentColumnId) {}

  LateReferences(Migration migration, CorrectionRecipe recipe, RowReader shadow) {
    this.migration = migration;
    this.shadow = shadow;
    List<ForeignKey> declaredKeys =
        ForeignKey.readAll(shadow.getDatabase(), shadow.getCatalog(), this::readTable);
    Set<String> comparedNames =
        listComparedNames(recipe.sql() + ";" + readIndirectSql(shadow.getDatabase()));
    List<Table> tables =
        migration.getResidualEffects().tables().stream()
            .map(use -> shadow.getCatalog().getTable(use.tableId()))
            .toList();
    List<Table> parents = tables.stream().filter(this::receivesNewRows).toList();
    for (Table child : tables) {
      for (Column column : child.getLiveColumns()) {
        if (comparedNames.contains(foldCase(column.name()))) {
          List<ForeignKey> keys =
              declaredKeys.stream()
                  .filter(
                      key -> key.child().equals(child) && key.columns().ids().contains(column.id()))
                  .toList();
          keys.stream()
              .filter(key -> parents.contains(key.parent()))
              .forEach(key -> joins.add(new Join(key, WHOLE_KEY)));
          if (keys.isEmpty() && !child.getKeyColumns().equals(List.of(column))) {
            parents.forEach(
                parent ->
                    addUndeclaredJoins(
                        new ForeignKey(
                            child,
                            readTable(child.getId()).resolveColumns(List.of(column.name())),
                            parent,
                            false,
                            true)));
          }
        }
      }
    }
  }

  static void createTables(Database shadow) {
    shadow.executeScript(
        """
        CREATE TABLE _syncline_late_reference(parent_id, parent_column_id, value, table_id, row_key, clock,
          PRIMARY KEY(parent_id, parent_column_id, value, table_id, row_key)) WITHOUT ROWID""");
  }

  static boolean isEmpty(Database shadow) {
    return shadow.queryLong("SELECT 1 FROM _syncline_late_reference") == 0;
  }

  private static String readIndirectSql(Database database) {
    return SchemaObject.readApplicationObjects(database).stream()
        .filter(object -> !object.isTable() && !object.isLocal())
        .map(SchemaObject::sql)
        .collect(Collectors.joining(";"));
  }

  /**
   * Returns the names in {@code sql} that a condition compares, a subquery selects or ALTER
   * renames.
   */
  private static Set<String> listComparedNames(String sql) {
    Set<String> names = new HashSet<>();
    boolean isCondition = false;
    for (Token token : Tokenizer.tokenize(sql)) {
      if (token.matchesAny("WHERE", "ON", "USING", "HAVING", "RENAME", ";")) {
        isCondition = !token.matches(";");
      } else if (isCondition && token.isIdentifier()) {
        names.add(foldCase(token.getName()));
      }
    }
    return names;
  }

  /** An INSERT has every column, so an older site holds it if the migration has added one. */
  private boolean receivesNewRows(Table previous) {
    Table table = migration.getCatalog().getTable(previous.getId());
    return !table.isDropped()
        && table.getKeyReuseVersion() < migration.getVersion()
        && table.getCellColumns().stream()
            .allMatch(column -> column.addedVersion() < migration.getVersion());
  }

  private void addUndeclaredJoins(ForeignKey columns) {
    if (columns.parent().getKeyColumns().size() == 1) {
      joins.add(new Join(columns, WHOLE_KEY));
    }
    DuplicateQuery.readAll(shadow.getDatabase(), readTable(columns.parent().getId())).stream()
        .filter(query -> query.columns().ids().size() == 1 && query.columns().ids().get(0) > 0)
        .forEach(query -> joins.add(new Join(columns, query.columns().ids().get(0))));
  }

  private LiveTable readTable(int tableId) {
    return new LiveTable(shadow.getDatabase(), shadow.getCatalog().getTable(tableId));
  }

  /** Call for each late edit that the shadow has merged. */
  void recordEdit(Row edit) {
    RowState state = edit.state();
    if (state.getMaxClock() <= migration.getResidualEffects().clock()) {
      return; // An edit is dated after each row that its author has seen.
    }
    for (Join join : joins) {
      ForeignKey columns = join.columns;
      if (columns.child().getId() == edit.tableId()
          && (state.isVisible()
              || columns.columns().ids().stream().anyMatch(id -> state.findCell(id) != null))) {
        Map<Integer, Value> values = shadow.readValues(RowId.of(edit));
        Optional<Value> value =
            join.parentColumnId == WHOLE_KEY
                ? columns
                    .findParent(values)
                    .filter(parent -> !shadow.containsRow(parent))
                    .map(parent -> Value.ofBlob(parent.key().getBytes()))
                : Optional.ofNullable(values.get(columns.columns().ids().get(0)))
                    .filter(unique -> !unique.equals(Value.NULL));
        value.ifPresent(
            stored ->
                shadow
                    .getDatabase()
                    .execute(
                        "REPLACE INTO _syncline_late_reference VALUES (?, ?, ?, ?, ?, ?)",
                        columns.parent().getId(),
                        join.parentColumnId,
                        stored,
                        edit.tableId(),
                        state.key().getBytes(),
                        state.getMaxClock()));
      }
    }
  }

  /** Returns the late rows that name a row which {@code writes} had inserted before. */
  static Set<RowId> findRows(RowReader shadow, RowReader live, NewSchemaWrites writes) {
    Set<RowId> rows = new LinkedHashSet<>();
    shadow
        .getDatabase()
        .forEachRow(
            "SELECT * FROM _syncline_late_reference",
            result -> {
              int parentId = result.getInt(0);
              int columnId = result.getInt(1);
              Stream<RowId> parents =
                  columnId == WHOLE_KEY
                      ? Stream.of(new RowId(parentId, RowKey.fromBytes(result.getBytes(2))))
                      : writes.listDuplicateQueries(parentId).stream()
                          .flatMap(
                              query ->
                                  query
                                      .listRows(
                                          live.getDatabase(), Map.of(columnId, result.getValue(2)))
                                      .stream());
              if (parents.anyMatch(
                  parent ->
                      !shadow.containsRow(parent)
                          && writes.isInsertedBefore(parent, result.getLong(5)))) {
                rows.add(new RowId(result.getInt(3), RowKey.fromBytes(result.getBytes(4))));
              }
            });
    rows.removeIf(row -> !shadow.containsRow(row));
    return rows;
  }
}
