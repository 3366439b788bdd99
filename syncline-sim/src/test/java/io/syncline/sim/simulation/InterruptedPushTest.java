package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.pages.sqlite.Database;
import io.syncline.sim.simulation.fleet.CrashKind;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sim.simulation.runtime.NetworkSettings;
import io.syncline.sync.device.SyncResult;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One large transaction is pushed over a link that keeps failing. */
@Tag("full")
class InterruptedPushTest extends SimulatedFleetTestBase {
  private static final int ROW_COUNT = 20_000;

  /** The random keys are incompressible, and the rest of a row is next to nothing. */
  private static final long BATCH_BYTES = 16L * ROW_COUNT;

  private long sentByteCount;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachAttemptKeepsItsProgress(boolean killsDepot) {
    SimulatedSite depot = fleet.createHeadquarters(JOB_SCHEMA);
    SimulatedSite device = addDevice("device");
    insertRandomKeys(device.getReplica().getDatabase());
    // An interruption repeats at most the send buffer and one fragment (1/32 of the batch), so five
    // repeat less than a quarter of the batch with this buffer.
    fleet.getNetwork().setSettings(new NetworkSettings(5_000, 5_000, 100_000, 4 << 10));
    fleet
        .getNetwork()
        .addObserver(
            (source, destination, frame) ->
                sentByteCount += source.equals("device") ? frame.length : 0);

    for (int attemptIndex = 1; attemptIndex <= 5; attemptIndex++) {
      long limit = attemptIndex * BATCH_BYTES / 6;
      CompletableFuture<SyncResult> round = device.sync();
      fleet.waitUntil("a sixth is sent", () -> sentByteCount >= limit);
      fleet.getScheduler().runFor(50);
      SimulatedSite crashedSite = killsDepot ? depot : device;
      crashedSite.crash(CrashKind.POWER_LOSS);
      fleet.waitUntil("the round ends", () -> round.isDone() && crashedSite.isDown());
      fleet.startSite(crashedSite);
      assertThat(depot.findDepot().orElseThrow().getStats().streamCount()).isZero();
    }
    syncDevice(device);

    long batchBytes =
        Long.parseLong(queryStrings(device, "SELECT body_size FROM _syncline_sealed").get(0));
    assertThat(sentByteCount).isLessThan(batchBytes * 5 / 4);
    settleFleet();
  }

  private static void insertRandomKeys(Database database) {
    SplittableRandom random = new SplittableRandom(1);
    database.runInTransaction(
        () -> {
          for (int rowIndex = 0; rowIndex < ROW_COUNT; rowIndex++) {
            byte[] key = new byte[16];
            random.nextBytes(key);
            database.execute("INSERT INTO job VALUES (?, ?)", key, null);
          }
        });
  }
}
