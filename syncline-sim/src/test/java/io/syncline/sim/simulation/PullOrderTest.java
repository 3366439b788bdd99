package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sim.simulation.fleet.SiteListener;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.security.Role;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The order and the parts in which a device gets a backlog of batches with 100 edits each. */
class PullOrderTest extends SimulatedFleetTestBase {
  private static final int BATCH_EDIT_COUNT = 100;
  private static final int FIRST_PART_BATCH_COUNT = 3;
  private static final int PAUSE_MILLIS = 30_000;

  private SimulatedSite remoteDepot;
  private SimulatedSite homeDepot;
  private SimulatedSite laptop;

  @Override
  SyncSettings createSettings() {
    return super.createSettings().toBuilder()
        .setFirstPartEditCount(FIRST_PART_BATCH_COUNT * BATCH_EDIT_COUNT)
        .setMaxRangeBytes(200)
        .build();
  }

  @BeforeEach
  void addSites() {
    remoteDepot = fleet.createHeadquarters(JOB_SCHEMA);
    homeDepot = fleet.addSite("home", Role.DEPOT);
    laptop = addDevice("laptop");
    fleet.getScheduler().runFor(5_000);
  }

  @Test
  void mergesAnOlderBacklogAloneAndBeforeTheRegionsNewerEdits() {
    commitBatches(remoteDepot, "old", FIRST_PART_BATCH_COUNT);
    commitBatches(homeDepot, "region", 2);

    assertThat(syncAndListVisibleStates())
        .containsExactly(
            List.of("old=300"), List.of("old=300", "region=100"), List.of("old=300", "region=200"));
  }

  @Test
  void givesTheRegionHalfOfThePullAfterItsOldestEntry() {
    commitBatches(homeDepot, "region", 1);
    commitBatches(remoteDepot, "remote", 5);
    commitBatches(homeDepot, "region", 2);

    assertThat(syncAndListVisibleStates()).first().isEqualTo(List.of("region=200", "remote=100"));
  }

  @Test
  @Tag("full")
  void delaysTheRegionByAtMostTheFirstPartAndBoundsTheReadAhead() {
    commitBatches(remoteDepot, "old", 40);
    commitBatches(homeDepot, "region", 2);

    List<List<String>> states = syncAndListVisibleStates();

    assertThat(states.get(0)).containsExactly("old=300");
    assertThat(states.get(1)).containsExactly("old=400", "region=100");
    assertThat(states.get(2)).contains("region=200").doesNotContain("old=4000");
    assertThat(states).last().isEqualTo(List.of("old=4000", "region=200"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 4, 9, 14})
  void mergesEverythingBeforeThePauseAloneAndAtOnce(int batchCount) {
    for (int index = 0; index < batchCount; index++) {
      commitBatches(index % 3 == 0 ? homeDepot : remoteDepot, "old", 1);
      fleet.getScheduler().runFor(index % 2 == 0 ? 0 : PAUSE_MILLIS);
    }
    fleet.getScheduler().runFor(PAUSE_MILLIS);
    commitBatches(homeDepot, "rush", 3);
    commitBatches(remoteDepot, "rush", 3);

    List<List<String>> states = syncAndListVisibleStates();

    String backlogState = "old=" + batchCount * BATCH_EDIT_COUNT;
    assertThat(states).first().isEqualTo(List.of(backlogState));
    assertThat(states).last().isEqualTo(List.of(backlogState, "rush=600"));
  }

  @Test
  void mergesTheWholeBacklogOfAnIdleLogAtOnce() {
    commitBatches(remoteDepot, "old", 8);
    fleet.getScheduler().runFor(PAUSE_MILLIS);

    assertThat(syncAndListVisibleStates()).containsExactly(List.of("old=800"));
  }

  @Test
  void limitsAFirstPartThatExtendsToAPause() {
    commitBatches(remoteDepot, "old", 17);
    fleet.getScheduler().runFor(PAUSE_MILLIS);

    List<List<String>> states = syncAndListVisibleStates();

    assertThat(states).first().isEqualTo(List.of("old=1500"));
    assertThat(states).last().isEqualTo(List.of("old=1700"));
  }

  @Test
  void ignoresAPauseAfterFewEdits() {
    commitRows(remoteDepot, "early", 1);
    fleet.getScheduler().runFor(PAUSE_MILLIS);
    commitBatches(remoteDepot, "old", 2);

    assertThat(syncAndListVisibleStates()).containsExactly(List.of("early=1", "old=200"));
  }

  @Test
  void continuesAfterAPartThatCompletesNoBatch() {
    commitRows(remoteDepot, "large", 50 * BATCH_EDIT_COUNT);

    assertThat(syncAndListVisibleStates()).containsExactly(List.of("large=5000"));
  }

  @Test
  void watchingDeviceAsksForFurtherParts() {
    fleet.awaitResult(laptop.watch());

    commitBatches(remoteDepot, "live", 20);

    assertThat(countJobsByState()).containsExactly("live=2000");
  }

  private void commitBatches(SimulatedSite depot, String state, int batchCount) {
    for (int index = 0; index < batchCount; index++) {
      commitRows(depot, state, BATCH_EDIT_COUNT);
    }
  }

  private void commitRows(SimulatedSite depot, String state, int rowCount) {
    commitSql(
        depot,
        ScenarioSize.defineSeries(rowCount)
            + Text.format(
                "INSERT INTO job SELECT '%d-' || (value * value * 7919), '%s' FROM series",
                depot.getHost().getEpochMillis(), state));
  }

  /** Returns the row counts after each transaction of the laptop that changed them. */
  private List<List<String>> syncAndListVisibleStates() {
    Set<List<String>> states = new LinkedHashSet<>();
    fleet.setListener(
        new SiteListener() {
          @Override
          public void onReplicaCommit(SimulatedSite site) {
            states.add(countJobsByState());
          }
        });
    syncDevice(laptop, homeDepot);
    fleet.setListener(SiteListener.NONE);
    states.remove(List.<String>of());
    return new ArrayList<>(states);
  }

  private List<String> countJobsByState() {
    return queryStrings(laptop, "SELECT state || '=' || count(*) FROM job GROUP BY state");
  }
}
