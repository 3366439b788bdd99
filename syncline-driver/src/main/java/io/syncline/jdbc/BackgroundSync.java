package io.syncline.jdbc;

import io.syncline.core.SynclineException;
import io.syncline.storage.Replica;
import io.syncline.storage.feed.ChangeTracker;
import io.syncline.storage.feed.ChangedKeys;
import io.syncline.sync.client.DeviceNode;
import io.syncline.sync.client.SyncListener;
import io.syncline.sync.device.SyncProgress;
import io.syncline.sync.device.SyncResult;
import io.syncline.sync.protocol.SyncSettings;
import io.syncline.sync.site.Site;
import io.syncline.sync.transport.NettyRuntime;
import io.syncline.sync.warmup.JitWarmUp;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A site's device node inside an application. Listeners run in order on a thread of their own, so a
 * slow one, or one that queries the database, never delays sync. Thread-safe.
 */
final class BackgroundSync implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(BackgroundSync.class);

  private final Site site;
  private final JitWarmUp warmUp;
  private final ConflictMonitor conflicts;
  private final NettyRuntime runtime = new NettyRuntime(1);
  private final ListenerQueue listeners = new ListenerQueue();
  private final ChangeTracker tracker = new ChangeTracker(this::postChanges);
  private @Nullable EmbeddedEnvironment environment;
  private volatile @Nullable DeviceNode node;
  private boolean isWatching;

  /** Takes ownership of {@code site}. */
  BackgroundSync(Site site, ConflictMonitor conflicts) {
    this.conflicts = conflicts;
    this.site = site;
    warmUp = new JitWarmUp(site, new Relay(), () -> {});
  }

  ChangeTracker getTracker() {
    return tracker;
  }

  /** Makes {@code replica} report its merges and migrations. */
  void trackChanges(Replica replica) {
    replica.getChangeReporter().setTracker(tracker);
  }

  private void postChanges(ChangedKeys changes) {
    listeners.postChanges(changes);
    listeners.postConflictCheck(conflicts);
  }

  /** {@code reader} gives the state after which the listener gets changes. */
  void addListener(SiteListener listener, Replica reader) {
    synchronized (tracker) {
      tracker.startTracking(reader.getSchema().getSiteContext());
      listeners.addListener(listener);
    }
  }

  void removeListener(SiteListener listener) {
    synchronized (tracker) {
      listeners.removeListener(listener);
      if (!listeners.hasListeners()) {
        tracker.stopTracking();
      }
    }
  }

  synchronized boolean isWatching() {
    return isWatching;
  }

  synchronized void startWatching() {
    if (!isWatching) {
      isWatching = true;
      getNode().watchDepots(List.of());
    }
  }

  /** The future completes on another thread than the event loop, so its callbacks may block. */
  synchronized CompletableFuture<SyncResult> syncOnce() {
    return getNode()
        .syncOnce()
        .whenCompleteAsync(
            (result, failure) -> {
              if (result != null && result.pullProblem() != null) {
                throw new SynclineException("the sync is incomplete: " + result.pullProblem());
              }
            });
  }

  synchronized void stopNode() {
    DeviceNode runningNode = node;
    node = null;
    isWatching = false;
    if (runningNode != null) {
      Objects.requireNonNull(environment).limitLockWaits();
      runningNode.close();
    }
  }

  void notifyLocalCommit() {
    DeviceNode runningNode = node;
    if (runningNode != null) {
      runningNode.notifyLocalCommit();
    }
  }

  @Override
  public void close() {
    try (listeners;
        site;
        warmUp;
        runtime) {
      stopNode();
    }
  }

  private DeviceNode getNode() {
    if (node == null) {
      environment =
          new EmbeddedEnvironment(runtime.createEnvironment(site.getClock()), this::trackChanges);
      node = new DeviceNode(environment, site, SyncSettings.DEFAULT, warmUp);
    }
    return node;
  }

  /** Moves the node's events off its event loop. */
  private final class Relay implements SyncListener {
    @Override
    public void onProgress(SyncProgress progress) {
      listeners.postProgress(progress);
      if (progress.phase() == SyncProgress.Phase.PUSH) {
        listeners.postConflictCheck(conflicts); // A seal lists the edits that had already lost.
      }
    }

    @Override
    public void onRoundComplete(SyncResult result) {
      listeners.postConflictCheck(conflicts);
      listeners.postEvent(listener -> listener.onSyncComplete(result));
    }

    @Override
    public void onFailure(RuntimeException failure) {
      LOGGER.warn("sync failed and will be retried: {}", failure.getMessage());
      listeners.postEvent(listener -> listener.onSyncFailure(failure));
    }
  }
}
