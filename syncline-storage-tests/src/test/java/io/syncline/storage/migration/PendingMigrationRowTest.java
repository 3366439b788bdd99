package io.syncline.storage.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.storage.Replica;
import io.syncline.storage.collection.Collector;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A pinned reader has received a migration that inserts a row. */
class PendingMigrationRowTest {
  private MigrationFleet fleet;
  private Replica reader;

  @BeforeEach
  void publishInsert(@TempDir Path directory) {
    fleet = new MigrationFleet(directory);
    fleet.migrate("CREATE TABLE account(id INTEGER PRIMARY KEY, balance INT)");
    fleet.migrate("INSERT INTO account VALUES (1, 100)");
    reader = fleet.replicas.get(2);
    reader.getSchema().setPin(2);
    fleet.migrate("INSERT INTO account VALUES (2, 0)");
  }

  @AfterEach
  void closeFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @EnumSource(WriterMode.class)
  void holdsTransferOfUpdaterThatHasCollectedClocks(WriterMode mode) {
    reader.setWriterMode(mode);
    Replica updater = fleet.laptop;
    new Collector(updater.getDatabase(), updater.getSchema(), updater.getOutbox(), fleet)
        .advanceIfDue(fleet.getEpochMillis(), 0, true);
    while (updater.compactRowClocks()) {}

    fleet.editRows(updater, "UPDATE account SET balance = balance + iif(id = 1, -10, 10)");
    fleet.syncAll();
    assertBalances("100");

    reader.getSchema().clearPin();
    reader.applyPendingMigrations();
    assertBalances("90", "10");
  }

  @Test
  void appliesUpdateAlthoughResidualBlockIsDamaged() {
    assertThat(reader.getDatabase().execute("UPDATE _syncline_staged_edit SET content = x'00'"))
        .isPositive();

    fleet.editRows(fleet.laptop, "UPDATE account SET balance = 5 WHERE id = 1");
    fleet.syncAll();

    assertBalances("5");
  }

  private void assertBalances(String... expectedBalances) {
    reader.replayBatches();
    assertThat(TestSite.queryRows(reader.getDatabase(), "SELECT balance FROM account ORDER BY id"))
        .containsExactly(expectedBalances);
  }
}
