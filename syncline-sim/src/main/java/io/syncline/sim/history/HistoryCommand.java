package io.syncline.sim.history;

import io.syncline.sim.history.HistoryLog.Counter;
import io.syncline.sim.history.HistoryTester.Failure;
import io.syncline.sync.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs many generated histories in parallel. Exits with 1 if any of them fails. */
@Command(
    name = "histories",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    description = "Compares replicas with the reference model on generated histories.")
public final class HistoryCommand implements Callable<Integer> {
  private static final int PROGRESS_INTERVAL = 5_000;

  @Option(names = "--seed", description = "The seed of the first history.")
  private long firstSeed = 0;

  @Option(names = "--count", description = "The number of histories, with consecutive seeds.")
  private int historyCount = 1_000;

  @Option(names = "--threads", description = "The number of histories that run at once.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--directory", description = "Where to create the databases; best in memory.")
  private Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--reproducers", description = "How many failures of each kind to shrink.")
  private int reproducerCount = 1;

  @Option(names = "--trace", description = "Also print the trace of each history that passes.")
  private boolean printsTraces;

  private final AtomicLong nextSeed = new AtomicLong();
  private final AtomicLong completedCount = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();
  private final Map<String, Integer> failureCountsByKind = new ConcurrentSkipListMap<>();
  private final Map<Counter, Long> totalCounts = new ConcurrentSkipListMap<>();

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new HistoryCommand()).execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    nextSeed.set(firstSeed);
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    try {
      Callable<Path> worker = this::runWorker;
      for (Future<Path> directory : executor.invokeAll(Collections.nCopies(threadCount, worker))) {
        DurableFiles.deleteRecursively(directory.get());
      }
    } finally {
      executor.shutdown();
    }
    totalCounts.forEach(
        (counter, count) ->
            System.out.println(counter.name().toLowerCase(Locale.ROOT) + "=" + count));
    failureCountsByKind.forEach((kind, count) -> System.out.println(count + " times: " + kind));
    System.out.println("failures=" + failureCount);
    return failureCount.get() == 0 ? 0 : 1;
  }

  /** Runs histories until no seed remains, and returns the directory that it used. */
  private Path runWorker() throws IOException {
    Path directory = Files.createTempDirectory(parentDirectory, "syncline-histories");
    HistoryTester tester = new HistoryTester(directory);
    long endSeed = firstSeed + historyCount;
    for (long start; (start = nextSeed.getAndAdd(History.SEEDS_PER_SCHEMA)) < endSeed; ) {
      for (long seed = start; seed < Math.min(endSeed, start + History.SEEDS_PER_SCHEMA); seed++) {
        testHistory(tester, History.generateHistory(seed));
      }
    }
    return directory;
  }

  private void testHistory(HistoryTester tester, History history) {
    HistoryLog log = new HistoryLog();
    Optional<Failure> failure = tester.runHistory(history, log);
    log.getCounts().forEach((counter, count) -> totalCounts.merge(counter, count, Long::sum));
    if (failure.isPresent()) {
      failureCount.incrementAndGet();
      if (failureCountsByKind.merge(failure.get().getKind(), 1, Integer::sum) <= reproducerCount) {
        System.out.println(tester.shrinkFailure(history, failure.get()));
      }
    } else if (printsTraces) {
      System.out.println("seed=" + history.seed() + "\n" + log.formatTrace());
    }
    long completed = completedCount.incrementAndGet();
    if (completed % PROGRESS_INTERVAL == 0) {
      System.out.println("completed=" + completed + ", failures=" + failureCount);
    }
  }
}
