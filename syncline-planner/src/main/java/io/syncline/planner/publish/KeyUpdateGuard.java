package io.syncline.planner.publish;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static io.syncline.core.sql.SqlText.quoteString;

import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.planner.plan.ScriptOptions.KeyPolicy;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import io.syncline.storage.sqlite.SqlFunction;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * Fails an UPDATE that gives a row a key which the previous version's table has had, unless the
 * file has {@link KeyPolicy#REUSE} for it. Such a file is not corrected, so a late edit of that key
 * would change another row.
 */
final class KeyUpdateGuard {
  private static final String FUNCTION_NAME = "_syncline_is_used_key";

  private final Database database;
  private final HighWaterMarks marks;

  /** The index of each table is part of the name of its trigger. */
  private final List<Table> guardedTables = new ArrayList<>();

  KeyUpdateGuard(Database database, HighWaterMarks marks) {
    this.database = database;
    this.marks = marks;
    SqlFunction.define(
        database,
        FUNCTION_NAME,
        arguments ->
            Value.ofInteger(
                marks.isUsedKey(
                        guardedTables.get((int) arguments.getLong(0)), arguments.getString(1))
                    ? 1
                    : 0));
  }

  /** Call before each {@code statement} that changes rows. */
  void createTriggers(SqlStatement statement) {
    if (!statement.containsSequence("UPDATE")) {
      return;
    }
    for (String name : statement.findWrittenTables()) {
      if (SchemaObject.find(database, "table", name).isPresent()
          && !marks.findPolicy(name).equals(Optional.of(KeyPolicy.REUSE))) {
        marks
            .findPreviousTable(name)
            .ifPresent(previous -> createTrigger(TableInfo.readTable(database, name), previous));
      }
    }
  }

  /** Call before each statement. */
  void dropTriggers() {
    for (int index = 0; index < guardedTables.size(); index++) {
      database.executeScript("DROP TRIGGER temp._syncline_key_update_" + index);
    }
    guardedTables.clear();
  }

  private void createTrigger(TableInfo table, Table previous) {
    List<String> keyNames = table.key().stream().map(TableInfo.IndexColumn::name).toList();
    if (keyNames.isEmpty()) {
      return;
    }
    // After a change of the key's columns, a key cannot be looked up in the previous version.
    String isUsedSql =
        keyNames.equals(previous.getKeyColumns().stream().map(Column::name).toList())
            ? Text.format(
                "%s(%d, %s)",
                FUNCTION_NAME,
                guardedTables.size(),
                formatColumns(keyNames, "quote(NEW.{})", " || ',' || "))
            : "TRUE";
    String message =
        Text.format(
            "the UPDATE gives a row of %1$s a key that another row has had, so a late edit of that row would change this one. Copy the rows with their new keys into a new table that replaces %1$s, which corrects late edits, or accept that with PRAGMA syncline_keys = 'REUSE ON %1$s'",
            previous.getName());
    database.executeScript(
        Text.format(
            "CREATE TEMP TRIGGER _syncline_key_update_%d AFTER UPDATE OF %s, rowid, oid, _rowid_ ON main.%s WHEN (%s) AND %s BEGIN SELECT RAISE(ABORT, %s); END",
            guardedTables.size(),
            formatColumns(keyNames, "{}", ", "),
            quoteIdentifier(table.name()),
            formatColumns(keyNames, "NEW.{} IS NOT OLD.{}", " OR "),
            isUsedSql,
            quoteString(message)));
    guardedTables.add(previous);
  }

  private static String formatColumns(List<String> names, String format, String separator) {
    return names.stream()
        .map(name -> format.replace("{}", quoteIdentifier(name)))
        .collect(Collectors.joining(separator));
  }
}
