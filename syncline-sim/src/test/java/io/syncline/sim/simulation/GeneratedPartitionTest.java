package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sim.simulation.fleet.CrashKind;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sim.simulation.fleet.SiteListener;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.security.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Checks the invariants of partitions while subscriptions change, rounds are interrupted, processes
 * crash and depots lag.
 */
final class GeneratedPartitionTest extends PartitionedFleetTestBase {
  private static final String WATCHER_NAME = "watcher";

  @Override
  SyncSettings createSettings() {
    // Small ranges and parts deliver one stream of a group long before another.
    return super.createSettings().toBuilder()
        .setMaxRangeBytes(512)
        .setFirstPartEditCount(2)
        .build();
  }

  @ParameterizedTest
  @ValueSource(longs = 1)
  void holdsInvariants(long seed) {
    runHistory(seed, 40);
  }

  @Tag("full")
  @ParameterizedTest
  @ValueSource(longs = {3, 4})
  void holdsInvariantsInLongHistories(long seed) {
    runHistory(seed, 150);
  }

  private void runHistory(long seed, int stepCount) {
    RandomGenerator random = new SplittableRandom(seed);
    PartitionModel model = new PartitionModel(random);
    createHeadquarters("");
    fleet.addSite("depot", Role.DEPOT);
    for (int index = 0; index < 8; index++) {
      model.commitTransaction(fleet.getHeadquarters(), /* writesAllRegions= */ false);
    }
    List<SimulatedSite> devices =
        List.of(
            addSubscribedDevice("laptop1", NORTH),
            addSubscribedDevice("laptop2", SOUTH, EAST),
            addSubscribedDevice(WATCHER_NAME, NORTH, SOUTH));
    // Each laptop is never given one region, so that the search for its values stays meaningful.
    List<List<String>> possibleRegions =
        List.of(List.of(NORTH, SOUTH), List.of(SOUTH, EAST), REGIONS);
    fleet.awaitResult(fleet.getSite(WATCHER_NAME).watch());
    List<AssertionError> violations = new ArrayList<>();
    fleet.setListener(
        new SiteListener() {
          @Override
          public void onReplicaCommit(SimulatedSite site) {
            try {
              model.checkSafety(site);
            } catch (AssertionError e) {
              violations.add(e);
            }
          }
        });
    for (int stepIndex = 0; stepIndex < stepCount && violations.isEmpty(); stepIndex++) {
      int deviceIndex = random.nextInt(devices.size());
      SimulatedSite device = devices.get(deviceIndex);
      SimulatedSite depot = fleet.getDepots().get(random.nextInt(2));
      int choice = random.nextInt(100);
      if (stepIndex == stepCount / 2) {
        fleet.getNetwork().unblockAllLinks();
        publishMigration(
            """
            ALTER TABLE job ADD COLUMN c INTEGER;
            UPDATE job SET c = (SELECT length(a) FROM note WHERE note.id = job.id AND note.region = job.region);
            CREATE TABLE archive(region TEXT NOT NULL, id INTEGER NOT NULL, PRIMARY KEY(region, id));
            INSERT INTO archive SELECT region, id FROM marker;""");
      } else if (choice < 50) {
        model.commitTransaction(choice < 12 ? depot : device, /* writesAllRegions= */ false);
      } else if (choice < 82) {
        runRound(device, depot, random);
      } else if (choice < 92) {
        List<String> regions = possibleRegions.get(deviceIndex);
        subscribeDevice(
            device,
            random
                .ints(random.nextInt(regions.equals(REGIONS) ? 0 : 1, 4), 0, regions.size())
                .mapToObj(regions::get)
                .toArray(String[]::new));
        if (deviceIndex < 2 && random.nextBoolean()) {
          pushGroupWithoutPredecessor(devices.get(1 - deviceIndex), depot, model);
        }
        model.commitTransaction(device, /* writesAllRegions= */ false);
        writeDuringRound(device, depot, model);
      } else if (choice < 95) {
        fleet.getNetwork().blockLink("depot", SimulatedFleet.HEADQUARTERS_NAME);
      } else {
        fleet.getNetwork().unblockAllLinks();
        depot.crash(CrashKind.POWER_LOSS);
        restartSite(depot);
      }
      fleet.getScheduler().runFor(random.nextInt(10, 1_000));
    }
    assertThat(violations).isEmpty();
    fleet.getNetwork().unblockAllLinks();
    settleFleet();
    assertThat(violations).isEmpty();
    fleet.getSites().forEach(model::checkConvergence);
  }

  /** Any round can fail, and one in two is interrupted. */
  private void runRound(SimulatedSite device, SimulatedSite depot, RandomGenerator random) {
    int choice = random.nextInt(4);
    device.armCrash(
        random.nextBoolean() ? CrashKind.KILL : CrashKind.POWER_LOSS,
        choice == 0 ? random.nextInt(1, 20) : 0);
    CompletableFuture<SyncResult> round = device.sync(depot);
    if (choice == 1) {
      fleet.getScheduler().runFor(random.nextInt(300));
      fleet.getNetwork().resetConnections(device.getName());
    }
    fleet.waitUntil("the round ends", round::isDone);
    device.armCrash(CrashKind.KILL, 0);
    if (!device.isRunning()) {
      restartSite(device);
    }
  }

  /** Makes {@code depot} hold a group whose predecessor only the other depot has. */
  private void pushGroupWithoutPredecessor(
      SimulatedSite author, SimulatedSite depot, PartitionModel model) {
    SimulatedSite otherDepot = fleet.getDepots().get(1 - fleet.getDepots().indexOf(depot));
    fleet.getNetwork().blockLink(otherDepot.getName(), depot.getName());
    for (SimulatedSite target : List.of(otherDepot, depot)) {
      model.commitTransaction(author, /* writesAllRegions= */ true);
      fleet.waitUntil("the round ends", author.sync(target)::isDone);
      author.getDatabase().execute("DELETE FROM _syncline_sealed WHERE receipt_offset > 0");
    }
  }

  /** Leaves edits that neither the round's push nor the depot's snapshot has. */
  private void writeDuringRound(SimulatedSite device, SimulatedSite depot, PartitionModel model) {
    CompletableFuture<SyncResult> round = device.sync(depot);
    Path download = device.findSite().orElseThrow().getSnapshotDownloadFile();
    fleet.waitUntil("the download starts", () -> round.isDone() || Files.exists(download));
    model.commitTransaction(device, /* writesAllRegions= */ true);
    fleet.waitUntil("the round ends", round::isDone);
  }

  private void restartSite(SimulatedSite site) {
    fleet.stopSite(site);
    fleet.startSite(site);
    if (site.getName().equals(WATCHER_NAME)) {
      fleet.awaitResult(site.watch());
    }
  }
}
