package io.syncline.storage.drift;

import io.syncline.core.schema.Catalog;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.outbox.OutboxEditor.Operation;
import io.syncline.storage.outbox.OutboxEditor.Write;
import io.syncline.storage.schema.SchemaObject;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The writes that the BEFORE or the AFTER triggers of an ON DELETE action can make. */
final class CascadeTriggers {
  private final Map<String, Set<Operation>> operationsByTable =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  private final Set<String> knownSql = new HashSet<>();
  private final Definitions definitions;

  /** The published objects that determine which further writes a write causes. */
  record Definitions(Catalog catalog, List<SchemaObject> objects, List<Reference> references) {
    static Definitions readDefinitions(Catalog catalog, Database published) {
      return new Definitions(
          catalog,
          SchemaObject.readApplicationObjects(published),
          published.queryList(
              """
              SELECT child.name, "from", "table",
                coalesce("to", (SELECT name FROM pragma_table_info("table") WHERE pk = seq + 1), ''), on_update, on_delete
              FROM sqlite_schema AS child, pragma_foreign_key_list(child.name) WHERE child.type = 'table'""",
              row ->
                  new Reference(
                      row.getString(0),
                      row.getString(1),
                      row.getString(2),
                      row.getString(3),
                      row.getString(4),
                      row.getString(5))));
    }
  }

  /** One column of a foreign key. */
  record Reference(
      String childName,
      String columnName,
      String parentName,
      String parentColumnName,
      String updateAction,
      String deleteAction) {}

  CascadeTriggers(Definitions definitions, DropCascades.ForeignKey key, boolean isAfter) {
    this.definitions = definitions;
    List<SchemaObject> triggers =
        definitions.objects.stream().filter(SchemaObject::isTrigger).toList();
    for (boolean hasGrown = true; hasGrown; ) {
      hasGrown = false;
      for (SchemaObject trigger : triggers) {
        SqlStatement statement = trigger.parseSql();
        TokenCursor event = statement.skipObjectName();
        event.skipIfAt("BEFORE");
        if (operationsByTable.containsKey(trigger.tableName())
            || (trigger.belongsTo(key.child().getName())
                && event.skipIfAt("AFTER") == isAfter
                && event.isAt(key.deletesRows() ? "DELETE" : "UPDATE"))) {
          hasGrown |= addWrites(statement);
        }
      }
    }
  }

  boolean canCauseWrite(Write write) {
    return operationsByTable
        .getOrDefault(write.table().getName(), Set.of())
        .contains(write.operation());
  }

  /** Returns false if {@code statement} was added before. */
  private boolean addWrites(SqlStatement statement) {
    if (!knownSql.add(statement.getSql())) {
      return false;
    }
    statement.findWrittenTables().forEach(tableName -> addTableWrites(statement, tableName));
    return true;
  }

  private void addTableWrites(SqlStatement statement, String tableName) {
    Set<Operation> operations =
        operationsByTable.computeIfAbsent(tableName, unused -> EnumSet.noneOf(Operation.class));
    List<String> keyNames =
        definitions.catalog.findLiveTable(tableName).stream()
            .flatMap(table -> table.getKeyColumns().stream())
            .map(column -> SqlText.foldCase(column.name()))
            .toList();
    Set<String> assignedNames = new HashSet<>(statement.findAssignedNames());
    if (Stream.of("rowid", "oid", "_rowid_").anyMatch(assignedNames::contains)) {
      assignedNames.addAll(keyNames);
    }
    // The outbox records a key change as a DELETE and an INSERT.
    boolean changesKey = keyNames.stream().anyMatch(assignedNames::contains);
    boolean replacesRows = canReplaceRows(statement, tableName);
    if (changesKey || statement.containsSequence("INTO")) {
      operations.add(Operation.INSERT);
    }
    if (!assignedNames.isEmpty()) {
      operations.add(Operation.UPDATE);
    }
    if (changesKey || replacesRows || statement.containsSequence("DELETE", "FROM")) {
      operations.add(Operation.DELETE);
    }
    for (Reference reference : definitions.references) {
      if (SqlText.isSameName(reference.parentName, tableName)) {
        if (assignedNames.contains(SqlText.foldCase(reference.parentColumnName))) {
          addForeignKeyAction(reference, false);
        }
        // The records of any other DELETE enclose those of its actions.
        if (replacesRows) {
          addForeignKeyAction(reference, true);
        }
      }
    }
  }

  private boolean canReplaceRows(SqlStatement statement, String tableName) {
    return statement.containsSequence("OR", "REPLACE")
        || statement.containsSequence("REPLACE", "INTO")
        || definitions.catalog.findLiveTable(tableName).stream()
            .flatMap(table -> table.getUniqueConstraints().stream())
            .anyMatch(constraint -> constraint.conflictAction().equals("replace"))
        || definitions.objects.stream()
            .filter(object -> object.isTable() && object.belongsTo(tableName))
            .anyMatch(table -> table.parseSql().containsSequence("CONFLICT", "REPLACE"));
  }

  private void addForeignKeyAction(Reference reference, boolean isDelete) {
    String action = isDelete ? reference.deleteAction : reference.updateAction;
    String child = SqlText.quoteIdentifier(reference.childName);
    if (!action.equals("NO ACTION") && !action.equals("RESTRICT")) {
      addWrites(
          SqlStatement.parse(
              isDelete && action.equals("CASCADE")
                  ? "DELETE FROM " + child
                  : Text.format(
                      "UPDATE %s SET %s = ?",
                      child, SqlText.quoteIdentifier(reference.columnName))));
    }
  }
}
