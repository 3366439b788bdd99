package io.syncline.storage.schema;

import io.syncline.core.sql.SqlText;
import io.syncline.pages.sqlite.Database;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Orders writes so that a local trigger of a child row finds its parent row. */
public final class TableOrder {
  private final Database database;
  private final Map<String, Integer> indexesByName = new HashMap<>();
  private int nextIndex;

  private TableOrder(Database database) {
    this.database = database;
  }

  /** Moves each table that a foreign key references before its children, except within a cycle. */
  public static <T> List<T> sortParentsFirst(
      Database database, List<T> tables, Function<T, String> nameGetter) {
    Function<T, String> keyGetter = nameGetter.andThen(SqlText::foldCase);
    TableOrder order = new TableOrder(database);
    tables.stream().map(keyGetter).forEach(order::visitTable);
    List<T> sorted = new ArrayList<>(tables);
    sorted.sort(
        Comparator.comparingInt(
            table -> order.indexesByName.getOrDefault(keyGetter.apply(table), 0)));
    return sorted;
  }

  private void visitTable(String name) {
    if (indexesByName.putIfAbsent(name, -1) == null) {
      database
          .queryList(
              "SELECT \"table\" FROM pragma_foreign_key_list(?, 'main')",
              row -> SqlText.foldCase(row.getString(0)),
              name)
          .forEach(this::visitTable);
      indexesByName.put(name, nextIndex++);
    }
  }
}
