package io.syncline.sim.storm;

import io.syncline.core.time.Clock;
import io.syncline.sim.bench.SiteFiles;
import io.syncline.sync.depot.DepotNode;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Site;
import io.syncline.sync.transport.NettyRuntime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The depots that serve the lone syncs, one per laptop machine, on the machine of a real depot.
 * Each is a copy of the headquarters of {@link Bundle#getUncontendedBundle}, and has no peers. So a
 * lone sync crosses the real network and pushes, and its edits reach neither the storm nor another
 * one.
 */
final class UncontendedSyncDepots implements AutoCloseable {
  private final StormPlan plan;
  private final MachineOptions options;
  private final Path directory;
  private final List<Site> sites = new ArrayList<>();
  private final List<DepotNode> nodes = new ArrayList<>();

  /** Takes the options of the real depot. */
  UncontendedSyncDepots(StormPlan plan, MachineOptions options) {
    this.plan = plan;
    this.options = options;
    directory = options.siteRoot.resolve("lone-depots");
  }

  void createSites() throws IOException {
    Path template = options.getBundle().getUncontendedBundle().getHeadquartersDirectory();
    for (int machineIndex : listMachineIndexes()) {
      SiteFiles.restoreFiles(template, directory.resolve(Bundle.DEPOT + machineIndex));
    }
  }

  /** Does nothing after {@link #deleteDepots}, also in a later process. */
  void startDepots(String listenHost, NettyRuntime runtime) {
    if (!Files.exists(directory)) {
      return;
    }
    for (int machineIndex : listMachineIndexes()) {
      Site site = Site.open(directory.resolve(Bundle.DEPOT + machineIndex), Clock.SYSTEM);
      sites.add(site);
      Address address = plan.findUncontendedDepot(machineIndex);
      nodes.add(
          Futures.awaitResult(
              DepotNode.start(
                  runtime.createEnvironment(Clock.SYSTEM),
                  site,
                  StormPlan.SETTINGS,
                  new Address(listenHost, address.port()),
                  address)));
    }
  }

  /** Idempotent. */
  void deleteDepots() {
    close();
    DurableFiles.deleteRecursively(directory);
  }

  @Override
  public void close() {
    nodes.forEach(DepotNode::close);
    nodes.clear();
    sites.forEach(Site::close);
    sites.clear();
  }

  private List<Integer> listMachineIndexes() {
    int depotCount = plan.depotAddresses().size();
    return IntStream.iterate(
            options.index, index -> index < plan.machineCount(), index -> index + depotCount)
        .boxed()
        .toList();
  }
}
