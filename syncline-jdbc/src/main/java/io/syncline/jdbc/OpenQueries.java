package io.syncline.jdbc;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.sqlite.core.CoreResultSet;
import org.sqlite.core.CoreStatement;

/**
 * The queries of one connection that may hold a read snapshot. SQLite fails a write at once if that
 * snapshot is stale or the write lock is taken, so such a write first detaches them.
 */
final class OpenQueries {
  /** A statement's state that sqlite-jdbc shows only to subclasses. */
  interface Query {
    CoreResultSet getRows();

    /** Returns whether the statement stopped on a row and its result set is not open yet. */
    boolean isResultWaiting();
  }

  private final Map<CoreStatement, Query> attachedQueries = new HashMap<>();
  private final Map<CoreStatement, DetachedRows> detachedQueries = new HashMap<>();

  synchronized <T extends CoreStatement & Query> void addQuery(T query) {
    attachedQueries.put(query, query);
  }

  /** Call before {@code statement} runs again or closes. */
  synchronized void removeQuery(CoreStatement statement) throws SQLException {
    attachedQueries.remove(statement);
    DetachedRows rows = detachedQueries.remove(statement);
    if (rows != null) {
      rows.close();
    }
  }

  /** Returns whether any query was unfinished. */
  synchronized boolean detachQueries() throws SQLException {
    int previousCount = detachedQueries.size();
    for (CoreStatement statement : List.copyOf(attachedQueries.keySet())) {
      Query query = attachedQueries.remove(statement);
      if (query != null && !statement.pointer.isClosed() && isUnfinished(query)) {
        detachQuery(statement, query.getRows());
      }
    }
    return detachedQueries.size() > previousCount;
  }

  synchronized void removeDetachedQueries() throws SQLException {
    for (CoreStatement statement : List.copyOf(detachedQueries.keySet())) {
      removeQuery(statement);
    }
  }

  private static boolean isUnfinished(Query query) throws SQLException {
    CoreResultSet rows = query.getRows();
    return query.isResultWaiting()
        || (rows.isOpen() && !rows.emptyResultSet && !((ResultSet) rows).isAfterLast());
  }

  private void detachQuery(CoreStatement statement, CoreResultSet rows) throws SQLException {
    if (rows.isOpen()) {
      rows.checkMeta(); // Caches nullability, which the copy lacks.
    }
    DetachedRows detached = new DetachedRows(statement);
    try {
      detached.detachQuery();
    } catch (SQLException e) {
      detached.close();
      ((Statement) statement).close(); // Its consumed rows must not look like the end.
      throw e;
    }
    detachedQueries.put(statement, detached);
  }
}
