package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.device.SyncResult;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class InterruptedJoinTest extends SimulatedFleetTestBase {
  @ParameterizedTest
  @ValueSource(ints = {350, 700})
  void joinsOverLinkThatBreaksWithinEveryChunk(int connectionMillis) {
    SimulatedSite headquarters = fleet.createHeadquarters(JOB_SCHEMA);
    saveLargeRowAndBreakLink(headquarters, connectionMillis);

    SimulatedSite laptop = addDevice("laptop");

    assertThat(laptop.getReplica().computeDigest().hash())
        .isEqualTo(headquarters.getReplica().computeDigest().hash());
  }

  @Test
  void restoresLostDatabaseOverLinkThatBreaksWithinEveryChunk() {
    SimulatedSite headquarters = fleet.createHeadquarters(JOB_SCHEMA);
    SimulatedSite device = addDevice("laptop");
    fleet.stopSite(device);
    DatabaseFiles.deleteDatabase(device.getDirectory().resolve(SimulatedSite.DATABASE_FILE_NAME));
    saveLargeRowAndBreakLink(headquarters, 700);
    fleet.startSite(device);

    CompletableFuture<SyncResult> round = device.sync();
    fleet.waitUntil(
        "the round has restored data.db or ended", () -> round.isDone() || device.hasDatabase());

    assertThat(queryStrings(device, "SELECT length(state) FROM job")).containsExactly("3200000");
  }

  private void saveLargeRowAndBreakLink(SimulatedSite headquarters, int connectionMillis) {
    byte[] content = new byte[3_200_000];
    new Random(1).nextBytes(content);
    headquarters
        .getReplica()
        .getDatabase()
        .execute("INSERT INTO job VALUES ('a', ?)", (Object) content);
    fleet.getNetwork().limitBandwidth("laptop", 1_000_000);
    AtomicLong byteCount = new AtomicLong();
    fleet
        .getNetwork()
        .addObserver(
            (sourceHost, destinationHost, frame) -> {
              if (destinationHost.equals("laptop") && byteCount.getAndAdd(frame.length) == 0) {
                fleet
                    .getScheduler()
                    .scheduleAfterMillis(
                        connectionMillis,
                        () -> {
                          fleet.getNetwork().resetConnections("laptop");
                          byteCount.set(0);
                        });
              }
            });
  }
}
