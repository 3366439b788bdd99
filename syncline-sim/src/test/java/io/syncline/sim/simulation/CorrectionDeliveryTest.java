package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.client.DeviceNode;
import io.syncline.sync.integrity.Resolution;
import io.syncline.sync.security.Role;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Corrections on their way through depots, comparisons and collected row clocks. */
class CorrectionDeliveryTest extends SimulatedFleetTestBase {
  private SimulatedSite headquarters;
  private SimulatedSite laptop;
  private SimulatedSite absentLaptop;

  @BeforeEach
  void createMigratedFleet() {
    headquarters = fleet.createHeadquarters(JOB_SCHEMA);
    fleet.addSite("depot", Role.DEPOT);
    laptop = addDevice("laptop");
    absentLaptop = addDevice("absent");
    commitSql(laptop, "INSERT INTO job VALUES ('a', 'new'), ('b', 'new')");
    settleFleet();
    fleet.awaitResult(
        fleet.publishMigration(
            headquarters, replica -> "UPDATE job SET state = state || (SELECT count(*) FROM job)"));
    fleet.getScheduler().runFor(10_000);
    syncDevice(laptop);
  }

  @Test
  void correctionLosesToNewSchemaWriteWhoseClockIsCollected() {
    commitSql(headquarters, "UPDATE job SET state = 'migrated' WHERE id = 'b'");
    collectClocks();

    deliverLateEdits();

    assertJobsEverywhere("a=done3", "b=migrated", "c=new3");
  }

  @Test
  void comparisonExcludesRowsOfCorrectionThatSiteLacks() {
    deliverLateEdits();

    fleet.awaitResult(laptop.compareContents(Resolution.AUTOMATIC, headquarters));

    assertThat(queryStrings(laptop, "SELECT count(*) FROM syncline_differences"))
        .containsExactly("0");
    assertJobsEverywhere("a=done3", "b=new3", "c=new3");
  }

  /** The DELETE is dated after the late INSERT, so the next correction has a lower clock. */
  @Test
  void forkedCorrectionsReachSiteThatHasCollectedTheirClocks() {
    SimulatedSite secondLaptop = addDevice("second");
    fleet.awaitResult(
        fleet.publishMigration(
            headquarters, replica -> "DELETE FROM job WHERE state LIKE 'done%'"));
    fleet.getScheduler().runFor(10_000);
    syncDevice(laptop);
    commitSql(laptop, "UPDATE job SET state = 'migrated' WHERE id = 'b'");
    commitSql(secondLaptop, "INSERT INTO job VALUES ('c', 'done')");
    commitSql(absentLaptop, "UPDATE job SET state = 'done'");
    syncDevice(secondLaptop);
    collectClocks();
    assertThat(readJobs(laptop)).containsExactly("a=new2", "b=migrated");

    syncDevice(absentLaptop);
    fleet.waitUntil(
        "headquarters has corrected the edits", () -> readJobs(headquarters).size() == 1);

    assertJobsEverywhere("b=migrated");
  }

  private void collectClocks() {
    for (int week = 0; week < 3; week++) {
      fleet.skipTime(Duration.ofDays(7));
      fleet.getScheduler().runFor(130_000);
      syncDevice(laptop);
      fleet.awaitResult(laptop.callDevice(DeviceNode::awaitComparison));
    }
    assertThat(queryStrings(laptop, "SELECT collected_before_time NOT NULL FROM syncline_status"))
        .containsExactly("1");
  }

  private void deliverLateEdits() {
    commitSql(absentLaptop, "UPDATE job SET state = 'done' WHERE id = 'a'");
    commitSql(absentLaptop, "INSERT INTO job VALUES ('c', 'new')");
    syncDevice(absentLaptop);
    fleet.waitUntil(
        "headquarters has corrected the edits", () -> readJobs(headquarters).contains("c=new3"));
  }

  private void assertJobsEverywhere(String... expectedJobs) {
    settleFleet();
    for (SimulatedSite site : fleet.getSites()) {
      assertThat(readJobs(site)).as(site.getName()).containsExactly(expectedJobs);
      assertThat(queryStrings(site, "SELECT row_key FROM syncline_differences")).isEmpty();
    }
  }
}
