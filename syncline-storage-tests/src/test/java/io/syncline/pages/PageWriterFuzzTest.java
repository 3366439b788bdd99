package io.syncline.pages;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The properties {@code pages.firstSeed} and {@code pages.seedCount} select a longer run. */
class PageWriterFuzzTest {
  private static final int MERGES_PER_SEED = 10;

  @TempDir Path directory;

  @Test
  void matchesSqlBesideStockClients() throws IOException {
    long firstSeed = Long.getLong("pages.firstSeed", 0);
    long seedCount = Long.getLong("pages.seedCount", 12);
    Map<String, Integer> outcomeCounts = new TreeMap<>();
    ExecutorService threads = Executors.newFixedThreadPool(3);
    try {
      for (long seed = firstSeed; seed < firstSeed + seedCount; seed++) {
        try (MergeFuzzer fuzzer =
            new MergeFuzzer(
                directory, seed, seed % 3 == 0 ? threads : Runnable::run, seed % 2 == 0)) {
          runMerges(fuzzer, seed, outcomeCounts);
        }
      }
    } finally {
      threads.shutdown();
    }
    System.out.println("page writer outcomes: " + outcomeCounts);
    assertThat(outcomeCounts).containsKeys("LOCKED", "LOCKED rebased", "STAGED", "STAGED rebased");
  }

  private static void runMerges(MergeFuzzer fuzzer, long seed, Map<String, Integer> outcomeCounts) {
    for (int mergeIndex = 0; mergeIndex < MERGES_PER_SEED; mergeIndex++) {
      try {
        outcomeCounts.merge(fuzzer.runMerge(), 1, Integer::sum);
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError(
            "seed=" + seed + ", mergeIndex=" + mergeIndex + "\n" + fuzzer.describeSchema(), e);
      }
    }
  }
}
