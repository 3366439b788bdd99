package io.syncline.sim.bench.workload;

import io.syncline.core.time.Clock;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Writes the version 1 schema and the base rows of a workload as a plain SQLite file. */
public final class BaseDatabase {
  public static final int DEFAULT_PAGE_SIZE = 4096;

  private BaseDatabase() {}

  public static void writeSchema(Workload workload, Path file, int pageSize) {
    try (Database database = Database.create(file, Clock.SYSTEM)) {
      database.executeScript("PRAGMA journal_mode=OFF; PRAGMA page_size=" + pageSize + "; VACUUM");
      database.runInTransaction(() -> workload.createDdl(1).forEach(database::executeScript));
    }
  }

  /** Takes a plain file from version 1 to {@code version}. */
  public static void runMigrations(Workload workload, Path file, int version) {
    try (Database database = Database.open(file, Clock.SYSTEM)) {
      IntStream.rangeClosed(2, version)
          .mapToObj(workload::createDdl)
          .flatMap(List::stream)
          .forEach(database::executeScript);
    }
  }

  /** Inserts with the indexes in place, so that their pages are as full as an application's. */
  public static void writeDatabase(Workload workload, Path file, int pageSize) {
    writeSchema(workload, file, pageSize);
    try (Database database = Database.open(file, Clock.SYSTEM)) {
      database.executeScript(
          "PRAGMA journal_mode=OFF; PRAGMA synchronous=OFF; PRAGMA cache_size=-200000");
      database.runInTransaction(
          () -> workload.tables().forEach(table -> insertRows(workload, table, database)));
      database.executeScript("PRAGMA journal_mode=WAL");
    }
  }

  private static void insertRows(Workload workload, TableSpec table, Database database) {
    long columnMask = table.getColumnMask(1);
    int[] columnIndexes = TableSpec.listColumnIndexes(columnMask);
    String sql = RowStatement.createInsertSql(table.name(), table.listColumnNames(columnMask, 1));
    try (Statement insert = database.prepare(sql)) {
      for (int rowIndex = 0; rowIndex < table.rowCount(); rowIndex++) {
        int parameterIndex = 1;
        for (Value keyValue : table.createKey(rowIndex)) {
          insert.bindValue(parameterIndex++, keyValue);
        }
        for (int columnIndex : columnIndexes) {
          insert.bindValue(
              parameterIndex++, workload.generateBaseValue(table, rowIndex, columnIndex));
        }
        insert.execute();
      }
    }
  }
}
