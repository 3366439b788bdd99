package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.SchemaObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Finds a table and its columns through a capture trigger, which follows a client's renames. */
public final class CapturedNames {
  private CapturedNames() {}

  /**
   * Returns a query for a row's cells, with one parameter per key column, or empty if a client has
   * dropped the table or the trigger.
   */
  public static Optional<String> createSelectRowSql(Database database, Table table) {
    return findTrigger(database, table, "insert_end")
        .flatMap(trigger -> createSelectRowSql(trigger, table));
  }

  /**
   * Returns whether a rename under {@code legacy_alter_table} left the old name in the triggers.
   */
  public static boolean hasLegacyRename(Database database, Table table) {
    return findTrigger(database, table, "insert_start")
        .filter(trigger -> !trigger.sql().contains("FROM " + quoteIdentifier(trigger.tableName())))
        .isPresent();
  }

  private static Optional<SchemaObject> findTrigger(
      Database database, Table table, String purpose) {
    return SchemaObject.find(
        database, "trigger", Capture.NAME_PREFIX + table.getId() + "_" + purpose);
  }

  /** {@code trigger} records the key columns, and then the cell columns. */
  private static Optional<String> createSelectRowSql(SchemaObject trigger, Table table) {
    List<String> names = new ArrayList<>();
    for (TokenCursor cursor = trigger.parseSql().skipObjectName(); cursor.hasNext(); ) {
      if (cursor.skipIfAt("NEW", ".")) {
        names.add("t." + quoteIdentifier(cursor.readToken().getName()));
      } else {
        cursor.readToken();
      }
    }
    if (names.size() != table.getKeyColumns().size() + table.getCellColumns().size()) {
      return Optional.empty();
    }
    List<String> keyTests = new ArrayList<>();
    for (Column column : table.getKeyColumns()) {
      keyTests.add(names.remove(0) + " = ? COLLATE " + column.keyCollation().name());
    }
    names.add("1"); // A table can consist of its key alone.
    return Optional.of(
        Text.format(
            "SELECT %s FROM %s AS t WHERE %s",
            String.join(",", names),
            quoteIdentifier(trigger.tableName()),
            CapturedTable.joinTerms("AND", keyTests)));
  }
}
