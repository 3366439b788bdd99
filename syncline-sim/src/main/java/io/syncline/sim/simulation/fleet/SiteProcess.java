package io.syncline.sim.simulation.fleet;

import io.syncline.core.SynclineException;
import io.syncline.sync.bootstrap.BootstrapOptions;
import io.syncline.sync.bootstrap.SiteBootstrapper;
import io.syncline.sync.client.DeviceNode;
import io.syncline.sync.client.SyncListener;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.depot.DepotNode;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.site.Site;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One run of Syncline on a site: it joins if the directory is not a site yet, then serves as a
 * depot or syncs as a device.
 */
final class SiteProcess {
  private final ProcessEnvironment environment;
  private final CompletableFuture<Site> site;
  private final CompletableFuture<Node> node;
  private final List<CompletableFuture<?>> operations = new ArrayList<>();

  private SyncSettings settings = SyncSettings.DEFAULT;
  private boolean hasCrashed;

  /** Exactly one of the components is not null. */
  private record Node(
      @Nullable DeviceNode device, @Nullable DepotNode depot, @Nullable PreviousNode previous) {
    CompletableFuture<Void> stop() {
      if (previous != null) {
        return previous.stopNode();
      }
      return device != null ? device.stop() : Objects.requireNonNull(depot).stop();
    }
  }

  /**
   * Runs {@code release}, in which only {@link #callPreviousNode} succeeds. A device has no {@code
   * address}.
   */
  SiteProcess(
      ProcessEnvironment environment,
      Path directory,
      PreviousRelease release,
      @Nullable Address address) {
    this.environment = environment;
    site =
        CompletableFuture.failedFuture(new SynclineException("the site runs the previous release"));
    node =
        environment
            .getEventLoop()
            .startOperation(() -> PreviousNode.startNode(release, environment, directory, address))
            .thenApply(previous -> new Node(null, null, previous));
  }

  SiteProcess(
      ProcessEnvironment environment,
      Path directory,
      CredentialsFile credentials,
      SyncSettings settings,
      @Nullable Address address) {
    this.environment = environment;
    this.settings = settings;
    site = environment.getEventLoop().startOperation(() -> openSite(directory, credentials));
    node = site.thenCompose(openSite -> startNode(openSite, settings, address));
  }

  /** Completes when the node has started, or has failed to. */
  CompletableFuture<?> getStartup() {
    return node;
  }

  Optional<Site> findSite() {
    return findResult(site);
  }

  Optional<DepotNode> findDepot() {
    return findResult(node).map(Node::depot);
  }

  <T> CompletableFuture<T> callDevice(Function<DeviceNode, CompletableFuture<T>> operation) {
    return trackOperation(
        node.thenCompose(
            started -> operation.apply(Objects.requireNonNull(started.device(), "not a device"))));
  }

  /** Runs {@code operation} on a further client, as a command beside {@code serve} does. */
  <T> CompletableFuture<T> callNewClient(Function<DeviceNode, CompletableFuture<T>> operation) {
    return callSite(
        (unused, openSite) -> {
          DeviceNode client = new DeviceNode(environment, openSite, settings, SyncListener.NONE);
          CompletableFuture<T> result = operation.apply(client);
          return result
              .handle((value, failure) -> client)
              .thenCompose(DeviceNode::stop)
              .thenCompose(stopped -> result);
        });
  }

  CompletableFuture<?> callPreviousNode(Function<PreviousNode, CompletableFuture<?>> operation) {
    return trackOperation(
        node.thenCompose(
            started ->
                operation.apply(
                    Objects.requireNonNull(started.previous(), "the site is upgraded"))));
  }

  <T> CompletableFuture<T> callSite(BiFunction<Environment, Site, CompletableFuture<T>> operation) {
    return trackOperation(site.thenCompose(openSite -> operation.apply(environment, openSite)));
  }

  void disconnect(boolean resetsPeers) {
    hasCrashed = true;
    environment.delegate().disconnect(resetsPeers);
  }

  /** Completes when the node and every operation have ended and all files are closed. */
  CompletableFuture<Void> stop() {
    operations.add(node.thenCompose(Node::stop));
    return CompletableFuture.allOf(operations.toArray(CompletableFuture<?>[]::new))
        .handleAsync(
            (unused, failure) -> {
              findSite().ifPresent(Site::close);
              environment.delegate().terminate();
              return null;
            },
            environment.getEventLoop());
  }

  /** A result that the process computes after its crash never reaches the caller. */
  private <T> CompletableFuture<T> trackOperation(CompletableFuture<T> operation) {
    operations.removeIf(CompletableFuture::isDone);
    operations.add(operation);
    return operation.thenApply(
        result -> {
          if (hasCrashed) {
            throw new SynclineException("the process has crashed");
          }
          return result;
        });
  }

  private CompletableFuture<Site> openSite(Path directory, CredentialsFile credentials) {
    return Files.exists(directory.resolve(SimulatedSite.IDENTITY_FILE_NAME))
        ? CompletableFuture.completedFuture(Site.open(directory, environment))
        : SiteBootstrapper.bootstrapSite(
            environment, directory, credentials, BootstrapOptions.DEFAULT);
  }

  private CompletableFuture<Node> startNode(
      Site openSite, SyncSettings settings, @Nullable Address address) {
    if (address != null && openSite.getIdentity().role().isDepot()) {
      return DepotNode.start(environment, openSite, settings, address, address)
          .thenApply(depot -> new Node(null, depot, null));
    }
    return CompletableFuture.completedFuture(
        new Node(new DeviceNode(environment, openSite, settings, SyncListener.NONE), null, null));
  }

  private static <T> Optional<T> findResult(CompletableFuture<T> future) {
    return future.isDone() && !future.isCompletedExceptionally()
        ? Optional.of(future.join())
        : Optional.empty();
  }
}
