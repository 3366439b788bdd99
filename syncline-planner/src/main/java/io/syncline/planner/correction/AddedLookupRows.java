package io.syncline.planner.correction;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.capture.KeyLayout;
import io.syncline.storage.schema.TableInfo;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the lookup rows that a site on the new schema has added for a value that a late edit needs
 * too. The correction then uses such a row's key, instead of adding a duplicate to a UNIQUE column.
 */
final class AddedLookupRows {
  private final Replica replica;
  private final Database result;

  /** {@code result} is the plain database that the file has made of the shadow. */
  AddedLookupRows(Replica replica, Database result) {
    this.replica = replica;
    this.result = result;
  }

  /** Returns, by the late key that {@code table} has in the result, the key to use instead. */
  Map<Long, Long> findKeys(Table table) {
    Map<Long, Long> keysByLateKey = new TreeMap<>();
    Table live = replica.getSchema().getCatalog().getTable(table.getId());
    if (live.isDropped()
        || !TableInfo.readTable(replica.getDatabase(), live.getName()).hasRowidAlias()) {
      return keysByLateKey;
    }
    for (String indexName :
        result.queryList(
            "SELECT name FROM pragma_index_list(?) WHERE \"unique\" AND NOT partial",
            row -> row.getString(0),
            table.getName())) {
      List<TableInfo.IndexColumn> terms = TableInfo.readIndexColumns(result, indexName);
      List<String> conditions =
          terms.stream().flatMap(term -> formatCondition(term, table, live).stream()).toList();
      if (conditions.size() == terms.size()) {
        String query =
            Text.format(
                // A published row that the new schema has renamed keeps its key.
                "WITH late(key) AS (VALUES (?1)), equal(key) AS (SELECT rowid FROM main.%1$s WHERE %2$s) SELECT key FROM equal WHERE key != ?1 AND (?1 IN equal OR NOT EXISTS (SELECT 1 FROM main.%1$s WHERE rowid = ?1)) ORDER BY key",
                quoteIdentifier(live.getName()), String.join(" AND ", conditions));
        result.forEachRow(
            Text.format(
                "SELECT rowid, %s FROM %s WHERE rowid >= ? AND rowid < ?",
                terms.stream()
                    .map(term -> quoteIdentifier(term.name()))
                    .collect(Collectors.joining(", ")),
                quoteIdentifier(table.getName())),
            row ->
                replica
                    .getDatabase()
                    .queryFirst(
                        query,
                        match -> match.getLong(0),
                        IntStream.range(0, row.getColumnCount()).mapToObj(row::getValue).toArray())
                    .ifPresent(key -> keysByLateKey.put(row.getLong(0), key)),
            StoredKeys.MIN_LATE_KEY,
            KeyLayout.MIN_ASSIGNED_KEY);
      }
    }
    // A row that the result has was renamed to that value, and not added.
    keysByLateKey
        .values()
        .removeIf(
            key ->
                result.queryLong(
                        "SELECT 1 FROM " + quoteIdentifier(table.getName()) + " WHERE rowid = ?",
                        key)
                    != 0);
    return keysByLateKey;
  }

  private static Optional<String> formatCondition(
      TableInfo.IndexColumn term, Table table, Table live) {
    return table.getLiveColumns().stream()
        .filter(column -> column.name().equals(term.name()))
        .flatMap(column -> LiveTable.findUnchangedColumn(live, column.id()).stream())
        .map(column -> quoteIdentifier(column.name()) + " = ? COLLATE " + term.collation())
        .findFirst();
  }
}
