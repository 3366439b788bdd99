package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sim.simulation.fleet.CrashKind;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sim.simulation.runtime.NetworkSettings;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.protocol.SyncSettings;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A pull of one large transaction that is cut after each tenth of its bytes. */
class InterruptedPullTest extends SimulatedFleetTestBase {
  private static final int ROW_COUNT = ScenarioSize.scaleCount(500_000);
  private static final int PART_COUNT = 10;

  private long receivedByteCount;

  @Override
  SyncSettings createSettings() {
    return super.createSettings().toBuilder().setMaxRangeBytes(ROW_COUNT / 20).build();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachAttemptKeepsItsProgress(boolean killsDevice) {
    SimulatedSite depot =
        fleet.createHeadquarters("CREATE TABLE sample(id INTEGER PRIMARY KEY, level INTEGER)");
    SimulatedSite reference = addDevice("reference");
    SimulatedSite laptop = addDevice("laptop");
    commitSql(
        depot,
        ScenarioSize.defineSeries(ROW_COUNT)
            + "INSERT INTO sample SELECT value, value * value * 7919 % 1000000007 FROM series");
    long transferByteCount = syncDevice(reference).receivedByteCount();
    fleet
        .getNetwork()
        .setSettings(new NetworkSettings(5_000, 5_000, transferByteCount / 10, 16 << 10));
    fleet
        .getNetwork()
        .addObserver(
            (source, destination, frame) ->
                receivedByteCount += destination.equals("laptop") ? frame.length : 0);

    for (int partNumber = 1; partNumber < PART_COUNT; partNumber++) {
      long cutByteCount = transferByteCount * partNumber / PART_COUNT;
      CompletableFuture<SyncResult> attempt = laptop.sync();
      fleet.waitUntil("the next tenth has arrived", () -> receivedByteCount >= cutByteCount);
      assertThat(attempt).isNotDone();
      interruptPull(laptop, attempt, killsDevice);
      if (partNumber == PART_COUNT / 2) {
        commitSql(depot, "UPDATE sample SET level = -1 WHERE id IN (1, " + ROW_COUNT + ")");
      }
    }
    syncDevice(laptop);

    System.out.printf(
        Locale.ROOT,
        "interrupted pull: %d bytes, uninterrupted: %d%n",
        receivedByteCount,
        transferByteCount);
    assertThat(receivedByteCount).isLessThan(transferByteCount * 5 / 4);
    assertThat(queryStrings(laptop, "SELECT count(*) || '/' || sum(level = -1) FROM sample"))
        .containsExactly(ROW_COUNT + "/2");
    settleFleet();
  }

  private void interruptPull(
      SimulatedSite laptop, CompletableFuture<?> attempt, boolean killsDevice) {
    if (killsDevice) {
      laptop.crash(CrashKind.KILL);
      fleet.stopSite(laptop);
      fleet.startSite(laptop);
    } else {
      fleet.getNetwork().blockLink(SimulatedFleet.HEADQUARTERS_NAME, "laptop");
      fleet.waitUntil("the attempt fails", attempt::isDone);
      fleet.getNetwork().unblockAllLinks();
    }
  }
}
