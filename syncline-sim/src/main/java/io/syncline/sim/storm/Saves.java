package io.syncline.sim.storm;

import io.syncline.sim.bench.ProbeWriter;
import io.syncline.sim.bench.Timer;
import io.syncline.sim.bench.workload.SqlClient;
import io.syncline.sim.storm.StormRecords.SaveRecord;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/** The rows that applications save during a storm. Each laptop ends its saves with a known row. */
final class Saves {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private Saves() {}

  /** Stops the laptop's application, and returns its measurements. */
  static SaveRecord finishSaves(StormPlan plan, int laptopIndex, Path file, ProbeWriter writer)
      throws Exception {
    List<Double> seconds = writer.stop();
    try (SqlClient client = SqlClient.open(file)) {
      client.insertProbe(plan.getFinalSaveId(laptopIndex));
    }
    return new SaveRecord(laptopIndex, seconds, writer.getFailureCount());
  }

  static void waitForAllSaves(StormPlan plan, Path file, Duration timeout) throws Exception {
    try (SqlClient client = SqlClient.open(file)) {
      for (long id :
          IntStream.range(0, plan.laptopCount())
              .filter(plan::isSaving)
              .mapToLong(plan::getFinalSaveId)
              .toArray()) {
        Timer.waitUntil(
            "save id=" + id + " arrived",
            timeout,
            POLL_INTERVAL,
            () -> client.queryLong("SELECT 1 FROM latency_probe WHERE id = ?", id) == 1);
      }
    }
  }
}
