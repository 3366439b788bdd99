package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static java.util.stream.Collectors.joining;

import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.storage.schema.definition.SchemaObject;
import io.syncline.storage.schema.definition.TableInfo;
import io.syncline.storage.schema.step.CopiedColumn;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.StorageException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/**
 * Fires local triggers for the difference between a site's rows before a key change and the rows
 * that headquarters computed. It writes the old rows into the new table without triggers, and then
 * deletes, updates and inserts rows with them. Column {@code cN} of a copy has no affinity and
 * holds the column at index N of {@link #oldNames} or {@link #newNames}.
 */
final class KeyChangeReplay {
  private static final String NEW_ROWS = "_syncline_new_rows";
  private static final String ROW_PAIRS = "_syncline_row_pairs";

  private final Database database;
  private final Table table;
  private final TableInfo previousInfo;
  private final String target;
  private final String oldRows;
  private final List<String> oldNames;
  private final List<String> newNames = new ArrayList<>();
  private final List<CopiedColumn> copiedColumns;

  /** The copied columns that cover the old or the new key; empty if there are none. */
  private final List<CopiedColumn> matchColumns;

  private final boolean matchesOldKey;
  private boolean hasChangedRows;

  /** Copies the rows of {@code previous}, which {@code table} is about to replace. */
  KeyChangeReplay(
      Database database, Table previous, Table table, List<CopiedColumn> copiedColumns) {
    this.database = database;
    this.table = table;
    this.copiedColumns = copiedColumns;
    target = "main." + quoteIdentifier(table.getName());
    oldRows = "_syncline_old_rows_" + table.getId();
    previousInfo = TableInfo.readTable(database, previous.getName());
    oldNames = listColumnNames(database, previous.getName());
    List<CopiedColumn> oldKey =
        previous.getKeyColumns().stream()
            .flatMap(
                key ->
                    copiedColumns.stream()
                        .filter(column -> column.previousName().equals(key.name()))
                        .limit(1))
            .toList();
    List<CopiedColumn> newKey =
        table.getKeyColumns().stream()
            .flatMap(
                key -> copiedColumns.stream().filter(column -> column.name().equals(key.name())))
            .toList();
    matchesOldKey = oldKey.size() == previous.getKeyColumns().size();
    if (matchesOldKey) {
      matchColumns = oldKey;
    } else {
      matchColumns = newKey.size() == table.getKeyColumns().size() ? newKey : List.of();
    }
    copyRows(oldRows, oldNames);
  }

  /**
   * Fires {@code triggers} after the migration. Returns false, and changes nothing, if the rows
   * cannot be matched, an old row does not fit the new table, or a trigger fails.
   */
  boolean tryFireTriggers(List<SchemaObject> triggers) {
    if (matchColumns.isEmpty()) {
      return !hasRows(oldRows) && !hasRows(target);
    }
    newNames.addAll(listColumnNames(database, table.getName()));
    boolean[] isComplete = new boolean[1];
    database.executeScript("SAVEPOINT key_change_replay");
    try {
      StoredRowReplay.runWithoutTriggers(
          database, List.of(table.getName()), () -> isComplete[0] = replayDifference(triggers));
    } catch (StorageException e) {
      if (!e.isStatementError()) {
        throw e;
      }
    }
    database.executeScript(
        (isComplete[0] ? "" : "ROLLBACK TO key_change_replay; ") + "RELEASE key_change_replay");
    return isComplete[0];
  }

  /** Returns whether a successful {@link #tryFireTriggers} found a difference. */
  boolean hasChangedRows() {
    return hasChangedRows;
  }

  /** Returns whether a successful {@link #tryFireTriggers} left each row its old rowid. */
  boolean keepsRowids() {
    TableInfo info = TableInfo.readTable(database, table.getName());
    return info.hasRowidAlias() == previousInfo.hasRowidAlias()
        && (!info.hasRowidAlias()
            || copiedColumns.contains(
                new CopiedColumn(
                    table.getName(), info.key().get(0).name(), previousInfo.key().get(0).name())));
  }

  /** Returns whether rows are matched by the old key, which an UPDATE edit cannot change. */
  boolean matchesOldKey() {
    return matchesOldKey;
  }

  void dropOldRows() {
    database.executeScript("DROP TABLE temp." + oldRows);
  }

  /** Returns whether the table ends with the rows that it had. */
  private boolean replayDifference(List<SchemaObject> triggers) {
    Runnable sequenceRestorer = StoredRowReplay.saveSequence(database, table.getName());
    copyRows(NEW_ROWS, newNames);
    List<Integer> allIndexes = IntStream.range(0, newNames.size()).boxed().toList();
    List<Integer> valueIndexes =
        allIndexes.subList(
            0, TableInfo.readTable(database, table.getName()).getStoredColumns().size());
    List<Integer> comparedIndexes = selectSharedIndexes(valueIndexes);
    pairRows(comparedIndexes);
    restoreOldRows(allIndexes);
    long changeCount = database.queryLong("SELECT total_changes()");
    triggers.forEach(trigger -> database.executeScript(trigger.sql()));
    database.executeScript(
        Text.format(
            "DELETE FROM %s AS stored WHERE NOT EXISTS (SELECT 1 FROM %s AS n WHERE %s)",
            target, NEW_ROWS, formatStoredMatch()));
    updateRows(comparedIndexes);
    database.executeScript(
        Text.format(
            "INSERT INTO %s(%s) SELECT %s FROM %s WHERE rowid NOT IN (SELECT new_id FROM %s)",
            target,
            joinColumns(valueIndexes, this::quoteName),
            joinColumns(valueIndexes, index -> "c" + index),
            NEW_ROWS,
            ROW_PAIRS));
    hasChangedRows = database.queryLong("SELECT total_changes()") != changeCount;
    triggers.forEach(trigger -> trigger.drop(database));
    boolean hasSameRows =
        database.queryLong(
                Text.format(
                    "SELECT (SELECT count(*) FROM %1$s) = (SELECT count(*) FROM %2$s) AND NOT EXISTS (SELECT %3$s FROM %1$s EXCEPT SELECT %4$s FROM %2$s)",
                    NEW_ROWS,
                    target,
                    joinColumns(valueIndexes, index -> "c" + index),
                    joinColumns(valueIndexes, this::quoteName)))
            != 0;
    database.executeScript(
        Text.format("DROP TABLE temp.%s; DROP TABLE temp.%s", NEW_ROWS, ROW_PAIRS));
    sequenceRestorer.run();
    return hasSameRows;
  }

  /**
   * A pair's {@code change_mask} has a digit for each of {@code comparedIndexes}, 1 if it differs.
   */
  private void pairRows(List<Integer> comparedIndexes) {
    List<Integer> matchIndexes = listMatchIndexes();
    database.executeScript(
        Text.format(
            """
        CREATE UNIQUE INDEX temp.%1$s_key ON %1$s(%4$s);
        CREATE TEMP TABLE %2$s(new_id INTEGER PRIMARY KEY, old_id INTEGER, change_mask TEXT);
        INSERT INTO %2$s SELECT n.rowid, o.rowid, %5$s FROM %3$s AS o CROSS JOIN %1$s AS n ON (%6$s) = (%7$s);
        CREATE INDEX temp.%2$s_mask ON %2$s(change_mask)
        """,
            NEW_ROWS,
            ROW_PAIRS,
            oldRows,
            joinColumns(matchIndexes, index -> "c" + index),
            comparedIndexes.stream()
                .map(
                    index ->
                        Text.format(
                            "(n.c%1$d IS NOT %2$s OR typeof(n.c%1$d) <> typeof(%2$s))",
                            index, formatOldValue(index)))
                .collect(joining(" || ")),
            joinColumns(matchIndexes, index -> "n.c" + index),
            joinColumns(matchIndexes, this::formatOldValue)));
  }

  /** An added column keeps its new value, and has its default in a row that the new table lacks. */
  private void restoreOldRows(List<Integer> allIndexes) {
    List<Integer> sharedIndexes = selectSharedIndexes(allIndexes);
    database.executeScript(
        Text.format(
            """
        DELETE FROM %1$s;
        INSERT OR ABORT INTO %1$s(%5$s) SELECT %6$s FROM %2$s JOIN %3$s AS o ON o.rowid = old_id JOIN %4$s AS n ON n.rowid = new_id;
        INSERT OR ABORT INTO %1$s(%7$s) SELECT %8$s FROM %3$s AS o WHERE o.rowid NOT IN (SELECT old_id FROM %2$s)
        """,
            target,
            ROW_PAIRS,
            oldRows,
            NEW_ROWS,
            joinColumns(allIndexes, this::quoteName),
            joinColumns(allIndexes, this::formatOldValue),
            joinColumns(sharedIndexes, this::quoteName),
            joinColumns(sharedIndexes, this::formatOldValue)));
  }

  /** Assigns only the columns that differ, because a trigger can have an OF clause. */
  private void updateRows(List<Integer> comparedIndexes) {
    for (String changeMask :
        database.queryList(
            "SELECT DISTINCT change_mask FROM " + ROW_PAIRS + " WHERE change_mask GLOB '*1*'",
            row -> row.getString(0))) {
      List<Integer> changedIndexes =
          IntStream.range(0, changeMask.length())
              .filter(index -> changeMask.charAt(index) == '1')
              .mapToObj(comparedIndexes::get)
              .toList();
      database.execute(
          Text.format(
              "UPDATE %s AS stored SET %s FROM %s AS pair JOIN %s AS n ON n.rowid = pair.new_id WHERE pair.change_mask = ? AND %s",
              target,
              joinColumns(changedIndexes, index -> quoteName(index) + " = n.c" + index),
              ROW_PAIRS,
              NEW_ROWS,
              formatStoredMatch()),
          changeMask);
    }
  }

  /** The first comparison can use the index of the copy, and the second the key of the table. */
  private String formatStoredMatch() {
    return listMatchIndexes().stream()
        .map(
            index ->
                Text.format(
                    "n.c%1$d = +stored.%2$s AND stored.%2$s = +n.c%1$d", index, quoteName(index)))
        .collect(joining(" AND "));
  }

  private List<Integer> listMatchIndexes() {
    return matchColumns.stream().map(column -> newNames.indexOf(column.name())).toList();
  }

  private List<Integer> selectSharedIndexes(List<Integer> indexes) {
    return indexes.stream().filter(index -> findOldIndex(index) >= 0).toList();
  }

  private int findOldIndex(int newIndex) {
    String name = newNames.get(newIndex);
    return oldNames.indexOf(
        copiedColumns.stream()
            .filter(column -> column.name().equals(name))
            .map(CopiedColumn::previousName)
            .findFirst()
            .orElse(name));
  }

  private String formatOldValue(int newIndex) {
    int oldIndex = findOldIndex(newIndex);
    return oldIndex < 0 ? "n.c" + newIndex : "o.c" + oldIndex;
  }

  private String quoteName(int newIndex) {
    return quoteIdentifier(newNames.get(newIndex));
  }

  private boolean hasRows(String quotedName) {
    return database.queryLong("SELECT 1 FROM " + quotedName + " LIMIT 1") != 0;
  }

  private void copyRows(String copyName, List<String> names) {
    List<Integer> indexes = IntStream.range(0, names.size()).boxed().toList();
    database.executeScript(
        Text.format(
            "CREATE TEMP TABLE %1$s(%2$s); INSERT INTO %1$s SELECT %3$s FROM %4$s NOT INDEXED",
            copyName,
            joinColumns(indexes, index -> "c" + index),
            joinColumns(indexes, index -> quoteIdentifier(names.get(index))),
            target));
  }

  private static String joinColumns(List<Integer> indexes, IntFunction<String> formatter) {
    return indexes.stream().map(formatter::apply).collect(joining(", "));
  }

  /** Returns the stored columns, and then the hidden rowid if there is one. */
  private static List<String> listColumnNames(Database database, String tableName) {
    TableInfo info = TableInfo.readTable(database, tableName);
    List<String> names = new ArrayList<>();
    info.getStoredColumns().forEach(column -> names.add(column.name()));
    StoredRowReplay.findHiddenRowidName(database, info).ifPresent(names::add);
    return names;
  }
}
