package io.syncline.planner.correction;

import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/**
 * Writes one random statement for whichever schema a site has. Few values make rows collide often.
 */
final class RandomEditor {
  private static final List<String> VALUES =
      List.of("'a'", "'b'", "'c'", "'A'", "'d'", "1", "2", "3", "6", "NULL");
  private static final List<String> INTEGERS = List.of("1", "2", "3", "4", "6", "7", "NULL");

  private final SplittableRandom random;
  private final Database database;
  private final Table table;

  RandomEditor(SplittableRandom random, Replica site) {
    this.random = random;
    database = site.getDatabase();
    List<Table> tables = new ArrayList<>(site.getSchema().getCatalog().getLiveTables());
    tables.add(site.getSchema().getCatalog().findLiveTable("job").orElseThrow());
    table = choose(tables);
  }

  String generateStatement() {
    List<Column> columns = table.getLiveColumns();
    List<Column> valueColumns =
        columns.stream().filter(column -> !table.getKeyColumns().contains(column)).toList();
    int choice = random.nextInt(10);
    if (choice < 3 || valueColumns.isEmpty()) {
      return Text.format(
          "%s INTO %s(%s) VALUES (%s)",
          choice == 0 ? "REPLACE" : "INSERT",
          table.getName(),
          columns.stream().map(Column::name).collect(Collectors.joining(", ")),
          columns.stream().map(this::generateValue).collect(Collectors.joining(", ")));
    }
    String key = table.getKeyColumns().stream().map(Column::name).collect(Collectors.joining(", "));
    String condition =
        Text.format(
            "(%1$s) IN (SELECT %1$s FROM %2$s ORDER BY %1$s LIMIT 1 OFFSET %3$s)",
            key, table.getName(), generateOffset(table.getName()));
    Column column = choose(valueColumns);
    return choice < 5
        ? Text.format("DELETE FROM %s WHERE %s", table.getName(), condition)
        : Text.format(
            "UPDATE %s SET %s = %s WHERE %s",
            table.getName(), column.name(), generateValue(column), condition);
  }

  private String generateValue(Column column) {
    Optional<String> parent =
        database.queryFirst(
            "SELECT \"table\" FROM pragma_foreign_key_list(?) WHERE \"from\" = ? AND seq = 0",
            row -> row.getString(0),
            table.getName(),
            column.name());
    if (parent.isPresent() && random.nextInt(4) > 0) {
      return Text.format(
          "(SELECT id FROM %s ORDER BY id LIMIT 1 OFFSET %d)",
          parent.get(), generateOffset(parent.get()));
    }
    return column.name().equals("part")
        ? choose(List.of("0", "0", "1"))
        : choose(column.affinity() == Affinity.INTEGER ? INTEGERS : VALUES);
  }

  private long generateOffset(String tableName) {
    return random.nextLong(Math.max(1, database.queryLong("SELECT count(*) FROM " + tableName)));
  }

  private <T> T choose(List<T> items) {
    return items.get(random.nextInt(items.size()));
  }
}
