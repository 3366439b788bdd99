package io.syncline.storage.integrity;

import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.ValueCodec;
import io.syncline.core.partition.Subscription;
import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.storage.row.SubscribedRows;
import io.syncline.storage.sqlite.PartitionStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Hashes the rows and the row clocks between two positions. Use an instance once, on one read
 * snapshot.
 */
public final class ContentScanner {
  /**
   * What an entry counts for beyond its bytes, so that a byte limit also bounds time and memory.
   */
  private static final int ENTRY_OVERHEAD_BYTES = 64;

  private static final int PART_BYTES = 4 << 20;

  private final Database database;
  private final long collectedClock;
  private final Consumer<Entry> consumer;
  private final ByteWriter writer = new ByteWriter();
  private Subscription subscription = Subscription.ALL;
  private long maxByteCount;
  private long byteCount;
  private RowKey lastKey = RowKey.MINIMUM;

  /**
   * The values or the clock of one row.
   *
   * @param rowHash the result of {@link RowReference#computeHash}
   */
  public record Entry(RowReference row, long rowHash, long contentHash) {}

  /** Timestamps before {@code collectedClock} count as zero. */
  public ContentScanner(Database database, long collectedClock, Consumer<Entry> consumer) {
    this.database = database;
    this.collectedClock = collectedClock;
    this.consumer = consumer;
  }

  /** Omits the rows outside {@code subscription}. */
  public ContentScanner setSubscription(Subscription subscription) {
    this.subscription = subscription;
    return this;
  }

  public long getByteCount() {
    return byteCount;
  }

  /**
   * Scans after {@code start} up to {@code end} or {@code byteLimit}, and returns the position
   * reached.
   */
  public ScanPosition scanRange(
      Catalog catalog, ScanPosition start, ScanPosition end, long byteLimit) {
    return scanTables(catalog.getLiveTables(), start, end, byteLimit);
  }

  private ScanPosition scanTables(
      List<Table> tables, ScanPosition start, ScanPosition end, long byteLimit) {
    maxByteCount = byteLimit;
    for (Table table : tables) {
      for (boolean isClockScan : new boolean[] {false, true}) {
        int startOrder = start.compareScan(table, isClockScan);
        int endOrder = end.compareScan(table, isClockScan);
        if (startOrder > 0 || endOrder < 0 || (isClockScan && collectedClock == Long.MAX_VALUE)) {
          continue;
        }
        RowKey afterKey = startOrder == 0 ? start.key() : RowKey.MINIMUM;
        RowKey endKey = endOrder == 0 ? end.key() : null;
        if (isClockScan) {
          scanClocks(table, afterKey, endKey);
        } else {
          scanRows(table, afterKey, endKey);
        }
        if (byteCount >= maxByteCount) {
          return new ScanPosition(table.getId(), isClockScan, lastKey);
        }
      }
    }
    return end;
  }

  private void scanRows(Table table, RowKey afterKey, @Nullable RowKey endKey) {
    List<Column> keyColumns = table.getKeyColumns();
    List<Column> columns =
        Stream.concat(keyColumns.stream(), table.getCellColumns().stream()).toList();
    List<Column> sortColumns = listInIndexOrder(database, table);
    String keyNames = joinColumns(sortColumns, ContentScanner::quoteName);
    String keyParameters = joinColumns(sortColumns, column -> "? COLLATE " + column.keyCollation());
    StringBuilder sql =
        new StringBuilder(
            Text.format(
                "SELECT %s FROM main.%s AS t WHERE %s",
                joinColumns(columns, ContentScanner::quoteName),
                SqlText.quoteIdentifier(table.getName()),
                new SubscribedRows(table, subscription).formatCondition()));
    List<Value> parameters = new ArrayList<>(listKeyValues(table, afterKey, sortColumns));
    if (!parameters.isEmpty()) {
      sql.append(Text.format(" AND (%s) > (%s)", keyNames, keyParameters));
    }
    if (endKey != null) {
      sql.append(Text.format(" AND (%s) <= (%s)", keyNames, keyParameters));
      parameters.addAll(listKeyValues(table, endKey, sortColumns));
    }
    sql.append(" ORDER BY ")
        .append(
            joinColumns(
                sortColumns, column -> quoteName(column) + " COLLATE " + column.keyCollation()));
    try (Statement rows = database.prepare(sql.toString())) {
      rows.bindAll(parameters.toArray());
      List<Value> keyValues = new ArrayList<>();
      while (byteCount < maxByteCount && rows.step()) {
        keyValues.clear();
        ContentHash content = new ContentHash();
        for (int index = 0; index < columns.size(); index++) {
          if (index < keyColumns.size()) {
            keyValues.add(rows.getValue(index));
          } else {
            ValueCodec.writeValue(rows.getValue(index), writer);
            content.drainWriter(writer);
          }
        }
        addEntry(table, RowKey.of(table, keyValues), content);
      }
    }
  }

  /** A migration can reorder the primary key, and the catalog keeps the original order. */
  static List<Column> listInIndexOrder(Database database, Table table) {
    List<String> names =
        database.queryList(
            "SELECT name FROM pragma_table_info(?, 'main') WHERE pk ORDER BY pk",
            row -> row.getString(0),
            table.getName());
    return table.getKeyColumns().stream()
        .sorted(Comparator.comparingInt(column -> names.indexOf(column.name())))
        .toList();
  }

  private static List<Value> listKeyValues(Table table, RowKey key, List<Column> columns) {
    List<Value> values = KeyVersions.toStoredValues(table, key);
    return values.isEmpty()
        ? values
        : columns.stream()
            .map(column -> values.get(table.getKeyColumns().indexOf(column)))
            .toList();
  }

  private void scanClocks(Table table, RowKey afterKey, @Nullable RowKey endKey) {
    new SubscribedRows(table, subscription)
        .forEachClock(
            database,
            afterKey,
            clock -> {
              if (endKey != null && clock.key().compareTo(endKey) > 0) {
                return false;
              }
              RowState uncollected = RowContents.selectUncollected(table, clock, collectedClock);
              if (uncollected.getMaxClock() > 0) {
                addEntry(table, clock.key(), RowContents.hashState(uncollected));
              } else {
                lastKey = clock.key();
                byteCount += ENTRY_OVERHEAD_BYTES;
              }
              return byteCount < maxByteCount;
            });
  }

  private void addEntry(Table table, RowKey key, ContentHash content) {
    RowReference row = new RowReference(table.getId(), key);
    long rowHash = row.computeHash();
    consumer.accept(new Entry(row, rowHash, content.finishHash(rowHash)));
    lastKey = key;
    byteCount += (long) ENTRY_OVERHEAD_BYTES + key.getBytes().length + content.getByteCount();
  }

  private static String quoteName(Column column) {
    return "t." + SqlText.quoteIdentifier(column.name());
  }

  private static String joinColumns(List<Column> columns, Function<Column, String> formatter) {
    return columns.stream().map(formatter).collect(Collectors.joining(", "));
  }

  /**
   * Passes, a part at a time, the rows that differ in the common partitions of two files at one
   * schema version. Both are on a read snapshot. It stops after {@code byteLimit} bytes of {@code
   * database}.
   */
  public static void forEachDifferingPart(
      Database database,
      Database other,
      Catalog catalog,
      ScanPosition start,
      long byteLimit,
      Consumer<Set<RowReference>> consumer) {
    List<Table> tables = catalog.getLiveTables();
    ScanPosition position = start;
    Subscription subscription = new PartitionStore(database).getSubscription();
    Subscription otherSubscription = new PartitionStore(other).getSubscription();
    long remaining = byteLimit;
    while (remaining > 0 && !position.equals(ScanPosition.END)) {
      Part part =
          scanPart(database, otherSubscription, tables, position, ScanPosition.END, PART_BYTES);
      Part otherPart = scanPart(other, subscription, tables, position, part.end(), 2L * PART_BYTES);
      ScanPosition end = otherPart.end();
      if (!end.equals(part.end())) {
        part = scanPart(database, otherSubscription, tables, position, end, Long.MAX_VALUE);
      }
      remaining -= part.byteCount();
      Set<RowReference> rows = new TreeSet<>();
      for (Entry entry : otherPart.entries()) {
        if (!part.entries().remove(entry)) {
          rows.add(entry.row());
        }
      }
      part.entries().forEach(entry -> rows.add(entry.row()));
      consumer.accept(rows);
      position = end;
    }
  }

  private record Part(Set<Entry> entries, ScanPosition end, long byteCount) {}

  private static Part scanPart(
      Database database,
      Subscription subscription,
      List<Table> tables,
      ScanPosition start,
      ScanPosition end,
      long byteLimit) {
    Set<Entry> entries = new HashSet<>();
    ContentScanner scanner =
        new ContentScanner(database, Long.MAX_VALUE, entries::add).setSubscription(subscription);
    ScanPosition reached = scanner.scanTables(tables, start, end, byteLimit);
    return new Part(entries, reached, scanner.getByteCount());
  }
}
