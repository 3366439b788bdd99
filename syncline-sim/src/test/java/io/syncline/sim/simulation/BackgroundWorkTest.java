package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.storage.report.ViolationReview;
import io.syncline.sync.site.SiteWarnings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When a running node checks its own rows for violations. */
class BackgroundWorkTest extends SimulatedFleetTestBase {
  private SimulatedSite depot;
  private SimulatedSite laptop;

  @BeforeEach
  void createDuplicate() {
    depot =
        fleet.createHeadquarters(
            "CREATE TABLE invoice(id INTEGER PRIMARY KEY, number INTEGER UNIQUE); CREATE TABLE note(id INTEGER PRIMARY KEY)");
    laptop = addDevice("laptop");
    commitSql(laptop, "INSERT INTO invoice VALUES (1, 100)");
    commitSql(depot, "INSERT INTO invoice VALUES (2, 100)");
    fleet.awaitResult(laptop.watch());
  }

  @Test
  void watcherAndDepotClearAResolvedViolation() {
    fleet.getScheduler().runFor(65_000);
    createReview(depot).updateWarning();
    assertThat(createReview(laptop).findWarning()).isPresent();
    assertThat(createReview(depot).findWarning()).isPresent();

    commitSql(depot, "UPDATE invoice SET number = 101 WHERE id = 2");
    fleet.getScheduler().runFor(65_000);

    assertThat(createReview(laptop).findWarning()).isEmpty();
    assertThat(createReview(depot).findWarning()).isEmpty();
  }

  @Test
  void checkYieldsToABacklog() {
    fleet.getScheduler().runFor(53_000);
    depot
        .getReplica()
        .getDatabase()
        .executeScript(
            ScenarioSize.defineSeries(20_000) + "INSERT INTO note SELECT value FROM series");

    fleet.getScheduler().runFor(9_000);
    assertThat(queryStrings(laptop, "SELECT count(*) FROM note")).containsExactly("20000");
    assertThat(createReview(laptop).findWarning()).isEmpty();

    fleet.getScheduler().runFor(15_000);
    assertThat(createReview(laptop).findWarning()).isPresent();
  }

  private static ViolationReview createReview(SimulatedSite site) {
    return SiteWarnings.createViolationReview(site.getReplica());
  }
}
