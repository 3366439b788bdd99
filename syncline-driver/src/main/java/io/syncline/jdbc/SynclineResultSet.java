package io.syncline.jdbc;

import io.syncline.core.util.Text;
import java.lang.reflect.Field;
import java.sql.SQLDataException;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.sqlite.core.CoreResultSet;
import org.sqlite.core.CoreStatement;
import org.sqlite.core.DB;
import org.sqlite.jdbc4.JDBC4ResultSet;

/**
 * A result set whose {@code getInt} fails on a 64-bit value, such as an assigned key, where
 * sqlite-jdbc's truncates it. It also fails if its snapshot has lost its lock.
 */
final class SynclineResultSet extends JDBC4ResultSet {
  private static final String OUT_OF_RANGE_SQL_STATE = "22003";

  /** sqlite-jdbc has no factory for result sets, and a wrapper would slow every accessor. */
  private static final @Nullable Field RESULT_SET_FIELD = findResultSetField();

  private boolean isAborted;

  /** Null unless the rows come from a snapshot whose lock is yet to be verified. */
  private @Nullable ConnectionLocks locks;

  private SynclineResultSet(CoreStatement statement) {
    super(statement);
  }

  /** Replaces {@code original}, the result set of a {@code statement} that has not run yet. */
  static void installResultSet(CoreStatement statement, CoreResultSet original) {
    if (RESULT_SET_FIELD != null) {
      SynclineResultSet replacement = new SynclineResultSet(statement);
      replacement.colsMeta = original.colsMeta;
      try {
        RESULT_SET_FIELD.set(statement, replacement);
      } catch (IllegalAccessException e) {
        throw new LinkageError("cannot set CoreStatement.rs", e);
      }
    }
  }

  /**
   * Ends the query of {@code statement}, so that its unread rows throw and do not look complete.
   */
  static void abortRows(CoreStatement statement, CoreResultSet rows) throws SQLException {
    if (rows instanceof SynclineResultSet result) {
      result.isAborted = true;
      statement.pointer.safeRunInt(DB::reset);
    } else {
      statement.pointer.close();
    }
  }

  /** Closes {@code rows}, which the application never got, without triggering closeOnCompletion. */
  static void closeInternalRows(CoreStatement statement, CoreResultSet rows) throws SQLException {
    rows.open = false; // sqlite-jdbc then neither resets nor closes the statement.
    if (!statement.pointer.isClosed()) {
      statement.pointer.safeRunInt(DB::reset);
    }
    rows.close();
  }

  void setLocks(@Nullable ConnectionLocks locks) {
    this.locks = locks;
  }

  @Override
  public boolean next() throws SQLException {
    boolean hasRow;
    // Another thread's write can detach or abort the query. A function in the query can run SQL,
    // which needs the connection's monitor, and every other thread locks that one first.
    synchronized (stmt.conn) {
      synchronized (getDatabase()) {
        if (isAborted) {
          throw new SQLException(
              "the result was closed by an error or a cancellation; run the query again");
        }
        hasRow = super.next();
      }
    }
    if (locks != null && (!hasRow || locks.hasKnownLoss())) {
      ConnectionLocks unverifiedLocks = locks;
      locks = null;
      isAborted = true; // Remains set if checkRows throws.
      unverifiedLocks.checkRows();
      isAborted = false;
    }
    return hasRow;
  }

  @Override
  public void close() throws SQLException {
    isAborted = false;
    ConnectionLocks unverifiedLocks = row > 1 ? locks : null; // The execution read the first row.
    locks = null;
    // It can close the statement, which needs the monitor of OpenQueries. A write locks that one
    // before the database's, so the connection's monitor must exclude the write.
    synchronized (stmt.conn) {
      synchronized (getDatabase()) {
        super.close();
      }
    }
    if (unverifiedLocks != null && !stmt.conn.isClosed()) {
      unverifiedLocks.checkRows();
    }
  }

  @Override
  public int getInt(int columnIndex) throws SQLException {
    long value = getLong(columnIndex);
    if (value != (int) value) {
      throw new SQLDataException(
          Text.format(
              "value=%d of column %s does not fit in an int; use getLong",
              value, getColumnLabel(columnIndex)),
          OUT_OF_RANGE_SQL_STATE);
    }
    return (int) value;
  }

  @Override
  public boolean getBoolean(int columnIndex) throws SQLException {
    return getLong(columnIndex) != 0;
  }

  @Override
  public String getTableName(int columnIndex) throws SQLException {
    synchronized (getDatabase()) {
      return stmt.pointer instanceof QueryPointer pointer
          ? pointer.getTableName(checkCol(columnIndex))
          : super.getTableName(columnIndex);
    }
  }

  /** Another thread must not detach the query between the check of the cache and its refill. */
  @Override
  public void checkMeta() throws SQLException {
    synchronized (getDatabase()) {
      super.checkMeta();
    }
  }

  private static @Nullable Field findResultSetField() {
    try {
      Field field = CoreStatement.class.getDeclaredField("rs");
      if (field.trySetAccessible()) {
        return field;
      }
    } catch (NoSuchFieldException e) {
      throw new LinkageError("this version of sqlite-jdbc has no CoreStatement.rs", e);
    }
    LoggerFactory.getLogger(SynclineResultSet.class)
        .warn("ResultSet.getInt truncates 64-bit keys; open org.sqlite.core with --add-opens");
    return null;
  }
}
