package io.syncline.pages.sqlite;

import io.syncline.core.SynclineException;
import io.syncline.core.codec.Hash;
import io.syncline.core.value.Value;
import io.syncline.core.value.Value.BlobValue;
import io.syncline.core.value.Value.IntegerValue;
import io.syncline.core.value.Value.RealValue;
import io.syncline.core.value.Value.TextValue;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConnection;
import org.sqlite.core.Codes;
import org.sqlite.core.CoreStatement;
import org.sqlite.core.DB;
import org.sqlite.core.NativeDB;
import org.sqlite.jdbc4.JDBC4PreparedStatement;

/**
 * A prepared statement that binds and reads exact values. Parameters count from 1 and result
 * columns from 0. Confined to the thread of its {@link Database}.
 */
public final class Statement implements AutoCloseable {
  private final Path file;
  private final PreparedStatement owner;
  private final NativeDB nativeDatabase;
  private final long pointer;
  private boolean isClosed;

  Statement(Path file, SQLiteConnection connection, String sql) throws SQLException {
    this.file = file;
    if (connection.isClosed()) {
      throw new SQLException("database connection closed");
    }
    // A subclass's prepareStatement can refuse writes to internal tables.
    owner = new JDBC4PreparedStatement(connection, sql);
    CoreStatement core = (CoreStatement) owner;
    nativeDatabase = (NativeDB) core.getDatabase();
    pointer = core.pointer.safeRunLong((database, address) -> address);
  }

  /**
   * Resets the statement and binds null, Value, Long, Integer, Double, Boolean, String, byte[] or
   * Hash.
   */
  public void bindAll(@Nullable Object... parameters) {
    reset();
    for (int index = 0; index < parameters.length; index++) {
      bindValue(index + 1, toValue(parameters[index]));
    }
  }

  public void bindValue(int index, Value value) {
    checkOpen();
    int resultCode;
    try {
      if (value instanceof IntegerValue integer) {
        resultCode =
            (int)
                NativeStatements.BIND_LONG.invokeExact(
                    nativeDatabase, pointer, index, integer.value());
      } else if (value instanceof TextValue text) {
        resultCode =
            (int)
                NativeStatements.BIND_TEXT.invokeExact(
                    nativeDatabase, pointer, index, text.getBytes());
      } else if (value instanceof RealValue real) {
        resultCode =
            (int)
                NativeStatements.BIND_DOUBLE.invokeExact(
                    nativeDatabase, pointer, index, real.value());
      } else if (value instanceof BlobValue blob) {
        resultCode =
            (int)
                NativeStatements.BIND_BLOB.invokeExact(
                    nativeDatabase, pointer, index, blob.getBytes());
      } else {
        resultCode = (int) NativeStatements.BIND_NULL.invokeExact(nativeDatabase, pointer, index);
      }
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new SynclineException("cannot bind parameter index=" + index, e);
    }
    if (resultCode != Codes.SQLITE_OK) {
      throw createError(resultCode);
    }
  }

  /** Advances to the next row. Returns false, and resets the statement, after the last one. */
  public boolean step() {
    checkOpen();
    int resultCode = nativeDatabase.step(pointer);
    if (resultCode == Codes.SQLITE_ROW) {
      return true;
    }
    StorageException error = resultCode == Codes.SQLITE_DONE ? null : createError(resultCode);
    nativeDatabase.reset(pointer);
    if (error != null) {
      throw error;
    }
    return false;
  }

  /** Runs the statement to its end. */
  public void execute() {
    boolean hasRow = step();
    while (hasRow) {
      hasRow = step();
    }
  }

  /** Runs an INSERT, UPDATE or DELETE and returns the number of rows that it changed itself. */
  public long executeUpdate() {
    execute();
    return nativeDatabase.changes();
  }

  /** Ends an unfinished query, releasing its read snapshot. */
  public void reset() {
    checkOpen();
    nativeDatabase.reset(pointer);
  }

  public int getColumnCount() {
    checkOpen();
    return nativeDatabase.column_count(pointer);
  }

  public Value getValue(int column) {
    checkOpen();
    return switch (nativeDatabase.column_type(pointer, column)) {
      case Codes.SQLITE_INTEGER -> Value.ofInteger(getLong(column));
      case Codes.SQLITE_FLOAT -> Value.ofReal(getDouble(column));
      case Codes.SQLITE_TEXT -> Value.ofText(getBytes(column));
      case Codes.SQLITE_BLOB -> Value.ofBlob(getBytes(column));
      default -> Value.NULL;
    };
  }

  public boolean isNull(int column) {
    checkOpen();
    return nativeDatabase.column_type(pointer, column) == Codes.SQLITE_NULL;
  }

  /** Returns 0 for NULL. */
  public long getLong(int column) {
    checkOpen();
    return nativeDatabase.column_long(pointer, column);
  }

  /** Returns 0 for NULL. */
  public double getDouble(int column) {
    checkOpen();
    return nativeDatabase.column_double(pointer, column);
  }

  public int getInt(int column) {
    return Math.toIntExact(getLong(column));
  }

  public boolean getBoolean(int column) {
    return getLong(column) != 0;
  }

  /** Returns an empty array for NULL. */
  public byte[] getBytes(int column) {
    checkOpen();
    byte[] bytes = nativeDatabase.column_blob(pointer, column);
    return bytes == null ? new byte[0] : bytes;
  }

  /** Returns an empty string for NULL. */
  public String getString(int column) {
    checkOpen();
    return Objects.requireNonNullElse(nativeDatabase.column_text(pointer, column), "");
  }

  public Hash getHash(int column) {
    return Hash.fromBytes(getBytes(column));
  }

  boolean isClosed() {
    return isClosed;
  }

  @Override
  public void close() {
    isClosed = true;
    try {
      owner.close();
    } catch (SQLException e) {
      throw new StorageException(file, e);
    }
  }

  /** A call with a finalized statement's pointer would crash the process. */
  private void checkOpen() {
    if (isClosed) {
      throw new IllegalStateException("the statement or its database is closed: " + file);
    }
  }

  private StorageException createError(int resultCode) {
    return new StorageException(
        file, DB.newSQLException(resultCode, NativeStatements.getErrorMessage(nativeDatabase)));
  }

  /** Converts a parameter of {@link #bindAll}. */
  public static Value toValue(@Nullable Object parameter) {
    if (parameter == null) {
      return Value.NULL;
    } else if (parameter instanceof Value value) {
      return value;
    } else if (parameter instanceof Long || parameter instanceof Integer) {
      return Value.ofInteger(((Number) parameter).longValue());
    } else if (parameter instanceof byte[] bytes) {
      return Value.ofBlob(bytes);
    } else if (parameter instanceof String text) {
      return Value.ofText(text);
    } else if (parameter instanceof Hash hash) {
      return Value.ofBlob(hash.toBytes());
    } else if (parameter instanceof Boolean flag) {
      return Value.ofInteger(flag ? 1 : 0);
    }
    return Value.ofReal((Double) parameter);
  }
}
