package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.sql.Expressions;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.util.Text;
import io.syncline.storage.schema.SchemaObject;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Finds what else a data statement runs: views, triggers and foreign-key actions. Matching is by
 * name and errs toward more.
 */
final class StatementReach {
  private static final String FOREIGN_KEY_ACTIONS =
      """
      SELECT child.name, reference."from", reference."to", reference.on_delete, reference.on_update
      FROM sqlite_schema AS child, pragma_foreign_key_list(child.name) AS reference
      WHERE child.type = 'table' AND reference."table" = ? COLLATE NOCASE
      """;

  private final DraftObjects draft;
  private final Set<String> knownSql = new HashSet<>();
  private final List<SqlStatement> statements = new ArrayList<>();

  private StatementReach(DraftObjects draft) {
    this.draft = draft;
  }

  /** Returns the views and triggers, and for each foreign-key action an equivalent statement. */
  static List<SqlStatement> findIndirectStatements(
      SqlStatement statement, DraftObjects draft, boolean enforcesForeignKeys) {
    StatementReach reach = new StatementReach(draft);
    reach.statements.add(statement);
    for (int index = 0; index < reach.statements.size(); index++) {
      SqlStatement source = reach.statements.get(index);
      List<String> writtenTables = source.findWrittenTables();
      reach.addViewsAndTriggers(source, writtenTables);
      if (enforcesForeignKeys && (canDelete(source, draft) || source.containsSequence("UPDATE"))) {
        writtenTables.forEach(parent -> reach.addForeignKeyActions(source, parent));
      }
    }
    return reach.statements.subList(1, reach.statements.size());
  }

  /** Returns whether {@code statement} can delete rows, also by replacing them. */
  static boolean canDelete(SqlStatement statement, DraftObjects draft) {
    return statement.containsSequence("DELETE", "FROM")
        || statement.containsSequence("OR", "REPLACE")
        || statement.containsSequence("REPLACE", "INTO")
        || statement.findWrittenTables().stream()
            .map(draft::findLineage)
            .filter(Objects::nonNull)
            .anyMatch(table -> table.hasConflictAction("replace"));
  }

  /**
   * Returns the case-folded names that follow SET in {@code statement}, and for a name of the rowid
   * also that of its column.
   */
  static Set<String> findAssignedColumns(SqlStatement statement, DraftObjects draft) {
    Set<String> names = new HashSet<>(statement.findAssignedNames());
    for (String tableName : statement.findWrittenTables()) {
      TableLineage table = draft.findLineage(tableName);
      if (table != null) {
        List.copyOf(names).stream()
            .flatMap(name -> table.resolveColumn(name).stream())
            .forEach(column -> names.add(foldCase(column.name())));
      }
    }
    return names;
  }

  private void addViewsAndTriggers(SqlStatement source, List<String> writtenTables) {
    for (SchemaObject object : draft.getObjects()) {
      // A local trigger on a replicated table can write only local tables.
      boolean isFired =
          object.isTrigger()
              && draft.isLocal(object) == draft.isLocal(object.tableName())
              && writtenTables.stream().anyMatch(object::belongsTo)
              && canFire(source, object.parseSql());
      if (isFired || (object.isView() && source.containsName(object.name()))) {
        addStatement(object.sql());
      }
    }
  }

  private boolean canFire(SqlStatement source, SqlStatement trigger) {
    TokenCursor cursor = trigger.skipObjectName();
    cursor.readUntil("INSERT", "UPDATE", "DELETE");
    if (cursor.skipIfAt("UPDATE", "OF")) {
      return !Collections.disjoint(
          Expressions.findColumnNames(cursor.readUntil("ON")), findAssignedColumns(source, draft));
    }
    return cursor.isAt("DELETE")
        ? canDelete(source, draft)
        : source.containsSequence(cursor.isAt("INSERT") ? "INTO" : "SET");
  }

  private void addForeignKeyActions(SqlStatement source, String parentName) {
    Set<String> assignedNames = findAssignedColumns(source, draft);
    TableLineage parent = draft.findLineage(parentName);
    boolean assignsKey =
        parent != null
            && parent.getInfo().key().stream()
                .anyMatch(key -> assignedNames.contains(foldCase(key.name())));
    draft
        .getDatabase()
        .forEachRow(
            FOREIGN_KEY_ACTIONS,
            row -> {
              if (canDelete(source, draft)) {
                addAction(row.getString(0), row.getString(1), row.getString(3), true);
              }
              if (assignsKey || assignedNames.contains(foldCase(row.getString(2)))) {
                addAction(row.getString(0), row.getString(1), row.getString(4), false);
              }
            },
            parentName);
  }

  private void addAction(String childName, String columnName, String action, boolean isDelete) {
    if (!action.equals("NO ACTION") && !action.equals("RESTRICT")) {
      String table = quoteIdentifier(childName);
      String column = quoteIdentifier(columnName);
      addStatement(
          isDelete && action.equals("CASCADE")
              ? Text.format("DELETE FROM %s WHERE %s", table, column)
              : Text.format(
                  "UPDATE %s SET %s = %s", table, column, action.equals("CASCADE") ? "?" : "NULL"));
    }
  }

  private void addStatement(String sql) {
    if (knownSql.add(sql)) {
      statements.add(SqlStatement.parse(sql));
    }
  }
}
