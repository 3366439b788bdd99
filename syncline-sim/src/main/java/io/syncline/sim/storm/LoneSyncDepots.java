package io.syncline.sim.storm;

import io.syncline.core.Clock;
import io.syncline.sim.bench.SiteFiles;
import io.syncline.sync.depot.DepotNode;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Site;
import io.syncline.sync.transport.NettyRuntime;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * The depots that serve the lone syncs, one per laptop machine, on the machine of a real depot.
 * Each is a copy of the headquarters of {@link Bundle#getLoneBundle}, and has no peers. So a lone
 * sync crosses the real network and pushes, and its edits reach neither the storm nor another one.
 */
final class LoneSyncDepots implements AutoCloseable {
  private final StormPlan plan;
  private final Path directory;
  private final List<Site> sites = new ArrayList<>();
  private final List<DepotNode> nodes = new ArrayList<>();

  LoneSyncDepots(StormPlan plan, Path siteRoot) {
    this.plan = plan;
    directory = siteRoot.resolve("lone-depots");
  }

  /** Starts those that belong on the machine of {@code depotIndex}. */
  void startDepots(Bundle bundle, int depotIndex, String listenHost, NettyRuntime runtime)
      throws IOException {
    Path template = bundle.getLoneBundle().getHeadquartersDirectory();
    int depotCount = plan.depotAddresses().size();
    for (int index = depotIndex; index < plan.machineCount(); index += depotCount) {
      Path siteDirectory = directory.resolve(Bundle.DEPOT + index);
      SiteFiles.restore(template, siteDirectory);
      Site site = Site.open(siteDirectory, Clock.SYSTEM);
      sites.add(site);
      Address address = plan.findLoneDepot(index);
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

  @Override
  public void close() {
    stopDepots();
  }

  /** Also deletes their files. Idempotent. */
  void stopDepots() {
    nodes.forEach(DepotNode::close);
    nodes.clear();
    sites.forEach(Site::close);
    sites.clear();
    DurableFiles.deleteRecursively(directory);
  }
}
