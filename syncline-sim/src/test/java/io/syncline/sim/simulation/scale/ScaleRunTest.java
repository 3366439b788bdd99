package io.syncline.sim.simulation.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("full")
class ScaleRunTest {
  @TempDir Path directory;

  @Test
  void deliversEachEntryOnce() {
    ScaleResult result = measureTraffic("parallel", 3);

    assertThat(result.crossingsPerEntry()).isEqualTo(1.0);
    assertThat(result.streamCount()).isEqualTo(9);
  }

  /** The sites share one control.db, so several threads can change the byte counts slightly. */
  @Test
  void repeatsItsResultWithOneThread() {
    assertThat(measureTraffic("second", 1)).isEqualTo(measureTraffic("first", 1));
  }

  private ScaleResult measureTraffic(String directoryName, int threadCount) {
    ScaleOptions options = new ScaleOptions();
    options.depotCount = 9;
    options.deviceCount = 36;
    options.groupSize = 2;
    options.threadCount = threadCount;
    return ScaleRun.measureTraffic(
        options, directory.resolve(directoryName), new PrintWriter(Writer.nullWriter()));
  }
}
