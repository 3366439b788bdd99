package io.syncline.storage.sqlite;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Deletes old rows of an internal table in short transactions, and searches for them between those.
 */
public final class RowPurger {
  private static final int MAX_ROW_COUNT = 2_000;
  private static final long MAX_BYTE_COUNT = 16 << 20;

  private RowPurger() {}

  /**
   * Deletes the rows whose {@code timeColumn}, a column or expression, is less than {@code
   * beforeMillis}.
   *
   * @param keyColumns the primary key of the table, which also has a column {@code value}
   * @param countListener receives each transaction's row count, inside that transaction
   */
  public static long purgeRows(
      Database database,
      String tableName,
      List<String> keyColumns,
      String timeColumn,
      long beforeMillis,
      LongConsumer countListener) {
    String key = String.join(", ", keyColumns);
    String parameters = String.join(", ", Collections.nCopies(keyColumns.size(), "?"));
    String rowsSql =
        Text.format("FROM %s WHERE %s < %d AND (%s)", tableName, timeColumn, beforeMillis, key);
    String selectSql =
        Text.format(
            "SELECT octet_length(value), %s %s > (%s) ORDER BY %1$s", key, rowsSql, parameters);
    String deleteSql = Text.format("DELETE %s = (%s)", rowsSql, parameters);
    long totalCount = 0;
    List<Object[]> keys =
        listKeys(
            database, selectSql, Collections.nCopies(keyColumns.size(), Long.MIN_VALUE).toArray());
    while (!keys.isEmpty()) {
      List<Object[]> deletedKeys = keys;
      totalCount +=
          database.callInTransaction(
              () -> {
                long rowCount =
                    deletedKeys.stream()
                        .mapToLong(values -> database.execute(deleteSql, values))
                        .sum();
                countListener.accept(rowCount);
                return rowCount;
              });
      keys = listKeys(database, selectSql, keys.get(keys.size() - 1));
    }
    return totalCount;
  }

  private static List<Object[]> listKeys(Database database, String selectSql, Object[] afterKey) {
    List<Object[]> keys = new ArrayList<>();
    try (Statement select = database.prepare(selectSql)) {
      select.bindAll(afterKey);
      long byteCount = 0;
      while (keys.size() < MAX_ROW_COUNT && byteCount < MAX_BYTE_COUNT && select.step()) {
        byteCount += select.getLong(0);
        keys.add(IntStream.rangeClosed(1, afterKey.length).mapToObj(select::getValue).toArray());
      }
    }
    return keys;
  }
}
