package io.syncline.sync.device;

import io.syncline.sync.integrity.NodeSupervisor;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.site.Site;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Carries a device's requests over to the scheduler that follows a restart. Confined to the event
 * loop.
 */
final class DeviceSupervisor implements NodeSupervisor.Lifecycle<DeviceScheduler> {
  private final SyncListener listener;
  private final NodeSupervisor<DeviceScheduler> supervisor;
  private @Nullable List<Address> watchedDepots;
  private boolean hasOpenedFiles;

  DeviceSupervisor(
      Environment environment, Site site, SyncSettings settings, SyncListener listener) {
    this.listener = listener;
    supervisor = new NodeSupervisor<>(environment, site, settings, this);
  }

  CompletableFuture<DeviceScheduler> getScheduler() {
    return supervisor.getNode();
  }

  /** The first round opens the files while it connects, so no check precedes it. */
  CompletableFuture<SyncResult> requestRound(List<Address> depots) {
    CompletableFuture<DeviceScheduler> scheduler =
        hasOpenedFiles ? supervisor.getCheckedNode() : supervisor.getNode();
    return scheduler
        .thenCompose(current -> current.requestRound(depots))
        .whenComplete(
            (result, failure) -> {
              hasOpenedFiles = true;
              supervisor.checkFiles();
            });
  }

  CompletableFuture<Void> startWatching(List<Address> depots) {
    return getScheduler()
        .thenAccept(
            current -> {
              watchedDepots = depots;
              supervisor.startPeriodicChecks();
              current.startWatching(depots);
            });
  }

  CompletableFuture<Void> stop() {
    return supervisor.stop();
  }

  @Override
  public CompletableFuture<DeviceScheduler> startNode(NodeServices services) {
    DeviceScheduler scheduler = new DeviceScheduler(services, listener);
    if (watchedDepots != null) {
      scheduler.startWatching(watchedDepots);
    }
    return CompletableFuture.completedFuture(scheduler);
  }

  @Override
  public CompletableFuture<Void> stopNode(DeviceScheduler scheduler) {
    return scheduler.stop();
  }
}
