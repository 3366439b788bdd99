package io.syncline.jdbc;

import io.syncline.jdbc.CheckedSql.Access;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.sqlite.core.CoreResultSet;
import org.sqlite.core.DB;
import org.sqlite.jdbc4.JDBC4PreparedStatement;

/** A prepared statement that runs under the connection's {@link TransactionControl}. */
class SynclinePreparedStatement extends JDBC4PreparedStatement implements OpenQueries.Query {
  private static final String TRIVIAL_SQL = "SELECT 1";

  private final SynclineConnection connection;
  private final CheckedSql checkedSql;
  private final InsertedKeys insertedKeys;
  private final boolean mayBeUpsert;
  private String compiledSql;
  private KeySource keySource;

  /** That of the schema for which the source of the keys was selected, or an earlier one. */
  private long schemaGeneration;

  SynclinePreparedStatement(
      SynclineConnection connection, CheckedSql statement, KeySource keySource)
      throws SQLException {
    this(connection, statement, keySource, findProgram(connection, statement));
  }

  /** The superclass always compiles its SQL, so it gets a trivial one if {@code program} exists. */
  private SynclinePreparedStatement(
      SynclineConnection connection,
      CheckedSql statement,
      KeySource keySource,
      StatementCache.@Nullable Program program)
      throws SQLException {
    super(connection, program == null ? statement.text() : TRIVIAL_SQL);
    if (program != null) {
      pointer.close();
      pointer = program.pointer();
      sql = statement.text();
      rs.colsMeta = pointer.safeRun(DB::column_names);
      columnCount = rs.colsMeta.length;
      paramCount = program.parameterCount();
    }
    this.connection = connection;
    SynclineResultSet.installResultSet(this, rs);
    checkedSql = statement;
    mayBeUpsert = UpsertRewriter.mayBeUpsert(statement);
    compiledSql = program == null ? statement.text() : program.compiledSql();
    this.keySource = keySource;
    insertedKeys = new InsertedKeys(connection);
    insertedKeys.setSource(keySource);
    schemaGeneration = connection.getKnownSchemaGeneration();
  }

  /** Returns null if the superclass must compile the text of {@code statement}. */
  private static StatementCache.@Nullable Program findProgram(
      SynclineConnection connection, CheckedSql statement) throws SQLException {
    StatementCache.Program cached = connection.getStatementCache().takeProgram(statement.text());
    if (cached != null || !UpsertRewriter.mayBeUpsert(statement)) {
      return cached;
    }
    for (boolean isRetry = false; ; isRetry = true) {
      String rewrittenSql = connection.getUpsertRewriter().rewriteSql(statement.text());
      try {
        JDBC4PreparedStatement compiled = new JDBC4PreparedStatement(connection, rewrittenSql);
        return new StatementCache.Program(
            compiled.pointer, compiled.getParameterCount(), rewrittenSql);
      } catch (SQLException e) {
        // A merge can have changed the predicate since the rewrite.
        if (isRetry
            && rewrittenSql.equals(connection.getUpsertRewriter().rewriteSql(statement.text()))) {
          throw e;
        }
        connection.discardStaleSchema();
      }
    }
  }

  /** Compiles {@code newSql} in place of the present text. Requires {@link #callInTransaction}. */
  void compileSql(String newSql) throws SQLException {
    sql = mayBeUpsert ? connection.getUpsertRewriter().getExecutableSql(newSql) : newSql;
    try {
      getDatabase().prepare(this);
      compiledSql = sql;
    } finally {
      sql = newSql;
    }
  }

  /** Compiles the statement again if the current schema needs another text. */
  void refreshProgram() throws SQLException {
    if (mayBeUpsert
        && !pointer.isClosed()
        && !compiledSql.equals(connection.getUpsertRewriter().getExecutableSql(sql))) {
      compileSql(sql);
    }
  }

  /** Replaces sqlite-jdbc's version, which prepares a new query after every insert. */
  @Override
  public void updateGeneratedKeys() {}

  @Override
  public void cancel() throws SQLException {
    connection.cancelStatement();
  }

  @Override
  public ResultSet getGeneratedKeys() throws SQLException {
    return insertedKeys.createResultSet();
  }

  @Override
  public boolean execute() throws SQLException {
    return executeOnce(() -> tryInsertReturningKeys().isEmpty() && super.execute());
  }

  @Override
  public ResultSet executeQuery() throws SQLException {
    return executeOnce(
        () -> {
          refreshKeySource();
          return super.executeQuery();
        });
  }

  /** Runs {@code call}, which executes this statement any number of times, in one transaction. */
  <T> T callInTransaction(SqlCall<T> call) throws SQLException {
    return connection.runStatement(
        this,
        checkedSql,
        () -> {
          refreshProgram();
          return call.call();
        });
  }

  /** Returns all rows, with every integer as a Long. Requires {@link #callInTransaction}. */
  List<Object[]> queryRows() throws SQLException {
    rs.maxRows = 0;
    ResultSet rows = super.executeQuery();
    try {
      return GeneratedKeys.readRows(rows);
    } finally {
      SynclineResultSet.closeInternalRows(this, rs);
    }
  }

  @Override
  public long executeLargeUpdate() throws SQLException {
    return executeOnce(
        () -> {
          OptionalLong rowCount = tryInsertReturningKeys();
          return rowCount.isPresent() ? rowCount.getAsLong() : super.executeLargeUpdate();
        });
  }

  @Override
  public long[] executeLargeBatch() throws SQLException {
    insertedKeys.clearKeys();
    try {
      return executeEntries(
          IntStream.range(0, batchQueryCount).mapToObj(this::copyBatchEntry).toList(),
          () -> insertedKeys.callAndRecordKey(this::executeBatchEntry));
    } catch (SQLException e) {
      insertedKeys.clearKeys();
      throw e;
    }
  }

  /**
   * Calls {@code execution} with each of {@code entries} as the parameters, and clears the batch.
   * In auto-commit mode each entry commits before it is counted, as in SQLite, so a failure cannot
   * undo an entry that it reports.
   */
  long[] executeEntries(List<@Nullable Object[]> entries, SqlCall<Long> execution)
      throws SQLException {
    LongStream.Builder counts = LongStream.builder();
    try {
      boolean isAutoCommit = connection.getAutoCommit();
      SqlCall<Boolean> loop =
          () -> {
            for (@Nullable Object[] parameters : entries) {
              SqlCall<Long> entry =
                  () -> {
                    batch = parameters.clone();
                    batchPos = 0;
                    return execution.call();
                  };
              counts.add(isAutoCommit ? callInTransaction(entry) : entry.call());
            }
            return true;
          };
      connection.callCancellable(isAutoCommit ? loop : () -> callInTransaction(loop));
      return counts.build().toArray();
    } catch (SQLException e) {
      throw SynclineStatement.createBatchFailure(e, counts.build().toArray());
    } finally {
      clearBatch();
    }
  }

  @Override
  public CoreResultSet getRows() {
    return rs;
  }

  @Override
  public @Nullable Object[] copyParameters() {
    return copyBatchEntry(0);
  }

  @Override
  public void recompileIfClosed() throws SQLException {
    if (pointer.isClosed()) {
      compileSql(sql);
    }
  }

  @Override
  public boolean isResultWaiting() {
    return resultsWaiting;
  }

  @Override
  public <T> T callWithQueryTimeout(SqlCall<T> call) throws SQLException {
    return withConnectionTimeout(call::call);
  }

  @Override
  protected void internalClose() throws SQLException {
    connection.getOpenQueries().removeQuery(this);
    if (!pointer.isClosed() && StatementCache.isCacheable(checkedSql)) {
      rs.close();
      StatementCache.Program program = new StatementCache.Program(pointer, paramCount, compiledSql);
      pointer = new JDBC4PreparedStatement(connection, TRIVIAL_SQL).pointer;
      connection.getStatementCache().returnProgram(sql, program);
    }
    super.internalClose();
  }

  private <T> T executeOnce(SqlCall<T> call) throws SQLException {
    insertedKeys.clearKeys();
    return connection.runStatement(
        this,
        checkedSql,
        insertedKeys,
        () -> {
          if (checkedSql.access() == Access.TRANSACTIONAL_MAINTENANCE) {
            checkOpen();
            getDatabase().prepare(this); // SQLite applies defer_foreign_keys when it compiles it.
          }
          refreshProgram();
          return call.call();
        });
  }

  private long executeBatchEntry() throws SQLException {
    OptionalLong rowCount = columnCount == 0 ? tryInsertReturningKeys() : OptionalLong.empty();
    batchQueryCount = 1;
    return rowCount.isPresent() ? rowCount.getAsLong() : super.executeLargeBatch()[0];
  }

  private @Nullable Object[] copyBatchEntry(int entryIndex) {
    return batch == null
        ? new Object[paramCount]
        : Arrays.copyOfRange(batch, entryIndex * paramCount, (entryIndex + 1) * paramCount);
  }

  /**
   * Calls {@code refresh} if the schema has changed since the statement last ran or was prepared.
   */
  void runIfSchemaChanged(SqlCall<?> refresh) throws SQLException {
    long generation = connection.readSchemaGeneration();
    if (generation != schemaGeneration) {
      refresh.call();
      schemaGeneration = generation;
    }
  }

  private void refreshKeySource() throws SQLException {
    if (keySource != KeySource.NONE) {
      runIfSchemaChanged(() -> keySource = KeySource.selectSource(connection, checkedSql));
      insertedKeys.setSource(keySource);
    }
  }

  /**
   * Runs this insert with a RETURNING clause if its key is no longer the rowid, and returns the row
   * count.
   */
  private OptionalLong tryInsertReturningKeys() throws SQLException {
    refreshKeySource();
    Optional<KeyReturningStatement> replacement =
        keySource == KeySource.RETURNING_CLAUSE && !pointer.isClosed()
            ? GeneratedKeys.prepareInsert(connection, checkedSql, new String[0])
            : Optional.empty();
    if (replacement.isEmpty()) {
      return OptionalLong.empty();
    }
    try (KeyReturningStatement insert = replacement.get()) {
      updateCount = insert.insertRows(copyParameters());
      insert.copyKeys(insertedKeys);
    }
    insertedKeys.setSource(KeySource.NONE);
    exhaustedResults = false;
    return OptionalLong.of(updateCount);
  }
}
