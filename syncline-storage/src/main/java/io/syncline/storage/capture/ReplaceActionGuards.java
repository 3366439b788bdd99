package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static io.syncline.core.sql.SqlText.quoteString;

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
 * to the new row, or the statement fails on the foreign key if that row has another key. A DELETE
 * or UPDATE of the parent fails if it would run such an action, or ON UPDATE SET NULL or SET
 * DEFAULT.
 *
 * <p>A state table lists each parent table whose latest write is an unfinished INSERT, with the
 * time, which is constant within a statement. Its negative ids are a stack of the unfinished
 * DELETEs and UPDATEs of parents.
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
      if (SchemaObject.find(database, "table", key.parent().getName()).isPresent()) {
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
    String push =
        Text.format(
            "DELETE FROM %1$s WHERE id < 0 AND time <> julianday(); INSERT INTO %1$s SELECT coalesce(min(id), 0) - 1, julianday() FROM %1$s WHERE id < 0",
            STATE_TABLE);
    String pop =
        Text.format(
            "DELETE FROM %1$s WHERE id = (SELECT min(id) FROM %1$s WHERE id < 0)", STATE_TABLE);
    for (String event : List.of("DELETE", "UPDATE")) {
      addTrigger(database, parent, "start_" + foldCase(event), "BEFORE " + event, "1", push);
      addTrigger(database, parent, "end_" + foldCase(event), "AFTER " + event, "1", pop);
    }
  }

  private static void addChildTrigger(Database database, AddedForeignKey key, String isPinned) {
    List<List<String>> columnNames =
        database.queryList(
            """
            SELECT "from", coalesce("to", (SELECT name FROM pragma_table_info("table") WHERE pk = seq + 1)),
              coalesce((SELECT dflt_value FROM pragma_table_info(?1) WHERE name = "from"), 'NULL')
            FROM pragma_foreign_key_list(?1) WHERE id = ?2""",
            row ->
                List.of(
                    quoteIdentifier(row.getString(0)),
                    quoteIdentifier(row.getString(1)),
                    row.getString(2)),
            key.child().getName(),
            key.id());
    String isReplacing =
        Text.format(
            "EXISTS(SELECT 1 FROM %s WHERE id = %d AND time = julianday())",
            STATE_TABLE, key.parent().getId());
    String hasLostParent =
        Text.format(
            "%s AND %s AND NOT EXISTS(SELECT 1 FROM %s AS parent WHERE %s)",
            isPinned,
            columnNames.stream()
                .map(names -> "OLD." + names.get(0) + " NOTNULL")
                .collect(Collectors.joining(" AND ")),
            quoteIdentifier(key.parent().getName()),
            columnNames.stream()
                .map(names -> "parent." + names.get(1) + " = +OLD." + names.get(0))
                .collect(Collectors.joining(" AND ")));
    String purpose = "key_" + key.id();
    String updateEvent = "BEFORE UPDATE OF " + columnNames.get(0).get(0);
    boolean isCascade = key.action().equals("ON DELETE CASCADE");
    if (key.action().startsWith("ON DELETE")) {
      addTrigger(
          database,
          key.child(),
          purpose,
          isCascade ? "BEFORE DELETE" : updateEvent,
          isReplacing + " AND " + hasLostParent,
          "SELECT RAISE(IGNORE)");
    }
    String isAction =
        Text.format(
            "EXISTS(SELECT 1 FROM %s WHERE id < 0 AND time = julianday()) AND NOT %s AND %s",
            STATE_TABLE, isReplacing, hasLostParent);
    String refusal =
        Text.format(
            "SELECT RAISE(ABORT, %s)",
            quoteString(
                Text.format(
                    "FOREIGN KEY constraint failed: its action would change rows of %s through a key that the pinned application does not know; delete or change those rows first, or upgrade the application to schema version %d",
                    key.child().getName(), key.addedVersion())));
    if (isCascade) {
      addTrigger(database, key.child(), purpose + "_delete", "BEFORE DELETE", isAction, refusal);
    }
    // ON UPDATE CASCADE assigns another value, and destroys nothing.
    String isReset =
        columnNames.stream()
            .map(
                names ->
                    Text.format(
                        "(NEW.%1$s ISNULL OR NEW.%1$s IS (%2$s))", names.get(0), names.get(2)))
            .collect(Collectors.joining(" AND "));
    addTrigger(
        database,
        key.child(),
        purpose + "_update",
        updateEvent,
        isAction + " AND " + isReset,
        refusal);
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
