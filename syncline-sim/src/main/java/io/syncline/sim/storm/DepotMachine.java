package io.syncline.sim.storm;

import io.syncline.cli.process.ExitCode;
import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.time.Clock;
import io.syncline.sim.bench.Timer;
import io.syncline.sim.bench.workload.Workload;
import io.syncline.sim.storm.StormRecords.HeadsRecord;
import io.syncline.sim.storm.StormRecords.Milestone;
import io.syncline.sim.storm.StormRecords.PushRecord;
import io.syncline.storage.log.BatchCursor;
import io.syncline.storage.log.LoggedBatch;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.site.SiteLayout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Runs the shipped {@code serve}, and observes its files. */
final class DepotMachine extends Machine {
  private static final long PUSH_POLL_MILLIS = 25;
  private static final double MIGRATION_WINDOW_FRACTION = 0.25;

  private final @Nullable String listenHost;

  DepotMachine(int index, Options options, @Nullable String listenHost) {
    super(index, options);
    this.listenHost = listenHost;
  }

  @Override
  void prepareSites(StormPlan plan, Bundle bundle) throws IOException {
    try (SiteBuilder builder = new SiteBuilder(plan, siteRoot)) {
      if (index == 0) {
        builder.buildHeadquarters(bundle, getDirectory());
      } else {
        builder.buildSite(bundle, getName(), getDirectory(), Workload.LAPTOP_VERSION);
      }
    }
  }

  @Override
  void runSites(StormPlan plan, long startMillis) throws Exception {
    try (SiteProcess server =
        new SiteProcess(
            outputDirectory,
            CompletableFuture.completedFuture(true),
            "serve",
            getDirectory(),
            "--listen",
            plan.getListenAddress(index, listenHost).toString(),
            "--advertise",
            plan.depotAddresses().get(index))) {
      if (server.getOutputReader().readLine() == null) {
        throw new SynclineException("serve exited on " + getName() + "; its error is above");
      }
      List<Future<Boolean>> tasks =
          List.of(
              startTask("migration", () -> publishMigration(plan, startMillis)),
              startTask("heads", () -> recordHeads(plan, startMillis)),
              startTask("pushes", () -> recordPushes(plan)));
      waitForEdits(plan, getName(), plan.createBacklogAuthors());
      recordMilestone(getName(), Milestone.BACKLOG);
      waitForEdits(plan, getName(), plan.createAllAuthors());
      recordMilestone(getName(), Milestone.CONVERGENCE);
      waitForFinalState(plan, getName());
      recordDigest(getName());
      for (Future<Boolean> task : tasks) {
        task.get();
      }
    }
  }

  private void publishMigration(StormPlan plan, long startMillis) throws Exception {
    if (index == 0) {
      Path migrationDirectory = Files.createDirectories(siteRoot.resolve("migrations"));
      Files.writeString(
          migrationDirectory.resolve("V" + StormPlan.FINAL_SCHEMA_VERSION + "__dispatch_note.sql"),
          StormPlan.FINAL_MIGRATION_SQL);
      sleepUntilEpochMillis(startMillis + (long) (plan.windowMillis() * MIGRATION_WINDOW_FRACTION));
      // Headquarters is a copy of the one in the bundle, which has published nothing since.
      ProcessBuilder migrate =
          SiteProcess.createBuilder(
                  "migrate",
                  getDirectory(),
                  migrationDirectory.toString(),
                  "--yes",
                  "--assume-current")
              .redirectOutput(ProcessBuilder.Redirect.INHERIT);
      // It fails while a fault leaves no majority of the voters.
      Timer.waitUntil(
          "migrate succeeded",
          getTimeout(),
          POLL_INTERVAL,
          () -> migrate.start().waitFor() == ExitCode.DONE);
    }
  }

  /** Records what each measured laptop that is enrolled with this depot has to pull. */
  private void recordHeads(StormPlan plan, long startMillis) {
    List<Integer> laptopIndexes =
        IntStream.range(0, plan.countMeasuredLaptops())
            .boxed()
            .filter(laptopIndex -> plan.findKind(laptopIndex) == StormPlan.LaptopKind.ORDINARY)
            .filter(laptopIndex -> plan.listDepotIndexes(laptopIndex).contains(index))
            .filter(
                laptopIndex ->
                    startMillis + plan.drawConnectDelayMillis(laptopIndex)
                        >= System.currentTimeMillis())
            .sorted(Comparator.comparingLong(plan::drawConnectDelayMillis))
            .toList();
    try (StreamLog log = openLog()) {
      for (int laptopIndex : laptopIndexes) {
        sleepUntilEpochMillis(startMillis + plan.drawConnectDelayMillis(laptopIndex));
        appendRecord(
            new HeadsRecord(Bundle.getLaptopName(laptopIndex), getName(), log.getBatchHeads()));
      }
    }
  }

  /** A batch is durable once another connection can read it. This method never returns. */
  private void recordPushes(StormPlan plan) {
    int siteId =
        CredentialsFile.read(new SiteLayout(getDirectory()).getIdentityFile())
            .getIdentity()
            .siteId();
    VersionVector recordedHeads = new VersionVector();
    try (StreamLog log = openLog()) {
      while (true) {
        VersionVector heads = log.getBatchHeads().selectDepotStreams(siteId);
        long nowMillis = System.currentTimeMillis();
        BatchCursor cursor = log.getReader().openBatchCursor(recordedHeads.listMissing(heads));
        for (LoggedBatch batch = cursor.readNextBatch();
            batch != null;
            batch = cursor.readNextBatch()) {
          BatchHeader header = Batch.decode(batch.encoded()).header();
          if (!plan.writerSiteIds().contains(header.siteId())) {
            appendRecord(
                new PushRecord(header.siteId(), header.sequence(), header.editCount(), nowMillis));
          }
        }
        recordedHeads = heads;
        Timer.sleepMillis(PUSH_POLL_MILLIS);
      }
    }
  }

  private StreamLog openLog() {
    return StreamLog.open(new SiteLayout(getDirectory()).getLogFile(), Clock.SYSTEM);
  }

  @Override
  String getName() {
    return Bundle.getDepotName(index);
  }

  private Path getDirectory() {
    return siteRoot.resolve(getName());
  }
}
