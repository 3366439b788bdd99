package io.syncline.storage.sqlite;

import io.syncline.core.codec.ByteSource;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes each internal row at once, in the open transaction of a {@link Database}. */
public final class SqlInternalRowWriter implements InternalRowWriter {
  private static final int BLOB_PART_BYTES = 16 << 20;

  private final Database database;
  private final Map<String, String> putSqlByTable = new HashMap<>();
  private final Map<String, String> insertSqlByTable = new HashMap<>();
  private final Map<String, String> deleteSqlByTable = new HashMap<>();

  public SqlInternalRowWriter(Database database) {
    this.database = database;
  }

  @Override
  public void putRow(String tableName, @Nullable Object... values) {
    database.execute(
        putSqlByTable.computeIfAbsent(
            tableName, name -> formatInsert("REPLACE", name, values.length)),
        values);
  }

  /** Returns 1 if it has inserted the row, and 0 if the primary key exists. */
  public long insertRowIfAbsent(String tableName, @Nullable Object... values) {
    return database.execute(
        insertSqlByTable.computeIfAbsent(
            tableName, name -> formatInsert("IGNORE", name, values.length)),
        values);
  }

  /** SQLite joins the parts, so only one is on the heap at a time. */
  @Override
  public void putBlobRow(String tableName, long key, ByteSource blob) {
    int partCount = (int) (blob.getSize() / BLOB_PART_BYTES) + 1;
    try (Statement insert =
        database.prepare(
            Text.format(
                "INSERT OR REPLACE INTO main.%s VALUES (%d, CAST(%s AS BLOB))",
                tableName, key, String.join(" || ", Collections.nCopies(partCount, "?"))))) {
      for (int index = 0; index < partCount; index++) {
        long start = (long) index * BLOB_PART_BYTES;
        insert.bindValue(
            index + 1,
            Value.ofBlob(
                blob.read(start, (int) Math.min(BLOB_PART_BYTES, blob.getSize() - start))));
      }
      insert.executeUpdate();
    }
  }

  @Override
  public void deleteRow(String tableName, Object... keyValues) {
    deleteAndCountRow(tableName, keyValues);
  }

  /** Like {@link #deleteRow}, and returns the number of deleted rows. */
  public long deleteAndCountRow(String tableName, Object... keyValues) {
    return database.execute(
        deleteSqlByTable.computeIfAbsent(tableName, this::formatDelete), keyValues);
  }

  private static String formatInsert(String conflictAction, String tableName, int columnCount) {
    return Text.format(
        "INSERT OR %s INTO main.%s VALUES (%s)",
        conflictAction, tableName, String.join(", ", Collections.nCopies(columnCount, "?")));
  }

  private String formatDelete(String tableName) {
    List<String> conditions =
        database.queryList(
            "SELECT name FROM pragma_table_info(?, 'main') WHERE pk ORDER BY pk",
            row -> SqlText.quoteIdentifier(row.getString(0)) + " = ?",
            tableName);
    return Text.format("DELETE FROM main.%s WHERE %s", tableName, String.join(" AND ", conditions));
  }
}
