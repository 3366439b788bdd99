package io.syncline.jdbc;

import io.syncline.jdbc.CheckedSql.Access;
import java.sql.ResultSet;
import java.sql.SQLException;
import org.sqlite.jdbc4.JDBC4PreparedStatement;

/** A prepared statement that runs under the connection's {@link TransactionControl}. */
class SynclinePreparedStatement extends JDBC4PreparedStatement {
  private final SynclineConnection connection;
  private final Access access;

  SynclinePreparedStatement(SynclineConnection connection, CheckedSql statement)
      throws SQLException {
    super(connection, statement.text());
    this.connection = connection;
    access = statement.access();
  }

  @Override
  public boolean execute() throws SQLException {
    return connection.runStatement(access, super::execute);
  }

  @Override
  public ResultSet executeQuery() throws SQLException {
    return connection.runStatement(access, super::executeQuery);
  }

  @Override
  public long executeLargeUpdate() throws SQLException {
    return connection.runStatement(access, super::executeLargeUpdate);
  }

  @Override
  public long[] executeLargeBatch() throws SQLException {
    return connection.runStatement(access, super::executeLargeBatch);
  }
}
