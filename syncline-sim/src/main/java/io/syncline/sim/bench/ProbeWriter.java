package io.syncline.sim.bench;

import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.sim.bench.workload.SqlClient;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.sqlite.SQLiteErrorCode;

/**
 * An application that commits one row to {@code latency_probe} ten times a second by default. A
 * commit's latency counts from when it was due, so a stall is charged to every commit that it
 * delays.
 */
public final class ProbeWriter {
  private static final Duration DEFAULT_INTERVAL = Duration.ofMillis(100);

  private final AtomicBoolean isStopped = new AtomicBoolean();
  private final FutureTask<List<Double>> task;
  private final AtomicLong failureCount = new AtomicLong();
  private volatile long stopNanos;

  /** Takes ownership of {@code client}, and writes the ids from {@code firstId}. */
  ProbeWriter(SqlClient client, long firstId, LongConsumer onCommit) {
    this(client, firstId, DEFAULT_INTERVAL, onCommit);
  }

  public ProbeWriter(SqlClient client, long firstId, Duration interval, LongConsumer onCommit) {
    task = new FutureTask<>(() -> commitUntilStopped(client, firstId, interval, onCommit));
    Thread thread = new Thread(task, "probe-writer");
    thread.setDaemon(true);
    thread.start();
  }

  static ProbeWriter startThroughDriver(Path siteDirectory) throws SQLException {
    return new ProbeWriter(SqlClient.openThroughDriver(siteDirectory), 1, id -> {});
  }

  static ProbeWriter startOnPlainConnection(Path file) throws SQLException {
    return new ProbeWriter(SqlClient.open(file, "synchronous=FULL"), 1, id -> {});
  }

  /** Throws unless the file has every row that a writer from id 1 has committed. */
  static void checkRowCount(Path file, int expectedRowCount) {
    try (Database database = Database.open(file, Clock.SYSTEM)) {
      long rowCount =
          database.queryLong(
              "SELECT count(*) FROM latency_probe WHERE id BETWEEN 1 AND ?", expectedRowCount);
      if (rowCount != expectedRowCount) {
        throw new SynclineException(
            Text.format(
                "latency_probe in %s: expectedRowCount=%d, actualRowCount=%d",
                file, expectedRowCount, rowCount));
      }
    }
  }

  /** Makes the commits that are already due, and returns every commit's latency in seconds. */
  public List<Double> stop() throws Exception {
    stopNanos = System.nanoTime();
    isStopped.set(true);
    return task.get();
  }

  /** Returns how often a commit has reached the busy timeout and was repeated. */
  public long getFailureCount() {
    return failureCount.get();
  }

  private static boolean tryInsert(SqlClient client, long id) throws SQLException {
    try {
      client.insertProbe(id);
      return true;
    } catch (SQLException e) {
      if (e.getErrorCode() != SQLiteErrorCode.SQLITE_BUSY.code) {
        throw e;
      }
      return false;
    }
  }

  private List<Double> commitUntilStopped(
      SqlClient client, long firstId, Duration interval, LongConsumer onCommit)
      throws SQLException {
    List<Double> latencies = new ArrayList<>();
    try (client) {
      for (long dueNanos = System.nanoTime();
          !isStopped.get() || dueNanos - stopNanos < 0;
          dueNanos += interval.toNanos()) {
        Timer.sleepUntil(dueNanos);
        long id = firstId + latencies.size();
        while (!tryInsert(client, id)) {
          failureCount.incrementAndGet();
        }
        latencies.add(Timer.getSecondsSince(dueNanos));
        onCommit.accept(id);
      }
    }
    return latencies;
  }
}
