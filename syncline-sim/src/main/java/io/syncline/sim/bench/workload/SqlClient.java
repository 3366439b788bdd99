package io.syncline.sim.bench.workload;

import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.sqlite.SQLiteConfig;
import org.sqlite.SQLiteOpenMode;

/** An application's JDBC connection with reused statements. Confined to one thread. */
public final class SqlClient implements AutoCloseable {
  private static final int BUSY_TIMEOUT_MILLIS = 60_000;

  private final Connection connection;
  private final Map<String, PreparedStatement> statementsBySql = new HashMap<>();

  private SqlClient(Connection connection) {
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

  /** Opens a plain connection with the default busy timeout of sqlite-jdbc. */
  public static SqlClient openWithDefaults(Path file) throws SQLException {
    return open(file, "busy_timeout=" + new SQLiteConfig().getBusyTimeout());
  }

  public static SqlClient openThroughDriver(Path siteDirectory) throws SQLException {
    return new SqlClient(DriverManager.getConnection("jdbc:syncline:" + siteDirectory));
  }

  public void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Runs the statement and returns the number of changed rows. */
  public int execute(RowStatement rowStatement) throws SQLException {
    PreparedStatement statement = prepare(rowStatement.sql);
    for (int index = 0; index < rowStatement.parameters.length; index++) {
      statement.setObject(index + 1, rowStatement.parameters[index].toObject());
    }
    return statement.executeUpdate();
  }

  /** Runs the statements in one immediate transaction. */
  public void commit(List<RowStatement> statements) throws SQLException {
    prepare("BEGIN IMMEDIATE").execute();
    for (RowStatement statement : statements) {
      execute(statement);
    }
    prepare("COMMIT").execute();
  }

  /** Inserts a row into {@code latency_probe}, in its own transaction. */
  public void insertProbe(long id) throws SQLException {
    PreparedStatement statement =
        prepare("INSERT INTO latency_probe (id, note) VALUES (?, 'probe')");
    statement.setLong(1, id);
    statement.executeUpdate();
  }

  /** Runs a query with one parameter, and returns the first column of the first row or 0. */
  public long queryLong(String sql, long parameter) throws SQLException {
    PreparedStatement statement = prepare(sql);
    statement.setLong(1, parameter);
    try (ResultSet rows = statement.executeQuery()) {
      return rows.next() ? rows.getLong(1) : 0;
    }
  }

  private PreparedStatement prepare(String sql) throws SQLException {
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
