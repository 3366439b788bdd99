package io.syncline.sim.simulation.fleet;

import static io.syncline.sim.simulation.fleet.PreviousRelease.callMethod;

import io.syncline.sync.runtime.Address;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A device or depot node of the {@link PreviousRelease}, with that release's default settings. */
public final class PreviousNode {
  private final Object site;
  private final Object node;

  private PreviousNode(Object site, Object node) {
    this.site = site;
    this.node = node;
  }

  /** Starts a depot at {@code address}, or without one a device. */
  static CompletableFuture<PreviousNode> startNode(
      PreviousRelease release,
      ProcessEnvironment process,
      Path directory,
      @Nullable Address address) {
    Object environment = release.adaptEnvironment(process);
    Object settings = release.readConstant("sync.protocol.SyncSettings", "DEFAULT");
    Object site = release.callStaticMethod("sync.site.Site", "open", directory, environment);
    CompletableFuture<?> node =
        address != null
            ? (CompletableFuture<?>)
                release.callStaticMethod(
                    "sync.depot.DepotNode", "start", environment, site, settings, address, address)
            : CompletableFuture.completedFuture(
                release.createInstance(
                    "sync.client.DeviceNode",
                    environment,
                    site,
                    settings,
                    release.readConstant("sync.client.SyncListener", "NONE")));
    return node.thenApply(started -> new PreviousNode(site, started))
        .whenComplete(
            (started, failure) -> {
              if (failure != null) {
                callMethod(site, "close");
              }
            });
  }

  public CompletableFuture<?> syncOnce(List<Address> depots) {
    return (CompletableFuture<?>) callMethod(node, "syncOnce", depots);
  }

  public void watchDepots() {
    callMethod(node, "watchDepots", List.of());
  }

  CompletableFuture<Void> stopNode() {
    return ((CompletableFuture<?>) callMethod(node, "stop"))
        .thenRun(() -> callMethod(site, "close"));
  }
}
