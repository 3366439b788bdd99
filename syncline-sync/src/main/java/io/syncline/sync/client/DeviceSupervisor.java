package io.syncline.sync.client;

import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.merge.MergeResult;
import io.syncline.sync.device.SyncProgress;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.integrity.ComparisonResult;
import io.syncline.sync.integrity.ContentComparer;
import io.syncline.sync.integrity.Resolution;
import io.syncline.sync.node.NodeSupervisor;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.Pruner;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Site;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a device's rounds, and after each the comparison of its contents. It carries requests over
 * to the instance that follows a restart. Confined to the event loop.
 */
final class DeviceSupervisor
    implements NodeSupervisor.Lifecycle<DeviceSupervisor.Instance>, SyncListener {
  private final Site site;
  private final SyncListener listener;
  private final NodeSupervisor<Instance> supervisor;
  private @Nullable List<Address> watchedDepots;
  private List<Address> requestedDepots = List.of();

  /** The depots to compare with, while a watching device is connected. */
  private @Nullable List<Address> connectedDepots;

  private CompletableFuture<ComparisonResult> comparison =
      CompletableFuture.failedFuture(new IllegalStateException("no round has completed"));
  private boolean hasOpenedFiles;

  record Instance(DeviceScheduler scheduler, ContentComparer comparer, Pruner pruner) {}

  DeviceSupervisor(
      Environment environment, Site site, SyncSettings settings, SyncListener listener) {
    this.site = site;
    this.listener = listener;
    supervisor = new NodeSupervisor<>(environment, site, settings, this);
  }

  CompletableFuture<DeviceScheduler> getScheduler() {
    return supervisor.getNode().thenApply(Instance::scheduler);
  }

  CompletableFuture<SyncResult> requestRound(List<Address> depots) {
    requestedDepots = depots;
    return retryAfterRestart(
        instance ->
            runRound(instance, depots)
                .thenApply(
                    result -> {
                      // A command that syncs once exits after the comparison, which also reports
                      // damaged clocks.
                      comparison =
                          instance
                              .comparer()
                              .compareAfterRound(listDepots(result, depots))
                              .thenCombine(
                                  instance
                                      .pruner()
                                      .finishCollection()
                                      .exceptionally(failure -> false),
                                  (outcome, unused) -> outcome);
                      return result;
                    }));
  }

  /**
   * A comparison that finds the file corrupt causes a restart, and a further round replaces the
   * file.
   */
  CompletableFuture<ComparisonResult> awaitComparison() {
    return comparison.exceptionallyCompose(
        failure ->
            Futures.unwrapFailure(failure) instanceof StorageException storage
                    && storage.isCorrupt()
                ? requestRound(requestedDepots).thenCompose(unused -> comparison)
                : CompletableFuture.failedFuture(failure));
  }

  /** The second round pushes the edits that {@link Resolution#KEEP_SITE} records. */
  CompletableFuture<ComparisonResult> compareContents(List<Address> depots, Resolution resolution) {
    return retryAfterRestart(
        instance ->
            runRound(instance, depots)
                .thenCompose(
                    round ->
                        instance.comparer().compareAllParts(listDepots(round, depots), resolution))
                .thenCompose(result -> runRound(instance, depots).thenApply(unused -> result)));
  }

  CompletableFuture<Void> startWatching(List<Address> depots) {
    return supervisor
        .getNode()
        .thenAccept(
            instance -> {
              watchedDepots = depots;
              supervisor.startPeriodicChecks();
              startWatching(instance, depots);
            });
  }

  private void startWatching(Instance instance, List<Address> depots) {
    connectedDepots = null;
    instance.comparer().startPolling(() -> Optional.ofNullable(connectedDepots));
    instance.scheduler().startWatching(depots);
  }

  CompletableFuture<Void> stop() {
    return supervisor.stop();
  }

  @Override
  public CompletableFuture<Instance> startNode(NodeServices services) {
    Instance instance =
        new Instance(
            new DeviceScheduler(services, this),
            new ContentComparer(
                services, result -> onMerge(result, services.getApplier().getApplied())),
            new Pruner(services));
    instance.comparer().open();
    if (watchedDepots != null) {
      startWatching(instance, watchedDepots);
    }
    return CompletableFuture.completedFuture(instance);
  }

  @Override
  public void requestFullComparison(Instance instance) {
    instance.comparer().requestFullPass();
  }

  @Override
  public CompletableFuture<Void> stopNode(Instance instance) {
    return instance.comparer().close(instance.scheduler()::stop);
  }

  @Override
  public void onConnect() {
    listener.onConnect();
  }

  @Override
  public void onProgress(SyncProgress progress) {
    listener.onProgress(progress);
  }

  @Override
  public void onMerge(MergeResult result, VersionVector appliedVector) {
    listener.onMerge(result, appliedVector);
  }

  @Override
  public boolean onFirstPartMerged() {
    return listener.onFirstPartMerged();
  }

  @Override
  public void onRoundComplete(SyncResult result) {
    listener.onRoundComplete(result);
    List<Address> depots = listDepots(result, Objects.requireNonNullElse(watchedDepots, List.of()));
    connectedDepots = depots;
    comparison =
        supervisor
            .getNode()
            .thenCompose(instance -> instance.comparer().compareInBackground(depots, true));
  }

  @Override
  public void onFailure(RuntimeException failure) {
    connectedDepots = null;
    listener.onFailure(failure);
    var unused =
        supervisor
            .getNode()
            .thenCompose(instance -> instance.comparer().discardCorruptClocks(failure));
  }

  /** Corrupt row clocks fail a seal, so the round is repeated after their recovery. */
  private static CompletableFuture<SyncResult> runRound(Instance instance, List<Address> depots) {
    return instance
        .scheduler()
        .requestRound(depots)
        .exceptionallyCompose(
            failure ->
                instance
                    .comparer()
                    .discardCorruptClocks(failure)
                    .thenCompose(
                        hasDiscarded ->
                            hasDiscarded
                                ? instance.scheduler().requestRound(depots)
                                : CompletableFuture.failedFuture(failure)));
  }

  /** The first operation opens the files while it connects, so no check precedes it. */
  private <T> CompletableFuture<T> retryAfterRestart(
      Function<Instance, CompletableFuture<T>> operation) {
    CompletableFuture<Instance> first =
        hasOpenedFiles ? supervisor.getCheckedNode() : supervisor.getNode();
    hasOpenedFiles = true;
    return first
        .thenCompose(
            instance ->
                operation
                    .apply(instance)
                    .exceptionallyCompose(
                        failure ->
                            supervisor
                                .getCheckedNode()
                                .thenCompose(
                                    next ->
                                        next.equals(instance)
                                            ? CompletableFuture.failedFuture(failure)
                                            : operation.apply(next))))
        .whenComplete((result, failure) -> supervisor.checkFiles());
  }

  /** Returns the depot of {@code round}, and then the others that the device may use. */
  private List<Address> listDepots(SyncResult round, List<Address> depots) {
    return Stream.concat(
            Stream.of(round.depotAddress()),
            (depots.isEmpty() ? site.getDepotAddresses() : depots).stream())
        .toList();
  }
}
