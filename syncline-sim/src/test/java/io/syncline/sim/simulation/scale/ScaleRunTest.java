package io.syncline.sim.simulation.scale;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScaleRunTest {
  @TempDir Path directory;

  @Test
  void deliversEachEntryOnceWhateverTheThreadCount() {
    ScaleResult result = measureTraffic(1);

    assertThat(result.crossingsPerEntry()).isEqualTo(1.0);
    assertThat(result.streamCount()).isEqualTo(9);
    assertThat(measureTraffic(3)).isEqualTo(result);
  }

  private ScaleResult measureTraffic(int threadCount) {
    ScaleOptions options = new ScaleOptions();
    options.depotCount = 9;
    options.deviceCount = 36;
    options.groupSize = 2;
    options.threadCount = threadCount;
    return ScaleRun.measureTraffic(
        options, directory.resolve("threads" + threadCount), new PrintWriter(Writer.nullWriter()));
  }
}
