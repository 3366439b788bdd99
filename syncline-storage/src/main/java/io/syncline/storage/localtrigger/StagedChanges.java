package io.syncline.storage.localtrigger;

import static io.syncline.core.sql.SqlText.isSameName;
import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.TableInfo.IndexColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * The net changes of one table, at most one for each key, in a temporary table. The target table
 * holds the old rows until the changes are applied.
 *
 * <p>Column {@code cN} holds the new value of the column at index N. {@code shape} is D, I or U;
 * after U it has a digit for each column, 1 if its value changes. {@code clock} is the time of the
 * edit, or 0. {@code level} is set by {@link ChangeOrder}.
 */
public final class StagedChanges {
  /** Selects the rows of {@code source} by level, shape and a range of rowids. */
  private static final String IS_SELECTED =
      "source.level = ?1 AND source.shape = ?2 AND source.rowid BETWEEN ?3 AND ?4";

  private static final int MAX_ARGUMENT_COUNT = 100;

  /**
   * A table to which changes apply.
   *
   * @param columnNames the written columns, including those of {@code key}
   * @param uniqueKeys the table's other UNIQUE constraints
   */
  public record Target(
      String schemaName,
      String tableName,
      List<String> columnNames,
      List<IndexColumn> key,
      List<List<IndexColumn>> uniqueKeys) {
    String getQualifiedName() {
      return schemaName + "." + quoteIdentifier(tableName);
    }

    int findColumnIndex(String name) {
      return IntStream.range(0, columnNames.size())
          .filter(index -> isSameName(columnNames.get(index), name))
          .findFirst()
          .orElse(-1);
    }
  }

  private final Database database;
  private final Target target;
  private final String stagingName;
  private final String insertSql;

  /**
   * The temporary table is reused, because a schema change makes SQLite prepare statements again.
   */
  StagedChanges(Database database, Target target, int tableIndex) {
    this.database = database;
    this.target = target;
    String name = "_syncline_change_" + tableIndex + "_" + target.columnNames().size();
    stagingName = "temp." + name;
    database.executeScript(
        Text.format(
            "CREATE TABLE IF NOT EXISTS temp.%1$s(level, clock, shape, %2$s); CREATE INDEX IF NOT EXISTS temp.%1$s_order ON %1$s(level, shape); CREATE TABLE IF NOT EXISTS temp.%1$s_lookup(parent_id, child_id)",
            name, joinColumns(index -> "c" + index)));
    insertSql =
        Text.format("INSERT INTO %s VALUES (0, ?, ?, %s)", stagingName, joinColumns(index -> "?"));
    clearChanges();
  }

  /** Adds an INSERT of each row of {@code sourceSql}, a FROM clause with the target's columns. */
  public void addInserts(String sourceSql) {
    addRows("I", sourceSql);
  }

  /** Like {@link #addInserts}, but adds a DELETE of each row. */
  void addDeletes(String sourceSql) {
    addRows("D", sourceSql);
  }

  private void addRows(String shape, String sourceSql) {
    database.executeScript(
        Text.format(
            "INSERT INTO %s SELECT 0, 0, '%s', %s FROM %s",
            stagingName, shape, joinColumns(this::quoteName), sourceSql));
  }

  /** Adds the changes that make the target equal to {@code sourceSql}, a table or a subquery. */
  public void addDifference(String sourceSql) {
    String isSameKey = joinKey("own.%1$s = other.%1$s COLLATE %3$s", " AND ");
    List<Integer> keyIndexes =
        target.key().stream().map(column -> target.findColumnIndex(column.name())).toList();
    List<String> changeTests =
        IntStream.range(0, target.columnNames().size()).mapToObj(this::formatChangeTest).toList();
    database.executeScript(
        Text.format(
            """
            INSERT INTO %1$s SELECT 0, 0, 'D', %5$s FROM %2$s AS own WHERE NOT EXISTS (SELECT 1 FROM %3$s AS other WHERE %4$s);
            INSERT INTO %1$s SELECT 0, 0, 'U' || %7$s AS _syncline_shape, %6$s FROM %2$s AS own JOIN %3$s AS other ON %4$s WHERE instr(_syncline_shape, '1');
            INSERT INTO %1$s SELECT 0, 0, 'I', %6$s FROM %3$s AS other WHERE NOT EXISTS (SELECT 1 FROM %2$s AS own WHERE %4$s)
            """,
            stagingName,
            target.getQualifiedName(),
            sourceSql,
            isSameKey,
            joinColumns(index -> keyIndexes.contains(index) ? "own." + quoteName(index) : "NULL"),
            joinColumns(index -> "other." + quoteName(index)),
            formatConcatenation(changeTests)));
  }

  /**
   * Sets the clock of each change to the result of {@code clockFinder} for its values of {@code
   * columnNames}.
   */
  public void assignClocks(List<String> columnNames, ToLongFunction<List<Value>> clockFinder) {
    List<Integer> indexes = columnNames.stream().map(target::findColumnIndex).toList();
    database.forEachRow(
        "SELECT rowid, * FROM " + stagingName,
        row ->
            database.execute(
                "UPDATE " + stagingName + " SET clock = ? WHERE rowid = ?",
                clockFinder.applyAsLong(
                    indexes.stream().map(index -> row.getValue(index + 4)).toList()),
                row.getLong(0)));
  }

  /** Gives the changes new ids in the order of their clocks. Equal clocks keep their order. */
  void sortByClock() {
    database.executeScript(
        Text.format(
            "INSERT INTO %1$s SELECT * FROM %1$s ORDER BY clock, rowid; DELETE FROM %1$s WHERE rowid <= %2$d",
            stagingName, database.queryLong("SELECT max(rowid) FROM " + stagingName)));
  }

  /** Returns whether several INSERTs have no clock, so that their order is unknown. */
  boolean hasUnorderedInserts() {
    return database.queryLong(
            "SELECT 1 FROM " + stagingName + " WHERE shape = 'I' AND clock = 0 LIMIT 1 OFFSET 1")
        != 0;
  }

  /** Reverses the order of the changes without a clock, after {@link #sortByClock}. */
  void reverseUnorderedChanges() {
    long firstId = database.queryLong("SELECT min(rowid) FROM " + stagingName);
    long lastId = database.queryLong("SELECT max(rowid) FROM " + stagingName + " WHERE clock = 0");
    database.executeScript(
        Text.format(
            """
      UPDATE %1$s SET rowid = -rowid WHERE rowid <= %2$d; UPDATE %1$s SET rowid = %3$d + rowid WHERE rowid < 0;
      UPDATE %4$s SET parent_id = iif(parent_id > %2$d, parent_id, %3$d - parent_id), child_id = iif(child_id > %2$d, child_id, %3$d - child_id)""",
            stagingName, lastId, firstId + lastId, getLookupTableName()));
  }

  /**
   * Returns the table in which the INSERT {@code child_id} looks up the row of the INSERT {@code
   * parent_id}.
   */
  String getLookupTableName() {
    return stagingName + "_lookup";
  }

  /** Returns the {@link TriggerFiring#rowKey} of the change {@code id}. */
  String formatRowKey(long id, List<String> keyNames) {
    return database
        .queryFirst(
            Text.format(
                "SELECT %s FROM %s WHERE rowid = ?",
                TriggerInstrumentation.formatRowKey(
                    keyNames.stream().map(name -> "c" + target.findColumnIndex(name)).toList()),
                stagingName),
            row -> row.getString(0),
            id)
        .orElseThrow();
  }

  /** Returns a query for the id, the shape and the {@link TriggerFiring#rowKey} of each change. */
  String selectRowKeys() {
    return Text.format(
        "SELECT rowid, shape, %s FROM %s",
        TriggerInstrumentation.formatRowKey(
            target.key().stream()
                .map(column -> "c" + target.findColumnIndex(column.name()))
                .toList()),
        stagingName);
  }

  boolean hasSeveralChanges() {
    return database.queryLong("SELECT 1 FROM " + stagingName + " LIMIT 1 OFFSET 1") != 0;
  }

  public boolean isEmpty() {
    return database.queryLong("SELECT 1 FROM " + stagingName) == 0;
  }

  /** {@code values} has an element for each column; an UPDATE ignores the unchanged ones. */
  void addChange(String shape, long clock, Value[] values) {
    Object[] parameters = new Object[values.length + 2];
    parameters[0] = clock;
    parameters[1] = shape;
    System.arraycopy(values, 0, parameters, 2, values.length);
    database.execute(insertSql, parameters);
  }

  /** Removes each change for whose shape and values {@code filter} is false. */
  void retainChanges(BiPredicate<String, IntFunction<Value>> filter) {
    List<Long> removedIds = new ArrayList<>();
    database.forEachRow(
        "SELECT rowid, * FROM " + stagingName,
        row -> {
          if (!filter.test(row.getString(3), index -> row.getValue(index + 4))) {
            removedIds.add(row.getLong(0));
          }
        });
    removedIds.forEach(
        id -> database.execute("DELETE FROM " + stagingName + " WHERE rowid = ?", id));
  }

  Target getTarget() {
    return target;
  }

  String getStagingName() {
    return stagingName;
  }

  List<String> listShapes(long level) {
    return database.queryList(
        "SELECT DISTINCT shape FROM " + stagingName + " WHERE level = ?",
        row -> row.getString(0),
        level);
  }

  /** Returns the ascending ids of up to {@code maxCount} changes after {@code previousId}. */
  List<Long> listIds(long level, String shape, long previousId, int maxCount) {
    return database.queryList(
        Text.format(
            "SELECT rowid FROM %s AS source WHERE %s ORDER BY 1 LIMIT %d",
            stagingName, IS_SELECTED, maxCount),
        row -> row.getLong(0),
        level,
        shape,
        previousId + 1,
        Long.MAX_VALUE);
  }

  /** Returns a statement whose parameters are a level, {@code shape}, and a first and a last id. */
  String formatWrite(String shape) {
    return switch (shape.charAt(0)) {
      case 'I' ->
          Text.format(
              "INSERT INTO %s(%s) SELECT %s FROM %s AS source WHERE %s ORDER BY source.rowid ON CONFLICT DO NOTHING",
              target.getQualifiedName(),
              joinColumns(this::quoteName),
              joinColumns(index -> "c" + index),
              stagingName,
              IS_SELECTED);
      case 'D' ->
          Text.format(
              "DELETE FROM %s WHERE (%s) IN (SELECT %s FROM %s AS source WHERE %s)",
              target.getQualifiedName(),
              joinKey("%1$s", ", "),
              joinKey("+source.c%2$d COLLATE %3$s", ", "),
              stagingName,
              IS_SELECTED);
      default ->
          Text.format(
              "UPDATE %s AS own SET %s FROM %s AS source WHERE %s AND %s",
              target.getQualifiedName(),
              IntStream.range(0, target.columnNames().size())
                  .filter(index -> shape.charAt(index + 1) == '1')
                  .mapToObj(index -> quoteName(index) + " = +source.c" + index)
                  .collect(joining(", ")),
              stagingName,
              IS_SELECTED,
              formatKeyMatch("own"));
    };
  }

  /** Returns the condition that {@code alias} is the stored row of the change {@code source}. */
  String formatKeyMatch(String alias) {
    // The unary plus removes the column's affinity, so that it compares like a parameter.
    return joinKey(alias + ".%1$s = +source.c%2$d COLLATE %3$s", " AND ");
  }

  void clearChanges() {
    database.executeScript("DELETE FROM " + stagingName + "; DELETE FROM " + getLookupTableName());
  }

  /** SQL equates 1 with 1.0, and 0.0 with -0.0. */
  private String formatChangeTest(int index) {
    return Text.format(
        """
        CASE WHEN +own.%1$s IS NOT +other.%1$s COLLATE BINARY OR typeof(own.%1$s) <> typeof(other.%1$s) THEN 1
        WHEN typeof(own.%1$s) = 'real' AND own.%1$s = 0 THEN atan2(own.%1$s, -1) <> atan2(other.%1$s, -1) ELSE 0 END""",
        quoteName(index));
  }

  /** One chain of operators would exceed SQLite's expression depth for a wide table. */
  private static String formatConcatenation(List<String> terms) {
    int middle = terms.size() / 2;
    return terms.size() <= MAX_ARGUMENT_COUNT
        ? "concat(" + String.join(", ", terms) + ")"
        : formatConcatenation(terms.subList(0, middle))
            + " || "
            + formatConcatenation(terms.subList(middle, terms.size()));
  }

  /** The arguments of {@code template} are a key column's quoted name, index and collation. */
  private String joinKey(String template, String separator) {
    return target.key().stream()
        .map(
            column ->
                String.format(
                    Locale.ROOT,
                    template,
                    quoteIdentifier(column.name()),
                    target.findColumnIndex(column.name()),
                    column.collation()))
        .collect(joining(separator));
  }

  private String joinColumns(IntFunction<String> formatter) {
    return IntStream.range(0, target.columnNames().size())
        .mapToObj(formatter)
        .collect(joining(", "));
  }

  private String quoteName(int index) {
    return quoteIdentifier(target.columnNames().get(index));
  }
}
