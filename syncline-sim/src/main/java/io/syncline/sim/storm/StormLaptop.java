package io.syncline.sim.storm;

import io.syncline.cli.process.OffsetClock;
import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.sim.bench.FleetBuilder;
import io.syncline.sim.bench.ProbeWriter;
import io.syncline.sim.bench.Timer;
import io.syncline.sim.bench.workload.Author;
import io.syncline.sim.bench.workload.ContentsChecker;
import io.syncline.sim.bench.workload.ExpectedContents;
import io.syncline.sim.bench.workload.Visibility;
import io.syncline.sim.bench.workload.Workload;
import io.syncline.sim.storm.StormPlan.LaptopKind;
import io.syncline.sim.storm.StormRecords.CheckRecord;
import io.syncline.sim.storm.StormRecords.ConvergenceRecord;
import io.syncline.sim.storm.StormRecords.SyncRecord;
import io.syncline.storage.Replica;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.merge.MergeResult;
import io.syncline.sync.client.DeviceNode;
import io.syncline.sync.client.SyncListener;
import io.syncline.sync.device.SyncProgress;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Site;
import io.syncline.sync.transport.NettyRuntime;
import io.syncline.sync.wire.ClockSkewException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.LoggerFactory;

/** One laptop's part in a storm. Its methods block, and run on one thread at a time. */
final class StormLaptop {
  private static final long FULL_STORM_EDIT_COUNT = 60_000_000;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration SLOW_POLL_INTERVAL = Duration.ofMillis(200);

  /** What the laptops of one machine share. */
  record Context(StormPlan plan, MachineOptions options, NettyRuntime runtime, Duration timeout) {}

  private final Context context;
  private final StormPlan plan;
  private final Workload workload;
  private final int index;
  private final Path directory;
  private long convergedMillis;

  StormLaptop(Context context, int index) {
    this(context, index, context.options().getLaptopDirectory(index));
  }

  private StormLaptop(Context context, int index, Path directory) {
    this.context = context;
    this.index = index;
    this.directory = directory;
    plan = context.plan();
    workload = plan.createWorkload();
  }

  int getIndex() {
    return index;
  }

  /** Times the whole job against a depot that serves nobody else. */
  static double measureUncontendedSync(Context context, Path directory) throws Exception {
    StormLaptop laptop = new StormLaptop(context, context.options().index, directory);
    try (Session session = laptop.new Session()) {
      return session.pullBacklog(
          List.of(context.plan().findUncontendedDepot(context.options().index)));
    }
  }

  /** Syncs until the laptop has the backlog, or everything if it stays connected. */
  void reconnect() throws Exception {
    LaptopKind kind = plan.findKind(index);
    if (kind == LaptopKind.PINNED) {
      fillQuarantine();
    } else if (kind == LaptopKind.FAST_CLOCK) {
      checkClockRefusal();
    }
    try (Session session = new Session()) {
      Path file = session.site.getDatabaseFile();
      ProbeWriter application =
          plan.isSaving(index)
              ? ProbeWriter.startWithDefaults(file, plan.getFinalSaveId(index) + 1)
              : null;
      long connectMillis = System.currentTimeMillis();
      double seconds = session.pullBacklog(plan.listDepots(index));
      List<Long> merges = session.listBacklogMerges();
      if (kind == LaptopKind.PINNED) {
        session.waitUntil(
            "the quarantine was empty", SLOW_POLL_INTERVAL, () -> session.countHeldEdits() == 0);
        seconds = (System.currentTimeMillis() - connectMillis) / 1000.0;
      }

      context
          .options()
          .appendRecord(
              new SyncRecord(
                  index,
                  kind,
                  context.options().index,
                  connectMillis,
                  session.pushedMillis,
                  seconds,
                  merges,
                  session.failureCount.get()));
      if (kind == LaptopKind.CONNECTED) {
        try (Visibility visibility = openVisibility(plan.createAllAuthors())) {
          session.waitUntil("it had every edit", SLOW_POLL_INTERVAL, visibility::isComplete);
        }
        convergedMillis = System.currentTimeMillis();
      }
      if (application != null) {
        context.options().appendRecord(Saves.finishSaves(plan, index, file, application));
        session.waitUntil(
            "its saves were acknowledged",
            SLOW_POLL_INTERVAL,
            () -> session.replica.getStatus().pendingEditCount() == 0);
      }
      if (kind == LaptopKind.CONNECTED) {
        Saves.waitForAllSaves(plan, file, context.timeout());
      }
    }
    try (Site site = Site.open(directory, Clock.SYSTEM)) {
      Files.delete(site.getLogFile()); // The unmerged ranges would fill the shared disk.
    }
  }

  /** Stays connected under the pin until enough of the storm's edits are held, then unpins. */
  private void fillQuarantine() throws Exception {
    try (Session session = new Session()) {
      session.device.watchDepots(plan.listDepots(index));
      session.waitUntil(
          "the quarantine was full",
          SLOW_POLL_INTERVAL,
          () -> session.countHeldEdits() >= plan.countHeldEdits());
    }
    try (Site site = Site.open(directory, Clock.SYSTEM);
        Replica replica = site.openReplica()) {
      replica.getSchema().clearPin();
    }
  }

  private void checkClockRefusal() {
    Clock fastClock = new OffsetClock(PrepareCommand.FAST_CLOCK_ERROR);
    try (Site site = Site.open(directory, fastClock);
        DeviceNode device =
            new DeviceNode(
                context.runtime().createEnvironment(fastClock),
                site,
                StormPlan.SETTINGS,
                SyncListener.NONE)) {
      SyncResult result = Futures.awaitResult(device.syncOnce(plan.listDepots(index)));
      throw new SynclineException("a depot accepted a clock that is two hours fast: " + result);
    } catch (ClockSkewException e) {
      LoggerFactory.getLogger(StormLaptop.class)
          .info("laptop {} was refused as expected: {}", index, e.getMessage());
    }
  }

  /**
   * Compares the rows with the reference model for the authors that the laptop shows. The report
   * then checks that its vector covers exactly those authors. A full comparison takes a minute, so
   * {@code isSampled} covers only the rows that fit the heap after a full storm.
   */
  void checkContents(boolean isSampled) throws IOException {
    try (Site site = Site.open(directory, Clock.SYSTEM);
        Replica replica = site.openReplica();
        Visibility visibility = openVisibility(List.of())) {
      if (convergedMillis != 0) {
        context.options().appendRecord(ConvergenceRecord.create(site, index, convergedMillis));
      }
      List<Author> authors =
          plan.createAllAuthors().stream().filter(visibility::isLastEditVisible).toList();
      ExpectedContents expected =
          new ExpectedContents(
              workload,
              isSampled ? FULL_STORM_EDIT_COUNT : (long) authors.size() * plan.countEditsPerSite());
      authors.parallelStream().map(workload::generateEdits).forEach(expected::addEdits);
      List<String> differences =
          new ContentsChecker(expected, Workload.LATEST_VERSION)
              .findDifferences(site.getDatabaseFile());
      String authorHash = CheckRecord.hashSiteIds(authors.stream().map(Author::siteId));
      context
          .options()
          .appendRecord(
              new CheckRecord(
                  index,
                  replica.getAppliedVector(),
                  authorHash,
                  expected.getSamplingInterval(),
                  differences));
    }
  }

  private Visibility openVisibility(List<Author> authors) {
    return new Visibility(workload, FleetBuilder.getDatabaseFile(directory), authors);
  }

  /** The open site and its device node. */
  private final class Session implements SyncListener, AutoCloseable {
    final Site site = Site.open(directory, Clock.SYSTEM);
    final Replica replica = site.openReplica();
    final AtomicInteger failureCount = new AtomicInteger();
    final DeviceNode device =
        new DeviceNode(
            context.runtime().createEnvironment(Clock.SYSTEM), site, StormPlan.SETTINGS, this);
    final Queue<Long> mergedEditCounts = new ConcurrentLinkedQueue<>();
    volatile long pushedMillis;
    final boolean hasOfflineEdits = replica.getStatus().pendingEditCount() > 0;
    volatile boolean isClosing;

    /** Connects, and returns the seconds until its edits are on a depot and the backlog shows. */
    double pullBacklog(List<Address> depots) throws Exception {
      try (Visibility visibility = openVisibility(plan.createBacklogAuthors())) {
        long startNanos = System.nanoTime();
        device.watchDepots(depots);
        waitUntil("it had the backlog", POLL_INTERVAL, visibility::isComplete);
        waitUntil(
            "its edits were acknowledged",
            POLL_INTERVAL,
            () -> !hasOfflineEdits || pushedMillis != 0);
        return Timer.getSecondsSince(startNanos);
      }
    }

    /** Call it after {@link #pullBacklog}. The last event can follow its commit by a moment. */
    List<Long> listBacklogMerges() {
      Timer.sleepMillis(SLOW_POLL_INTERVAL.toMillis());
      return List.copyOf(mergedEditCounts);
    }

    long countHeldEdits() {
      return replica.getStatus().quarantinedEditCount();
    }

    void waitUntil(String event, Duration pollInterval, Callable<Boolean> condition)
        throws Exception {
      Timer.waitUntil(event + " on laptop " + index, context.timeout(), pollInterval, condition);
    }

    @Override
    public void onProgress(SyncProgress progress) {
      if (hasOfflineEdits
          && pushedMillis == 0
          && progress.phase() == SyncProgress.Phase.PUSH
          && progress.doneCount() == progress.totalCount()) {
        pushedMillis = System.currentTimeMillis();
      }
    }

    @Override
    public void onMerge(MergeResult result, VersionVector appliedVector) {
      mergedEditCounts.add(result.getAppliedEditCount());
    }

    @Override
    public void onFailure(RuntimeException failure) {
      if (isClosing) {
        return;
      }
      failureCount.incrementAndGet();
      LoggerFactory.getLogger(StormLaptop.class).warn("laptop {}: {}", index, failure.getMessage());
    }

    @Override
    public void close() {
      isClosing = true;
      try (site;
          replica) {
        device.close();
      }
    }
  }
}
