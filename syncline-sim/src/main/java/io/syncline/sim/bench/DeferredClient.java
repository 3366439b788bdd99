package io.syncline.sim.bench;

import io.syncline.sim.bench.workload.SqlClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.function.LongSupplier;

/** A plain SQLite client whose deferred transactions read, wait 5 ms and then write. */
final class DeferredClient {
  private static final long TRANSACTION_MILLIS = 5;
  private static final int SQLITE_BUSY = 5;

  private final Path file;
  private int commitCount;

  DeferredClient(Path file) {
    this.file = file;
  }

  /**
   * Returns the number of rows in {@code latency_probe} that this client has written, from id 1.
   */
  int getCommitCount() {
    return commitCount;
  }

  /** Returns the percentage of transactions that fail, with {@code pauseMillis} between them. */
  double measureFailurePercent(double seconds, LongSupplier pauseMillis) throws SQLException {
    int attemptCount = 0;
    int failureCount = 0;
    try (SqlClient client = SqlClient.open(file)) {
      for (long startNanos = System.nanoTime();
          Timer.getSecondsSince(startNanos) < seconds;
          attemptCount++) {
        failureCount += tryTransaction(client) ? 0 : 1;
        Timer.sleepMillis(pauseMillis.getAsLong());
      }
    }
    return 100.0 * failureCount / attemptCount;
  }

  private boolean tryTransaction(SqlClient client) throws SQLException {
    client.execute("BEGIN");
    try {
      client.queryLong("SELECT count(*) FROM latency_probe WHERE id = ?", commitCount);
      Timer.sleepMillis(TRANSACTION_MILLIS);
      client.insertProbe(commitCount + 1L);
    } catch (SQLException e) {
      if (e.getErrorCode() != SQLITE_BUSY) {
        throw e;
      }
      client.execute("ROLLBACK");
      return false;
    }
    client.execute("COMMIT");
    commitCount++;
    return true;
  }
}
