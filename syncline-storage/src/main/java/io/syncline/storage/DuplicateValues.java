package io.syncline.storage;

import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Finds the values that several rows of a table share, with one scan for each list of columns. */
final class DuplicateValues {
  private final Database database;
  private final Map<String, Set<Integer>> hashesByQuery = new HashMap<>();

  DuplicateValues(Database database) {
    this.database = database;
  }

  /** Returns false only if at most one row has {@code values} in {@code columnNames}. */
  boolean mayBeDuplicate(Table table, List<String> columnNames, List<Value> values) {
    String query =
        Text.format(
            "SELECT %1$s FROM %2$s GROUP BY %1$s HAVING count(*) > 1",
            columnNames.stream()
                .map(name -> SqlText.quoteIdentifier(name) + " COLLATE BINARY")
                .collect(Collectors.joining(", ")),
            SqlText.quoteIdentifier(table.getName()));
    return hashesByQuery.computeIfAbsent(query, this::readHashes).contains(values.hashCode());
  }

  private Set<Integer> readHashes(String query) {
    Set<Integer> hashes = new HashSet<>();
    database.forEachRow(
        query,
        row ->
            hashes.add(
                IntStream.range(0, row.getColumnCount())
                    .mapToObj(row::getValue)
                    .toList()
                    .hashCode()));
    return hashes;
  }
}
