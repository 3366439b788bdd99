package io.syncline.jdbc;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.schema.SchemaObject;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.sqlite.core.Codes;
import org.sqlite.core.DB;
import org.sqlite.jdbc4.JDBC4PreparedStatement;

/**
 * Refuses to commit a DROP or ALTER after which a trigger on a replicated table no longer compiles,
 * because every merge of that table would fail. The transaction can first recreate the object or
 * drop the trigger.
 */
final class LocalTriggerGuard {
  private static final Set<StatementKind> CHECKED_KINDS =
      Set.of(
          StatementKind.DROP_TABLE,
          StatementKind.DROP_VIEW,
          StatementKind.DROP_INDEX,
          StatementKind.ALTER_TABLE);

  private final SynclineConnection connection;
  private final Path databaseFile;

  /** The tables, views and indexes that the open transaction has dropped or altered. */
  private final Set<String> changedNames = new HashSet<>();

  LocalTriggerGuard(SynclineConnection connection, Path databaseFile) {
    this.connection = connection;
    this.databaseFile = databaseFile;
  }

  void clearChanges() {
    changedNames.clear();
  }

  void recordChange(@Nullable SqlStatement definition) {
    if (definition != null
        && CHECKED_KINDS.contains(definition.getKind())
        && !definition.isOutsideMainDatabase()) {
      changedNames.add(definition.getObjectName());
    }
  }

  /** Returns whether a recorded statement, which has yet to run, names an object of data.db. */
  boolean targetsMainDatabase() throws SQLException {
    for (String name : changedNames) {
      if (!connection
          .queryTexts("SELECT name FROM main.sqlite_schema WHERE name = ? COLLATE NOCASE", name)
          .isEmpty()) {
        return true;
      }
    }
    return false;
  }

  void checkCommit() throws SQLException {
    if (changedNames.isEmpty()) {
      return;
    }
    for (String tableName :
        connection.queryTexts(
            "SELECT DISTINCT tbl_name FROM main.sqlite_schema"
                + " WHERE type = 'trigger' AND name NOT GLOB '_syncline_*'")) {
      if (connection.readCatalog().findLiveTable(tableName).isEmpty()) {
        continue;
      }
      String table = "main." + SqlText.quoteIdentifier(tableName);
      String assignments =
          connection.queryTexts("SELECT name FROM pragma_table_info(?, 'main')", tableName).stream()
              .map(name -> SqlText.quoteIdentifier(name) + " = NULL")
              .collect(Collectors.joining(","));
      compileWrite(tableName, "INSERT INTO " + table + " DEFAULT VALUES");
      compileWrite(tableName, "UPDATE " + table + " SET " + assignments);
      compileWrite(tableName, "DELETE FROM " + table);
    }
  }

  private void compileWrite(String tableName, String sql) throws SQLException {
    SQLException error =
        findCompileError(sql) == null ? null : findErrorWithoutTemporaryTriggers(sql);
    if (error != null && canResultFromChange(error) && !hasUnrelatedError(sql)) {
      throw new SQLException(
          Text.format(
              "cannot commit the DROP or ALTER of %s, because a trigger on %s would fail in"
                  + " every merge: %s. Drop the trigger first, or correct it in the same transaction",
              String.join(", ", changedNames), tableName, error.getMessage()),
          error);
    }
  }

  private @Nullable SQLException findCompileError(String sql) throws SQLException {
    try {
      new JDBC4PreparedStatement(connection, sql).close();
      return null;
    } catch (SQLException e) {
      if (e.getErrorCode() != Codes.SQLITE_ERROR) {
        throw e;
      }
      return e;
    }
  }

  /** Merges fire no TEMP trigger. */
  private @Nullable SQLException findErrorWithoutTemporaryTriggers(String sql) throws SQLException {
    List<String> names =
        connection.queryTexts("SELECT name FROM sqlite_temp_schema WHERE type = 'trigger'");
    if (names.isEmpty()) {
      return findCompileError(sql);
    }
    DB database = connection.getDatabase();
    database._exec("SAVEPOINT _syncline_trigger_check");
    try {
      for (String name : names) {
        database._exec("DROP TRIGGER temp." + SqlText.quoteIdentifier(name));
      }
      return findCompileError(sql);
    } finally {
      database._exec("ROLLBACK TO _syncline_trigger_check; RELEASE _syncline_trigger_check");
    }
  }

  /**
   * Returns whether {@code sql} also fails to compile on the committed schema, in which nothing
   * uses {@link #changedNames}. SQLite reports only the first error, so an old one can mask a new
   * one.
   */
  private boolean hasUnrelatedError(String sql) throws SQLException {
    try (Database committed = Database.openReadOnly(databaseFile)) {
      if (usesChangedObject(SchemaObject.readApplicationObjects(committed))) {
        return false;
      }
      try {
        committed.executeScript("EXPLAIN " + sql);
        return false;
      } catch (StorageException e) {
        return e.isStatementError();
      }
    } catch (StorageException e) {
      throw new SQLException(e.getMessage(), e);
    }
  }

  private boolean usesChangedObject(List<SchemaObject> objects) {
    for (SchemaObject changed : objects) {
      if (changedNames.stream().anyMatch(name -> SqlText.isSameName(name, changed.name()))) {
        // An upsert uses a unique index without naming it.
        String usedName =
            changed.parseSql().containsSequence("CREATE", "UNIQUE")
                ? changed.tableName()
                : changed.name();
        if (objects.stream()
            .anyMatch(
                object ->
                    !object.equals(changed)
                        && !object.belongsTo(usedName)
                        && object.containsName(usedName))) {
          return true;
        }
      }
    }
    return false;
  }

  /** The application can create a trigger before its tables. */
  private boolean canResultFromChange(SQLException error) {
    String message = SqlText.foldCase(String.valueOf(error.getMessage()));
    return message.contains("(no such table: ")
        ? changedNames.stream()
            .anyMatch(name -> message.endsWith("main." + SqlText.foldCase(name) + ")"))
        : !message.contains("(no such function: ");
  }
}
