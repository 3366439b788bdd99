package io.syncline.sim.bench;

import io.syncline.sim.bench.workload.Author;
import io.syncline.sim.bench.workload.ContentsChecker;
import io.syncline.sim.bench.workload.ExpectedContents;
import io.syncline.sim.bench.workload.Visibility;
import io.syncline.sim.bench.workload.Workload;
import io.syncline.sync.runtime.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** A depot and a laptop, each in its own process, that start every run from a {@link Fixture}. */
final class Testbed implements AutoCloseable {
  static final int DEPOT_HEAP_MEGABYTES = 512;

  final Workload workload;
  final List<Author> writers;
  final ExpectedContents expected;
  final WorkerProcess laptop;
  private final Author laptopAuthor;
  private final WorkerProcess depot;
  private final Path templateDirectory;
  private final Path runDirectory;

  Testbed(WorkloadOptions options, Fixture fixture, int laptopHeapMegabytes) throws IOException {
    workload = options.createWorkload(fixture.weekStartMillis());
    writers = fixture.createWriters(workload);
    laptopAuthor = fixture.createLaptopAuthor(workload);
    expected =
        ExpectedContents.of(
            workload, Stream.concat(writers.stream(), Stream.of(laptopAuthor)).toList());
    templateDirectory = options.getDirectory().resolve(Fixture.TEMPLATES);
    runDirectory = options.getDirectory().resolve("run");
    laptop = new WorkerProcess("device", laptopHeapMegabytes);
    depot = new WorkerProcess("serve", DEPOT_HEAP_MEGABYTES);
  }

  Path getDirectory(String name) {
    return runDirectory.resolve(name);
  }

  Path getDatabaseFile(String name) {
    return FleetBuilder.getDatabaseFile(getDirectory(name));
  }

  /** Restores one of the fixture's directories, and returns its database. */
  Path restoreDatabase(String name) throws IOException {
    SiteFiles.restoreFiles(templateDirectory.resolve(name), getDirectory(name));
    return getDatabaseFile(name);
  }

  /** Restores both sites and starts the depot, which serves until {@link #stopDepot}. */
  Address startRun(CatchUp catchUp) throws IOException {
    restoreDatabase(Fixture.DEPOT);
    restoreDatabase(Fixture.LAPTOP);
    return depot.sendRequest(
        new NodeWorker.Request(
            NodeWorker.Action.SERVE, getDirectory(Fixture.DEPOT).toString(), null, catchUp, false),
        Address.class);
  }

  /** Waits until the running depot shows the laptop's last edit. */
  void awaitPushApplied() throws Exception {
    try (Visibility visibility =
        new Visibility(workload, getDatabaseFile(Fixture.DEPOT), List.of(laptopAuthor))) {
      Timer.waitUntil(
          "the depot applied the laptop's edits",
          Duration.ofMinutes(5),
          Duration.ofMillis(20),
          visibility::isComplete);
    }
  }

  void stopDepot() throws IOException {
    depot.sendLine("stop");
    depot.readResponse(Address.class);
  }

  /** Throws unless the file has the rows that the reference model defines. */
  void checkContents(String name) {
    new ContentsChecker(expected, Workload.LATEST_VERSION).checkContents(getDatabaseFile(name));
  }

  @Override
  public void close() throws IOException {
    try (laptop;
        depot) {
      // Closes both, whichever fails.
    }
  }
}
