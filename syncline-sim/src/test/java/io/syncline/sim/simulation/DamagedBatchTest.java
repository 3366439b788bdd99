package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import java.util.Arrays;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sealed or held batch is damaged on the disk of a device. */
class DamagedBatchTest extends SimulatedFleetTestBase {
  private SimulatedSite headquarters;
  private SimulatedSite device;

  @BeforeEach
  void storeSealedAndHeldBatch() {
    headquarters = fleet.createHeadquarters(JOB_SCHEMA);
    device = addDevice("device");
    device.getReplica().getSchema().setPin(1);
    fleet.awaitResult(fleet.publishMigration(headquarters, replica -> "ALTER TABLE job ADD note"));
    fleet.getScheduler().runFor(5_000);
    commitSql(headquarters, "INSERT INTO job VALUES ('held', 'original', 1)");
    syncDevice(device);
    commitSql(device, "INSERT INTO job VALUES ('sealed', 'original')");
    device.getReplica().sealEdits();
    commitSql(device, "INSERT INTO job VALUES ('unsealed', 'original')");
  }

  @ParameterizedTest
  @CsvSource({"_syncline_body, bytes", "_syncline_sealed, header", "_syncline_held, header"})
  void correctsAFlippedBit(String table, String column) {
    damageValues(table, column, bytes -> bytes[bytes.length * 2 / 3] ^= 1);

    settleFleet();

    assertThat(readJobs(headquarters))
        .containsExactly("held=original", "sealed=original", "unsealed=original");
  }

  @Test
  void sendsNothingOfABatchThatIsBeyondCorrection() {
    damageValues(
        "_syncline_body",
        "bytes",
        bytes -> Arrays.fill(bytes, bytes.length / 2, bytes.length, (byte) 'x'));

    fleet.awaitResult(device.sync().handle((result, failure) -> true));
    device.closeReplica();
    settleFleet();

    assertThat(readJobs(headquarters))
        .contains("held=original", "unsealed=original")
        .noneMatch(job -> job.contains("x"));
  }

  private void damageValues(String table, String column, Consumer<byte[]> damage) {
    Database database = device.getReplica().getDatabase();
    database.runInTransaction(
        () -> {
          for (byte[] original :
              database.queryList("SELECT " + column + " FROM " + table, row -> row.getBytes(0))) {
            byte[] damaged = original.clone();
            damage.accept(damaged);
            database.execute(
                Text.format("UPDATE %s SET %2$s = ? WHERE %2$s = ?", table, column),
                damaged,
                original);
          }
          device.getReplica().getSchema().clearPin();
        });
    device.closeReplica();
  }
}
