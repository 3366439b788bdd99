package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.StreamLog;
import io.syncline.sync.site.SiteLayout;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A device reads and decodes its backlog beside a migration that rewrites a large table. */
@Tag("full")
class PreloadedBacklogTest extends SimulatedFleetTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void mergesExactlyTheApplicableBatches(boolean isPinned) {
    SimulatedSite depot =
        fleet.createHeadquarters(
            "CREATE TABLE part(id INTEGER PRIMARY KEY, price INTEGER, photo BLOB)");
    SimulatedSite laptop = addDevice("laptop");
    commitSql(
        depot,
        ScenarioSize.defineSeries(8_000)
            + "INSERT INTO part SELECT value, 1, zeroblob(3000) FROM series");
    syncDevice(laptop, depot);
    if (isPinned) {
      laptop.getReplica().getSchema().setPin(2);
    }
    commitSql(depot, "UPDATE part SET price = 2 WHERE id <= 5000");
    publishMigration("UPDATE part SET price = price * 100");
    commitSql(depot, "UPDATE part SET price = 7 WHERE id > 7000");
    publishMigration("CREATE TABLE note(id INTEGER PRIMARY KEY)");
    commitSql(
        depot, ScenarioSize.defineSeries(5_000) + "INSERT INTO note SELECT value FROM series");
    fleet.stopSite(laptop);
    copyLog(depot, laptop);
    fleet.startSite(laptop);

    syncDevice(laptop, depot);

    assertThat(queryStrings(laptop, "SELECT price || '=' || count(*) FROM part GROUP BY price"))
        .containsExactly("7=1000", "100=2000", "200=5000");
    assertThat(laptop.getReplica().getStatus().quarantinedEditCount())
        .isEqualTo(isPinned ? 5_000 : 0);
  }

  /** In the simulator, the migration would otherwise end before the download begins. */
  private static void copyLog(SimulatedSite depot, SimulatedSite laptop) {
    try (StreamLog source = openLog(depot);
        StreamLog target = openLog(laptop)) {
      for (Interval missing : target.getHeads().listMissing(source.getHeads())) {
        source.getReader().listRecords(missing, Long.MAX_VALUE).forEach(target::appendRange);
      }
    }
  }

  private static StreamLog openLog(SimulatedSite site) {
    return StreamLog.open(new SiteLayout(site.getDirectory()).getLogFile(), site.getHost());
  }

  private void publishMigration(String sql) {
    fleet.awaitResult(fleet.publishMigration(fleet.getHeadquarters(), replica -> sql));
    fleet.getScheduler().runFor(10_000);
  }
}
