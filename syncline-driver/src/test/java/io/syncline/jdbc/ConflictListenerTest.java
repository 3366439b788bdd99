package io.syncline.jdbc;

import static io.syncline.jdbc.TestFleet.executeSql;
import static io.syncline.jdbc.TestFleet.queryColumn;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.storage.inspect.Violation;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("full")
class ConflictListenerTest extends FleetTestBase {
  @Test
  void reportsConflictThatTheApplicationCanQuery() throws Exception {
    BlockingQueue<Long> conflictCounts = new LinkedBlockingQueue<>();
    try (Syncline technician = Syncline.open(fleet.joinDevice("technician"));
        Syncline dispatcher = Syncline.open(fleet.joinDevice("dispatcher"));
        Connection technicianConnection = technician.openConnection();
        Connection dispatcherConnection = dispatcher.openConnection()) {
      technician.addListener(
          new SiteListener() {
            @Override
            public void onConflicts(long conflictCount) {
              conflictCounts.add(conflictCount);
            }
          });
      for (Connection connection : List.of(technicianConnection, dispatcherConnection)) {
        executeSql(connection, INSERT);
        executeSql(connection, "UPDATE work_order SET id = 7");
        executeSql(connection, "INSERT INTO work_order(title) VALUES ('valve')");
      }
      dispatcher.syncOnce().get();
      technician.syncOnce().get();

      assertThat(queryColumn(technicianConnection, "SELECT kind FROM syncline_conflicts"))
          .containsOnly("duplicate_key")
          .hasSize(conflictCounts.take().intValue());
      assertThat(technician.listViolations(10))
          .extracting(Violation::kind)
          .containsExactly(Violation.Kind.UNIQUE, Violation.Kind.UNIQUE);
    }
  }
}
