package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.storage.Replica;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Site;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions of a large backlog become visible whole, and concurrent commits are kept. */
@Timeout(900)
class LargeMergeTest {
  private static final String SCHEMA =
      """
      CREATE TABLE sample(id INTEGER PRIMARY KEY, level INTEGER);
      CREATE TABLE call(id TEXT PRIMARY KEY NOT NULL, minutes INTEGER);
      CREATE TABLE job(id TEXT PRIMARY KEY NOT NULL)""";
  private static final int TRANSACTION_COUNT = 100;
  private static final long MAX_WAL_BYTES = 1L << 30;

  @TempDir Path directory;
  private ThreadedFleet fleet;
  private Site author;
  private Site laptop;
  private int jobCount;

  @BeforeEach
  void createFleet() {
    fleet = new ThreadedFleet(directory, SCHEMA);
    author = fleet.joinDevice("author");
    laptop = fleet.joinDevice("laptop");
  }

  @AfterEach
  void closeFleet() throws Exception {
    fleet.close();
  }

  @Test
  void hugeTransactionIsVisibleWholeBesideOtherWriters() throws SQLException {
    int rowCount = ScenarioSize.scaleCount(500_000);
    executeSql(
        fleet.openApplication(author),
        ScenarioSize.defineSeries(rowCount) + "INSERT INTO sample SELECT value, 0 FROM series");
    executeSql(fleet.openApplication(laptop), "INSERT INTO job VALUES ('from the laptop')");
    Connection depotApplication = fleet.openApplication(fleet.getDepotSite());

    CompletableFuture<SyncResult> authorRound = fleet.startRound(author);
    CompletableFuture<SyncResult> laptopRound = fleet.startRound(laptop);
    Set<Long> visibleCounts =
        useUntilComplete(fleet.getDepotSite(), depotApplication, "sample", rowCount);

    assertThat(visibleCounts).isSubsetOf(0L, (long) rowCount);
    assertThat(Futures.awaitResult(authorRound).pushedEditCount()).isEqualTo(rowCount);
    assertThat(Futures.awaitResult(laptopRound).pushedEditCount()).isEqualTo(1);
    Futures.awaitResult(fleet.startRound(author));
    assertThat(countRows(fleet.openApplication(author), "job")).isEqualTo(jobCount + 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("full")
  void deviceStaysUsableWhileItCatchesUp(boolean isHeldFirst) throws SQLException {
    int rowsPerTransaction = ScenarioSize.scaleCount(2_000_000) / TRANSACTION_COUNT;
    int rowCount = rowsPerTransaction * TRANSACTION_COUNT;
    try (Replica replica = laptop.openReplica()) {
      replica.getSchema().setPin(isHeldFirst ? 1 : 2);
      fleet.publishMigration("ALTER TABLE call ADD COLUMN remark TEXT");
      Futures.awaitResult(fleet.startRound(author));
      Connection authorApplication = fleet.openApplication(author);
      for (int index = 0; index < TRANSACTION_COUNT; index++) {
        executeSql(
            authorApplication,
            ScenarioSize.defineSeries(rowsPerTransaction)
                + "INSERT INTO call SELECT hex(randomblob(16)), value, 'x' FROM series");
      }
      Futures.awaitResult(fleet.startRound(author));
      if (isHeldFirst) {
        assertThat(Futures.awaitResult(fleet.startRound(laptop)).quarantinedEditCount())
            .isEqualTo(rowCount);
        replica.getSchema().clearPin();
      }
    }
    Connection application = fleet.openApplication(laptop);

    CompletableFuture<SyncResult> round = fleet.startRound(laptop);
    Set<Long> visibleCounts = useUntilComplete(laptop, application, "call", rowCount);

    assertThat(visibleCounts).allMatch(count -> count % rowsPerTransaction == 0);
    assertThat(Futures.awaitResult(round).quarantinedEditCount()).isZero();
    assertThat(countRows(application, "job")).isEqualTo(jobCount);
  }

  /** Commits and reads until {@code table} is complete. Returns the row counts that it read. */
  private Set<Long> useUntilComplete(Site site, Connection application, String table, long rowCount)
      throws SQLException {
    Set<Long> visibleCounts = new HashSet<>();
    while (!visibleCounts.contains(rowCount)) {
      executeSql(application, "INSERT INTO job VALUES ('local " + ++jobCount + "')");
      visibleCounts.add(countRows(application, table));
      assertThat(Path.of(site.getDatabaseFile() + "-wal").toFile().length())
          .as("WAL bytes")
          .isLessThan(MAX_WAL_BYTES);
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
    }
    return visibleCounts;
  }

  private static void executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  private static long countRows(Connection connection, String table) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery("SELECT count(*) FROM " + table)) {
      result.next();
      return result.getLong(1);
    }
  }
}
