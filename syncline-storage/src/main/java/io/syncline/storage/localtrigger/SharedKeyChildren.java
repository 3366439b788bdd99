package io.syncline.storage.localtrigger;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.TableInfo;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Tells the children of two parents apart while {@link TransientDuplicates} lets both have one
 * value of a foreign key. The stored parent keeps the children that the value had before, and the
 * duplicate gets all later ones. The entry of a value ends when either parent releases it.
 *
 * <p>A temporary table has the value in the columns {@code pN}, and the identity of each earlier
 * child, or NULL if there is none, in the columns {@code cN}.
 */
final class SharedKeyChildren {
  private final Database database;
  private final String storeName;
  private final String parentName;
  private final String childName;
  private final List<String> parentColumns;
  private final List<String> childColumns;
  private final List<String> identityColumns;

  /** The names in {@code parentColumns} and {@code childColumns} are quoted. */
  SharedKeyChildren(
      Database database,
      String storeName,
      String parentName,
      List<String> parentColumns,
      String childName,
      List<String> childColumns) {
    this.database = database;
    this.storeName = storeName;
    this.parentName = quoteIdentifier(parentName);
    this.childName = quoteIdentifier(childName);
    this.parentColumns = parentColumns;
    this.childColumns = childColumns;
    identityColumns =
        DisplacedRows.listIdentityColumns(database, TableInfo.readTable(database, childName));
    database.executeScript(
        Text.format(
            """
            CREATE TEMP TABLE %1$s(is_stored_parent_present, %2$s, %3$s);
            CREATE INDEX temp.%1$s_child ON %1$s(%2$s, %3$s);
            CREATE INDEX temp.%1$s_absent ON %1$s(is_stored_parent_present) WHERE NOT is_stored_parent_present""",
            storeName,
            joinEach(parentColumns, index -> "p" + index, ", "),
            joinEach(identityColumns, index -> "c" + index, ", ")));
  }

  /**
   * Returns the statement of a BEFORE trigger that records the children of the row {@code own} that
   * has the value of NEW, if it satisfies {@code isOtherRowSql}.
   */
  String formatRecording(String isOtherRowSql) {
    return Text.format(
        "INSERT INTO %s SELECT 0, %s, %s FROM %s AS own LEFT JOIN %s AS child ON %s WHERE %s AND %s AND NOT EXISTS (SELECT 1 FROM %s WHERE %s)",
        storeName,
        joinEach(parentColumns, index -> "own." + parentColumns.get(index), ", "),
        joinEach(identityColumns, index -> "child." + identityColumns.get(index), ", "),
        parentName,
        childName,
        joinEach(
            parentColumns,
            index -> "own." + parentColumns.get(index) + " = child." + childColumns.get(index),
            " AND "),
        joinEach(
            parentColumns,
            index -> Text.format("own.%1$s = NEW.%1$s", parentColumns.get(index)),
            " AND "),
        isOtherRowSql,
        storeName,
        formatValueMatch("own"));
  }

  /** Call when the stored parents are in their table again, and the duplicates are not. */
  void markStoredParentsPresent() {
    database.execute(
        "UPDATE "
            + storeName
            + " SET is_stored_parent_present = 1 WHERE NOT is_stored_parent_present");
  }

  /** Returns the condition that a child with the value of OLD belongs to that row. */
  String formatOwnership() {
    return Text.format(
        "EXISTS (SELECT 1 FROM %1$s WHERE %2$s AND %3$s) = coalesce((SELECT is_stored_parent_present FROM %1$s WHERE %2$s), 0)",
        storeName,
        formatValueMatch("OLD"),
        joinEach(
            identityColumns,
            index -> Text.format("c%d = +%s.%s", index, childName, identityColumns.get(index)),
            " AND "));
  }

  /** Returns the statement that ends the entry of the value of OLD. */
  String formatRelease() {
    return Text.format("DELETE FROM %s WHERE %s", storeName, formatValueMatch("OLD"));
  }

  void dropTable() {
    database.executeScript("DROP TABLE temp." + storeName);
  }

  /** The unary plus removes the affinity, so that the index applies. */
  private String formatValueMatch(String rowName) {
    return joinEach(
        parentColumns,
        index -> Text.format("+%s.%s = p%d", rowName, parentColumns.get(index), index),
        " AND ");
  }

  private static String joinEach(
      List<String> columns, IntFunction<String> formatter, String separator) {
    return IntStream.range(0, columns.size()).mapToObj(formatter).collect(joining(separator));
  }
}
