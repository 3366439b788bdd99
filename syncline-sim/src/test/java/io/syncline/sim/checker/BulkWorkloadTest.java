package io.syncline.sim.checker;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sim.checker.Event.BulkRows;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the bulk statements on plain SQLite, and compares the rows with the verifier's model. */
class BulkWorkloadTest {
  private static final int DEVICE_COUNT = 6;
  private static final int LAST_SEQUENCE = 90;
  private static final BulkWorkload WORKLOAD = new BulkWorkload(1000);
  private static final CheckPlan PLAN =
      new CheckPlan(
          1, List.of("a:1", "b:1", "c:1"), DEVICE_COUNT, 1, 1, 1, WORKLOAD, false, null, 0);

  private SiteClient client;

  @BeforeEach
  void commitTransactions(@TempDir Path directory) throws SQLException {
    client = new SiteClient(directory, false, PLAN);
    client.executeAll(Workload.INITIAL_SCHEMA);
    for (int sequence = 1; sequence <= LAST_SEQUENCE; sequence++) {
      for (int author = 0; author < DEVICE_COUNT; author++) {
        client.executeAll(WORKLOAD.formatStatements(author, sequence, 1));
      }
    }
  }

  @AfterEach
  void closeClient() throws SQLException {
    client.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, BulkWorkload.SAMPLE_STRIDE})
  void modelMatchesStatements(int stride) throws SQLException {
    assertThat(readRows(stride)).hasSize(4).isEqualTo(computeExpectedRows(stride));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DELETE FROM bulk WHERE id = 1",
        "UPDATE bulk SET payload = '' WHERE id = 1",
        "UPDATE bulk SET sequence = 41 WHERE id = 1",
        "UPDATE bulk SET id = 3 WHERE id = 1"
      })
  void detectsOneWrongRow(String alteration) throws SQLException {
    client.executeSql(alteration);

    assertThat(readRows(1)).isNotEqualTo(computeExpectedRows(1));
  }

  private Map<Integer, BulkRows> readRows(int stride) throws SQLException {
    return client.readState(new Timeline(PLAN), stride).bulkRows();
  }

  private static Map<Integer, BulkRows> computeExpectedRows(int stride) {
    return WORKLOAD.computeExpectedRows(Collections.nCopies(DEVICE_COUNT, LAST_SEQUENCE), stride);
  }
}
