package io.syncline.sync.node;

import io.syncline.storage.sqlite.DatabaseInUseException;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.PeriodicTask;
import io.syncline.sync.site.CorruptDatabase;
import io.syncline.sync.site.Site;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a device or a depot, and replaces it by a new instance when its files have changed beneath
 * it. So no cache of any component outlives a restore. Confined to the event loop.
 *
 * @param <N> the state machine of the device or the depot
 */
public final class NodeSupervisor<N> {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeSupervisor.class);
  private static final int RETRY_HEARTBEAT_COUNT = 5;

  private final Environment environment;
  private final Site site;
  private final SyncSettings settings;
  private final Lifecycle<N> lifecycle;
  private final CompletableFuture<RuntimeException> startFailure = new CompletableFuture<>();
  private CompletableFuture<Instance<N>> instance;
  private CompletableFuture<Void> check = CompletableFuture.completedFuture(null);
  private @Nullable PeriodicTask periodicCheck;
  private @Nullable CompletableFuture<Void> stopped;

  /** Starts and stops one instance. */
  public interface Lifecycle<N> {
    /** If it fails, the supervisor closes {@code services}. */
    CompletableFuture<N> startNode(NodeServices services);

    /** Called before a node is stopped because its files have changed. */
    void requestFullComparison(N node);

    /** Completes when the node's services are closed. */
    CompletableFuture<Void> stopNode(N node);
  }

  private record Instance<N>(N node, NodeServices services, FileMonitor monitor) {}

  /** Starts the first instance. */
  public NodeSupervisor(
      Environment environment, Site site, SyncSettings settings, Lifecycle<N> lifecycle) {
    this.environment = environment;
    this.site = site;
    this.settings = settings;
    this.lifecycle = lifecycle;
    instance = startInstance();
  }

  /** Completes with the current instance, after a restart that is in progress. */
  public CompletableFuture<N> getNode() {
    return instance.thenApply(Instance::node);
  }

  /** Completes if an instance cannot start. There is no further attempt. */
  public CompletableFuture<RuntimeException> getStartFailure() {
    return startFailure;
  }

  /** Checks the files now, and once per heartbeat from now on. */
  public void startPeriodicChecks() {
    if (periodicCheck == null && stopped == null) {
      periodicCheck =
          new PeriodicTask(
              environment.getEventLoop(), settings.heartbeatMillis(), this::checkFiles);
      checkFiles();
    }
  }

  /** Starts a check of the files, unless one is in progress. */
  public void checkFiles() {
    if (check.isDone()) {
      check =
          instance.thenCompose(
              current ->
                  current
                      .monitor()
                      .findChange()
                      .thenAccept(
                          change -> change.ifPresent(cause -> restartInstance(current, cause))));
    }
  }

  /** Like {@link #getNode}, after a check of the files. */
  public CompletableFuture<N> getCheckedNode() {
    checkFiles();
    return check.thenCompose(unused -> getNode());
  }

  /** Completes when the files are closed. Idempotent. */
  public CompletableFuture<Void> stop() {
    if (stopped == null) {
      if (periodicCheck != null) {
        periodicCheck.cancel();
      }
      stopped =
          getNode()
              .thenApply(Optional::of)
              .exceptionally(failure -> Optional.empty())
              .thenCompose(
                  node ->
                      node.isPresent()
                          ? lifecycle.stopNode(node.get())
                          : CompletableFuture.completedFuture(null));
    }
    return stopped;
  }

  private void restartInstance(Instance<N> current, String cause) {
    if (stopped == null) {
      LOGGER.warn("{}; reopening the site", cause);
      lifecycle.requestFullComparison(current.node());
      instance =
          lifecycle
              .stopNode(current.node())
              .handle((unused, failure) -> true)
              .thenCompose(unused -> confirmCorruption(current.services()))
              .thenCompose(unused -> startInstance());
    }
  }

  private CompletableFuture<Instance<N>> startInstance() {
    NodeServices services = new NodeServices(environment, site, settings);
    FileMonitor monitor = new FileMonitor(services);
    return lifecycle
        .startNode(services)
        .thenApply(node -> new Instance<>(node, services, monitor))
        .exceptionallyCompose(
            failure ->
                services
                    .close()
                    .handle((unused, closeFailure) -> true)
                    .thenCompose(unused -> confirmCorruption(services))
                    .thenCompose(
                        isCorrupt ->
                            isCorrupt
                                ? startInstance()
                                : retryOrFailStart(Futures.unwrapFailure(failure))));
  }

  /** A {@code data.db} that must be replaced is tried again until the application has closed it. */
  private CompletableFuture<Instance<N>> retryOrFailStart(RuntimeException failure) {
    if (!(failure instanceof DatabaseInUseException)) {
      return failStart(failure);
    }
    LOGGER.warn("{}", failure.getMessage());
    CompletableFuture<Boolean> delay = new CompletableFuture<>();
    environment
        .getEventLoop()
        .schedule(RETRY_HEARTBEAT_COUNT * settings.heartbeatMillis(), () -> delay.complete(true));
    return delay.thenCompose(
        unused -> stopped == null ? startInstance() : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Instance<N>> failStart(RuntimeException failure) {
    startFailure.complete(failure);
    return CompletableFuture.failedFuture(failure);
  }

  /**
   * A stale page cache also makes SQLite report corruption, so a new connection checks the file.
   */
  private CompletableFuture<Boolean> confirmCorruption(NodeServices closed) {
    return closed.hasMetCorruption()
        ? environment
            .createWorker("integrity-check")
            .submit(new CorruptDatabase(site)::confirmCorruption)
            .exceptionally(failure -> false)
        : CompletableFuture.completedFuture(false);
  }
}
