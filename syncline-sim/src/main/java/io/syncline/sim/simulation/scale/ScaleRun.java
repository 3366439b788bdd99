package io.syncline.sim.simulation.scale;

import io.syncline.core.SynclineException;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sim.simulation.runtime.SimulatedHost;
import io.syncline.sim.simulation.runtime.WorkerPool;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.depot.DepotStats;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.protocol.wire.Message.BodyCase;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.security.Role;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Every device commits one edit and syncs once with its depot, at the rate of a morning on which
 * 40,000 devices connect within ten minutes. A device exists only for its round.
 */
final class ScaleRun {
  private static final int DEVICES_PER_SECOND = 64;

  private static final int IDLE_SECONDS = 10;
  private static final int MAX_CHECK_COUNT = 3_000;
  private static final int PROGRESS_DEVICE_COUNT = 1_000;

  /** A device holds up to 15 file descriptors, and 1,000 depots leave 2,500 of 20,000. */
  private static final int MAX_RUNNING_DEVICE_COUNT = 100;

  /** The virtual time that a storage task waits at most. Longer periods group more work. */
  private static final long DEVICE_TASK_MILLIS = 20;

  private static final long DEPOT_TASK_MILLIS = 200;
  private static final long DEPOT_MERGE_MILLIS = 10_000;

  private final ScaleOptions options;
  private final SimulatedFleet fleet;
  private final FleetProvisioner provisioner;
  private final WorkerPool pool;
  private final PrintWriter progress;
  private final Set<SimulatedHost> depotHosts = new HashSet<>();
  private final Map<SimulatedSite, CompletableFuture<SyncResult>> rounds = new LinkedHashMap<>();
  private boolean areMergesDelayed;

  private ScaleRun(ScaleOptions options, SimulatedFleet fleet, PrintWriter progress) {
    this.options = options;
    this.fleet = fleet;
    this.progress = progress;
    provisioner = new FleetProvisioner(fleet);
    pool = new WorkerPool(fleet.getScheduler(), options.threadCount, this::getTaskPeriodMillis);
  }

  /** Fails unless every depot ends with every edit. */
  static ScaleResult measureTraffic(ScaleOptions options, Path directory, PrintWriter progress) {
    SimulatedFleet fleet = new SimulatedFleet(directory, 1, options.createSettings());
    ScaleRun run = new ScaleRun(options, fleet, progress);
    try (WorkerPool pool = run.pool;
        fleet) {
      fleet.createHeadquarters("CREATE TABLE visit(id INT NOT NULL PRIMARY KEY) WITHOUT ROWID");
      List<CredentialsFile> devices = run.provisioner.enrollSites(Role.DEVICE, options.deviceCount);
      run.provisioner.addDepots(run.provisioner.enrollSites(Role.DEPOT, options.depotCount - 1));
      fleet.getScheduler().setWorkerPool(pool);
      return run.measureRounds(run.startDepots(), devices);
    }
  }

  private long getTaskPeriodMillis(SimulatedHost host, String workerName) {
    if (!depotHosts.contains(host)) {
      return DEVICE_TASK_MILLIS;
    }
    return areMergesDelayed && workerName.equals("replica")
        ? DEPOT_MERGE_MILLIS
        : DEPOT_TASK_MILLIS;
  }

  private List<SimulatedSite> startDepots() {
    List<SimulatedSite> depots = fleet.getDepots();
    depots.forEach(depot -> depotHosts.add(depot.getHost()));
    depots.stream().filter(SimulatedSite::isDown).forEach(SimulatedSite::start);
    for (SimulatedSite depot : depots) {
      runUntil(() -> depot.findDepot().filter(node -> node.getStats().isReady()).isPresent());
    }
    fleet.getScheduler().runFor(IDLE_SECONDS * 1000);
    areMergesDelayed = true;
    return depots;
  }

  private ScaleResult measureRounds(List<SimulatedSite> depots, List<CredentialsFile> devices) {
    TrafficMeter meter =
        new TrafficMeter(depots.stream().map(SimulatedSite::getName).collect(Collectors.toSet()));
    fleet.getNetwork().addObserver(meter);
    fleet.getScheduler().runFor(IDLE_SECONDS * 1000);
    double idleBytesPerSecond =
        (double) meter.countDepotBytes(BodyCase.values()) / IDLE_SECONDS / depots.size();
    meter.resetCounts();

    long lastRoundEndMillis = syncDevices(depots, devices);
    long convergenceMillis = awaitConvergence() - lastRoundEndMillis;
    return createResult(depots, meter, idleBytesPerSecond, convergenceMillis);
  }

  /** Returns when the last round ended. */
  private long syncDevices(List<SimulatedSite> depots, List<CredentialsFile> devices) {
    long startNanos = System.nanoTime();
    long startMillis = fleet.getScheduler().getEpochMillis();
    for (int index = 0; index < devices.size(); index += options.groupSize) {
      if (index % DEVICES_PER_SECOND < options.groupSize) {
        provisioner.refreshSnapshot();
      }
      while (rounds.size() > MAX_RUNNING_DEVICE_COUNT) {
        fleet.getScheduler().runFor(DEVICE_TASK_MILLIS);
        removeFinishedDevices();
      }
      if (index > 0 && index % PROGRESS_DEVICE_COUNT < options.groupSize) {
        progress.printf(
            Locale.ROOT,
            "devices=%d seconds=%.0f virtual_seconds=%d%n",
            index,
            (System.nanoTime() - startNanos) / 1e9,
            (fleet.getScheduler().getEpochMillis() - startMillis) / 1000);
        progress.flush();
      }
      startRounds(
          devices.subList(index, Math.min(devices.size(), index + options.groupSize)),
          depots.get(index / options.groupSize % depots.size()));
      fleet.getScheduler().runFor(1000L * options.groupSize / DEVICES_PER_SECOND);
      removeFinishedDevices();
    }
    fleet.waitUntil(
        "every round ends", () -> rounds.values().stream().allMatch(CompletableFuture::isDone));
    long endMillis = fleet.getScheduler().getEpochMillis();
    removeFinishedDevices();
    return endMillis;
  }

  private void startRounds(List<CredentialsFile> group, SimulatedSite depot) {
    List<SimulatedSite> devices = group.stream().map(provisioner::addHost).toList();
    pool.runInParallel(devices.stream().<Runnable>map(site -> () -> prepareDevice(site)).toList());
    for (SimulatedSite device : devices) {
      device.start();
      rounds.put(device, device.sync(depot));
    }
  }

  private void prepareDevice(SimulatedSite device) {
    provisioner.installFiles(device);
    int siteId = device.getCredentials().getIdentity().siteId();
    device.getReplica().getDatabase().execute("INSERT INTO visit VALUES (?)", siteId);
    device.closeReplica();
  }

  private void removeFinishedDevices() {
    for (SimulatedSite device : List.copyOf(rounds.keySet())) {
      CompletableFuture<SyncResult> round = Objects.requireNonNull(rounds.get(device));
      if (device.isDown()) {
        rounds.remove(device);
        fleet.removeSite(device);
      } else if (round.isDone()) {
        Futures.awaitResult(round);
        device.stop();
      }
    }
  }

  /** Returns the time, to a tenth of a second, by which every depot has applied every edit. */
  private long awaitConvergence() {
    for (SimulatedSite depot : fleet.getDepots()) {
      runUntil(
          () ->
              depot.getReplica().getDatabase().queryLong("SELECT count(*) FROM visit")
                  == options.deviceCount);
      depot.closeReplica();
    }
    long convergedMillis = fleet.getScheduler().getEpochMillis();
    fleet.getScheduler().runFor(IDLE_SECONDS * 1000); // Lets late duplicates and statistics arrive.
    return convergedMillis;
  }

  /**
   * Evaluates an expensive {@code condition} ten times per virtual second, not after each event.
   */
  private void runUntil(BooleanSupplier condition) {
    for (int checkCount = 0; !condition.getAsBoolean(); checkCount++) {
      if (checkCount == MAX_CHECK_COUNT) {
        throw new SynclineException("the simulated fleet made no progress for five minutes");
      }
      fleet.getScheduler().runFor(100);
    }
  }

  private ScaleResult createResult(
      List<SimulatedSite> depots,
      TrafficMeter meter,
      double idleBytesPerSecond,
      long convergenceMillis) {
    List<DepotStats> stats =
        depots.stream().map(depot -> depot.findDepot().orElseThrow().getStats()).toList();
    long receivedCount =
        stats.stream().mapToLong(item -> item.counters().receivedEntryCount()).sum();
    double deliveryCount = (double) options.deviceCount * (depots.size() - 1);
    return new ScaleResult(
        options.depotCount,
        options.deviceCount,
        options.isFullMesh,
        stats.stream().mapToInt(DepotStats::depotConnectionCount).max().orElseThrow(),
        receivedCount / deliveryCount,
        meter.countDepotBytes(BodyCase.RANGE) / deliveryCount,
        meter.countDepotBytes(BodyCase.ADVANCE, BodyCase.FETCH) / deliveryCount,
        meter.countDepotBytes(BodyCase.SITE_RECORDS) / deliveryCount,
        idleBytesPerSecond,
        stats.stream().mapToInt(DepotStats::streamCount).max().orElseThrow(),
        meter.getMaxDeviceFrameBytes(BodyCase.HELLO),
        meter.getMaxDeviceFrameBytes(BodyCase.WELCOME),
        convergenceMillis);
  }
}
