package io.syncline.pages;

import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.pages.btree.KeyOrder;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.sqlite.Database;
import java.util.Arrays;
import java.util.Collections;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Applies changes of a {@link TableCopy}'s source to its target, with SQL. */
final class CopyRefresher {
  private final Database database;
  private final CopiedRow row;
  private final int[] insertedSlots;
  private final String deleteSql;
  private final String insertSql;

  CopyRefresher(Database database, CopiedRow row) {
    this.database = database;
    this.row = row;
    TableLayout layout = row.layout;
    insertedSlots =
        IntStream.rangeClosed(0, layout.columns.length)
            .filter(
                slot ->
                    slot == layout.rowidSlot
                        || (slot < layout.columns.length && !layout.columns[slot].isGenerated()))
            .toArray();
    String table = SqlText.quoteIdentifier(layout.name);
    deleteSql = "DELETE FROM " + table + " WHERE " + formatKeyCondition(layout);
    insertSql =
        Text.format(
            "INSERT OR FAIL INTO %s(%s) VALUES (%s)",
            table,
            Arrays.stream(insertedSlots)
                .mapToObj(slot -> formatName(layout, slot))
                .collect(Collectors.joining(", ")),
            String.join(", ", Collections.nCopies(insertedSlots.length, "?")));
  }

  void deleteRow(long rowid, byte[] source, int offset, int size) {
    row.loadSource(rowid, source, offset, size);
    if (executeStatement(deleteSql, row.layout.keySlots) != 1) {
      throw new PageWriteAbortedException("a changed row is missing from " + row.layout.name);
    }
  }

  void insertRow(long rowid, byte[] source, int offset, int size) {
    row.loadSource(rowid, source, offset, size);
    executeStatement(insertSql, insertedSlots);
  }

  private long executeStatement(String sql, int[] slots) {
    return database.execute(sql, Arrays.stream(slots).mapToObj(row::getColumnValue).toArray());
  }

  private static String formatKeyCondition(TableLayout layout) {
    KeyOrder order = layout.tableOrder;
    return IntStream.range(0, layout.keySlots.length)
        .mapToObj(
            index ->
                formatName(layout, layout.keySlots[index])
                    + " = ?"
                    + (order == null ? "" : " COLLATE " + order.getCollation(index)))
        .collect(Collectors.joining(" AND "));
  }

  private static String formatName(TableLayout layout, int slot) {
    if (slot < layout.columns.length) {
      return SqlText.quoteIdentifier(layout.columns[slot].name());
    }
    return TableExpressions.ROWID_NAMES.stream()
        .filter(
            name ->
                Arrays.stream(layout.columns)
                    .noneMatch(column -> SqlText.isSameName(column.name(), name)))
        .findAny()
        .orElseThrow(
            () -> new PageWriteAbortedException("columns hide the rowid of " + layout.name));
  }
}
