package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A depot's WAL files while devices pull slowly and one stalls with its connection open. */
@Tag("full")
class SlowReaderTest extends SimulatedFleetTestBase {
  private static final int ROW_COUNT = ScenarioSize.scaleCount(20_000);
  private static final int REWRITE_COUNT = Math.max(20, ScenarioSize.scaleCount(100));
  private static final int BODY_BYTES = 1_000;
  private static final long MAX_WAL_BYTES = 256L << 20;

  @Test
  void slowAndStalledDevicesHoldNoReadSnapshot() throws IOException {
    SimulatedSite depot =
        fleet.createHeadquarters("CREATE TABLE scan(id INTEGER PRIMARY KEY, image BLOB)");
    SimulatedSite author = addDevice("author");
    List<SimulatedSite> readers =
        List.of(addDevice("slow1"), addDevice("slow2"), addDevice("stalled"));
    commitSql(
        author,
        ScenarioSize.defineSeries(ROW_COUNT)
            + Text.format("INSERT INTO scan SELECT value, randomblob(%d) FROM series", BODY_BYTES));
    syncDevice(author);
    readers.forEach(
        reader ->
            fleet.getNetwork().limitBandwidth(reader.getName(), ROW_COUNT * BODY_BYTES / 100));
    readers.forEach(reader -> fleet.awaitResult(reader.watch()));

    long maxWalBytes = 0;
    for (int rewriteIndex = 0; rewriteIndex < REWRITE_COUNT; rewriteIndex++) {
      readers.get(2).getHost().resume();
      fleet.getScheduler().runFor(500);
      readers.get(2).getHost().pause();
      commitSql(author, Text.format("UPDATE scan SET image = randomblob(%d)", BODY_BYTES));
      syncDevice(author);
      fleet.getScheduler().runFor(2_000);
      maxWalBytes = Math.max(maxWalBytes, measureWalBytes(depot));
      if (rewriteIndex % 10 == 9) {
        assertThat(depot.findDepot().orElseThrow().getStats().deviceConnectionCount())
            .isGreaterThanOrEqualTo(2);
        assertWalsCanBeTruncated(depot);
      }
    }

    System.out.printf(Locale.ROOT, "slow readers: at most %d WAL bytes%n", maxWalBytes);
    assertThat(maxWalBytes).isLessThan(MAX_WAL_BYTES);
    assertThat(queryStrings(depot, "SELECT hex(image) FROM scan WHERE id = 1"))
        .isEqualTo(queryStrings(author, "SELECT hex(image) FROM scan WHERE id = 1"));
  }

  /**
   * A truncating checkpoint succeeds only if no connection holds a read snapshot. The nodes stand
   * still meanwhile, so retrying outlasts only the depot's background checkpoint.
   */
  private static void assertWalsCanBeTruncated(SimulatedSite depot) throws IOException {
    for (String name : List.of("data.db", "log.db")) {
      try (Database database = Database.open(depot.getDirectory().resolve(name), Clock.SYSTEM)) {
        long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(50);
        while (database.queryLong("PRAGMA wal_checkpoint(TRUNCATE)") != 0) {
          assertThat(System.nanoTime() - deadlineNanos).as(name + " stays busy").isNegative();
          LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }
      }
    }
    assertThat(measureWalBytes(depot)).isZero();
  }

  private static long measureWalBytes(SimulatedSite depot) throws IOException {
    return Files.size(depot.getDirectory().resolve("data.db-wal"))
        + Files.size(depot.getDirectory().resolve("log.db-wal"));
  }
}
