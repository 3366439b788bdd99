package io.syncline.jdbc;

import java.sql.SQLException;
import java.util.Objects;
import org.sqlite.core.CoreStatement;
import org.sqlite.core.DB;
import org.sqlite.core.SafeStmtPtr;

/**
 * The pointer of a statement with an open result, which can be redirected to a copy of its rows.
 * Each call selects its target under the connection's monitor, so a thread that waits for that
 * monitor during the copy reads the copy.
 */
final class QueryPointer extends SafeStmtPtr {
  private final DB database;
  private final SafeStmtPtr original;
  private volatile SafeStmtPtr target;

  private QueryPointer(DB database, SafeStmtPtr original) {
    super(database, 0);
    this.database = database;
    this.original = original;
    target = original;
  }

  /** Gives {@code statement} a redirectable pointer, unless it has one. */
  static QueryPointer installPointer(CoreStatement statement) {
    if (statement.pointer instanceof QueryPointer installed) {
      return installed;
    }
    QueryPointer pointer = new QueryPointer(statement.getDatabase(), statement.pointer);
    statement.pointer = pointer;
    return pointer;
  }

  static void restorePointer(CoreStatement statement) {
    if (statement.pointer instanceof QueryPointer installed) {
      statement.pointer = installed.original;
    }
  }

  /** Copies the unread rows to {@code buffer}, from which all later calls read. */
  RowBuffer.Rows redirectToCopy(RowBuffer buffer) throws SQLException {
    synchronized (database) {
      RowBuffer.Rows copy = buffer.copyRows(original);
      target = copy.pointer;
      return copy;
    }
  }

  /** Returns the table of the 0-based column, or an empty string. The copy has other tables. */
  String getTableName(int columnIndex) throws SQLException {
    return Objects.requireNonNullElse(
        original.<String, SQLException>safeRun(
            (db, pointer) -> db.column_table_name(pointer, columnIndex)),
        "");
  }

  @Override
  public boolean isClosed() {
    return target.isClosed();
  }

  @Override
  public int close() throws SQLException {
    synchronized (database) {
      return target.close();
    }
  }

  @Override
  public <E extends Throwable> int safeRunInt(SafePtrIntFunction<E> call) throws SQLException, E {
    synchronized (database) {
      return target.safeRunInt(call);
    }
  }

  @Override
  public <E extends Throwable> long safeRunLong(SafePtrLongFunction<E> call)
      throws SQLException, E {
    synchronized (database) {
      return target.safeRunLong(call);
    }
  }

  @Override
  public <E extends Throwable> double safeRunDouble(SafePtrDoubleFunction<E> call)
      throws SQLException, E {
    synchronized (database) {
      return target.safeRunDouble(call);
    }
  }

  @Override
  public <T, E extends Throwable> T safeRun(SafePtrFunction<T, E> call) throws SQLException, E {
    synchronized (database) {
      return target.safeRun(call);
    }
  }

  @Override
  public <E extends Throwable> void safeRunConsume(SafePtrConsumer<E> call) throws SQLException, E {
    synchronized (database) {
      target.safeRunConsume(call);
    }
  }
}
