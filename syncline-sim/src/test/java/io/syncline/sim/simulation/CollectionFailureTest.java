package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.sync.security.Role;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A depot whose transaction fails when it advances its horizon. */
@Tag("full")
class CollectionFailureTest extends SimulatedFleetTestBase {
  @Test
  void logsFirstOfConsecutiveFailuresAndResumesCollection() {
    SimulatedSite headquarters = fleet.createHeadquarters(JOB_SCHEMA);
    SimulatedSite depot = fleet.addSite("depot", Role.DEPOT);
    commitSql(headquarters, "INSERT INTO job VALUES ('a', 'new')");
    Metadata metadata = new Metadata(depot.getReplica().getDatabase());

    for (int expectedCount = 1; expectedCount <= 2; expectedCount++) {
      long previousMillis = metadata.getLong("collection_millis");
      commitSql(
          depot,
          """
          CREATE TRIGGER local_fault BEFORE INSERT ON _syncline_meta WHEN new.name = 'collection_millis'
          BEGIN SELECT RAISE(ABORT, 'injected failure'); END""");
      fleet.skipTime(Duration.ofDays(100));
      fleet.getScheduler().runFor(130_000);

      assertThat(fleet.getScheduler().getTrace().getLines())
          .filteredOn(line -> line.contains("cannot collect old row clocks"))
          .hasSize(expectedCount)
          .allMatch(line -> line.contains("injected failure"));
      commitSql(depot, "DROP TRIGGER local_fault");
      assertThat(metadata.getLong("collection_millis")).isGreaterThan(previousMillis);
    }
  }
}
