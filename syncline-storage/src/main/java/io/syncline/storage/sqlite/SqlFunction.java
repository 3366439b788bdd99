package io.syncline.storage.sqlite;

import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import java.sql.SQLException;
import org.sqlite.Function;

/** A scalar SQL function that Java computes. Its result is NULL, an integer or a blob. */
public interface SqlFunction {
  /** The arguments of one call. */
  interface Arguments {
    long getLong(int index) throws SQLException;

    String getString(int index) throws SQLException;
  }

  Value computeResult(Arguments arguments) throws SQLException;

  /** Defines or replaces the function {@code name} of {@code database}. */
  static void define(Database database, String name, SqlFunction function) {
    final class Adapter extends Function implements Arguments {
      @Override
      public long getLong(int index) throws SQLException {
        return value_long(index);
      }

      @Override
      public String getString(int index) throws SQLException {
        return value_text(index);
      }

      @Override
      protected void xFunc() throws SQLException {
        Value result = function.computeResult(this);
        if (result instanceof Value.IntegerValue integer) {
          result(integer.value());
        } else if (result instanceof Value.BlobValue blob) {
          result(blob.getBytes());
        } else {
          result();
        }
      }
    }
    try {
      Function.create(database.getConnection(), name, new Adapter());
    } catch (SQLException e) {
      throw new StorageException(database.getFile(), e);
    }
  }
}
