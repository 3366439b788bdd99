package io.syncline.storage.schema;

import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.Token;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * What a data statement can read, write or fire, directly or through views, triggers and generated
 * columns. Matching is by name and errs toward more dependencies.
 */
record DataDependencies(Set<Reference> references, Set<String> objectKeys) {
  /** A table (columnId 0) or a column, with the name that it has when the statement runs. */
  record Reference(int tableId, int columnId, String name) {}

  static DataDependencies findDependencies(
      SqlStatement statement, List<Table> tables, List<SchemaObject> objects) {
    Set<String> objectKeys = new LinkedHashSet<>();
    List<SqlStatement> sources = new ArrayList<>(List.of(statement));
    for (int index = 0; index < sources.size(); index++) {
      for (SchemaObject object : objects) {
        if (isUsedBy(object, sources.get(index)) && objectKeys.add(object.getKey())) {
          sources.add(object.parseSql());
        }
      }
    }
    List<Token> tokens = sources.stream().flatMap(source -> source.getTokens().stream()).toList();
    Set<String> names = new HashSet<>();
    tokens.stream()
        .filter(Token::isIdentifier)
        .forEach(token -> names.add(SqlText.foldCase(token.getName())));
    Set<Reference> references = new LinkedHashSet<>();
    for (Table table : tables) {
      if (names.contains(SqlText.foldCase(table.getName()))) {
        addReferences(table, tokens, objects, references);
      }
    }
    return new DataDependencies(references, objectKeys);
  }

  private static boolean isUsedBy(SchemaObject object, SqlStatement statement) {
    return object.isView()
        ? statement.containsName(object.name())
        : object.isTrigger() && statement.findWrittenTables().stream().anyMatch(object::belongsTo);
  }

  private static void addReferences(
      Table table, List<Token> tokens, List<SchemaObject> objects, Set<Reference> references) {
    references.add(new Reference(table.getId(), 0, table.getName()));
    SchemaObject tableObject =
        objects.stream()
            .filter(object -> object.isTable() && object.belongsTo(table.getName()))
            .findFirst()
            .orElseThrow();
    Set<String> columnNames = TableDefinition.parse(tableObject.sql()).findInputColumns(tokens);
    boolean selectsAllColumns = selectsAllColumns(tokens);
    for (Column column : table.getColumns()) {
      if (!column.isDropped()
          && (selectsAllColumns || columnNames.contains(SqlText.foldCase(column.name())))) {
        references.add(
            new Reference(table.getId(), column.id(), table.getName() + "." + column.name()));
      }
    }
  }

  private static boolean selectsAllColumns(List<Token> tokens) {
    for (int index = 1; index < tokens.size(); index++) {
      if (tokens.get(index).matches("*")
          && tokens.get(index - 1).matchesAny("SELECT", "DISTINCT", "ALL", ",", ".")) {
        return true;
      }
    }
    return false;
  }
}
