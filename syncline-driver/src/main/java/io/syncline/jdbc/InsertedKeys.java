package io.syncline.jdbc;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * The keys of one JDBC call: those of every inserted row, or none if one is unknown. They come from
 * {@code last_insert_rowid()} or from a {@link KeyReturningStatement}.
 */
final class InsertedKeys {
  private static final List<String> ROWID_COLUMN_NAMES = List.of("last_insert_rowid()");

  private final SynclineConnection connection;
  private final List<Object[]> rows = new ArrayList<>();
  private List<String> columnNames = ROWID_COLUMN_NAMES;
  private boolean isComplete = true;
  private KeySource source = KeySource.NONE;

  InsertedKeys(SynclineConnection connection) {
    this.connection = connection;
  }

  void clearKeys() {
    rows.clear();
    isComplete = true;
  }

  /** Describes the statement of the following calls of {@link #callAndRecordKey}. */
  void setSource(KeySource source) {
    this.source = source;
  }

  /** Runs {@code call}, which executes the statement once. */
  <T> T callAndRecordKey(SqlCall<T> call) throws SQLException {
    T result = call.call();
    long rowCount = source == KeySource.NONE ? 0 : connection.getDatabase().changes();
    if (rowCount == 1 && source == KeySource.ROWID) {
      addKeys(
          ROWID_COLUMN_NAMES, List.<Object[]>of(new Object[] {connection.readLastInsertRowid()}));
    } else if (rowCount > 0) {
      isComplete = false;
    }
    return result;
  }

  void addKeys(List<String> newColumnNames, List<Object[]> newRows) {
    if (rows.isEmpty()) {
      columnNames = newColumnNames;
    }
    isComplete &= newRows.isEmpty() || newColumnNames.size() == columnNames.size();
    rows.addAll(newRows);
  }

  ResultSet createResultSet() throws SQLException {
    return GeneratedKeys.createResultSet(columnNames, isComplete ? rows : List.of());
  }
}
