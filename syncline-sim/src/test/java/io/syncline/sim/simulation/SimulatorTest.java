package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sim.simulation.fleet.ScratchOption;
import io.syncline.sync.files.DurableFiles;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SimulatorTest {
  private static final int SEED_COUNT = 40;

  private static Path directory;
  private static Simulator simulator;

  @BeforeAll
  static void createSimulator() {
    directory = new ScratchOption().createDirectory();
    simulator = new Simulator(directory.resolve("first"));
  }

  @AfterAll
  static void deleteDirectory() {
    DurableFiles.deleteRecursively(directory);
  }

  @ParameterizedTest
  @ValueSource(longs = {SEED_COUNT + 1, SEED_COUNT + 2, SEED_COUNT + 3})
  void keepsEveryPromise(long seed) {
    assertThat(simulator.runSeed(seed).violations()).isEmpty();
  }

  @Test
  @Tag("full")
  void keepsEveryPromiseWithPartitions() {
    Simulator partitioned = new Simulator(directory.resolve("partitioned"), null, true);

    LongStream.rangeClosed(1, 8)
        .parallel()
        .forEach(
            seed ->
                assertThat(partitioned.runSeed(seed).violations()).as("seed=%d", seed).isEmpty());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  @Tag("full")
  void keepsMirrorsOfFeedsEqual(boolean isPartitioned) {
    Simulator feedSimulator =
        new Simulator(directory.resolve("feeds-" + isPartitioned), null, isPartitioned)
            .setChecksFeeds(true);
    List<RunResult> results =
        LongStream.rangeClosed(1, 6).parallel().mapToObj(feedSimulator::runSeed).toList();

    assertThat(results)
        .allSatisfy(
            result -> assertThat(result.violations()).as("seed=%d", result.seed()).isEmpty());
    assertThat(results)
        .anyMatch(result -> result.counters().containsKey("feed reads with reload unknown_cursor"));
  }

  @Test
  @Tag("full")
  void keepsEveryPromiseAndInvariantWithRegionalDepots() {
    Simulator regional = new Simulator(directory.resolve("regional"), null, true).setRegional(true);

    List<RunResult> results =
        LongStream.rangeClosed(1, 8).parallel().mapToObj(regional::runSeed).toList();

    assertThat(results)
        .allSatisfy(
            result -> assertThat(result.violations()).as("seed=%d", result.seed()).isEmpty());
    for (String name :
        List.of("sessions refused by a foreign depot", "isolated rounds at a regional depot")) {
      assertThat(results).as(name).anyMatch(result -> result.counters().getOrDefault(name, 0L) > 0);
    }
  }

  @Test
  @Tag("full")
  void keepsEveryPromiseAndReachesRareFaults() {
    List<RunResult> results =
        LongStream.rangeClosed(1, SEED_COUNT).parallel().mapToObj(simulator::runSeed).toList();

    assertThat(results)
        .allSatisfy(
            result -> assertThat(result.violations()).as("seed=%d", result.seed()).isEmpty());
    for (String name :
        List.of(
            "commits undone by power loss",
            "edits kept from a revoked depot",
            "depots restored from before a revocation",
            "edits merged after a later one was collected")) {
      assertThat(results).as(name).anyMatch(result -> result.counters().getOrDefault(name, 0L) > 0);
    }
  }

  @Test
  @Tag("full")
  void producesTheSameTraceForTheSameSeed() {
    Simulator secondSimulator = new Simulator(directory.resolve("second"));
    Set<Long> traceHashes = new HashSet<>();
    for (long seed = 1; seed <= 5; seed++) {
      long traceHash = simulator.runSeed(seed).traceHash();
      assertThat(secondSimulator.runSeed(seed).traceHash())
          .as("seed=%d", seed)
          .isEqualTo(traceHash);
      traceHashes.add(traceHash);
    }
    assertThat(traceHashes).hasSize(5);
  }
}
