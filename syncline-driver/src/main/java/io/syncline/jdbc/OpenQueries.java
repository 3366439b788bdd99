package io.syncline.jdbc;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.sqlite.core.Codes;
import org.sqlite.core.CoreResultSet;
import org.sqlite.core.CoreStatement;
import org.sqlite.core.DB;

/**
 * The queries of one connection that may hold a read snapshot. SQLite fails a write at once if that
 * snapshot is stale or the write lock is taken, so such a write first detaches them: it moves their
 * remaining rows to a {@link RowBuffer}. A result set of sqlite-jdbc reads through its statement's
 * native pointer, so a {@link QueryPointer} redirects every accessor.
 */
final class OpenQueries {
  /** A statement's state that sqlite-jdbc shows only to subclasses. */
  interface Query {
    CoreResultSet getRows();

    @Nullable Object[] copyParameters();

    /**
     * Prepares the statement for another execution after an error, on which sqlite-jdbc closes it.
     */
    default void recompileIfClosed() throws SQLException {}

    /** Returns whether the statement stopped on a row and its result set is not open yet. */
    boolean isResultWaiting();

    /** Runs {@code call} with the statement's query timeout, if it has one, as the busy timeout. */
    <T> T callWithQueryTimeout(SqlCall<T> call) throws SQLException;
  }

  private final RowBuffer buffer = new RowBuffer();
  private final Map<CoreStatement, Query> attachedQueries = new HashMap<>();
  private final Map<CoreStatement, RowBuffer.Rows> detachedQueries = new HashMap<>();

  synchronized <T extends CoreStatement & Query> void addQuery(T query) {
    QueryPointer.installPointer(query);
    attachedQueries.put(query, query);
  }

  /** Call before {@code statement} runs again, so that no transaction begins on its snapshot. */
  <T extends CoreStatement & Query> void endResult(T statement) throws SQLException {
    removeQuery(statement);
    if (statement.pointer != null && !statement.pointer.isClosed()) {
      statement.pointer.safeRunInt(DB::reset);
      if (statement.getRows().isOpen()) {
        statement.getRows().close();
      }
    }
  }

  /** Call before {@code statement} closes. */
  synchronized void removeQuery(CoreStatement statement) throws SQLException {
    attachedQueries.remove(statement);
    QueryPointer.restorePointer(statement);
    RowBuffer.Rows copy = detachedQueries.remove(statement);
    if (copy != null) {
      copy.deleteRows();
    }
  }

  /**
   * Runs a write that returns rows to its end. Until then SQLite commits neither that write nor any
   * later one of the connection.
   */
  synchronized <T extends CoreStatement & Query> void finishWrite(T statement) throws SQLException {
    if (isUnfinished(statement)) {
      try {
        detachQuery(statement, statement.getRows());
      } catch (SQLException e) {
        if (e.getErrorCode() != Codes.SQLITE_CONSTRAINT) {
          rollBackPendingWrite(statement.getDatabase());
        }
        statement.pointer.safeRunInt(DB::reset);
        statement.getRows().close();
        throw e;
      }
    }
  }

  /** Returns the last {@code columnCount} values of each row that {@link #finishWrite} buffered. */
  synchronized List<Object[]> readLastColumns(CoreStatement statement, int columnCount)
      throws SQLException {
    RowBuffer.Rows copy = detachedQueries.get(statement);
    return copy == null ? List.of() : copy.readLastColumns(columnCount);
  }

  /** Returns whether an unfinished query holds a read snapshot. */
  synchronized boolean hasSnapshot() throws SQLException {
    for (var iterator = attachedQueries.entrySet().iterator(); iterator.hasNext(); ) {
      Map.Entry<CoreStatement, Query> query = iterator.next();
      if (!query.getKey().pointer.isClosed() && isUnfinished(query.getValue())) {
        return true;
      }
      iterator.remove();
    }
    return false;
  }

  /** Returns whether any query was unfinished. */
  synchronized boolean detachQueries() throws SQLException {
    int previousCount = detachedQueries.size();
    for (CoreStatement statement : List.copyOf(attachedQueries.keySet())) {
      Query query = attachedQueries.remove(statement);
      synchronized (statement.getDatabase()) { // Another thread can be reading the last row.
        if (query != null && !statement.pointer.isClosed() && isUnfinished(query)) {
          try {
            detachQuery(statement, query.getRows());
          } catch (SQLException e) {
            SynclineResultSet.abortRows(statement, query.getRows());
            throw e;
          }
        }
      }
    }
    return detachedQueries.size() > previousCount;
  }

  /** Ends the queries that a cancellation has interrupted. Until then every statement fails. */
  synchronized void abortQueries() throws SQLException {
    for (Map.Entry<CoreStatement, Query> query : attachedQueries.entrySet()) {
      if (!query.getKey().pointer.isClosed() && isUnfinished(query.getValue())) {
        SynclineResultSet.abortRows(query.getKey(), query.getValue().getRows());
      }
    }
    attachedQueries.clear();
  }

  synchronized void closeBuffer() throws SQLException {
    try (buffer) {
      for (CoreStatement statement : List.copyOf(detachedQueries.keySet())) {
        removeQuery(statement);
      }
    }
  }

  /** A reset would keep the write, and with auto-commit would commit it. */
  private static void rollBackPendingWrite(DB database) throws SQLException {
    try {
      database._exec("ROLLBACK");
    } catch (SQLException noActiveTransaction) {
      database._exec("BEGIN; ROLLBACK");
    }
  }

  private static boolean isUnfinished(Query query) throws SQLException {
    CoreResultSet rows = query.getRows();
    return query.isResultWaiting()
        || (rows.isOpen() && !rows.emptyResultSet && !((ResultSet) rows).isAfterLast());
  }

  private void detachQuery(CoreStatement statement, CoreResultSet rows) throws SQLException {
    if (rows.colsMeta == null) {
      rows.colsMeta = statement.pointer.safeRun(DB::column_names);
    }
    rows.checkMeta(); // Caches nullability, which the copy lacks.
    detachedQueries.put(statement, QueryPointer.installPointer(statement).redirectToCopy(buffer));
  }
}
