package io.syncline.planner.publish;

import static io.syncline.core.sql.SqlText.isLocalName;
import static io.syncline.core.sql.SqlText.isSameName;
import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.partition.Partitions;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.storage.capture.Capture;
import io.syncline.storage.schema.TableInfo;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the rows of a file's result that its run has not rejected, and that must not be published.
 */
public final class InvalidRows {
  private final Database result;
  private long count;
  private @Nullable String firstDescription;

  public InvalidRows(Database result) {
    this.result = result;
  }

  public long getCount() {
    return count;
  }

  public Optional<String> describeFirstRow() {
    return Optional.ofNullable(firstDescription);
  }

  /** A key can have NULL, and the index of a UNIQUE key is plain if it is violated. */
  public void addInvalidKeys(Table table) {
    if (TableInfo.readTable(result, table.getName()).hasRowidAlias()) {
      return;
    }
    List<String> terms = formatKeyTerms(table);
    result.forEachRow(
        Text.format(
            "SELECT count(*), %3$s IS NULL, %2$s FROM %1$s GROUP BY %2$s HAVING count(*) > 1 OR %3$s IS NULL",
            quoteIdentifier(table.getName()),
            String.join(", ", terms),
            String.join(" IS NULL OR ", terms)),
        row ->
            addRows(
                row.getLong(0),
                row.getBoolean(1)
                    ? "NULL in a key column of " + table.getName()
                    : Text.format(
                        "%d rows with the duplicate key %s in table %s",
                        row.getLong(0), formatValues(row, 2), table.getName())));
  }

  /** Returns the key's columns with their collations. */
  public static List<String> formatKeyTerms(Table table) {
    return table.getKeyColumns().stream()
        .map(key -> quoteIdentifier(key.name()) + " COLLATE " + key.keyCollation())
        .toList();
  }

  public void addUnknownPartitions(Table table, Set<String> partitionNames) {
    Column column = table.getPartitionColumn();
    if (column == null) {
      return;
    }
    result.forEachRow(
        Text.format(
            "SELECT count(*), %1$s FROM %2$s WHERE %1$s NOTNULL GROUP BY %1$s COLLATE BINARY",
            quoteIdentifier(column.name()), quoteIdentifier(table.getName())),
        row -> {
          if (!partitionNames.contains(Partitions.formatName(row.getValue(1)))) {
            addRows(
                row.getLong(0),
                Text.format(
                    "a row of the unknown partition %s in table %s",
                    row.getValue(1), table.getName()));
          }
        });
  }

  /**
   * Adds the rows that refer to a row that the file has deleted from {@code parent}. The attached
   * database {@code previousSchema} has the rows before the file, in table {@code previous}.
   */
  public void addOrphans(Table parent, String previousSchema, Table previous) {

    Map<List<String>, Map<String, String>> columnNamesByReference = new LinkedHashMap<>();
    result.forEachRow(
        """
        SELECT child.name, id, "from", coalesce("to", (SELECT name FROM pragma_table_info(?1, 'main') WHERE pk = seq + 1))
        FROM main.sqlite_schema AS child, pragma_foreign_key_list(child.name, 'main')
        WHERE child.type = 'table' AND "table" = ?1 COLLATE NOCASE AND on_delete IN ('NO ACTION', 'RESTRICT')""",
        row ->
            columnNamesByReference
                .computeIfAbsent(
                    List.of(row.getString(0), row.getString(1)), id -> new LinkedHashMap<>())
                .put(row.getString(2), row.getString(3)),
        parent.getName());
    columnNamesByReference.forEach(
        (reference, parentNames) -> {
          List<String> conditions = new ArrayList<>();
          List<String> previousConditions = new ArrayList<>();
          parentNames.forEach(
              (childName, parentName) -> {
                String operand = " = child." + quoteIdentifier(childName);
                conditions.add("parent." + quoteIdentifier(parentName) + operand);
                parent.getLiveColumns().stream()
                    .filter(column -> isSameName(column.name(), parentName))
                    .flatMap(
                        column ->
                            previous.getLiveColumns().stream()
                                .filter(other -> other.id() == column.id()))
                    .forEach(
                        column ->
                            previousConditions.add(
                                "parent." + quoteIdentifier(column.name()) + operand));
              });
          if (previousConditions.size() == conditions.size() && !isLocalName(reference.get(0))) {
            addRows(
                result.queryLong(
                    Text.format(
                        "SELECT count(*) FROM main.%s AS child WHERE NOT EXISTS (SELECT 1 FROM main.%s AS parent WHERE %s) AND EXISTS (SELECT 1 FROM %s.%s AS parent WHERE %s)",
                        quoteIdentifier(reference.get(0)),
                        quoteIdentifier(parent.getName()),
                        String.join(" AND ", conditions),
                        previousSchema,
                        quoteIdentifier(previous.getName()),
                        String.join(" AND ", previousConditions))),
                Text.format(
                    "a row of %s whose parent in %s it deletes",
                    reference.get(0), parent.getName()));
          }
        });
  }

  /** Adds the rows that one edit cannot write. It reads only the lengths of their values. */
  public void addOversizedRows(Table table) {
    List<String> lengths =
        table.getLiveColumns().stream()
            .map(
                column ->
                    Text.format(
                        "coalesce(octet_length(%s), 0) + %d",
                        quoteIdentifier(column.name()), Long.BYTES))
            .toList();
    addRows(
        result.queryLong(
            Text.format(
                "SELECT count(*) FROM %s WHERE %s > %d",
                quoteIdentifier(table.getName()), formatSum(lengths), Capture.MAX_EDIT_BYTES)),
        Text.format(
            "more than %d bytes in one row of %s", Capture.MAX_EDIT_BYTES, table.getName()));
  }

  /** A balanced tree stays within SQLite's limit on the depth of an expression. */
  private static String formatSum(List<String> terms) {
    int middle = terms.size() / 2;
    return middle == 0
        ? terms.get(0)
        : Text.format(
            "(%s + %s)",
            formatSum(terms.subList(0, middle)), formatSum(terms.subList(middle, terms.size())));
  }

  private static String formatValues(Statement row, int firstIndex) {
    return IntStream.range(firstIndex, row.getColumnCount())
        .mapToObj(index -> row.getValue(index).toString())
        .collect(Collectors.joining(", ", "(", ")"));
  }

  private void addRows(long rowCount, String description) {
    count += rowCount;
    if (rowCount > 0 && firstDescription == null) {
      firstDescription = "the file leaves " + description;
    }
  }
}
