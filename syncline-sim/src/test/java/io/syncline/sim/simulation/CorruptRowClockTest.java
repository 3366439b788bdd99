package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.pages.sqlite.Database;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.security.Role;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** No site ever shows an edit that has lost to a write whose row clock is corrupt there. */
@Tag("full")
class CorruptRowClockTest extends SimulatedFleetTestBase {
  private static final String AUDIT_SQL =
      """
      CREATE TABLE local_audit(state TEXT);
      CREATE TRIGGER local_audit_update AFTER UPDATE ON job BEGIN INSERT INTO local_audit VALUES (NEW.state); END;
      CREATE TRIGGER local_audit_insert AFTER INSERT ON job BEGIN INSERT INTO local_audit VALUES (NEW.state); END""";

  static IntStream listSeeds() {
    return IntStream.range(0, 18);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void neverShowsLosingEdit(int seed) {
    Random random = new Random(seed * 7919L);
    SimulatedSite headquarters = fleet.createHeadquarters(JOB_SCHEMA);
    SimulatedSite depot = fleet.addSite("depot", Role.DEPOT);
    SimulatedSite laptop = addDevice("laptop");
    SimulatedSite tablet = addDevice("tablet");
    // The larger table has several blocks and runs of row clocks.
    int rowCount = seed / 3 % 2 == 0 ? 20 : 6_000;
    commitSql(
        headquarters,
        "WITH n(i) AS (VALUES (1) UNION ALL SELECT i + 1 FROM n LIMIT "
            + rowCount
            + ") INSERT INTO job SELECT i, 'new' FROM n");
    settleFleet();
    commitSql(
        tablet,
        random.nextBoolean()
            ? "UPDATE job SET state = 'stale'"
            : "REPLACE INTO job SELECT id, 'stale' FROM job");
    fleet.getScheduler().runFor(1_000);
    commitSql(
        headquarters,
        "UPDATE job SET state = 'latest'; DELETE FROM job WHERE id % 7 = " + random.nextInt(7));
    fleet.getScheduler().runFor(10_000);
    fleet.awaitResult(laptop.sync());
    if (seed >= 9) { // The logs no longer have the writes.
      fleet.skipTime(Duration.ofDays(45));
      fleet.getScheduler().runFor(70_000);
    }
    SimulatedSite damaged = List.of(headquarters, depot, laptop).get(seed % 3);
    Database database = damaged.getReplica().getDatabase();
    database.executeScript(AUDIT_SQL);
    for (long blockId :
        database.queryList("SELECT block_id FROM _syncline_clock_block", row -> row.getLong(0))) {
      if (rowCount == 20 || random.nextInt(3) == 0) {
        database.execute(
            "UPDATE _syncline_clock_block SET block = zeroblob(length(block)) WHERE block_id = ?",
            blockId);
      }
    }

    fleet.awaitResult(tablet.sync());
    fleet.skipTime(Duration.ofHours(2));
    fleet.getScheduler().runFor(140_000);
    fleet.awaitResult(laptop.sync().handle((result, failure) -> true));
    fleet.getScheduler().runFor(70_000);
    settleFleet();

    assertThat(
            damaged
                .getReplica()
                .getDatabase()
                .queryLong("SELECT count(*) FROM local_audit WHERE state = 'stale'"))
        .isZero();
    assertThat(readJobs(damaged))
        .isEqualTo(readJobs(tablet))
        .isNotEmpty()
        .allMatch(job -> job.endsWith("=latest"));
  }
}
