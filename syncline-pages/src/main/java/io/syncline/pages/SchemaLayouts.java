package io.syncline.pages;

import io.syncline.core.schema.EnforcingIndexSql;
import io.syncline.core.sql.SqlText;
import io.syncline.pages.TableDescriber.SchemaRow;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.sqlite.Database;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** The layouts of the tables under one schema cookie, loaded on first use. Thread-safe. */
final class SchemaLayouts implements AutoCloseable {

  private final Database connection;
  private final int schemaCookie;
  private final ValueConverter converter = new ValueConverter();
  private final Map<String, SchemaRow> schemaRows = new HashMap<>();

  /** Each key is a table's key column names, followed by its case-folded name. */
  private final Map<List<String>, TableLayout> layouts = new ConcurrentHashMap<>();

  SchemaLayouts(Database connection, int schemaCookie) {
    this.connection = connection;
    this.schemaCookie = schemaCookie;
  }

  /** Returns the connection, on which threads synchronize. */
  Database getConnection() {
    return connection;
  }

  int getSchemaCookie() {
    return schemaCookie;
  }

  TableLayout getLayout(String tableName, List<String> keyColumnNames) {
    List<String> key = new ArrayList<>(keyColumnNames);
    key.add(SqlText.foldCase(tableName));
    return layouts.computeIfAbsent(
        key,
        unused ->
            new TableLayout(
                TableDescriber.describeTable(getSchemaRows(), tableName),
                keyColumnNames,
                converter));
  }

  /** Returns a table and its indexes, without the SQL of those in {@code ignoredIndexNames}. */
  Set<SchemaRow> listDefinitions(String tableName, Set<String> ignoredIndexNames) {
    return getSchemaRows().values().stream()
        .filter(row -> SqlText.isSameName(row.tableName(), tableName))
        .map(
            row ->
                ignoredIndexNames.contains(row.name())
                    ? new SchemaRow(row.name(), row.rootPageNumber(), "", row.tableName())
                    : row)
        .collect(Collectors.toSet());
  }

  private Map<String, SchemaRow> getSchemaRows() {
    synchronized (connection) {
      if (schemaRows.isEmpty()) {
        connection
            .callInSnapshot(this::readSchemaRows)
            .forEach(row -> schemaRows.put(SqlText.foldCase(row.name()), row));
      }
      return schemaRows;
    }
  }

  private List<SchemaRow> readSchemaRows() {
    if (connection.readSchemaCookie() != schemaCookie) {
      throw new PageWriteAbortedException("a client changed the schema");
    }
    connection.loadStubSchema();
    return connection.queryList(
        "SELECT name, rootpage, sql, tbl_name FROM sqlite_schema WHERE rootpage > 0",
        row ->
            new SchemaRow(
                row.getString(0),
                row.getInt(1),
                simplifyDefinition(row.getString(0), row.getString(2)),
                row.getString(3)));
  }

  /** Without exempt keys the generated predicate only omits NULLs, as {@link IndexPlan} does. */
  private static String simplifyDefinition(String name, String sql) {
    return EnforcingIndexSql.isEnforcingIndex(name) && !EnforcingIndexSql.hasExemptions(sql)
        ? EnforcingIndexSql.removeGeneratedPredicate(sql)
        : sql;
  }

  @Override
  public void close() {
    layouts.values().forEach(layout -> layout.expressions.close());
    converter.close();
  }
}
