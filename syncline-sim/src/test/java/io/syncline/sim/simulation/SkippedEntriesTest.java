package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.security.Role;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A site whose applied vector covers an entry that release 0.2.0 did not merge. */
@Tag("full")
class SkippedEntriesTest extends SimulatedFleetTestBase {
  @ParameterizedTest
  @CsvSource({"DEVICE, true", "DEPOT, true", "DEVICE, false", "DEPOT, false"})
  void regainsTheEntryAfterTheUpgrade(Role role, boolean isHeldAtUpgrade) {
    SimulatedSite headquarters = fleet.createHeadquarters(JOB_SCHEMA);
    commitSql(headquarters, "INSERT INTO job VALUES ('a', 'new')");
    SimulatedSite site = fleet.addSite("site", role);
    settleFleet();
    site.getReplica()
        .getDatabase()
        .execute("UPDATE _syncline_vector SET end_offset = end_offset + 1");
    commitSql(headquarters, "INSERT INTO job VALUES ('b', 'skipped')");
    if (isHeldAtUpgrade) {
      commitSql(headquarters, "INSERT INTO job VALUES ('c', 'held')");
    }
    if (!site.isDepot()) {
      syncDevice(site);
    }
    assertThat(queryStrings(site, "SELECT reason FROM syncline_quarantine"))
        .isEqualTo(isHeldAtUpgrade ? List.of("predecessor") : List.of());

    fleet.stopSite(site);
    site.getReplica()
        .getDatabase()
        .execute("UPDATE _syncline_meta SET value = 2 WHERE name = 'format_version'");
    site.closeReplica();
    fleet.startSite(site);
    if (!isHeldAtUpgrade) {
      if (!site.isDepot()) {
        syncDevice(site);
      }
      fleet.getScheduler().runFor(10_000);
      commitSql(headquarters, "INSERT INTO job VALUES ('c', 'held')");
    }

    settleFleet();
    assertThat(readJobs(site)).containsExactly("a=new", "b=skipped", "c=held");
  }
}
