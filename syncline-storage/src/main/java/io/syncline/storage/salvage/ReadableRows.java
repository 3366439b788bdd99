package io.syncline.storage.salvage;

import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.file.UnreadablePages;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.storage.schema.TableInfo;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Scans a table whose b-tree can have damaged pages, and continues after each. */
final class ReadableRows {
  private final Database source;
  private final String tableName;
  private final String columnList;
  private final Consumer<Statement> consumer;
  private long lastRowid;

  /**
   * Passes rows with the columns in the SQL {@code columnList} to {@code consumer}. After damage,
   * it can get them out of order or twice.
   */
  ReadableRows(Database source, String tableName, String columnList, Consumer<Statement> consumer) {
    this.source = source;
    this.tableName = tableName;
    this.columnList = columnList;
    this.consumer = consumer;
  }

  /**
   * Inserts the readable rows of a table with their rowids, skipping those that violate a
   * constraint of {@code target}. Returns whether it read all rows.
   */
  static boolean copyRows(Database source, Database target, String tableName) {
    return copyRows(source, tableName, target, tableName);
  }

  /**
   * Copies to {@code targetName}, which has the stored columns of {@code tableName} in {@code
   * target}.
   */
  static boolean copyRows(Database source, String tableName, Database target, String targetName) {
    TableInfo table = TableInfo.readTable(target, tableName);
    Optional<String> rowidName = findRowidName(target, tableName);
    List<String> names = new ArrayList<>();
    rowidName.filter(unused -> !table.hasRowidAlias()).ifPresent(names::add);
    table.getStoredColumns().forEach(column -> names.add(SqlText.quoteIdentifier(column.name())));
    String columnList = String.join(", ", names);
    String insertSql =
        Text.format(
            "INSERT OR IGNORE INTO %s(%s) VALUES (?%s)",
            SqlText.quoteIdentifier(targetName), columnList, ", ?".repeat(names.size() - 1));
    boolean isUtf16 = source.queryLong("SELECT length(CAST('a' AS BLOB))") == 2;
    AtomicBoolean hasSkippedRow = new AtomicBoolean();
    ReadableRows rows =
        new ReadableRows(
            source,
            tableName,
            columnList,
            row -> {
              List<Value> values =
                  IntStream.range(0, names.size())
                      .mapToObj(index -> readValue(row, index, isUtf16))
                      .toList();
              if (values.stream().anyMatch(ReadableRows::isUnreadable)) {
                hasSkippedRow.set(true);
              } else {
                target.execute(insertSql, values.toArray());
              }
            });
    boolean isComplete =
        rowidName.isPresent() ? rows.scanByRowid(rowidName.get()) : rows.scanByKey(table.key());
    return isComplete && !hasSkippedRow.get();
  }

  /** Returns text as UTF-8. {@link Statement#getValue} returns it in the file's encoding. */
  private static Value readValue(Statement row, int index, boolean isUtf16) {
    Value value = row.getValue(index);
    return isUtf16 && value instanceof Value.TextValue ? Value.ofText(row.getString(index)) : value;
  }

  static boolean isUnreadable(Value value) {
    return value instanceof Value.BytesValue bytes
        && UnreadablePages.containsMarker(bytes.getBytes());
  }

  /** Returns a name of the table's rowid that no column hides, unless it has no rowid. */
  static Optional<String> findRowidName(Database database, String tableName) {
    TableInfo table = TableInfo.readTable(database, tableName);
    return database.queryLong("SELECT 1 FROM pragma_index_info(?, 'main')", tableName) != 0
        ? Optional.empty()
        : Stream.of("rowid", "_rowid_", "oid")
            .filter(name -> table.findColumn(name).isEmpty())
            .findFirst();
  }

  /**
   * Returns whether it read all rows. After an error it seeks forward by doubling distances, and
   * scans in both directions from each position that it reaches.
   */
  boolean scanByRowid(String rowidName) {
    String selectSql =
        Text.format(
            "SELECT %s, %s FROM %s NOT INDEXED WHERE %2$s BETWEEN ? AND ? ORDER BY %2$s",
            columnList, rowidName, SqlText.quoteIdentifier(tableName));
    lastRowid = 0;
    if (scanRange(selectSql, Long.MIN_VALUE, Long.MAX_VALUE)) {
      return true;
    }
    long startRowid = lastRowid;
    long distance = 1;
    while (distance > 0 && startRowid <= Long.MAX_VALUE - distance) {
      long nextRowid = startRowid + distance;
      scanRange(selectSql + " DESC", startRowid + 1, nextRowid - 1);
      lastRowid = Long.MIN_VALUE;
      if (scanRange(selectSql, nextRowid, Long.MAX_VALUE)) {
        return false;
      }
      distance = lastRowid >= nextRowid ? 1 : 2 * distance;
      startRowid = Math.max(lastRowid, nextRowid);
    }
    scanRange(selectSql + " DESC", startRowid, Long.MAX_VALUE);
    return false;
  }

  private boolean scanRange(String selectSql, long minRowid, long maxRowid) {
    return SalvageReport.tryStep(
        () ->
            source.forEachRow(
                selectSql,
                consumer.andThen(row -> lastRowid = row.getLong(row.getColumnCount() - 1)),
                minRowid,
                maxRowid));
  }

  /** Scans from each end up to the first damaged page. */
  private boolean scanByKey(List<TableInfo.IndexColumn> key) {
    String selectSql =
        Text.format("SELECT %s FROM %s", columnList, TableInfo.formatTableScan(source, tableName));
    if (SalvageReport.tryStep(() -> source.forEachRow(selectSql, consumer))) {
      return true;
    }
    String reverseOrder =
        key.stream()
            .map(
                column ->
                    Text.format(
                        "%s COLLATE %s %s",
                        SqlText.quoteIdentifier(column.name()),
                        SqlText.quoteIdentifier(column.collation()),
                        column.isDescending() ? "ASC" : "DESC"))
            .collect(Collectors.joining(", ", " ORDER BY ", ""));
    return SalvageReport.tryStep(() -> source.forEachRow(selectSql + reverseOrder, consumer));
  }
}
