package io.syncline.storage.schema;

import io.syncline.core.sql.SqlText;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.pages.sqlite.StorageException;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.sqlite.Collation;
import org.sqlite.Function;

/**
 * Creates and reads tables whose definitions name a collation or function that only the application
 * has.
 */
public final class ApplicationStubs {
  private static final Pattern MISSING_NAME =
      Pattern.compile("(?:no such|unknown) (collation sequence|function): (.+?)(?:\\(\\))?\\)$");

  private ApplicationStubs() {}

  /** Stubs exist only during CREATE TABLE, so a later statement that would evaluate one fails. */
  public static void createObject(Database database, SchemaObject object) {
    if (object.isTable()) {
      runWithStubs(database, () -> database.executeScript(object.sql()), Set.of());
    } else {
      database.execute(object.sql());
    }
  }

  /** Lets a read-only {@code database} scan a WITHOUT ROWID table in stored order. */
  public static void registerCollations(Database database, String tableName) {
    try {
      for (String name : listKeyCollations(database, tableName)) {
        Collation.create(database.getConnection(), name, new CollationStub(false));
      }
    } catch (SQLException e) {
      throw new StorageException(database.getFile(), e);
    }
    SchemaTable.reloadSchema(database); // SQLite disables an index whose collation was missing.
  }

  /**
   * Runs {@code scan} with a connection that can scan {@code tableName}. That is a second one if
   * the table needs stubs, with which {@code database} would write entries out of order.
   */
  public static void scanTable(Database database, String tableName, Consumer<Database> scan) {
    scanTables(database, List.of(tableName), scan);
  }

  /** Like {@link #scanTable}, for a query on several tables. */
  public static void scanTables(
      Database database, List<String> tableNames, Consumer<Database> scan) {
    if (tableNames.stream().allMatch(name -> listKeyCollations(database, name).isEmpty())) {
      scan.accept(database);
      return;
    }
    try (Database reader = Database.openReadOnly(database.getFile())) {
      tableNames.forEach(name -> registerCollations(reader, name));
      scan.accept(reader);
    }
  }

  /** Returns the application's collations in the key of a WITHOUT ROWID table. */
  private static List<String> listKeyCollations(Database database, String tableName) {
    return database.queryList(
        "SELECT coll FROM pragma_index_xinfo(?) WHERE lower(coll) NOT IN ('binary', 'nocase', 'rtrim')",
        row -> row.getString(0),
        tableName);
  }

  /** Returns whether {@code failure} names a missing collation or function. */
  public static boolean isMissingName(StorageException failure) {
    return MISSING_NAME.matcher(String.valueOf(failure.getMessage())).find();
  }

  /**
   * Runs {@code action} with functions that fail, and collations that sort each new index entry
   * last.
   *
   * @param descendingCollations the case-folded names of the collations of DESC columns
   */
  public static void runWithStubs(
      Database database, Runnable action, Set<String> descendingCollations) {
    try {
      retryWithStubs(database, action, descendingCollations, new HashSet<>());
    } catch (SQLException e) {
      throw new StorageException(database.getFile(), e);
    }
  }

  private static void retryWithStubs(
      Database database,
      Runnable action,
      Set<String> descendingCollations,
      Set<String> handledErrors)
      throws SQLException {
    try {
      action.run();
    } catch (StorageException e) {
      Matcher missing = MISSING_NAME.matcher(String.valueOf(e.getMessage()));
      if (!missing.find() || !handledErrors.add(missing.group())) {
        throw e;
      }
      boolean isFunction = missing.group(1).equals("function");
      String name = missing.group(2);
      if (isFunction) {
        Function.create(
            database.getConnection(), name, new FunctionStub(), Function.FLAG_DETERMINISTIC);
      } else {
        Collation.create(
            database.getConnection(),
            name,
            new CollationStub(descendingCollations.contains(SqlText.foldCase(name))));
      }
      try {
        retryWithStubs(database, action, descendingCollations, handledErrors);
      } finally {
        if (isFunction) {
          Function.destroy(database.getConnection(), name);
        } else {
          Collation.destroy(database.getConnection(), name);
        }
      }
    }
  }

  private static final class FunctionStub extends Function {
    @Override
    protected void xFunc() throws SQLException {
      error("only the application has this function");
    }
  }

  private static final class CollationStub extends Collation {
    private final boolean isDescending;

    CollationStub(boolean isDescending) {
      this.isDescending = isDescending;
    }

    @Override
    protected int xCompare(String storedText, String newText) {
      return isDescending ? 1 : -1;
    }
  }
}
