package io.syncline.storage.feed;

import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.storage.row.TableRows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Passes the current rows of changed keys, or of whole tables, to a {@link FeedConsumer}. */
final class ChangedRows {
  /** Keys are sorted and deduplicated within this much heap, so a larger read can repeat a row. */
  private static final long MAX_HEAP_BYTES = 64 << 20;

  private static final int KEY_OVERHEAD_BYTES = 48;

  private final Database database;
  private final FeedConsumer consumer;
  private final Map<Table, List<RowKey>> keysByTable =
      new TreeMap<>(Comparator.comparingInt(Table::getId));
  private long heapByteCount;
  private boolean hasKeys;

  ChangedRows(Database database, FeedConsumer consumer) {
    this.database = database;
    this.consumer = consumer;
  }

  void reloadTable(Table table, ReloadReason reason) {
    consumer.reloadTable(table, reason);
    List<Column> columns = table.getLiveColumns();
    int[] keyIndexes = table.getKeyColumns().stream().mapToInt(columns::indexOf).toArray();
    try (Statement select = database.prepare(formatSelect(table))) {
      while (select.step()) {
        List<Value> row = readValues(select, columns.size());
        List<Value> key = new ArrayList<>(keyIndexes.length);
        for (int index : keyIndexes) {
          key.add(row.get(index));
        }
        consumer.upsertRow(
            table,
            table.hasAmbiguousKey() ? KeyBlock.toValues(table, RowKey.of(table, key)) : key,
            row);
      }
    }
  }

  void addKey(Table table, RowKey key) {
    hasKeys = true;
    keysByTable.computeIfAbsent(table, unused -> new ArrayList<>()).add(key);
    heapByteCount += KEY_OVERHEAD_BYTES + key.getBytes().length;
    if (heapByteCount > MAX_HEAP_BYTES) {
      flushKeys();
    }
  }

  boolean hasKeys() {
    return hasKeys;
  }

  /** Passes the rows of the keys that were added since the previous call. */
  void flushKeys() {
    keysByTable.forEach(this::readRows);
    keysByTable.clear();
    heapByteCount = 0;
  }

  private void readRows(Table table, List<RowKey> keys) {
    Collections.sort(keys);
    int columnCount = table.getLiveColumns().size();
    try (Statement select =
        database.prepare(formatSelect(table) + TableRows.formatKeyCondition(table))) {
      RowKey previous = RowKey.MINIMUM;
      for (RowKey key : keys) {
        if (key.equals(previous)) {
          continue;
        }
        previous = key;
        List<Value> values = KeyBlock.toValues(table, key);
        select.bindAll(values.toArray());
        if (select.step()) {
          consumer.upsertRow(table, values, readValues(select, columnCount));
        } else {
          consumer.deleteRow(table, values);
        }
      }
    }
  }

  private static List<Value> readValues(Statement select, int columnCount) {
    List<Value> values = new ArrayList<>(columnCount);
    for (int index = 0; index < columnCount; index++) {
      values.add(select.getValue(index));
    }
    return values;
  }

  private static String formatSelect(Table table) {
    return table.getLiveColumns().stream()
        .map(column -> SqlText.quoteIdentifier(column.name()))
        .collect(
            Collectors.joining(
                ", ", "SELECT ", " FROM main." + SqlText.quoteIdentifier(table.getName())));
  }
}
