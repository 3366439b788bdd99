package io.syncline.jdbc;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.LockWaitLimit;
import io.syncline.storage.Replica;
import io.syncline.storage.capture.DisplacedRowRecord;
import io.syncline.storage.capture.OutboxSql;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.util.List;

/**
 * The {@code schemaVersion} of one connection. A site stores one application version, which decides
 * the columns that a REPLACE keeps, and applications of several versions can share a site. So a
 * connection commits edits only while the stored version is its own, and the schema admits it.
 */
final class ApplicationVersion {
  private static final String SELECT_VERSION_SQL =
      Text.format(
          "SELECT value FROM main._syncline_meta WHERE name = '%s'",
          DisplacedRowRecord.APPLICATION_VERSION_NAME);
  private static final String SELECT_SEQUENCE_SQL = "SELECT " + OutboxSql.LAST_SEQUENCE;
  private static final String SELECT_SITE_VERSION_SQL =
      "SELECT version FROM main._syncline_migration WHERE is_applied ORDER BY 1 DESC LIMIT 1";

  private final SynclineConnection connection;
  private final SharedSite site;
  private final WalRestartControl restarts;
  private final int version;

  /** The last schema version that is known to admit {@link #version}. */
  private int compatibleVersion;

  /** {@code version} is 0 if the application names none. */
  ApplicationVersion(
      SynclineConnection connection, SharedSite site, WalRestartControl restarts, int version) {
    this.connection = connection;
    this.site = site;
    this.restarts = restarts;
    this.version = version;
  }

  boolean isSet() {
    return version > 0;
  }

  /** Like {@link WalRestartControl#beginWriteTransaction}, under this connection's version. */
  void beginWriteTransaction(boolean locksAttached) throws SQLException {
    while (true) {
      restarts.beginWriteTransaction(locksAttached);
      boolean isCurrent = false;
      try {
        isCurrent = !isReplaced();
      } finally {
        if (!isCurrent) {
          connection.getDatabase()._exec("ROLLBACK");
        }
      }
      if (isCurrent) {
        return;
      }
      storeVersion();
    }
  }

  /** Call before a transaction begins without the write lock. */
  void prepareDeferredTransaction() throws SQLException {
    if (isSet() && isOtherVersion(callSite(() -> site.queryTexts(SELECT_VERSION_SQL)))) {
      storeVersion();
    }
  }

  /** Call before such a transaction commits. Rolls it back if it edited under another version. */
  void checkDeferredCommit() throws SQLException {
    if (isReplaced() && hasUncommittedEdits()) {
      connection.getDatabase()._exec("ROLLBACK");
      throw new SQLTransactionRollbackException(
          Text.format(
              "an application without schemaVersion=%d used the site between the start of this"
                  + " deferred transaction and its first write; roll it back and run it again, or"
                  + " use BEGIN IMMEDIATE",
              version),
          WriteLockLease.SERIALIZATION_FAILURE_STATE);
    }
  }

  /** Call before each commit. Fails if the transaction has edited a schema that excludes it. */
  void checkCommit() throws SQLException {
    if (!isSet()) {
      return;
    }
    int siteVersion = Integer.parseInt(connection.queryTexts(SELECT_SITE_VERSION_SQL).get(0));
    if (siteVersion > compatibleVersion) {
      compatibleVersion = findCompatibleVersion();
    }
    if (siteVersion > compatibleVersion && hasUncommittedEdits()) {
      throw new SQLException(
          Text.format(
              "the site has migrated to version %d, which does not admit this connection's"
                  + " schemaVersion=%d; the transaction cannot commit, so save it with the new"
                  + " application",
              siteVersion, version));
    }
  }

  private int findCompatibleVersion() throws SQLException {
    return callSite(
        () ->
            site.getDatabase()
                .queryReplica(replica -> replica.getSchema().findCompatibleVersion(version)));
  }

  private boolean hasUncommittedEdits() throws SQLException {
    return Long.parseLong(connection.queryTexts(SELECT_SEQUENCE_SQL).get(0))
        > Long.parseLong(callSite(() -> site.queryTexts(SELECT_SEQUENCE_SQL)).get(0));
  }

  private boolean isReplaced() throws SQLException {
    return isSet() && isOtherVersion(connection.queryTexts(SELECT_VERSION_SQL));
  }

  /** Ignores a site without a pin, and one on which {@link #checkCommit} refuses edits. */
  private boolean isOtherVersion(List<String> storedVersions) throws SQLException {
    int storedVersion = storedVersions.isEmpty() ? 0 : Integer.parseInt(storedVersions.get(0));
    return storedVersion != 0
        && storedVersion != version
        && callSite(
            () ->
                site.getDatabase()
                    .queryReplica(
                        replica ->
                            replica.getSchema().findCompatibleVersion(version)
                                >= replica.getSchema().getVersion()));
  }

  private void storeVersion() throws SQLException {
    connection.getOpenQueries().detachQueries(); // The following commit makes their snapshot stale.
    int timeoutMillis = connection.getBusyTimeout();
    try (Replica replica = Replica.open(site.getDatabaseFile(), site.getClock())) {
      LockWaitLimit.runWithLimit(
          () -> timeoutMillis, () -> replica.getSchema().switchApplication(version));
    } catch (SynclineException e) {
      throw new SQLException(e.getMessage(), e);
    }
  }

  private static <T> T callSite(SqlCall<T> call) throws SQLException {
    try {
      return call.call();
    } catch (SynclineException e) {
      throw new SQLException(e.getMessage(), e);
    }
  }
}
