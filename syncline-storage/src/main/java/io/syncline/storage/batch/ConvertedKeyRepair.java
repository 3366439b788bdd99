package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchBuilder;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.row.Cell;
import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.ConvertedKeys;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.row.RowClocks;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Seals again the unsent batches in which an earlier release stored {@link ConvertedKeys}, and
 * their successors. Every depot rejects the first of them, so no other site has any. The site
 * applies the new batches when it pulls them.
 */
public final class ConvertedKeyRepair {
  private final Database database;
  private final Catalog catalog;

  public ConvertedKeyRepair(Database database, Catalog catalog) {
    this.database = database;
    this.catalog = catalog;
  }

  /** Runs in the caller's transaction. */
  public void resealBatches(long nowMillis) {
    SealedBatches sealed = new SealedBatches(database);
    List<Batch> rejected = new ArrayList<>();
    sealed.forEachUnconfirmedBatch(
        Long.MAX_VALUE,
        batch -> {
          if (!rejected.isEmpty() || hasConvertedKey(batch)) {
            rejected.add(batch);
          }
        });
    if (rejected.isEmpty()) {
      return;
    }
    sealed.replaceBatches(
        rejected.get(0).header().getPredecessorHead(),
        () -> rejected.forEach(batch -> resealBatch(batch, sealed, nowMillis)));
  }

  private void resealBatch(Batch batch, SealedBatches sealed, long nowMillis) {
    BatchHeader header = batch.header();
    ChainHead head = sealed.getChainHead();
    new AppliedBatches(database).forgetBatch(batch);
    if (!hasConvertedKey(batch)) {
      sealed.appendBatch(
          Batch.decode(ByteSource.concatenate(header.withPredecessor(head).encode(), batch.body())),
          nowMillis);
      return;
    }
    try (BodySpool spool = new BodySpool(database.getFile().resolveSibling("."))) {
      BatchBuilder builder = new BatchBuilder(catalog, header.schemaVersion(), spool::appendBytes);
      batch.forEachRow(
          (tableId, row) ->
              restoreRow(catalog.getTable(tableId), row)
                  .ifPresent(restored -> builder.addEdit(tableId, restored)));
      if (builder.getEditCount() > 0) {
        sealed.appendBatch(
            builder.buildBatch(
                header.siteId(), head, header.schemaHash(), () -> spool.openRange(0)),
            nowMillis);
      }
    }
  }

  private boolean hasConvertedKey(Batch batch) {
    AtomicBoolean isFound = new AtomicBoolean();
    batch.forEachRow(
        (tableId, row) -> {
          if (!formatKey(catalog.getTable(tableId), row.key()).equals(row.key())) {
            isFound.set(true);
          }
        });
    return isFound.get();
  }

  /**
   * Removes a converted key's row clock, and returns the row under its text. Omits a DELETE whose
   * row exists: it was inserted again, or the deleted key had another spelling.
   */
  private Optional<RowState> restoreRow(Table table, RowState row) {
    RowKey key = formatKey(table, row.key());
    if (key.equals(row.key())) {
      return Optional.of(row);
    }
    RowClocks clocks = new RowClocks(database);
    RowClocks.Cursor cursor = clocks.openCursor(table);
    cursor.removeClock(row.key());
    cursor.finish();
    clocks.flushBlocks();
    List<Value> converted = KeyVersions.toStoredValues(table, row.key());
    List<Value> formatted = ConvertedKeys.formatKey(table, converted);
    Optional<List<Value>> stored = findStoredKey(table, formatted);
    if (!row.isVisible()
        && (stored.isPresent()
            || (clocks.findClock(table, key) == null
                && !hasOnlyUsualSpellings(table, converted)))) {
      return Optional.empty();
    }
    List<Value> values =
        row.isVisible()
            ? stored.or(() -> findStoredKey(table, converted)).orElse(formatted)
            : formatted;
    List<Cell> cells =
        row.cells().stream()
            .map(
                cell ->
                    cell.withValue(
                        ConvertedKeys.restoreCell(
                            table, values, cell.columnId(), cell.requireValue())))
            .toList();
    return Optional.of(
        new RowState(RowKey.of(table, values), row.insertTime(), row.deleteTime(), cells));
  }

  /**
   * Returns whether each column with a number in {@code key} stores numbers, and pads none beyond
   * that one's length, as '007' pads 7.
   */
  private boolean hasOnlyUsualSpellings(Table table, List<Value> key) {
    String sql =
        "SELECT min(%1$s || '' = CAST(%1$s AS NUMERIC) || '' OR length(%1$s) <= length(?)) FROM %2$s WHERE %1$s = CAST(%1$s AS NUMERIC)";
    boolean isUsual = isStored(table);
    for (int index = 0; isUsual && index < key.size(); index++) {
      String columnName = SqlText.quoteIdentifier(table.getKeyColumns().get(index).name());
      isUsual =
          !ConvertedKeys.isNumber(key.get(index))
              || database.queryLong(
                      Text.format(sql, columnName, SqlText.quoteIdentifier(table.getName())),
                      key.get(index))
                  == 1;
    }
    return isUsual;
  }

  private boolean isStored(Table table) {
    return !table.isDropped()
        && database.queryLong("SELECT count(*) FROM pragma_table_info(?)", table.getName()) > 0;
  }

  /** A number in {@code key} matches every spelling of it. */
  private Optional<List<Value>> findStoredKey(Table table, List<Value> key) {
    List<String> names =
        table.getKeyColumns().stream()
            .limit(key.size())
            .map(column -> SqlText.quoteIdentifier(column.name()))
            .toList();
    String condition =
        IntStream.range(0, key.size())
            .mapToObj(
                index ->
                    names.get(index)
                        + (ConvertedKeys.isNumber(key.get(index))
                            ? " = CAST(? AS NUMERIC)"
                            : " = ?"))
            .collect(Collectors.joining(" AND "));
    if (!isStored(table)) {
      return Optional.empty();
    }
    return database.queryFirst(
        Text.format(
            "SELECT %s FROM %s WHERE %s",
            String.join(",", names), SqlText.quoteIdentifier(table.getName()), condition),
        row -> IntStream.range(0, key.size()).mapToObj(row::getValue).toList(),
        key.toArray());
  }

  private static RowKey formatKey(Table table, RowKey key) {
    List<Value> values = KeyVersions.toStoredValues(table, key);
    return ConvertedKeys.isConverted(table, values)
        ? RowKey.of(table, ConvertedKeys.formatKey(table, values))
        : key;
  }
}
