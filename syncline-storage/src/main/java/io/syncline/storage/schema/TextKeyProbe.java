package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StepLimitException;
import io.syncline.pages.sqlite.StorageException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Detects a trigger that still compiles after a key became text, but stores it as an integer. */
public final class TextKeyProbe {
  private TextKeyProbe() {}

  /**
   * Fires {@code trigger} for one row of {@code table}, which succeeds {@code previous}, on empty
   * copies of the tables of {@code database}. Returns whether it fails with a type mismatch.
   */
  public static boolean rejectsKey(
      Database database, SchemaObject trigger, Table previous, TableInfo table) {
    List<TableInfo.ColumnInfo> textColumns =
        previous.getKeyColumns().stream()
            .filter(key -> key.affinity() == Affinity.INTEGER)
            .flatMap(key -> table.findColumn(key.name()).stream())
            .filter(column -> column.getAffinity() == Affinity.TEXT)
            .toList();
    if (textColumns.isEmpty()) {
      return false;
    }
    Map<String, String> valuesByName = new LinkedHashMap<>();
    List.of("rowid", "_rowid_", "oid")
        .forEach(name -> valuesByName.put(quoteIdentifier(name), "1"));
    table
        .columns()
        .forEach(
            column ->
                valuesByName.put(
                    quoteIdentifier(SqlText.foldCase(column.name())),
                    textColumns.contains(column) ? "'key'" : "1"));
    TokenCursor cursor = trigger.parseSql().skipObjectName();
    cursor.skipPast("BEGIN");
    try (Database probe = Database.createInMemory()) {
      // Fails for a shadow table, which exists already, and for an application's module.
      SchemaObject.readApplicationObjects(database).stream()
          .filter(object -> !object.isTrigger())
          .forEach(object -> findError(probe, object.sql()));
      return findError(
              probe,
              Text.format(
                  """
          CREATE VIEW _syncline_probe(%s) AS VALUES (%s);
          CREATE TRIGGER _syncline_probe_update INSTEAD OF UPDATE ON _syncline_probe BEGIN %s;
          UPDATE _syncline_probe SET oid = oid
          """,
                  String.join(", ", valuesByName.keySet()),
                  String.join(", ", valuesByName.values()),
                  trigger.sql().substring(cursor.readToken().start())))
          .filter(
              error ->
                  error.contains("datatype mismatch")
                      || error.contains("cannot store TEXT value in INT"))
          .isPresent();
    }
  }

  private static Optional<String> findError(Database database, String sql) {
    try {
      database
          .getStepLimit()
          .runStatement(/* canRecurse= */ true, () -> database.executeScript(sql));
      return Optional.empty();
    } catch (StepLimitException e) {
      return Optional.of(String.valueOf(e.getMessage()));
    } catch (StorageException e) {
      return Optional.of(Diagnostics.describeError(e));
    }
  }
}
