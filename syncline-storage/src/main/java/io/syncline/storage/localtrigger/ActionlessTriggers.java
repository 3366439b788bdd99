package io.syncline.storage.localtrigger;

import static io.syncline.core.sql.SqlText.foldCase;

import io.syncline.core.sql.SqlStatement;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.sqlite.Metadata;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The names of the INSERT and UPDATE triggers that a site had under release 0.4.0 or earlier, whose
 * sync ran no foreign-key action, and that can rely on that: the children of a parent that they
 * replace have stayed. Sync runs no ON DELETE action in their firings.
 */
public final class ActionlessTriggers {
  static final String PROBLEM =
      "it ran without an ON DELETE action of a local table, as it did before release 0.5.0, and the child rows have stayed. To keep them, write the parent with an upsert; to run the action, create the trigger under another name";

  private static final String NAME_PREFIX = "actionless_trigger:";

  private ActionlessTriggers() {}

  /** Records the triggers of a file that is being converted from an earlier format. */
  public static void recordTriggers(Database database) {
    for (SchemaObject trigger : SchemaObject.readApplicationObjects(database)) {
      if (LocalTriggerSchema.isFiredBySync(trigger)
          && !trigger.hasTriggerEvent("DELETE")
          && !listRefilledNames(database, trigger)
              .containsAll(
                  new LocalConstraints(database, List.of(trigger), () -> {})
                      .listDeleteActionChildren())) {
        addName(database, foldCase(trigger.name()));
      }
    }
  }

  /** Returns the tables that would get duplicate keys if {@code trigger} ran without actions. */
  private static Set<String> listRefilledNames(Database database, SchemaObject trigger) {
    SqlStatement statement = trigger.parseSql();
    boolean canSkipStoredRows =
        statement.getTokens().stream()
            .anyMatch(token -> token.matchesAny("IGNORE", "CONFLICT", "EXISTS", "NOT", "EXCEPT"));
    return canSkipStoredRows
        ? Set.of()
        : LocalConstraints.listFilledNames(List.of(trigger)).stream()
            .filter(name -> !canAppendChildren(database, name))
            .collect(Collectors.toSet());
  }

  /**
   * Returns whether an ON DELETE action of {@code tableName} can reach several rows of a parent.
   */
  private static boolean canAppendChildren(Database database, String tableName) {
    return database.queryLong(
            """
            WITH reference AS (SELECT id, lower("from") AS name FROM pragma_foreign_key_list(?1) WHERE on_delete NOT IN ('NO ACTION', 'RESTRICT')),
            term AS (
              SELECT '' AS index_name, lower(name) AS name FROM pragma_table_info(?1) WHERE pk
              UNION ALL
              SELECT list.name, lower(info.name) FROM pragma_index_list(?1) AS list, pragma_index_info(list.name) AS info WHERE list."unique" AND NOT list.partial)
            SELECT 1 FROM reference AS own WHERE NOT EXISTS (
              SELECT 1 FROM term LEFT JOIN reference ON reference.id = own.id AND reference.name = term.name
              GROUP BY index_name HAVING count(reference.id) = count(*))""",
            tableName)
        != 0;
  }

  /** Gives {@code target} the names of {@code source}, whose local objects it takes over. */
  public static void copyNames(Database source, Database target) {
    readNames(source).forEach(name -> addName(target, name));
  }

  /** Removes the names from a copy of the file that loses its local objects. */
  public static void clearNames(Database database) {
    database.execute("DELETE FROM main._syncline_meta WHERE name GLOB ? || '*'", NAME_PREFIX);
  }

  /** Returns the case-folded names. An empty copy of the schema has none. */
  static Set<String> readNames(Database database) {
    return SchemaObject.find(database, "table", "_syncline_meta").isEmpty()
        ? Set.of()
        : Set.copyOf(
            database.queryList(
                "SELECT substr(name, length(?1) + 1) FROM main._syncline_meta WHERE name GLOB ?1 || '*'",
                row -> row.getString(0),
                NAME_PREFIX));
  }

  private static void addName(Database database, String name) {
    new Metadata(database).setValue(NAME_PREFIX + name, 1);
  }
}
