package io.syncline.jdbc;

import io.syncline.jdbc.GeneratedKeys.KeyedInsert;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.sqlite.core.DB;

/**
 * An insert that reports its keys through a RETURNING clause. Unlike {@code last_insert_rowid()},
 * that is right for several rows, batches, upserts, ignored rows and keys of any type.
 */
final class KeyReturningStatement extends SynclinePreparedStatement {
  private final List<Object[]> batchParameters = new ArrayList<>();
  private final SqlCall<Optional<KeyedInsert>> rewriter;
  private final List<Object[]> keyRows = new ArrayList<>();

  private List<String> keyColumnNames;

  /** {@code rewriter} computes {@code insert} again for the current schema. */
  KeyReturningStatement(
      SynclineConnection connection, KeyedInsert insert, SqlCall<Optional<KeyedInsert>> rewriter)
      throws SQLException {
    super(connection, insert.statement(), KeySource.NONE);
    this.rewriter = rewriter;
    keyColumnNames =
        List.of(rs.colsMeta).subList(columnCount - insert.keyColumnCount(), columnCount);
  }

  @Override
  public boolean execute() throws SQLException {
    if (columnCount == keyColumnNames.size()) { // The application wrote no RETURNING clause.
      executeLargeUpdate();
      return false;
    }
    callAndExtractKeys(super::execute);
    updateCount = -1;
    return true;
  }

  @Override
  public ResultSet executeQuery() throws SQLException {
    return callAndExtractKeys(super::executeQuery);
  }

  /** Runs {@code execution}, whose rows the application reads. */
  private <T> T callAndExtractKeys(SqlCall<T> execution) throws SQLException {
    keyRows.clear();
    T result = execution.call();
    keyRows.addAll(
        ((SynclineConnection) conn).getOpenQueries().readLastColumns(this, keyColumnNames.size()));
    hideKeyColumns();
    return result;
  }

  @Override
  public ResultSetMetaData getMetaData() throws SQLException {
    ResultSetMetaData metadata = super.getMetaData();
    hideKeyColumns();
    return metadata;
  }

  /** Limits the result to the columns of the application's RETURNING clause, if there is one. */
  private void hideKeyColumns() throws SQLException {
    String[] names = pointer.safeRun(DB::column_names);
    if (names.length > keyColumnNames.size()) {
      rs.colsMeta = Arrays.copyOf(names, names.length - keyColumnNames.size());
      rs.cols = rs.colsMeta;
    }
  }

  @Override
  public long executeLargeUpdate() throws SQLException {
    updateCount = callAndKeepKeys(this::insertRows);
    exhaustedResults = true;
    return updateCount;
  }

  @Override
  public long getLargeUpdateCount() {
    return updateCount;
  }

  @Override
  public void addBatch() {
    batchParameters.add(batch == null ? new Object[paramCount] : batch.clone());
  }

  @Override
  public void clearBatch() {
    batchParameters.clear();
  }

  @Override
  public long[] executeLargeBatch() throws SQLException {
    keyRows.clear();
    try {
      return executeEntries(batchParameters, () -> (long) insertRows());
    } catch (SQLException e) {
      keyRows.clear();
      throw e;
    }
  }

  private <T> T callAndKeepKeys(SqlCall<T> call) throws SQLException {
    keyRows.clear();
    try {
      return callInTransaction(call);
    } catch (SQLException e) {
      keyRows.clear();
      throw e;
    }
  }

  void copyKeys(InsertedKeys target) {
    target.addKeys(keyColumnNames, keyRows);
  }

  @Override
  public ResultSet getGeneratedKeys() throws SQLException {
    return GeneratedKeys.createResultSet(keyColumnNames, keyRows);
  }

  /** The key comes first, because the text with the previous key may no longer compile. */
  @Override
  void refreshProgram() throws SQLException {
    runIfSchemaChanged(this::prepareForCurrentKey);
    super.refreshProgram();
  }

  /**
   * Compiles the statement again, and returns true, if a migration has changed the key's columns.
   */
  private boolean prepareForCurrentKey() throws SQLException {
    KeyedInsert insert = rewriter.call().orElse(null);
    if (insert == null || insert.statement().text().equals(sql) || isClosed()) {
      return false;
    }
    ((SynclineConnection) conn).discardStaleSchema();
    compileSql(insert.statement().text());
    rs.colsMeta = null;
    List<String> names = List.of(pointer.<String[], SQLException>safeRun(DB::column_names));
    columnCount = names.size();
    keyColumnNames = names.subList(columnCount - insert.keyColumnCount(), columnCount);
    return true;
  }

  /**
   * Runs the statement with {@code parameters} in the open transaction, and returns the row count.
   */
  int insertRows(@Nullable Object[] parameters) throws SQLException {
    refreshProgram();
    batch = parameters;
    return insertRows();
  }

  private int insertRows() throws SQLException {
    rs.colsMeta = null; // sqlite-jdbc then reads all column names again.
    List<Object[]> rows = queryRows();
    for (Object[] row : rows) {
      keyRows.add(Arrays.copyOfRange(row, row.length - keyColumnNames.size(), row.length));
    }
    return rows.size();
  }
}
