package io.syncline.sim.bench;

import com.google.protobuf.ByteString;
import io.syncline.cli.process.SynclineLauncher;
import io.syncline.core.SynclineException;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.Hash;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.sim.bench.workload.BatchEncoder;
import io.syncline.sim.bench.workload.Workload;
import io.syncline.storage.Replica;
import io.syncline.storage.log.Entry;
import io.syncline.storage.log.Range;
import io.syncline.storage.log.StreamIds;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.report.Digest;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.depot.DepotNode;
import io.syncline.sync.protocol.RangeCodec;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Site;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Measures a depot and a laptop, each in its own process, after many restarts of the fleet's
 * depots.
 */
@Command(
    name = "closed-streams",
    description =
        "Measures an empty round and ten edits a second beside many closed streams. Needs Linux.")
public final class ClosedStreamsBenchmark extends BenchmarkCommand {
  @Option(
      names = "--streams",
      description = "Closed streams, each with one batch (default: 40000).")
  private int streamCount = 40_000;

  @Option(names = "--depots", description = "Depots that opened them (default: 120).")
  private int depotCount = 120;

  @Option(names = "--live-edits", description = "Edits under the watcher (default: 200).")
  private int liveEditCount = 200;

  @Override
  void runBenchmark() throws Exception {
    if (streamCount < 0 || depotCount < 1 || liveEditCount < 2) {
      throw new SynclineException(
          Text.format(
              "streams=%d, depots=%d and live-edits=%d must be at least 0, 1 and 2",
              streamCount, depotCount, liveEditCount));
    }
    options.recreateDirectory("run");
    Address address = createFleet(options.createWorkload(FleetBuilder.computeWeekStartMillis()));
    String laptop = getDirectory(Fixture.LAPTOP).toString();
    ResultLine result = new ResultLine("closed-streams").addField("streams", streamCount);

    try (MeteredProcess depot =
        startProcess(
            "serve", getDirectory(Fixture.DEPOT).toString(), "--listen", address.toString())) {
      Timer.waitUntil(
          "the laptop pulled the streams",
          Duration.ofMinutes(10),
          Duration.ofMillis(100),
          () -> SynclineLauncher.runCommand(List.of(), List.of("sync", laptop)).exitCode() == 0);
      List<NodeWorker.SyncSample> rounds = new ArrayList<>();
      for (int index = 0; index < options.repeatCount; index++) {
        rounds.add(ColdSync.measureSync(laptop, address));
      }
      result.addField(
          "empty_round_s", ResultLine.computeMedian(rounds, NodeWorker.SyncSample::seconds));

      try (MeteredProcess watcher = startProcess("sync", laptop, "--watch")) {
        measureLiveEdits(List.of(depot, watcher), result);
      }
      ColdSync.measureSync(laptop, address);
    }

    if (!computeDigest(Fixture.DEPOT).equals(computeDigest(Fixture.LAPTOP))) {
      throw new SynclineException(
          "the laptop's contents or applied vector differ from the depot's");
    }
    printLine(result.addField("contents", "ok"));
  }

  private Address createFleet(Workload workload) throws IOException {
    FleetBuilder.adoptDatabase(
        getDirectory(Fixture.DEPOT), options.getBaseFile(workload), FleetBuilder.SETUP_CLOCK);
    try (FleetBuilder fleet =
        new FleetBuilder(workload, getDirectory(Fixture.DEPOT), FleetBuilder.SETUP_CLOCK)) {
      Address address;
      try (DepotNode depot = fleet.startDepot(fleet.getSite())) {
        address = depot.getAddress();
        fleet.joinSite(getDirectory(Fixture.LAPTOP), Role.DEVICE, depot).close();
      }
      appendStreams(
          fleet.getSite(),
          fleet.enrollSites("depot", depotCount, Role.DEPOT, address),
          createBatch(fleet, workload, address));
      return address;
    }
  }

  private static ByteSource createBatch(FleetBuilder fleet, Workload workload, Address address) {
    int authorId =
        FleetBuilder.listSiteIds(fleet.enrollSites("author", 1, Role.DEVICE, address)).get(0);
    try (Replica replica = fleet.getSite().openReplica()) {
      return new BatchEncoder(
              workload, replica.getSchema().getCatalog(), replica.getSchema()::getSchemaHash)
          .createBatches(workload.createAuthor(authorId, 1, 1), 1)
          .get(0)
          .getEncoded();
    }
  }

  /** Each stream has a copy of {@code batch}. */
  private void appendStreams(Site site, List<CredentialsFile> depots, ByteSource batch) {
    SplittableRandom random = new SplittableRandom(options.seed);
    try (StreamLog log = site.openLog()) {
      log.callInTransaction(
          () -> {
            VersionVector heads = new VersionVector();
            for (int index = 0; index < streamCount; index++) {
              CredentialsFile depot = depots.get(index % depotCount);
              long streamId = StreamIds.createStreamId(depot.getIdentity().siteId(), heads, random);
              Range range =
                  Range.create(
                      streamId,
                      0,
                      Hash.ZERO,
                      List.of(Entry.ofWholeBatch(batch.readAll())),
                      ByteString.EMPTY);
              log.appendRange(RangeCodec.signRange(range, depot.credentials().signer()));
              heads.setOffset(streamId, 1);
            }
            return true;
          });
    }
  }

  /** The first half of the edits warms both processes up. */
  private void measureLiveEdits(List<MeteredProcess> processes, ResultLine result)
      throws Exception {
    List<MeteredProcess.Usage> starts = new ArrayList<>();
    List<Double> delays =
        new LiveEditProbe(getDatabaseFile(Fixture.DEPOT), getDatabaseFile(Fixture.LAPTOP))
            .measureUntil(
                visibleCount -> {
                  if (starts.isEmpty() && visibleCount >= liveEditCount / 2) {
                    processes.forEach(process -> starts.add(readUsage(process)));
                  }
                  return visibleCount >= liveEditCount;
                });

    result
        .addField(
            "depot_cpu_percent",
            readUsage(processes.get(0)).subtractUsage(starts.get(0)).getCpuPercent())
        .addField(
            "laptop_cpu_percent",
            readUsage(processes.get(1)).subtractUsage(starts.get(1)).getCpuPercent());
    Latencies.of(delays.subList(liveEditCount / 2, liveEditCount), List::of)
        .addPercentiles(result, "visible");
  }

  private static MeteredProcess.Usage readUsage(MeteredProcess process) {
    try {
      return process.readUsage();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static MeteredProcess startProcess(String... arguments) throws IOException {
    return new MeteredProcess(
        SynclineLauncher.createProcessBuilder(List.of(), List.of(arguments)), null);
  }

  private Digest computeDigest(String siteName) throws IOException {
    try (Replica replica = Replica.open(getDatabaseFile(siteName), Clock.SYSTEM)) {
      return replica.computeDigest();
    }
  }

  private Path getDatabaseFile(String siteName) throws IOException {
    return FleetBuilder.getDatabaseFile(getDirectory(siteName));
  }

  private Path getDirectory(String siteName) throws IOException {
    return options.getDirectory().resolve("run").resolve(siteName);
  }
}
