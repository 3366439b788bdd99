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
class StreamTransactionFuzzTest {
  private static final int TRANSACTIONS_PER_SEED = 8;

  @TempDir Path directory;

  @Test
  void repeatsOnlyAffectedRowsAndMatchesModel() throws IOException {
    long firstSeed = Long.getLong("pages.firstSeed", 0);
    Map<String, Integer> eventCounts = new TreeMap<>();
    ExecutorService threads = Executors.newFixedThreadPool(3);
    try {
      for (long seed = firstSeed; seed < firstSeed + Long.getLong("pages.seedCount", 16); seed++) {
        try (StreamFuzzer fuzzer =
            new StreamFuzzer(directory, seed, seed % 3 == 0 ? threads : Runnable::run)) {
          for (int count = 0; count < TRANSACTIONS_PER_SEED; count++) {
            fuzzer.runTransaction().forEach(event -> eventCounts.merge(event, 1, Integer::sum));
          }
        } catch (RuntimeException | AssertionError e) {
          throw new AssertionError("seed=" + seed, e);
        }
      }
    } finally {
      threads.shutdown();
    }
    System.out.println("stream transaction events: " + eventCounts);
    assertThat(eventCounts)
        .containsKeys(
            "LOCKED rebased", "STAGED rebased", "exempted keys", "changed schema", "restart");
  }
}
