package io.syncline.planner.correction;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.batch.Batch;
import io.syncline.storage.Replica;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForgottenCarrierTest {
  @Test
  void duplicateOfForgottenCarrierPostponesNoMigration(@TempDir Path directory) {
    try (CorrectionFleet fleet =
        new CorrectionFleet(
            directory,
            2,
            WriterMode.SQL,
            "CREATE TABLE job(id INTEGER PRIMARY KEY, size); CREATE TABLE memo(id INTEGER PRIMARY KEY); INSERT INTO job VALUES (1, 1)")) {
      Replica headquarters = fleet.getHeadquarters();
      Replica laptop = fleet.getReplicas().get(1);
      fleet.setAwaitsCorrections(true);
      correctLateEdit(fleet, laptop, "first_total");
      List<Batch> carriers = headquarters.getSealedBatches().listBatches(0, Integer.MAX_VALUE);
      for (int index = 0; index < 70; index++) {
        fleet.editRows(headquarters, "INSERT INTO memo DEFAULT VALUES");
      }
      fleet.exchangeBatches();

      laptop.mergeBatches(List.of(carriers.get(carriers.size() - 1)), Map.of());
      correctLateEdit(fleet, laptop, "second_total");

      assertThat(laptop.getSchema().getVersion()).isEqualTo(3);
    }
  }

  /** Unlike {@link CorrectionFleet#syncAll}, it delivers no earlier batch again. */
  private static void correctLateEdit(CorrectionFleet fleet, Replica laptop, String tableName) {
    Replica headquarters = fleet.getHeadquarters();
    long lastSequence = headquarters.getSealedBatches().getChainHead().sequence();
    fleet.editRows(laptop, "UPDATE job SET size = size + 1");
    fleet.publishMigration(
        "CREATE TABLE %1$s(id INTEGER PRIMARY KEY, size); INSERT INTO %1$s SELECT 1, sum(size) FROM job"
            .replace("%1$s", tableName));
    fleet.migrateSite(laptop);
    fleet.pushBatches(laptop);
    fleet.pullBatches(headquarters, batch -> true);
    fleet.correctLateEdits(() -> {});
    laptop.mergeBatches(
        headquarters.getSealedBatches().listBatches(lastSequence, Integer.MAX_VALUE), Map.of());
    fleet.migrateSite(laptop);
  }
}
