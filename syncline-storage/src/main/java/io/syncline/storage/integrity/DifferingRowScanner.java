package io.syncline.storage.integrity;

import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.storage.batch.CommonHistory;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.SubscribedRows;
import io.syncline.storage.sqlite.PartitionStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Lets SQLite find the rows of a replica whose values differ in a snapshot. It has its own
 * connections, so several can run at once. Not thread-safe.
 */
public final class DifferingRowScanner implements AutoCloseable {
  private static final int COLUMNS_PER_MASK = 62;
  private static final int PART_BYTES = 1 << 20;
  private static final int ROW_OVERHEAD_BYTES = 128;
  private static final String SCHEMA_NAME = "compared_snapshot";

  private final boolean isSiteBorrowed;
  private final Database site;
  private final Database snapshot;

  /**
   * One row that differs. A row without a clock has an empty one.
   *
   * @param columns those that differ; empty if the snapshot lacks the row
   */
  public record Difference(RowState clock, RowState snapshotClock, List<Column> columns) {}

  private record ScannedRow(RowKey key, List<Column> columns) {}

  public DifferingRowScanner(Path siteFile, Path snapshotFile) {
    this(Database.openReadOnly(siteFile), false, snapshotFile);
  }

  /**
   * Reads the uncommitted rows of {@code site}. Call {@link #detachSnapshot} after its transaction.
   */
  public DifferingRowScanner(Database site, Path snapshotFile) {
    this(site, true, snapshotFile);
  }

  private DifferingRowScanner(Database site, boolean isSiteBorrowed, Path snapshotFile) {
    this.site = site;
    this.isSiteBorrowed = isSiteBorrowed;
    try {
      site.execute("ATTACH ? AS " + SCHEMA_NAME, Database.toUri(snapshotFile) + "?mode=ro");
      snapshot = Database.openReadOnly(snapshotFile);
    } catch (RuntimeException e) {
      closeSite();
      throw e;
    }
  }

  /** Does nothing unless a scanner has borrowed {@code site}. */
  public static void detachSnapshot(Database site) {
    if (site.queryLong("SELECT 1 FROM pragma_database_list WHERE name = ?", SCHEMA_NAME) != 0) {
      site.executeScript("DETACH " + SCHEMA_NAME);
    }
  }

  private void closeSite() {
    if (!isSiteBorrowed) {
      site.close();
    }
  }

  /** Returns a history that reads through this scanner's connections. */
  public CommonHistory readHistory() {
    return new CommonHistory(site, snapshot, /* hasOldEdits= */ false);
  }

  /**
   * Passes the differing rows that {@code filter} accepts to {@code consumer}, in sorted parts.
   * Both tables must have the same keys.
   */
  public void scanTable(
      Table table,
      Table snapshotTable,
      Predicate<Difference> filter,
      Consumer<Set<RowReference>> consumer) {
    site.callInSnapshot(
        () ->
            snapshot.callInSnapshot(
                () -> {
                  forEachPart(
                      table,
                      snapshotTable,
                      part -> {
                        Set<RowReference> rows = selectRows(table, snapshotTable, part, filter);
                        if (!rows.isEmpty()) {
                          consumer.accept(rows);
                        }
                      });
                  return true;
                }));
  }

  private void forEachPart(Table table, Table snapshotTable, Consumer<List<ScannedRow>> consumer) {
    List<Column> columns =
        table.getCellColumns().stream()
            .filter(column -> snapshotTable.findColumn(column.id()) != null)
            .toList();
    int keyCount = table.getKeyColumns().size();
    List<ScannedRow> part = new ArrayList<>();
    long byteCount = 0;
    try (Statement rows = site.prepare(formatQuery(table, snapshotTable, columns))) {
      while (rows.step()) {
        List<Value> keyValues = new ArrayList<>(keyCount);
        while (keyValues.size() < keyCount) {
          keyValues.add(rows.getValue(keyValues.size()));
        }
        List<Column> differingColumns = new ArrayList<>(2);
        boolean isMissing = rows.getLong(keyCount) != 0;
        for (int start = 0; !isMissing && start < columns.size(); start += COLUMNS_PER_MASK) {
          for (long mask = rows.getLong(keyCount + 1 + start / COLUMNS_PER_MASK);
              mask != 0;
              mask &= mask - 1) {
            differingColumns.add(columns.get(start + Long.numberOfTrailingZeros(mask)));
          }
        }
        RowKey key = RowKey.of(table, keyValues);
        part.add(new ScannedRow(key, differingColumns));
        byteCount +=
            ROW_OVERHEAD_BYTES
                + key.getBytes().length
                + (long) Integer.BYTES * differingColumns.size();
        if (byteCount >= PART_BYTES) {
          consumer.accept(part);
          part.clear();
          byteCount = 0;
        }
      }
    }
    consumer.accept(part);
  }

  private Set<RowReference> selectRows(
      Table table, Table snapshotTable, List<ScannedRow> part, Predicate<Difference> filter) {
    part.sort(Comparator.comparing(ScannedRow::key));
    RowClocks.Cursor clocks = new RowClocks(site).openCursor(table);
    RowClocks.Cursor snapshotClocks = new RowClocks(snapshot).openCursor(snapshotTable);
    Set<RowReference> rows = new TreeSet<>();
    for (ScannedRow row : part) {
      if (filter.test(
          new Difference(
              readClock(clocks, row.key), readClock(snapshotClocks, row.key), row.columns))) {
        rows.add(new RowReference(table.getId(), row.key));
      }
    }
    return rows;
  }

  private static RowState readClock(RowClocks.Cursor clocks, RowKey key) {
    RowState clock = clocks.findClock(key);
    return clock != null ? clock : RowState.ofUpdate(key, List.of());
  }

  /**
   * Selects the key, whether the snapshot lacks the row, and bit masks of the differing {@code
   * columns}.
   */
  private String formatQuery(Table table, Table snapshotTable, List<Column> columns) {
    StringJoiner results = new StringJoiner(", ");
    StringJoiner joinCondition = new StringJoiner(" AND ");
    for (Column key : table.getKeyColumns()) {
      results.add(formatName("t", table, key));
      joinCondition.add(
          Text.format(
              "%s = %s COLLATE %s",
              formatName(
                  "s",
                  snapshotTable,
                  snapshotTable.getKeyColumns().get(table.getKeyColumns().indexOf(key))),
              formatName("t", table, key),
              key.keyCollation()));
    }
    results.add(
        formatName("s", snapshotTable, snapshotTable.getKeyColumns().get(0))
            + " IS NULL AS _syncline_missing");
    StringJoiner condition = new StringJoiner(" OR ").add("_syncline_missing");
    for (int start = 0; start < columns.size(); start += COLUMNS_PER_MASK) {
      StringJoiner mask = new StringJoiner(" | ");
      for (int index = start; index < Math.min(columns.size(), start + COLUMNS_PER_MASK); index++) {
        Column column = columns.get(index);
        mask.add(
            Text.format(
                "((+%1$s IS NOT +%2$s COLLATE BINARY OR typeof(%1$s) != typeof(%2$s)) << %3$d)",
                formatName("t", table, column),
                formatName("s", snapshotTable, column),
                index - start));
      }
      results.add(mask + " AS _syncline_mask" + start);
      condition.add("_syncline_mask" + start);
    }
    return Text.format(
        "SELECT %s FROM main.%s AS t LEFT JOIN %s.%s AS s ON %s WHERE (%s) AND (%s) ORDER BY %s",
        results,
        SqlText.quoteIdentifier(table.getName()),
        SCHEMA_NAME,
        SqlText.quoteIdentifier(snapshotTable.getName()),
        joinCondition,
        new SubscribedRows(table, new PartitionStore(snapshot).getSubscription()).formatCondition(),
        condition,
        ContentScanner.listInIndexOrder(site, table).stream()
            .map(key -> formatName("t", table, key) + " COLLATE " + key.keyCollation())
            .collect(Collectors.joining(", ")));
  }

  private static String formatName(String alias, Table table, Column column) {
    return alias + "." + SqlText.quoteIdentifier(table.getColumn(column.id()).name());
  }

  @Override
  public void close() {
    try {
      snapshot.close();
    } finally {
      closeSite();
    }
  }
}
