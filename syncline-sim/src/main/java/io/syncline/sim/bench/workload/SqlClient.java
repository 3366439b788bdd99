package io.syncline.sim.bench.workload;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteOpenMode;

/** An application's JDBC connection with reused statements. Confined to one thread. */
public final class SqlClient implements AutoCloseable {
  private static final int BUSY_TIMEOUT_MILLIS = 60_000;

  private final Connection connection;
  private final Map<String, PreparedStatement> statementsBySql = new HashMap<>();

  /** Takes ownership of the connection. */
  public SqlClient(Connection connection) {
    this.connection = connection;
  }

  /** Opens a plain SQLite connection and sets the pragmas, given as {@code name=value}. */
  public static SqlClient open(Path file, String... pragmas) throws SQLException {
    SQLiteConfig config = new SQLiteConfig();
    config.setGetGeneratedKeys(false);
    config.setOpenMode(SQLiteOpenMode.NOMUTEX);
    config.setBusyTimeout(BUSY_TIMEOUT_MILLIS);
    SqlClient client = new SqlClient(config.createConnection("jdbc:sqlite:" + file));
    for (String pragma : pragmas) {
      client.execute("PRAGMA " + pragma);
    }
    return client;
  }

  public Connection getConnection() {
    return connection;
  }

  public void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Runs the statement and returns the number of changed rows. */
  public int execute(RowStatement rowStatement) throws SQLException {
    return bindParameters(rowStatement.sql, rowStatement.parameters).executeUpdate();
  }

  /** Runs the statements in one immediate transaction. */
  public void commit(List<RowStatement> statements) throws SQLException {
    prepare("BEGIN IMMEDIATE").execute();
    for (RowStatement statement : statements) {
      execute(statement);
    }
    prepare("COMMIT").execute();
  }

  /** Returns the first column of each result row. */
  public List<String> queryStrings(String sql, Object... parameters) throws SQLException {
    List<String> values = new ArrayList<>();
    try (ResultSet rows = bindParameters(sql, parameters).executeQuery()) {
      while (rows.next()) {
        values.add(rows.getString(1));
      }
    }
    return values;
  }

  PreparedStatement bindParameters(String sql, @Nullable Object[] parameters) throws SQLException {
    PreparedStatement statement = prepare(sql);
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
    return statement;
  }

  PreparedStatement prepare(String sql) throws SQLException {
    PreparedStatement statement = statementsBySql.get(sql);
    if (statement == null) {
      statement = connection.prepareStatement(sql);
      statementsBySql.put(sql, statement);
    }
    return statement;
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
