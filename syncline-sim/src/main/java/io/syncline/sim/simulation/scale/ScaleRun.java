package io.syncline.sim.simulation.scale;

import io.syncline.core.Clock;
import io.syncline.core.SynclineException;
import io.syncline.sim.simulation.fleet.SimulatedFleet;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.storage.sqlite.Database;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.depot.DepotStats;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.protocol.wire.Message.BodyCase;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Site;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  private static final int FULL_MESH_RING_COUNT = 1 << 20;

  private final int depotCount;
  private final int deviceCount;
  private final boolean isFullMesh;

  ScaleRun(int depotCount, int deviceCount, boolean isFullMesh) {
    this.depotCount = depotCount;
    this.deviceCount = deviceCount;
    this.isFullMesh = isFullMesh;
  }

  /** Fails unless every depot ends with every edit. */
  ScaleResult measureTraffic(Path directory) {
    // No depot has a local writer to poll for. One log reader saves six file descriptors each.
    SyncSettings settings =
        SyncSettings.DEFAULT.toBuilder()
            .setLocalPollMillis(Integer.MAX_VALUE)
            .setLogReaderCount(1)
            .setRingCount(isFullMesh ? FULL_MESH_RING_COUNT : SyncSettings.DEFAULT.ringCount())
            .build();
    try (SimulatedFleet fleet = new SimulatedFleet(directory, 1, settings)) {
      fleet.createHeadquarters("CREATE TABLE visit(id INT NOT NULL PRIMARY KEY) WITHOUT ROWID");
      FleetProvisioner provisioner = new FleetProvisioner(fleet);
      List<CredentialsFile> devices = provisioner.enrollSites(Role.DEVICE, deviceCount);
      provisioner.addDepots(provisioner.enrollSites(Role.DEPOT, depotCount - 1));
      List<SimulatedSite> depots = fleet.getDepots();
      depots.stream().filter(SimulatedSite::isDown).forEach(SimulatedSite::start);
      runUntil(
          fleet,
          () ->
              depots.stream()
                  .allMatch(
                      depot ->
                          depot.findDepot().filter(node -> node.getStats().isReady()).isPresent()));
      fleet.getScheduler().runFor(IDLE_SECONDS * 1000);

      TrafficMeter meter =
          new TrafficMeter(depots.stream().map(SimulatedSite::getName).collect(Collectors.toSet()));
      fleet.getNetwork().addObserver(meter);
      fleet.getScheduler().runFor(IDLE_SECONDS * 1000);
      double idleBytesPerSecond =
          (double) meter.countDepotBytes(BodyCase.values()) / IDLE_SECONDS / depotCount;
      meter.resetCounts();

      long lastRoundEndMillis = syncDevices(fleet, provisioner, devices);
      long convergenceMillis = awaitConvergence(fleet) - lastRoundEndMillis;
      return createResult(depots, meter, idleBytesPerSecond, convergenceMillis);
    }
  }

  /** Returns when the last round ended. */
  private long syncDevices(
      SimulatedFleet fleet, FleetProvisioner provisioner, List<CredentialsFile> devices) {
    List<SimulatedSite> depots = fleet.getDepots();
    Map<SimulatedSite, CompletableFuture<SyncResult>> rounds = new LinkedHashMap<>();
    for (int index = 0; index < deviceCount; index++) {
      if (index % DEVICES_PER_SECOND == 0) {
        provisioner.refreshSnapshot();
        depots.forEach(ScaleRun::truncateWals);
      }
      SimulatedSite device = provisioner.addDevice(devices.get(index));
      device.getReplica().getDatabase().execute("INSERT INTO visit VALUES (?)", index);
      device.closeReplica();
      device.start();
      rounds.put(device, device.sync(depots.get(index % depotCount)));
      fleet.getScheduler().runFor(1000 / DEVICES_PER_SECOND);
      removeFinishedDevices(provisioner, rounds);
    }
    fleet.waitUntil(
        "every round ends", () -> rounds.values().stream().allMatch(CompletableFuture::isDone));
    long endMillis = fleet.getScheduler().getEpochMillis();
    removeFinishedDevices(provisioner, rounds);
    return endMillis;
  }

  /** A thousand depots' WAL files would otherwise take tens of gigabytes. */
  private static void truncateWals(SimulatedSite depot) {
    Site site = depot.findSite().orElseThrow();
    for (Path file : List.of(site.getDatabaseFile(), site.getLogFile())) {
      try (Database database = Database.open(file, Clock.SYSTEM)) {
        database.executeScript("PRAGMA wal_checkpoint(TRUNCATE)");
      }
    }
  }

  private static void removeFinishedDevices(
      FleetProvisioner provisioner, Map<SimulatedSite, CompletableFuture<SyncResult>> rounds) {
    for (SimulatedSite device : List.copyOf(rounds.keySet())) {
      CompletableFuture<SyncResult> round = Objects.requireNonNull(rounds.get(device));
      if (device.isDown()) {
        rounds.remove(device);
        provisioner.removeDevice(device);
      } else if (round.isDone()) {
        Futures.awaitResult(round);
        device.stop();
      }
    }
  }

  /** Returns the time, to a tenth of a second, by which every depot has applied every edit. */
  private long awaitConvergence(SimulatedFleet fleet) {
    for (SimulatedSite depot : fleet.getDepots()) {
      runUntil(
          fleet,
          () ->
              depot.getReplica().getDatabase().queryLong("SELECT count(*) FROM visit")
                  == deviceCount);
      depot.closeReplica();
    }
    long convergedMillis = fleet.getScheduler().getEpochMillis();
    fleet.getScheduler().runFor(IDLE_SECONDS * 1000); // Lets late duplicates and statistics arrive.
    return convergedMillis;
  }

  /**
   * Evaluates an expensive {@code condition} ten times per virtual second, not after each event.
   */
  private static void runUntil(SimulatedFleet fleet, BooleanSupplier condition) {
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
    double deliveryCount = (double) deviceCount * (depotCount - 1);
    return new ScaleResult(
        depotCount,
        deviceCount,
        isFullMesh,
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
