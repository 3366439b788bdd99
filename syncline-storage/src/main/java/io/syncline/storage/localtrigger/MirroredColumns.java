package io.syncline.storage.localtrigger;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.isSameName;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the columns of a replicated table that its triggers copy to the columns of a local table.
 * The analysis uses only names, and only chooses among orders of changes that are all valid.
 */
final class MirroredColumns {
  private final TableInfo sourceTable;
  private final TableInfo localTable;
  private final List<SqlStatement> triggers;

  MirroredColumns(
      Database database, String sourceName, List<SchemaObject> triggers, String localName) {
    sourceTable = TableInfo.readTable(database, sourceName);
    localTable = TableInfo.readTable(database, localName);
    this.triggers = triggers.stream().map(SchemaObject::parseSql).toList();
  }

  /** Returns each list of source columns from which {@code localColumnNames} can be computed. */
  List<List<String>> listSources(List<String> localColumnNames) {
    List<List<String>> sources = List.of(List.of());
    for (String name : localColumnNames) {
      Set<List<String>> suffixes = findSources(name);
      sources =
          sources.stream()
              .flatMap(
                  prefix ->
                      suffixes.stream()
                          .map(suffix -> Stream.concat(prefix.stream(), suffix.stream()).toList()))
              .toList();
    }
    return sources;
  }

  /** Without an expression that uses NEW or OLD, the source is the column of the same name. */
  private Set<List<String>> findSources(String localColumnName) {
    Set<List<String>> sources = new LinkedHashSet<>();
    for (SqlStatement trigger : triggers) {
      TokenCursor cursor = trigger.skipObjectName();
      while (cursor.hasNext()) {
        List<Token> statement = cursor.readUntil(";");
        cursor.skipIfAt(";");
        listExpressions(statement, localColumnName).stream()
            .map(MirroredColumns::listRowColumns)
            .filter(names -> !names.isEmpty())
            .forEach(sources::add);
      }
    }
    if (sources.isEmpty() && sourceTable.findColumn(localColumnName).isPresent()) {
      sources.add(List.of(foldCase(localColumnName)));
    }
    return sources;
  }

  /** Returns what {@code statement} inserts into, assigns to or compares with the column. */
  private List<List<Token>> listExpressions(List<Token> statement, String columnName) {
    List<List<Token>> expressions = new ArrayList<>();
    boolean isAfterTableName = false;
    for (TokenCursor cursor = new TokenCursor(statement); cursor.hasNext(); ) {
      boolean isInsert = cursor.skipIfAt("INTO");
      String name = cursor.readToken().getName();
      if (isSameName(name, localTable.name())) {
        isAfterTableName = true;
        if (isInsert) {
          expressions.add(readInsertedExpression(cursor, columnName));
        }
      } else if (isAfterTableName && isSameName(name, columnName) && cursor.skipIfAt("=")) {
        expressions.add(cursor.readUntil(",", ")", "AND", "OR", "FROM", "WHERE"));
      }
    }
    return expressions;
  }

  private List<Token> readInsertedExpression(TokenCursor cursor, String columnName) {
    List<String> names =
        cursor.isAt("(")
            ? cursor.readList().stream().map(item -> item.get(0).getName()).toList()
            : localTable.getStoredColumns().stream().map(TableInfo.ColumnInfo::name).toList();
    List<List<Token>> values = new ArrayList<>();
    if (cursor.skipIfAt("VALUES")) {
      values.addAll(cursor.readList());
    } else if (cursor.skipIfAt("SELECT")) {
      do {
        values.add(cursor.readUntil(",", "FROM", "WHERE", "UNION"));
      } while (cursor.skipIfAt(","));
    }
    return IntStream.range(0, Math.min(names.size(), values.size()))
        .filter(index -> isSameName(names.get(index), columnName))
        .mapToObj(values::get)
        .findFirst()
        .orElse(List.of());
  }

  private static List<String> listRowColumns(List<Token> expression) {
    return IntStream.range(2, expression.size())
        .filter(
            index ->
                expression.get(index - 2).matchesAny("NEW", "OLD")
                    && expression.get(index - 1).matches("."))
        .mapToObj(index -> foldCase(expression.get(index).getName()))
        .distinct()
        .toList();
  }
}
