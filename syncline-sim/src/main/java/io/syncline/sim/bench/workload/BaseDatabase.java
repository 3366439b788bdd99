package io.syncline.sim.bench.workload;

import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.SQLException;

/** Writes the version 1 schema and the base rows of a workload as a plain SQLite file. */
public final class BaseDatabase {
  public static final int DEFAULT_PAGE_SIZE = 4096;
  private static final int ROWS_PER_JDBC_BATCH = 1000;

  private BaseDatabase() {}

  /** Inserts with the indexes in place, so that their pages are as full as an application's. */
  public static void write(Workload workload, Path file, int pageSize) throws SQLException {
    try (SqlClient client =
        SqlClient.open(
            file,
            "page_size=" + pageSize,
            "journal_mode=OFF",
            "synchronous=OFF",
            "cache_size=-500000")) {
      client.execute("BEGIN");
      for (String statement : workload.createDdl(1)) {
        client.execute(statement);
      }
      for (TableSpec table : workload.tables()) {
        insertRows(workload, table, client);
      }
      client.execute("COMMIT");
      client.execute("PRAGMA journal_mode=WAL");
    }
  }

  private static void insertRows(Workload workload, TableSpec table, SqlClient client)
      throws SQLException {
    long columnMask = table.getColumnMask(1);
    int[] columnIndexes = TableSpec.listColumnIndexes(columnMask);
    PreparedStatement insert =
        client.prepare(
            RowStatement.createInsertSql(table.name(), table.listColumnNames(columnMask, 1)));
    for (int rowIndex = 0; rowIndex < table.rowCount(); rowIndex++) {
      int parameterIndex = 1;
      for (Object keyValue : table.createKey(rowIndex)) {
        insert.setObject(parameterIndex++, keyValue);
      }
      for (int columnIndex : columnIndexes) {
        insert.setObject(
            parameterIndex++, workload.generateBaseValue(table, rowIndex, columnIndex));
      }
      insert.addBatch();
      if (rowIndex % ROWS_PER_JDBC_BATCH == 0) {
        insert.executeBatch();
      }
    }
    insert.executeBatch();
  }
}
