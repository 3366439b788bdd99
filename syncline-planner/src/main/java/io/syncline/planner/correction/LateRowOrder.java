package io.syncline.planner.correction;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.migration.ResidualEffects;
import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.planner.publish.UnusedRows;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.schema.TableInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Gives late rows the hidden rowids that plain SQLite would: above all others, in the order of
 * their INSERTs. A merge stores them in key order, and a file can read the rowid or depend on its
 * order.
 */
final class LateRowOrder {
  private record LateRow(RowKey key, Timestamp insertTime) {}

  private LateRowOrder() {}

  /** {@code copy} is a disposable copy of a shadow with {@code catalog}, whose clocks it has. */
  static void assignRowids(Database copy, Catalog catalog, ResidualEffects effects) {
    for (ResidualEffects.TableUse use : effects.tables()) {
      Table table = catalog.getTable(use.tableId());
      TableInfo.readTable(copy, table.getName())
          .findHiddenRowidName(copy)
          .ifPresent(
              rowidName -> {
                List<LateRow> rows = listLateRows(copy, table, effects);
                if (!rows.isEmpty()) {
                  copy.runInTransaction(
                      () ->
                          UnusedRows.runWithoutTriggers(
                              copy, () -> moveRows(copy, table, rowidName, rows)));
                }
              });
    }
  }

  private static List<LateRow> listLateRows(Database copy, Table table, ResidualEffects effects) {
    List<LateRow> rows = new ArrayList<>();
    new RowClocks(copy)
        .forEachClock(
            table,
            clock -> {
              Timestamp time = clock.insertTime();
              if (clock.isVisible()
                  && time != null
                  && time.siteId() != 0
                  && effects.isLate(time.siteId(), time.clock())) {
                rows.add(new LateRow(clock.key(), time));
              }
            });
    rows.sort(Comparator.comparing(LateRow::insertTime));
    return rows;
  }

  private static void moveRows(Database copy, Table table, String rowidName, List<LateRow> rows) {
    String tableName = quoteIdentifier(table.getName());
    String maxSql = Text.format("SELECT max(%1$s) FROM %2$s WHERE %1$s <= ?", rowidName, tableName);
    long maxRowid = copy.queryLong(maxSql, Long.MAX_VALUE);
    String updateSql =
        Text.format(
            "UPDATE %s SET %s = ? WHERE %s",
            tableName,
            rowidName,
            table.getKeyColumns().stream()
                .map(key -> quoteIdentifier(key.name()) + " = ? COLLATE " + key.keyCollation())
                .collect(Collectors.joining(" AND ")));
    long rowid = maxRowid;
    for (LateRow row : rows) {
      copy.execute(
          updateSql,
          Stream.concat(
                  Stream.of(Value.ofInteger(++rowid)),
                  KeyVersions.toStoredValues(table, row.key).stream())
              .toArray());
    }
    // SQLite updates in ascending order, so each row finds its new rowid free.
    copy.execute(
        Text.format("UPDATE %2$s SET %1$s = %1$s - ? WHERE %1$s > ?", rowidName, tableName),
        maxRowid - copy.queryLong(maxSql, maxRowid),
        maxRowid);
  }
}
