package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sim.simulation.fleet.Frames;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.storage.log.Interval;
import io.syncline.storage.log.PackedEntries;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.protocol.wire.Message.BodyCase;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a connected device receives and writes, and what its depot stores. */
class WorkingDayTest extends SimulatedFleetTestBase {
  private static final String INSERT_PHOTO_SQL =
      "INSERT INTO job VALUES (hex(randomblob(8)), randomblob(100000))";

  private SimulatedSite depot;
  private SimulatedSite laptop;
  private int commitCount;
  private long receivedByteCount;

  @Override
  SyncSettings createSettings() {
    return SyncSettings.DEFAULT.toBuilder().setMaxRangeBytes(4 << 10).build();
  }

  @BeforeEach
  void createSites() {
    depot = fleet.createHeadquarters(JOB_SCHEMA);
    laptop = addDevice("laptop");
    fleet
        .getNetwork()
        .addObserver(
            (source, destination, frame) ->
                receivedByteCount += destination.equals("laptop") ? frame.length : 0);
  }

  @Test
  void aDevicePullsFromTheMiddleOfAPackedRecord() {
    commitJobs(depot, 10, 100, laptop);
    syncDevice(laptop);
    commitJobs(depot, 150, 100, laptop);

    try (StreamLog log = depot.findSite().orElseThrow().openLog()) {
      Interval stream = new VersionVector().listMissing(log.getHeads()).get(0);
      assertThat(log.getReader().listRecords(stream, 0).get(0).entries())
          .isInstanceOf(PackedEntries.class)
          .hasSizeGreaterThan(20);
    }
    settleFleet();
  }

  @Test
  void aBurstOfCommitsIsSealedInFewTransactions() {
    startWatching();
    commitJobs(laptop, 300, 10, depot);
    fleet.getScheduler().runFor(1_000);

    assertThat(readJobs(depot)).hasSize(commitCount);
    long burstSequence = laptop.getReplica().getSealedBatches().getChainHead().sequence();
    assertThat(burstSequence).isBetween(2L, 8L);
    commitJobs(laptop, 10, 700, depot);
    assertThat(laptop.getReplica().getSealedBatches().getChainHead().sequence())
        .isEqualTo(burstSequence + 10);

    // Consecutive stalls of up to 400 ms can alone exceed the interval.
    fleet.getScheduler().disableStalls();
    fleet.getScheduler().runFor(700);
    assertThat(readJobs(depot)).hasSize(commitCount);
    assertThat(commitJobs(laptop, 10, 700, depot)).isEqualTo(10);
  }

  @Test
  void aStopStoresTheDeferredReceipts() {
    fleet.getScheduler().disableStalls(); // A stall can put two commits into one batch.

    startWatching();
    AtomicInteger receiptCount = new AtomicInteger();
    fleet
        .getNetwork()
        .addObserver(
            (source, destination, frame) -> {
              if (Frames.getKind(frame) == BodyCase.RECEIPT) {
                receiptCount.incrementAndGet();
              }
            });
    commitJobs(laptop, 5, 200, depot);
    fleet.waitUntil("the fifth receipt has arrived", () -> receiptCount.get() == 5);
    assertThat(readJobs(depot)).hasSize(commitCount);
    assertThat(laptop.getReplica().getStatus().pendingEditCount()).isEqualTo(4);

    fleet.stopSite(laptop);
    fleet.startSite(laptop);

    assertThat(syncDevice(laptop).pushedEditCount()).isZero();
  }

  @Test
  void aDeviceDoesNotDownloadItsOwnBatches() {
    commitSql(laptop, INSERT_PHOTO_SQL);
    syncDevice(laptop);
    startWatching();
    commitSql(laptop, INSERT_PHOTO_SQL);
    settleFleet();

    assertThat(receivedByteCount).isLessThan(30_000);
    assertThat(laptop.getReplica().getAppliedVector())
        .isEqualTo(depot.getReplica().getAppliedVector());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestoredDeviceDownloadsTheOwnBatchThatItLacks(boolean reusesSequence) {
    fleet.stopSite(laptop);
    laptop.writeImage(directory.resolve("image"));
    fleet.startSite(laptop);
    commitSql(laptop, INSERT_PHOTO_SQL);
    syncDevice(laptop);
    fleet.stopSite(laptop);
    laptop.restoreImage(directory.resolve("image"));
    fleet.startSite(laptop);
    if (reusesSequence) {
      commitSql(laptop, INSERT_PHOTO_SQL);
      laptop.getReplica().sealEdits();
    }

    syncDevice(laptop);

    assertThat(queryStrings(laptop, "SELECT id FROM job")).hasSize(reusesSequence ? 2 : 1);
    settleFleet();
  }

  private void startWatching() {
    fleet.awaitResult(laptop.watch());
    fleet.getScheduler().runFor(5_000);
  }

  /** Returns the number of commits after which {@code observer} had more rows than before. */
  private int commitJobs(
      SimulatedSite writer, int count, long intervalMillis, SimulatedSite observer) {
    Set<Integer> rowCounts = new HashSet<>(Set.of(readJobs(observer).size()));
    for (int index = 0; index < count; index++) {
      writer
          .getReplica()
          .getDatabase()
          .execute("INSERT INTO job VALUES (?, 'new')", "j" + commitCount++);
      fleet.getScheduler().runFor(intervalMillis);
      rowCounts.add(readJobs(observer).size());
    }
    return rowCounts.size() - 1;
  }
}
