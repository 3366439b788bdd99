package io.syncline.storage.page;

import io.syncline.core.sql.SqlText;
import io.syncline.storage.page.TableDescriber.SchemaRow;
import io.syncline.storage.page.file.PageWriteAbortedException;
import io.syncline.storage.page.file.SchemaConnection;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** The layouts of the tables under one schema cookie, loaded on first use. Thread-safe. */
final class SchemaLayouts implements AutoCloseable {
  private final SchemaConnection schemaConnection;
  private final Database connection;
  private final int schemaCookie;
  private final ValueConverter converter = new ValueConverter();
  private final Map<String, SchemaRow> schemaRows = new HashMap<>();

  /** Each key is a table's key column names, followed by its case-folded name. */
  private final Map<List<String>, TableLayout> layouts = new ConcurrentHashMap<>();

  SchemaLayouts(SchemaConnection schemaConnection, int schemaCookie) {
    this.schemaConnection = schemaConnection;
    connection = schemaConnection.getDatabase();
    this.schemaCookie = schemaCookie;
  }

  /** Returns the connection, on which threads synchronize. */
  Database getConnection() {
    return connection;
  }

  int getSchemaCookie() {
    return schemaCookie;
  }

  /** Makes SQLite parse the schema, which takes longer than everything else here. */
  void loadSchema() {
    callWithSchema(() -> true);
  }

  TableLayout getLayout(String tableName, List<String> keyColumnNames) {
    List<String> key = new ArrayList<>(keyColumnNames);
    key.add(SqlText.foldCase(tableName));
    return layouts.computeIfAbsent(
        key,
        unused ->
            new TableLayout(
                callWithSchema(
                    () -> new TableDescriber(connection, schemaRows, tableName).describeTable()),
                keyColumnNames,
                converter));
  }

  private <T> T callWithSchema(Supplier<T> work) {
    synchronized (connection) {
      return connection.callInSnapshot(
          () -> {
            if (connection.readSchemaCookie() != schemaCookie) {
              throw new PageWriteAbortedException("a client changed the schema");
            }
            schemaConnection.refreshSchema();
            if (schemaRows.isEmpty()) {
              connection
                  .queryList(
                      "SELECT name, rootpage, sql, tbl_name FROM sqlite_schema WHERE rootpage > 0",
                      row ->
                          new SchemaRow(
                              row.getString(0), row.getInt(1), row.getString(2), row.getString(3)))
                  .forEach(row -> schemaRows.put(SqlText.foldCase(row.name()), row));
            }
            return work.get();
          });
    }
  }

  @Override
  public void close() {
    layouts.values().forEach(layout -> layout.expressions.close());
    converter.close();
  }
}
