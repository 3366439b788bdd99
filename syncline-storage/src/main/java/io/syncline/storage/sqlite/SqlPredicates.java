package io.syncline.storage.sqlite;

import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import java.sql.SQLException;

/** Defines SQL functions with a Boolean result on one connection. */
public final class SqlPredicates {
  /** The arguments of one call, counted from 0. */
  public interface Arguments {
    int getInt(int index) throws SQLException;

    String getString(int index) throws SQLException;
  }

  /** The body of a function. It must not run SQL. */
  public interface Body {
    boolean evaluateCall(Arguments arguments) throws SQLException;
  }

  private static final class Adapter extends org.sqlite.Function implements Arguments {
    private final Body body;

    Adapter(Body body) {
      this.body = body;
    }

    @Override
    protected void xFunc() throws SQLException {
      result(body.evaluateCall(this) ? 1 : 0);
    }

    @Override
    public int getInt(int index) throws SQLException {
      return value_int(index);
    }

    @Override
    public String getString(int index) throws SQLException {
      return value_text(index);
    }
  }

  private SqlPredicates() {}

  /** Defines or replaces the function {@code name}. No statement may be running. */
  public static void defineFunction(Database database, String name, Body body) {
    try {
      org.sqlite.Function.create(database.getConnection(), name, new Adapter(body));
    } catch (SQLException e) {
      throw new StorageException(database.getFile(), e);
    }
  }
}
