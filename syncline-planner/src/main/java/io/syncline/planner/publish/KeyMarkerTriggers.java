package io.syncline.planner.publish;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static io.syncline.core.sql.SqlText.quoteString;

import io.syncline.core.sql.TableDefinition;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.planner.plan.TableRewriter;
import io.syncline.storage.capture.AssignedKeys;
import io.syncline.storage.capture.UserTriggers;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Temporary triggers that make SQLite assign the keys that {@link #NEXT_KEY_FUNCTION} returns. They
 * advance the AUTOINCREMENT counter with the marker row of {@link AssignedKeys}, and leave {@code
 * last_insert_rowid()} and {@code changes()} as they are.
 */
final class KeyMarkerTriggers {
  /** Takes a table's name and the value of {@link #formatMaxKey}. */
  static final String NEXT_KEY_FUNCTION = "_syncline_next_key";

  private final Database database;
  private int tableCount;

  KeyMarkerTriggers(Database database) {
    this.database = database;
    database.executeScript("CREATE TEMP TABLE _syncline_change(id PRIMARY KEY) WITHOUT ROWID");
  }

  static String formatMaxKey(TableInfo table) {
    return Text.format(
        "max(coalesce((SELECT max(%s) FROM main.%s), 0), coalesce((SELECT seq FROM main.sqlite_sequence WHERE name = %s), 0))",
        quoteIdentifier(table.key().get(0).name()),
        quoteIdentifier(table.name()),
        quoteString(table.name()));
  }

  void createTriggers(TableInfo table) {
    SchemaObject.readApplicationObjects(database).stream()
        .filter(object -> object.belongsTo(table.name()))
        .forEach(object -> enableMarker("main", object));
    SchemaObject.readTemporaryObjects(database).stream()
        .filter(object -> object.isTrigger() && object.belongsTo(table.name()))
        .forEach(object -> enableMarker("temp", object));
    // The marker has the new row's values, because the table's expressions can fail on defaults.
    List<String> names =
        table.getStoredColumns().stream()
            .filter(column -> !column.isKey())
            .map(column -> quoteIdentifier(column.name()))
            .toList();
    database.executeScript(
        Text.format(
            """
            CREATE TEMP TABLE _syncline_marker_%1$d(id INTEGER PRIMARY KEY%9$s);
            CREATE TEMP TRIGGER _syncline_assign_%1$d BEFORE INSERT ON main.%2$s WHEN NEW.%3$s = -1 BEGIN
              INSERT INTO _syncline_marker_%1$d VALUES (%4$d%10$s);
              DELETE FROM _syncline_marker_%1$d WHERE id = %4$d;
            END;
            CREATE TEMP TRIGGER _syncline_advance_%1$d AFTER DELETE ON _syncline_marker_%1$d BEGIN
              INSERT OR IGNORE INTO %2$s(%3$s%11$s) VALUES ((SELECT %5$s(%6$s, %7$s) - 1)%12$s);
              SELECT RAISE(ABORT, %8$s) WHERE changes() > 0;
            END""",
            tableCount++,
            quoteIdentifier(table.name()),
            quoteIdentifier(table.key().get(0).name()),
            AssignedKeys.MARKER_ROWID,
            NEXT_KEY_FUNCTION,
            quoteString(table.name()),
            formatMaxKey(table),
            quoteString(
                "cannot assign a key in "
                    + table.name()
                    + ": turn PRAGMA ignore_check_constraints off"),
            formatColumns(names, index -> "v" + index),
            formatColumns(names, index -> "NEW." + names.get(index)),
            formatColumns(names, names::get),
            formatColumns(names, index -> "OLD.v" + index)));
  }

  private static String formatColumns(List<String> names, IntFunction<String> formatter) {
    return IntStream.range(0, names.size())
        .mapToObj(index -> ", " + formatter.apply(index))
        .collect(Collectors.joining());
  }

  void dropTriggers() {
    while (tableCount > 0) {
      database.executeScript(
          Text.format(
              "DROP TRIGGER temp._syncline_assign_%1$d; DROP TRIGGER temp._syncline_advance_%1$d; DROP TABLE temp._syncline_marker_%1$d",
              --tableCount));
    }
  }

  /** Rewrites a table or trigger that the script has created as a replica stores it. */
  private void enableMarker(String schemaName, SchemaObject object) {
    String sql =
        object.isTable()
            ? TableRewriter.addKeyAssignment(TableDefinition.parse(object.sql()))
            : object.isTrigger() ? UserTriggers.addMarkerGuard(object.sql()) : object.sql();
    if (sql.equals(object.sql())) {
      return;
    }
    editSchema(
        () ->
            database.execute(
                "UPDATE " + schemaName + ".sqlite_schema SET sql = ? WHERE type = ? AND name = ?",
                sql,
                object.type(),
                object.name()));
  }

  /** Runs {@code edit} with a writable sqlite_schema, and restores {@code changes()}. */
  void editSchema(Runnable edit) {
    long changeCount = database.queryLong("SELECT changes()");
    SchemaTable.editRows(database, edit);
    database.execute(
        """
        WITH RECURSIVE _syncline_series(id) AS (SELECT 1 UNION ALL SELECT 1 FROM _syncline_series LIMIT ?)
        REPLACE INTO _syncline_change SELECT id FROM _syncline_series""",
        changeCount);
  }
}
