package io.syncline.sync.format;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.sync.client.DeviceNode;
import io.syncline.sync.client.SyncListener;
import io.syncline.sync.depot.DepotNode;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.AdjustableClock;
import io.syncline.sync.site.Site;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Runs the sites in one directory. Its clock starts at a fixed time, so no certificate expires. */
final class FixtureFleet implements AutoCloseable {
  static final Instant CREATION_TIME = Instant.parse("2026-01-01T08:00:00Z");

  /** When the fleet starts again, for the recorded round and in every test. */
  static final Instant RESTART_TIME = CREATION_TIME.plusSeconds(600);

  static final Address HEADQUARTERS_ADDRESS = getAddress("hq");

  private final Path directory;
  private final AdjustableClock clock = new AdjustableClock();
  private final RecordingNetwork network = new RecordingNetwork();
  private final Map<String, Site> sitesByName = new HashMap<>();
  private final Map<String, Replica> replicasByName = new HashMap<>();
  private final Deque<DepotNode> depots = new ArrayDeque<>();

  FixtureFleet(Path directory, Instant startTime) throws IOException {
    this.directory = directory;
    clock.setEpochMillis(startTime.toEpochMilli());
  }

  Clock getClock() {
    return clock;
  }

  RecordingNetwork getNetwork() {
    return network;
  }

  Environment createEnvironment() {
    return network.createEnvironment(clock);
  }

  Site getSite(String name) {
    return sitesByName.computeIfAbsent(name, key -> Site.open(directory.resolve(name), clock));
  }

  Replica getReplica(String name) {
    return replicasByName.computeIfAbsent(name, key -> getSite(name).openReplica());
  }

  Database getDatabase(String name) {
    return getReplica(name).getDatabase();
  }

  /** Returns the first column of each row as text. */
  List<String> queryStrings(String name, String sql) {
    return getDatabase(name).queryList(sql, row -> row.getString(0));
  }

  void startDepots(String... names) {
    for (String name : names) {
      Address address = getAddress(name);
      depots.push(
          Futures.awaitResult(
              DepotNode.start(
                  createEnvironment(), getSite(name), SyncSettings.DEFAULT, address, address)));
    }
  }

  boolean areDepotsConnected() {
    return depots.stream()
        .allMatch(depot -> depot.getStats().isReady() && !depot.getStats().isIsolated());
  }

  SyncResult syncDevice(String name) {
    try (DeviceNode device =
        new DeviceNode(
            createEnvironment(), getSite(name), SyncSettings.DEFAULT, SyncListener.NONE)) {
      return Futures.awaitResult(device.syncOnce(List.of(HEADQUARTERS_ADDRESS)));
    }
  }

  private static Address getAddress(String name) {
    return new Address(name + ".invalid", 7400);
  }

  @Override
  public void close() throws IOException {
    depots.forEach(DepotNode::close);
    network.close();
    replicasByName.values().forEach(Replica::close);
    sitesByName.values().forEach(Site::close);
  }
}
