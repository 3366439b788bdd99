package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sim.simulation.runtime.WorkerPool;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A depot serves snapshots even if each task of its replica waits for longer than a heartbeat. */
class BusyDepotTest extends SimulatedFleetTestBase {
  @ParameterizedTest
  @ValueSource(longs = {10, 1_500, 3_000})
  void joinLoadsDepotsUnsentEdit(long taskDelayMillis) {
    SimulatedSite headquarters = fleet.createHeadquarters(JOB_SCHEMA);
    try (WorkerPool pool =
        new WorkerPool(
            fleet.getScheduler(),
            1,
            (host, workerName) ->
                host.equals(headquarters.getHost()) && workerName.equals("replica")
                    ? taskDelayMillis
                    : 1)) {
      fleet.stopSite(headquarters);
      fleet.getScheduler().setWorkerPool(pool);
      fleet.startSite(headquarters);
      fleet.getScheduler().runFor(60_000);
      headquarters.getReplica().getDatabase().execute("INSERT INTO job VALUES ('a', 'new')");

      SimulatedSite laptop = addDevice("laptop");

      assertThat(readJobs(laptop)).containsExactly("a=new");
      fleet.close();
    }
  }
}
