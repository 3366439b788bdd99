package io.syncline.sync.client;

import io.syncline.sync.device.SyncResult;
import io.syncline.sync.integrity.ComparisonResult;
import io.syncline.sync.integrity.Resolution;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.runtime.Address;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Site;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.LoggerFactory;

/**
 * Syncs one site with the depots: single rounds, or continuously. All methods can be called from
 * any thread. Several nodes, in any processes, can use one site at once, a depot's site too.
 */
public final class DeviceNode implements AutoCloseable {
  private final EventLoop eventLoop;
  private final CompletableFuture<DeviceSupervisor> supervisor;

  /** Opens no file and no connection yet. The node does not close {@code site}. */
  public DeviceNode(
      Environment environment, Site site, SyncSettings settings, SyncListener listener) {
    eventLoop = environment.getEventLoop();
    supervisor =
        CompletableFuture.supplyAsync(
            () -> new DeviceSupervisor(environment, site, settings, listener), eventLoop);
  }

  /** Runs one round with the first depot of the site's own list that answers. */
  public CompletableFuture<SyncResult> syncOnce() {
    return syncOnce(List.of());
  }

  /**
   * Runs a round that starts after this call. It fails with {@link ClockSkewException}, {@link
   * DepotUnreachableException} or another {@link SynclineException}.
   *
   * @param depots the addresses to try, in order; if empty, the site's own list
   */
  public CompletableFuture<SyncResult> syncOnce(List<Address> depots) {
    return callSupervisor(state -> state.requestRound(depots));
  }

  /**
   * Stays connected until {@link #stop}, reconnecting after every failure. The listener receives
   * the results and failures.
   *
   * @param depots the addresses to try, in order; if empty, the site's own list
   */
  public void watchDepots(List<Address> depots) {
    Futures.handleOutcome(
        callSupervisor(state -> state.startWatching(depots)), unused -> {}, DeviceNode::logFailure);
  }

  /** Tells a watching node to push now, instead of at its next poll. */
  public void notifyLocalCommit() {
    Futures.handleOutcome(
        callSupervisor(state -> state.getScheduler().thenAccept(DeviceScheduler::pushNewEdits)),
        unused -> {},
        DeviceNode::logFailure);
  }

  /** Runs the known migrations, merges what was received and replays the quarantine, offline. */
  public CompletableFuture<Void> replayOffline() {
    return callScheduler(DeviceScheduler::replayOffline);
  }

  /** Compares the site's tables with those of the first of {@code depots} that answers. */
  public CompletableFuture<DigestComparison> compareDigest(List<Address> depots) {
    return callScheduler(state -> state.compareDigest(depots));
  }

  /** Completes when the content comparison that follows the last round has ended. */
  public CompletableFuture<ComparisonResult> awaitComparison() {
    return callSupervisor(DeviceSupervisor::awaitComparison);
  }

  /**
   * Syncs, compares every row with the first of {@code depots} that answers, and repairs those that
   * differ.
   */
  public CompletableFuture<ComparisonResult> compareContents(
      List<Address> depots, Resolution resolution) {
    return callSupervisor(state -> state.compareContents(depots, resolution));
  }

  /** Fails unfinished rounds, and completes when the node's files are closed. Idempotent. */
  public CompletableFuture<Void> stop() {
    return callSupervisor(DeviceSupervisor::stop);
  }

  /** Blocks until {@link #stop} completes, so it must not run on the event loop. */
  @Override
  public void close() {
    Futures.awaitResult(stop());
  }

  private <T> CompletableFuture<T> callScheduler(
      Function<DeviceScheduler, CompletableFuture<T>> operation) {
    return callSupervisor(state -> state.getScheduler().thenCompose(operation));
  }

  private <T> CompletableFuture<T> callSupervisor(
      Function<DeviceSupervisor, CompletableFuture<T>> operation) {
    return eventLoop.startOperation(() -> supervisor.thenCompose(operation));
  }

  private static void logFailure(RuntimeException failure) {
    LoggerFactory.getLogger(DeviceNode.class).error("cannot run a request to the device", failure);
  }
}
