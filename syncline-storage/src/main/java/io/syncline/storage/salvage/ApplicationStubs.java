package io.syncline.storage.salvage;

import io.syncline.storage.schema.definition.SchemaObject;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.StorageException;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.sqlite.Collation;
import org.sqlite.Function;

/** Creates tables whose definitions name a collation or function that only the application has. */
final class ApplicationStubs {
  private static final Pattern MISSING_NAME =
      Pattern.compile("no such (collation sequence|function): (.+)\\)$");

  private ApplicationStubs() {}

  /** Stubs exist only during CREATE TABLE, so a later statement that would evaluate one fails. */
  static void createObject(Database database, SchemaObject object) {
    try {
      createWithStubs(database, object, new HashSet<>());
    } catch (SQLException e) {
      throw new StorageException(database.getFile(), e);
    }
  }

  private static void createWithStubs(
      Database database, SchemaObject object, Set<String> handledErrors) throws SQLException {
    try {
      database.execute(object.sql());
    } catch (StorageException e) {
      Matcher missing = MISSING_NAME.matcher(String.valueOf(e.getMessage()));
      if (!object.isTable() || !missing.find() || !handledErrors.add(missing.group())) {
        throw e;
      }
      boolean isFunction = missing.group(1).equals("function");
      String name = missing.group(2);
      if (isFunction) {
        Function.create(database.getConnection(), name, new FunctionStub());
      } else {
        Collation.create(database.getConnection(), name, new CollationStub());
      }
      try {
        createWithStubs(database, object, handledErrors);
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
    @Override
    protected int xCompare(String left, String right) {
      return left.compareTo(right);
    }
  }
}
