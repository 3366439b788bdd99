package io.syncline.sim.feed;

import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.feed.FeedConsumer;
import io.syncline.storage.feed.ReloadReason;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A copy of a site's tables that is kept only from a feed, together with its cursor. */
public final class FeedMirror implements FeedConsumer {
  private final String feedName;
  private final Map<String, Map<List<Value>, Map<String, Value>>> rowsByTable = new TreeMap<>();
  private final List<String> operations = new ArrayList<>();
  private @Nullable String cursor;

  public FeedMirror(String feedName) {
    this.feedName = feedName;
  }

  public @Nullable String getCursor() {
    return cursor;
  }

  /** Applies one read, and returns its operations, such as {@code upsert job [7]}. */
  public List<String> readChanges(Replica replica) {
    operations.clear();
    cursor = replica.openFeedReader(feedName, cursor).readChanges(this).cursor();
    return List.copyOf(operations);
  }

  @Override
  public void retainTables(List<String> tableNames) {
    operations.add("schema " + tableNames);
    rowsByTable.keySet().retainAll(tableNames);
  }

  @Override
  public void reloadTable(Table table, ReloadReason reason) {
    operations.add("reload " + table.getName() + " " + reason.getName());
    rowsByTable.put(table.getName(), new HashMap<>());
  }

  @Override
  public void upsertRow(Table table, List<Value> key, List<Value> row) {
    operations.add("upsert " + table.getName() + " " + key);
    Map<String, Value> valuesByName = new TreeMap<>();
    List<Column> columns = table.getLiveColumns();
    for (int index = 0; index < columns.size(); index++) {
      valuesByName.put(columns.get(index).name(), row.get(index));
    }
    getRows(table).put(List.copyOf(key), valuesByName);
  }

  @Override
  public void deleteRow(Table table, List<Value> key) {
    operations.add("delete " + table.getName() + " " + key);
    getRows(table).remove(key);
  }

  private Map<List<Value>, Map<String, Value>> getRows(Table table) {
    return Objects.requireNonNull(
        rowsByTable.get(table.getName()), () -> "no reload of table " + table.getName());
  }

  /**
   * Compares a mirror of all tables with {@code replica}, except the rows of {@code ignoredNames}.
   */
  public Optional<String> findDifference(Replica replica, String... ignoredNames) {
    Set<String> names = new TreeSet<>();
    replica.getSchema().getCatalog().getLiveTables().forEach(table -> names.add(table.getName()));
    if (!names.equals(rowsByTable.keySet())) {
      return Optional.of(
          Text.format("the mirror has tables=%s, and the site %s", rowsByTable.keySet(), names));
    }
    List.of(ignoredNames).forEach(names::remove);
    return names.stream()
        .flatMap(name -> findDifference(replica.getDatabase(), name).stream())
        .findFirst();
  }

  /** Compares one table, whose columns it takes from SQLite instead of the catalog. */
  public Optional<String> findDifference(Database database, String tableName) {
    List<String> columnNames =
        database.queryList(
            "SELECT name FROM pragma_table_info(?, 'main')", row -> row.getString(0), tableName);
    Map<Map<String, Value>, Integer> surplusCounts = new HashMap<>();
    rowsByTable
        .getOrDefault(tableName, Map.of())
        .values()
        .forEach(row -> surplusCounts.merge(row, 1, Integer::sum));
    database.forEachRow(
        Text.format(
            "SELECT %s FROM %s",
            columnNames.stream().map(SqlText::quoteIdentifier).collect(Collectors.joining(", ")),
            SqlText.quoteIdentifier(tableName)),
        result -> {
          Map<String, Value> row = new TreeMap<>();
          columnNames.forEach(name -> row.put(name, result.getValue(row.size())));
          surplusCounts.merge(row, -1, Integer::sum);
        });
    surplusCounts.values().removeIf(count -> count == 0);
    return surplusCounts.isEmpty()
        ? Optional.empty()
        : Optional.of(
            Text.format(
                "table %s has rows only in the mirror (1) or the site (-1): %s",
                tableName, surplusCounts));
  }
}
