package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.AddedForeignKey;
import io.syncline.storage.schema.SchemaObject;
import java.util.List;
import java.util.stream.Collectors;

/**
 * Keeps an old application's REPLACE from running the ON DELETE action of an {@link
 * AddedForeignKey}, which a compatible migration of release 0.4.0 can have. The children then refer
 * to the new row, or the statement fails on the foreign key if that row has another key.
 *
 * <p>A state table lists each parent table whose latest write is an unfinished INSERT, with the
 * time, which is constant within a statement.
 */
public final class ReplaceActionGuards {
  private static final String STATE_TABLE = Capture.NAME_PREFIX + "replacing";

  private ReplaceActionGuards() {}

  /** Adds the missing guards. Call it after the other triggers exist, so that these fire first. */
  public static void installGuards(Database database, Catalog catalog) {
    String versionSql =
        Text.format(
            "SELECT value FROM _syncline_meta WHERE name = '%s'",
            DisplacedRowRecord.APPLICATION_VERSION_NAME);
    int version =
        SchemaObject.find(database, "table", "_syncline_meta").isEmpty()
            ? 0
            : (int) database.queryLong(versionSql);
    if (version == 0 || version >= catalog.getVersion()) {
      return;
    }
    for (AddedForeignKey key : AddedForeignKey.listDestructive(database, catalog, version)) {
      if (key.action().startsWith("ON DELETE")
          && SchemaObject.find(database, "table", key.parent().getName()).isPresent()) {
        addParentTriggers(database, key.parent());
        addChildTrigger(
            database,
            key,
            Text.format(
                "(%s) BETWEEN %d AND %d",
                versionSql, key.parent().getCreatedVersion(), key.addedVersion() - 1));
      }
    }
  }

  private static void addParentTriggers(Database database, Table parent) {
    database.executeScript(
        "CREATE TABLE IF NOT EXISTS " + STATE_TABLE + "(id INTEGER PRIMARY KEY, time)");
    String clauses = Text.format("FROM %s WHERE id = %d", STATE_TABLE, parent.getId());
    String clear = "DELETE " + clauses;
    String record =
        Text.format(
            "%s; INSERT INTO %s VALUES (%d, julianday())", clear, STATE_TABLE, parent.getId());
    // With recursive_triggers, REPLACE fires this one, whose INSERT then inherits that clause.
    String clearUnlessReplacing =
        Text.format(
            "INSERT OR IGNORE INTO %s SELECT * %s; %s AND NOT changes()",
            STATE_TABLE, clauses, clear);
    addTrigger(database, parent, "start", "BEFORE INSERT", AssignedKeys.IS_NOT_MARKER, record);
    addTrigger(database, parent, "end", "AFTER INSERT", "1", clear);
    addTrigger(database, parent, "update", "BEFORE UPDATE", "1", clear);
    addTrigger(database, parent, "delete", "BEFORE DELETE", "1", clearUnlessReplacing);
  }

  private static void addChildTrigger(Database database, AddedForeignKey key, String isPinned) {
    List<List<String>> columnNames =
        database.queryList(
            """
            SELECT "from", coalesce("to", (SELECT name FROM pragma_table_info("table") WHERE pk = seq + 1))
            FROM pragma_foreign_key_list(?) WHERE id = ?""",
            row -> List.of(quoteIdentifier(row.getString(0)), quoteIdentifier(row.getString(1))),
            key.child().getName(),
            key.id());
    String condition =
        Text.format(
            "EXISTS(SELECT 1 FROM %s WHERE id = %d AND time = julianday()) AND %s AND %s AND NOT EXISTS(SELECT 1 FROM %s AS parent WHERE %s)",
            STATE_TABLE,
            key.parent().getId(),
            isPinned,
            columnNames.stream()
                .map(names -> "OLD." + names.get(0) + " NOTNULL")
                .collect(Collectors.joining(" AND ")),
            quoteIdentifier(key.parent().getName()),
            columnNames.stream()
                .map(names -> "parent." + names.get(1) + " = +OLD." + names.get(0))
                .collect(Collectors.joining(" AND ")));
    String event =
        key.action().endsWith("CASCADE")
            ? "BEFORE DELETE"
            : "BEFORE UPDATE OF " + columnNames.get(0).get(0);
    addTrigger(database, key.child(), "key_" + key.id(), event, condition, "SELECT RAISE(IGNORE)");
  }

  private static void addTrigger(
      Database database, Table table, String purpose, String event, String condition, String body) {
    database.executeScript(
        Text.format(
            "CREATE TRIGGER IF NOT EXISTS %s_%d_%s %s ON %s WHEN %s BEGIN %s; END",
            STATE_TABLE,
            table.getId(),
            purpose,
            event,
            quoteIdentifier(table.getName()),
            condition,
            body));
  }
}
