package io.syncline.jdbc;

import io.syncline.core.SynclineException;
import io.syncline.core.schema.Catalog;
import io.syncline.core.sql.SqlText;
import io.syncline.core.time.Clock;
import io.syncline.jdbc.CheckedSql.Access;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.LockWaitLimit;
import io.syncline.pages.sqlite.SqlClock;
import io.syncline.storage.sqlite.PartitionStore;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.sqlite.SQLiteErrorCode;
import org.sqlite.SQLiteException;
import org.sqlite.core.CoreStatement;
import org.sqlite.jdbc4.JDBC4Connection;
import org.sqlite.jdbc4.JDBC4PreparedStatement;
import org.sqlite.jdbc4.JDBC4Statement;

/**
 * A sqlite-jdbc connection with Syncline's transaction handling and statement checks. It is a
 * subclass and not a wrapper, so binding parameters and reading rows cost nothing extra, and no
 * accessor leads to an unchecked connection.
 */
final class SynclineConnection extends JDBC4Connection {
  private static final CheckedSql SAVEPOINT = new CheckedSql("SAVEPOINT", Access.SAVEPOINT);

  /** Unlike other pragmas, it reads its value at each execution. */
  private static final String SCHEMA_COOKIE_SQL = "PRAGMA main.schema_version";

  private final SharedSite site;
  private final TransactionControl transactions;
  private final StatementGuard guard;
  private final OpenQueries openQueries = new OpenQueries();
  private final UpsertRewriter upsertRewriter = new UpsertRewriter(this);
  private final StatementCache statementCache = new StatementCache();

  /** False while the superclass's constructor applies its pragmas. */
  private final boolean isInitialized;

  private final AtomicBoolean isCloseStarted = new AtomicBoolean();

  /** SQLite forgets an interrupt that arrives while the driver waits for the write lock. */
  private volatile boolean isCancelled;

  private boolean isCallRunning;

  /** Counts this connection's DDL statements and the changes of {@link #schemaCookie}. */
  private long schemaGeneration;

  private String schemaCookie = "";
  private @Nullable SynclineMetaData metaData;

  /** The driver's own queries by their SQL. */
  private final Map<String, JDBC4PreparedStatement> internalQueries = new HashMap<>();

  private SynclineConnection(
      SharedSite site, SharedDatabase database, ConnectionOptions options, int schemaVersion)
      throws SQLException {
    super(
        ConnectionOptions.URL_PREFIX + options.directory(),
        options.formatUri(site.getDatabaseFile()),
        options.createSqliteProperties());
    this.site = site;
    transactions = new TransactionControl(this, site, database, openQueries, schemaVersion);
    guard = new StatementGuard(this, transactions::recordOtherDatabase);
    isInitialized = true;
    getDatabase()._exec(Database.ENABLE_FULL_FSYNC_SQL);
    if (database.getLockMonitor().canDetectLoss()) {
      // ConnectionLocks permits spilling to the WAL once it keeps the write lock.
      getDatabase()._exec("PRAGMA main.cache_spill = " + Integer.MAX_VALUE);
    }
    if (database.isPartitioned()) {
      getDatabase()._exec(PartitionStore.CREATE_REFUSAL_TRIGGER);
    }
    SqlClock.installClock(this, site.getClock());
  }

  static Connection open(ConnectionOptions options, Clock clock) throws SQLException {
    return open(options, clock, options.schemaVersion().orElse(0));
  }

  /** {@code schemaVersion} is the application's, or 0. Only {@code options} can pin the site. */
  static Connection open(ConnectionOptions options, Clock clock, int schemaVersion)
      throws SQLException {
    SharedSite site = null;
    try {
      site = SharedSite.acquire(options.directory(), clock);
      IntConsumer pinner = site::pinSchema;
      LockWaitLimit.runWithLimit(
          options::busyTimeoutMillis, () -> options.schemaVersion().ifPresent(pinner));
      if (options.schemaVersion().isPresent()) {
        site.requireSchema(options.schemaVersion().getAsInt(), options.isSyncEnabled());
      }
      if (options.isSyncEnabled()) {
        site.getSync().startWatching();
      }
      Connection connection =
          new SynclineConnection(site, site.getDatabase(), options, schemaVersion);
      site = null;
      return connection;
    } catch (SynclineException e) {
      throw new SQLException(e.getMessage(), e);
    } finally {
      if (site != null) {
        site.release();
      }
    }
  }

  /** Runs {@code call}, which executes {@code statement} and ends its previous result. */
  <T, S extends CoreStatement & OpenQueries.Query> T runStatement(
      S statement, CheckedSql sql, SqlCall<T> call) throws SQLException {
    return runStatement(statement, sql, null, call);
  }

  /** Also records the inserted row in {@code keys}. */
  synchronized <T, S extends CoreStatement & OpenQueries.Query> T runStatement(
      S statement, CheckedSql sql, @Nullable InsertedKeys keys, SqlCall<T> call)
      throws SQLException {
    openQueries.endResult(statement);
    SqlCall<T> trackedCall =
        () -> {
          T result =
              sql.access() == Access.READ
                  ? transactions.getLease().callQuery(statement, call)
                  : upsertRewriter.callWithCurrentTargets(statement, sql, call);
          if (statement.getRows() instanceof SynclineResultSet rows) {
            rows.setLocks(sql.access() == Access.READ ? transactions.getLocks() : null);
          }
          if (sql.access() == Access.READ) {
            transactions.getLease().recordQuery(sql.text(), statement);
          }
          if (sql.access() == Access.READ || sql.access() == Access.NONE) {
            openQueries.addQuery(statement);
          } else {
            openQueries.finishWrite(statement);
          }
          return result;
        };
    SqlCall<T> checkedCall =
        () -> {
          checkNotCancelled();
          if (sql.definition() != null) {
            guard.checkDefinition(sql.definition());
            schemaGeneration++;
          }
          return keys == null ? trackedCall.call() : keys.callAndRecordKey(trackedCall);
        };
    return callCancellable(
        () -> statement.callWithQueryTimeout(() -> runStatement(sql, checkedCall)));
  }

  /** Runs {@code call}. After a cancellation, none of its remaining statements starts. */
  synchronized <T> T callCancellable(SqlCall<T> call) throws SQLException {
    if (isCallRunning) {
      return call.call();
    }
    isCancelled = false;
    isCallRunning = true;
    try {
      return call.call();
    } finally {
      isCallRunning = false;
      isCancelled = false;
    }
  }

  void checkNotCancelled() throws SQLException {
    if (isCallRunning && isCancelled) {
      throw new SQLiteException("the statement was cancelled", SQLiteErrorCode.SQLITE_INTERRUPT);
    }
  }

  Catalog readCatalog() throws SQLException {
    try {
      return site.getCatalog();
    } catch (SynclineException e) {
      throw new SQLException(e.getMessage(), e);
    }
  }

  /**
   * Runs a query about the keys of {@code target}. A deferred transaction that has read cannot wait
   * for the write lock, so it asks the site's connection about a table of the main database.
   */
  List<String> queryDefinition(InsertTarget target, String sql, String... parameters)
      throws SQLException {
    String mainSql = "SELECT name FROM sqlite_schema WHERE type = ? AND name = ? COLLATE NOCASE";
    try {
      boolean canUseSite =
          transactions.isDeferredWithoutDefinition()
              && (target.schemaName().isEmpty()
                  ? queryTexts(
                          "SELECT name FROM sqlite_temp_schema WHERE type IN ('table', 'view') AND name = ? COLLATE NOCASE",
                          target.tableName())
                      .isEmpty()
                  : SqlText.isSameName(target.schemaName(), "main"));

      if (canUseSite && !site.queryTexts(mainSql, "table", target.tableName()).isEmpty()) {
        return site.queryTexts(sql, parameters);
      } else if (canUseSite && !site.queryTexts(mainSql, "view", target.tableName()).isEmpty()) {
        return List
            .of(); // A view has no key, and can call functions that only this connection has.
      }
      return queryTexts(sql, parameters);
    } catch (SynclineException e) {
      throw new SQLException(e.getMessage(), e);
    }
  }

  /** sqlite-jdbc applies a query timeout again, which would remove the driver's busy handler. */
  @Override
  public void setBusyTimeout(int timeoutMillis) throws SQLException {
    if (!isInitialized || !transactions.hasBusyHandler()) {
      super.setBusyTimeout(timeoutMillis);
    }
  }

  void cancelStatement() throws SQLException {
    isCancelled = true;
    getDatabase().interrupt();
  }

  OpenQueries getOpenQueries() {
    return openQueries;
  }

  private synchronized <T> T runStatement(CheckedSql sql, SqlCall<T> statement)
      throws SQLException {
    checkOpen();
    return transactions.runStatement(sql, statement);
  }

  UpsertRewriter getUpsertRewriter() {
    return upsertRewriter;
  }

  StatementCache getStatementCache() {
    return statementCache;
  }

  StatementGuard getGuard() {
    return guard;
  }

  /** Returns the last result of {@link #readSchemaGeneration} or a later one, and takes no lock. */
  synchronized long getKnownSchemaGeneration() {
    return schemaGeneration;
  }

  /** Returns a number that changes with the schema. Call it inside the transaction of a write. */
  synchronized long readSchemaGeneration() throws SQLException {
    // A read would keep a deferred transaction from waiting for the write lock.
    String cookie =
        transactions.isDeferredWithoutDefinition()
            ? querySite(SCHEMA_COOKIE_SQL)
            : queryTexts(SCHEMA_COOKIE_SQL).get(0);
    if (!cookie.equals(schemaCookie)) {
      schemaCookie = cookie;
      schemaGeneration++;
    }
    return schemaGeneration;
  }

  /**
   * SQLite compiles against its cached schema. It checks that cache after a missing table or
   * column, but not after a conflict target that does not match. Unlike a query, this leaves no
   * snapshot in a deferred transaction.
   */
  void discardStaleSchema() throws SQLException {
    try {
      new JDBC4PreparedStatement(this, "SELECT 1 FROM main._syncline_absent_table").close();
    } catch (SQLException e) {
      if (e.getErrorCode() != SQLiteErrorCode.SQLITE_ERROR.code) {
        throw e;
      }
    }
  }

  private String querySite(String sql) throws SQLException {
    try {
      return site.queryTexts(sql).get(0);
    } catch (SynclineException e) {
      throw new SQLException(e.getMessage(), e);
    }
  }

  synchronized long readLastInsertRowid() throws SQLException {
    try (ResultSet row = prepareInternalQuery("SELECT last_insert_rowid()").executeQuery()) {
      row.next();
      return row.getLong(1);
    }
  }

  /** Runs one of the driver's own queries, without beginning a transaction. */
  synchronized List<String> queryTexts(String sql, String... parameters) throws SQLException {
    PreparedStatement statement = prepareInternalQuery(sql);
    for (int index = 0; index < parameters.length; index++) {
      statement.setString(index + 1, parameters[index]);
    }
    List<String> texts = new ArrayList<>();
    try (ResultSet rows = statement.executeQuery()) {
      while (rows.next()) {
        texts.add(rows.getString(1));
      }
    }
    return texts;
  }

  /** sqlite-jdbc closes a statement after some errors, and a pragma runs when it is compiled. */
  private PreparedStatement prepareInternalQuery(String sql) throws SQLException {
    JDBC4PreparedStatement query = internalQueries.get(sql);
    if (query != null && sql.startsWith("PRAGMA") && !sql.equals(SCHEMA_COOKIE_SQL)) {
      query.close();
    }
    if (query == null || query.pointer.isClosed()) {
      query = new JDBC4PreparedStatement(this, sql);
      internalQueries.put(sql, query);
    }
    return query;
  }

  @Override
  public Statement createStatement(int type, int concurrency, int holdability) throws SQLException {
    checkOpen();
    checkCursor(type, concurrency, holdability);
    return isInitialized ? new SynclineStatement(this) : new JDBC4Statement(this);
  }

  @Override
  public PreparedStatement prepareStatement(String sql, int type, int concurrency, int holdability)
      throws SQLException {
    checkOpen();
    checkCursor(type, concurrency, holdability);
    CheckedSql statement = guard.checkSingleStatement(sql);
    KeySource source = KeySource.selectSource(this, statement);
    return source == KeySource.RETURNING_CLAUSE
        ? prepareStatement(sql, new String[0])
        : new SynclinePreparedStatement(this, statement, source);
  }

  @Override
  public PreparedStatement prepareStatement(String sql, int autoGeneratedKeys) throws SQLException {
    return autoGeneratedKeys == Statement.RETURN_GENERATED_KEYS
        ? prepareStatement(sql, new String[0])
        : prepareStatement(sql);
  }

  @Override
  public PreparedStatement prepareStatement(String sql, int[] columnIndexes) throws SQLException {
    return prepareStatement(sql, GeneratedKeys.findColumnNames(this, sql, columnIndexes));
  }

  @Override
  public PreparedStatement prepareStatement(String sql, String[] columnNames) throws SQLException {
    checkOpen();
    CheckedSql statement = guard.checkSingleStatement(sql);
    Optional<KeyReturningStatement> insert =
        GeneratedKeys.prepareInsert(this, statement, columnNames);
    return insert.isPresent()
        ? insert.get()
        : new SynclinePreparedStatement(this, statement, KeySource.selectSource(this, statement));
  }

  @Override
  public DatabaseMetaData getMetaData() throws SQLException {
    checkOpen();
    if (metaData == null) {
      metaData = new SynclineMetaData(this);
    }
    return metaData;
  }

  @Override
  public boolean getAutoCommit() throws SQLException {
    checkOpen();
    return !isInitialized || transactions.isAutoCommit();
  }

  @Override
  public synchronized void setAutoCommit(boolean isEnabled) throws SQLException {
    checkOpen();
    transactions.setAutoCommit(isEnabled);
  }

  @Override
  public synchronized void commit() throws SQLException {
    checkManualCommit();
    transactions.commitTransaction();
  }

  @Override
  public synchronized void rollback() throws SQLException {
    checkManualCommit();
    transactions.rollbackTransaction();
  }

  @Override
  public Savepoint setSavepoint() throws SQLException {
    checkManualCommit();
    return runStatement(SAVEPOINT, super::setSavepoint);
  }

  @Override
  public Savepoint setSavepoint(String name) throws SQLException {
    checkManualCommit();
    return runStatement(SAVEPOINT, () -> super.setSavepoint(name));
  }

  @Override
  public boolean isReadOnly() {
    return transactions.isReadOnly();
  }

  @Override
  public void setReadOnly(boolean isReadOnly) {
    transactions.setReadOnly(isReadOnly);
  }

  @Override
  public int getTransactionIsolation() {
    return transactions.isSerializable() ? TRANSACTION_SERIALIZABLE : TRANSACTION_READ_COMMITTED;
  }

  @Override
  public void setTransactionIsolation(int level) throws SQLException {
    super.setTransactionIsolation(level);
    transactions.setSerializable(level > TRANSACTION_READ_COMMITTED);
  }

  @Override
  public void close() throws SQLException {
    if (!isCloseStarted.getAndSet(true)) {
      try {
        openQueries.closeBuffer();
        transactions.closeWalGuard();
        super.close();
      } finally {
        transactions.getLocks().releaseWriteLock();
        site.release();
      }
    }
  }

  private void checkManualCommit() throws SQLException {
    if (getAutoCommit()) {
      throw new SQLException(
          "the connection is in auto-commit mode; call setAutoCommit(false) first");
    }
  }
}
