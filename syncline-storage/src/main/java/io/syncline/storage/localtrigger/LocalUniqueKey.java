package io.syncline.storage.localtrigger;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static io.syncline.core.sql.SqlText.quoteString;
import static java.util.stream.Collectors.joining;

import io.syncline.core.sql.IndexDefinition;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import io.syncline.storage.schema.TableInfo.IndexColumn;
import java.util.ArrayList;
import java.util.List;

/**
 * The primary key or a UNIQUE constraint of a local table.
 *
 * @param error SQLite's message for a violation
 * @param terms the indexed expressions, each with its collation
 * @param predicate the condition of a partial index, or 1
 */
record LocalUniqueKey(TableInfo table, String error, List<String> terms, String predicate) {
  static final String ERROR_PREFIX = "UNIQUE constraint failed: ";

  static List<LocalUniqueKey> readKeys(Database database, String tableName) {
    TableInfo table = TableInfo.readTable(database, tableName);
    List<LocalUniqueKey> keys = new ArrayList<>();
    if (table.hasRowidAlias()) {
      String name = table.key().get(0).name();
      keys.add(
          new LocalUniqueKey(
              table, ERROR_PREFIX + tableName + "." + name, List.of(quoteIdentifier(name)), "1"));
    }
    database
        .queryList(
            "SELECT name FROM pragma_index_list(?, 'main') WHERE \"unique\"",
            row -> row.getString(0),
            tableName)
        .forEach(indexName -> keys.add(readIndex(database, table, indexName)));
    return keys;
  }

  private static LocalUniqueKey readIndex(Database database, TableInfo table, String indexName) {
    List<IndexColumn> columns = TableInfo.readIndexColumns(database, indexName);
    String sql = SchemaObject.find(database, "index", indexName).map(SchemaObject::sql).orElse("");
    IndexDefinition definition =
        sql.isEmpty()
            ? new IndexDefinition(true, List.of(), List.of())
            : IndexDefinition.parse(SqlStatement.parse(sql));
    List<String> terms = new ArrayList<>();
    for (IndexColumn column : columns) {
      terms.add(
          Text.format(
              "(%s) COLLATE %s",
              column.name().isEmpty()
                  ? SqlText.getSource(sql, definition.terms().get(terms.size()))
                  : quoteIdentifier(column.name()),
              quoteString(column.collation())));
    }
    return new LocalUniqueKey(
        table,
        ERROR_PREFIX
            + (columns.stream().anyMatch(column -> column.name().isEmpty())
                ? "index " + quoteString(indexName)
                : columns.stream()
                    .map(column -> table.name() + "." + column.name())
                    .collect(joining(", "))),
        terms,
        definition.predicate().isEmpty() ? "1" : SqlText.getSource(sql, definition.predicate()));
  }

  /** Returns the condition that the rows {@code alias} and {@code otherAlias} are duplicates. */
  String formatMatch(String alias, String otherAlias) {
    return Text.format(
        "(%s AND (%s) AND (%s))",
        terms.stream()
            .map(term -> qualifyColumns(term, alias) + " = " + qualifyColumns(term, otherAlias))
            .collect(joining(" AND ")),
        qualifyColumns(predicate, alias),
        qualifyColumns(predicate, otherAlias));
  }

  private String qualifyColumns(String expression, String alias) {
    return SqlText.qualifyColumns(
        expression, alias, table.columns().stream().map(TableInfo.ColumnInfo::name).toList());
  }
}
