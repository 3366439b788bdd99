package io.syncline.planner.plan;

import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.storage.schema.SchemaObject;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Recognizes a table rebuild that accepts every write of the old definition's application. */
final class TableExtension {
  private TableExtension() {}

  /** Returns whether {@code newSql} only appends optional columns, and their foreign keys. */
  static boolean isExtension(String oldSql, String newSql) {
    TableDefinition oldTable = TableDefinition.parse(oldSql);
    TableDefinition newTable = TableDefinition.parse(newSql);
    int oldCount = oldTable.columns().size();
    if (newTable.columns().size() < oldCount
        || !isSameText(readOptions(oldSql), readOptions(newSql))
        || !IntStream.range(0, oldCount)
            .allMatch(
                index ->
                    isSameText(
                        oldTable.columns().get(index).tokens(),
                        newTable.columns().get(index).tokens()))) {
      return false;
    }
    List<List<Token>> addedConstraints = new ArrayList<>(listConstraints(newTable));
    return listConstraints(oldTable).stream()
            .allMatch(old -> addedConstraints.removeIf(next -> isSameText(old, next)))
        && addedConstraints.stream().allMatch(added -> isForeignKeyOfNewColumns(added, oldTable))
        && newTable.columns().stream().skip(oldCount).allMatch(TableExtension::isOptional);
  }

  private static boolean isOptional(ColumnDefinition column) {
    return column.findConstraint(Constraint.Kind.NOT_NULL).isEmpty()
        || column.findConstraint(Constraint.Kind.DEFAULT).isPresent();
  }

  /**
   * Returns the items of the list after the columns. Without commas, one has several constraints.
   */
  private static List<List<Token>> listConstraints(TableDefinition table) {
    List<List<Token>> items = SqlStatement.parse(table.sql()).skipObjectName().readList();
    return items.subList(table.columns().size(), items.size());
  }

  private static boolean isForeignKeyOfNewColumns(List<Token> item, TableDefinition oldTable) {
    TokenCursor cursor = new TokenCursor(item);
    if (cursor.skipIfAt("CONSTRAINT")) {
      cursor.readToken();
    }
    return cursor.skipIfAt("FOREIGN", "KEY")
        && cursor.readList().stream()
            .allMatch(name -> oldTable.findColumn(name.get(0).getName()).isEmpty())
        && cursor.getRemainingTokens().stream()
            .noneMatch(token -> token.matchesAny("CHECK", "FOREIGN", "PRIMARY", "UNIQUE"));
  }

  /** Returns what follows the column list, such as STRICT. */
  private static List<Token> readOptions(String sql) {
    TokenCursor cursor = SqlStatement.parse(sql).skipObjectName();
    cursor.readList();
    return cursor.getRemainingTokens();
  }

  private static boolean isSameText(List<Token> first, List<Token> second) {
    return SchemaObject.isSameDefinition(joinTokens(first), joinTokens(second));
  }

  private static String joinTokens(List<Token> tokens) {
    return String.join(" ", tokens.stream().map(Token::text).toList());
  }
}
