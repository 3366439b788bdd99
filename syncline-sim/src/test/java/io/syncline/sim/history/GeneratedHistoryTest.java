package io.syncline.sim.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sim.history.HistoryLog.Counter;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GeneratedHistoryTest {
  private static final int HISTORY_COUNT = 100;

  /** Runs two histories per schema instead of all, so that the test covers more schemas. */
  private static final int SEED_INCREMENT = History.SEEDS_PER_SCHEMA / 2;

  @Test
  @Tag("full")
  void matchesReferenceModelAndReachesEveryCountedCase(@TempDir Path directory) {
    HistoryTester tester = new HistoryTester(directory);
    Set<Counter> unreachedCounters = EnumSet.allOf(Counter.class);
    for (long seed = 0; seed < HISTORY_COUNT * SEED_INCREMENT; seed += SEED_INCREMENT) {
      History history = History.generateHistory(seed);
      HistoryLog log = new HistoryLog();
      assertThat(
              tester
                  .runHistory(history, log)
                  .map(failure -> tester.shrinkFailure(history, failure)))
          .isEmpty();
      unreachedCounters.removeIf(counter -> log.getCounts().getOrDefault(counter, 0L) > 0);
    }
    assertThat(unreachedCounters).isEmpty();
  }

  /** The quick tier's sample. The full tier runs none of these seeds. */
  @ParameterizedTest
  @ValueSource(longs = {0, 2, 4, 6, 8})
  void matchesReferenceModel(long index, @TempDir Path directory) {
    History history = History.generateHistory((HISTORY_COUNT + index) * SEED_INCREMENT);
    assertThat(new HistoryTester(directory).runHistory(history, new HistoryLog())).isEmpty();
  }

  /**
   * In seed 12 a trigger skips an end record, and a later transaction writes another row. In seed
   * 350 it writes the same row.
   */
  @ParameterizedTest
  @ValueSource(longs = {12, 350})
  void datesRepairByItsOwnStatement(long seed, @TempDir Path directory) {
    assertThat(
            new HistoryTester(directory)
                .runHistory(History.generateHistory(seed), new HistoryLog()))
        .isEmpty();
  }

  @Test
  void generatesIdenticalInputForSameSeed() {
    assertThat(History.generateHistory(7)).isEqualTo(History.generateHistory(7));
    assertThat(SchemaGenerator.generateVersions(new RandomSource(7), true))
        .isEqualTo(SchemaGenerator.generateVersions(new RandomSource(7), true));
  }

  @Test
  void shrinksHistoryToTheStepsThatCauseTheFailure() {
    History history = History.generateHistory(7);
    List<Long> requiredSeeds =
        List.of(history.steps().get(2).seed(), history.steps().get(8).seed());

    History smallest =
        HistoryShrinker.shrinkHistory(
            history,
            candidate ->
                candidate.steps().stream().map(Step::seed).toList().containsAll(requiredSeeds));

    assertThat(smallest.steps()).map(Step::seed).isEqualTo(requiredSeeds);
  }
}
