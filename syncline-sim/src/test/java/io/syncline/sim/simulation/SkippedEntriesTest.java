package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.security.Role;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A site whose applied vector covers an entry that release 0.2.0 did not merge. */
class SkippedEntriesTest extends SimulatedFleetTestBase {
  @ParameterizedTest
  @EnumSource(names = {"DEVICE", "DEPOT"})
  void regainsTheEntryAfterTheUpgrade(Role role) {
    SimulatedSite headquarters = fleet.createHeadquarters(JOB_SCHEMA);
    commitSql(headquarters, "INSERT INTO job VALUES ('a', 'new')");
    SimulatedSite site = fleet.addSite("site", role);
    settleFleet();
    site.getReplica()
        .getDatabase()
        .execute("UPDATE _syncline_vector SET end_offset = end_offset + 1");
    commitSql(headquarters, "INSERT INTO job VALUES ('b', 'skipped')");
    commitSql(headquarters, "INSERT INTO job VALUES ('c', 'held')");
    if (!site.isDepot()) {
      syncDevice(site);
    }
    assertThat(queryStrings(site, "SELECT reason FROM syncline_quarantine"))
        .containsExactly("predecessor");

    fleet.stopSite(site);
    site.getReplica()
        .getDatabase()
        .execute("UPDATE _syncline_meta SET value = 2 WHERE name = 'format_version'");
    site.closeReplica();
    fleet.startSite(site);

    settleFleet();
    assertThat(readJobs(site)).containsExactly("a=new", "b=skipped", "c=held");
  }
}
