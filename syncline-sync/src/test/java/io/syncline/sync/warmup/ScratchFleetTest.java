package io.syncline.sync.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.time.Clock;
import io.syncline.storage.merge.MergeResult;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@link JitWarmUp} only logs a failure of its workload, so no other test would notice one. */
class ScratchFleetTest {
  @Test
  void mergesWholeBacklogWithPageWriterEachTime(@TempDir Path directory) throws IOException {
    ScratchFleet fleet = new ScratchFleet(directory, Clock.SYSTEM, () -> {});
    fleet.createBacklog();

    for (int index = 0; index < 2; index++) {
      MergeResult result = fleet.mergeBacklog();

      assertThat(result.getAppliedEditCount()).isGreaterThan(10_000);
      assertThat(result.findWriterChoice().orElseThrow().writer()).isEqualTo("page");
    }
  }
}
