package io.syncline.jdbc;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * An insert that reports its keys through a RETURNING clause. Unlike {@code last_insert_rowid()},
 * that is right for several rows, batches, upserts, ignored rows and keys of any type.
 */
final class KeyReturningStatement extends SynclinePreparedStatement {
  private final List<Object[]> batchParameters = new ArrayList<>();
  private final List<String> keyColumnNames;
  private final List<Object[]> keyRows = new ArrayList<>();

  /** The last {@code keyColumnCount} result columns of {@code statement} are the key. */
  KeyReturningStatement(SynclineConnection connection, CheckedSql statement, int keyColumnCount)
      throws SQLException {
    super(connection, statement);
    keyColumnNames = List.of(rs.colsMeta).subList(columnCount - keyColumnCount, columnCount);
  }

  @Override
  public boolean execute() throws SQLException {
    executeLargeUpdate();
    return false;
  }

  @Override
  public long executeLargeUpdate() throws SQLException {
    keyRows.clear();
    updateCount = insertRows();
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
    return ((SynclineConnection) conn).callCancellable(this::insertBatchRows);
  }

  private long[] insertBatchRows() throws SQLException {
    keyRows.clear();
    long[] counts = new long[batchParameters.size()];
    int index = 0;
    try {
      for (; index < counts.length; index++) {
        batch = batchParameters.get(index);
        counts[index] = insertRows();
      }
      return counts;
    } catch (SQLException e) {
      throw SynclineStatement.createBatchFailure(e, Arrays.copyOf(counts, index));
    } finally {
      clearBatch();
    }
  }

  @Override
  public ResultSet getGeneratedKeys() throws SQLException {
    return GeneratedKeys.createResultSet(keyColumnNames, keyRows);
  }

  private int insertRows() throws SQLException {
    List<Object[]> rows = queryRows();
    for (Object[] row : rows) {
      keyRows.add(Arrays.copyOfRange(row, row.length - keyColumnNames.size(), row.length));
    }
    return rows.size();
  }
}
