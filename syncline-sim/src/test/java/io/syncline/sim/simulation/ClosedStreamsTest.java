package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.syncline.core.time.Clock;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.security.Role;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * The cost of rounds, commits and merge steps does not depend on the number of closed streams.
 * Every simulated site runs on the test's thread, so its allocated bytes count their work without
 * timing it.
 */
class ClosedStreamsTest extends SimulatedFleetTestBase {
  private static final int ADDED_STREAM_COUNT = 20_000;
  private static final int EDIT_COUNT = 20;

  private SimulatedSite laptop;
  private SimulatedSite watcher;
  private int streamCount;

  @Test
  void allocatesNothingPerClosedStream() {
    fleet.createHeadquarters(JOB_SCHEMA);
    fleet.addSite("depot", Role.DEPOT);
    laptop = addDevice("laptop");
    watcher = addDevice("watcher");
    addClosedStreams(100);
    long baselineByteCount = measureAllocatedBytes();

    addClosedStreams(ADDED_STREAM_COUNT);

    // A single pass over the streams for each edit would allocate a 40-byte map entry and its key.
    assertThat((measureAllocatedBytes() - baselineByteCount) / EDIT_COUNT / ADDED_STREAM_COUNT)
        .isLessThan(48);
    settleFleet();
  }

  /** Gives every site further truncated streams of headquarters. */
  private void addClosedStreams(int count) {
    VersionVector closed = new VersionVector();
    for (int index = 0; index < count; index++) {
      closed.setOffset((1L << 45) + streamCount++, 1);
    }
    fleet.getSites().forEach(fleet::stopSite);
    for (SimulatedSite site : fleet.getSites()) {
      site.getReplica().mergeBatches(List.of(), closed);
      try (StreamLog log = StreamLog.open(site.getDirectory().resolve("log.db"), Clock.SYSTEM)) {
        log.callInTransaction(
            () -> {
              closed.listHeads().forEach(log::restartStream);
              return true;
            });
      }
      fleet.startSite(site);
    }
    var unused = watcher.watch();
    syncEdits(5);
  }

  private long measureAllocatedBytes() {
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long startByteCount = threads.getCurrentThreadAllocatedBytes();
    syncEdits(EDIT_COUNT);
    return threads.getCurrentThreadAllocatedBytes() - startByteCount;
  }

  private void syncEdits(int editCount) {
    for (int index = 0; index < editCount; index++) {
      commitSql(laptop, "INSERT INTO job VALUES (hex(randomblob(8)), 'new')");
      syncDevice(laptop);
      fleet.getScheduler().runFor(1_000);
    }
    fleet.waitUntil("the watcher has every edit", () -> readJobs(watcher).equals(readJobs(laptop)));
  }
}
