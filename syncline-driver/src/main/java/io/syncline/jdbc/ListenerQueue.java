package io.syncline.jdbc;

import io.syncline.storage.feed.ChangedKeys;
import io.syncline.sync.device.SyncProgress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls listeners in order on one thread. While they lag, progress events are dropped and changes
 * are combined, so that a blocked listener cannot fill the heap. Thread-safe.
 */
final class ListenerQueue implements AutoCloseable {
  static final int MAX_PENDING_EVENT_COUNT = 64;
  private static final Logger LOGGER = LoggerFactory.getLogger(ListenerQueue.class);

  private final List<SiteListener> listeners = new CopyOnWriteArrayList<>();
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(task -> SharedSite.createDaemon(task, "syncline-listener"));
  private final AtomicInteger pendingEventCount = new AtomicInteger();

  /** The changes of a queued event that still takes more. Guarded by {@code this}. */
  private @Nullable ChangedKeys combinedChanges;

  void addListener(SiteListener listener) {
    listeners.add(listener);
  }

  void removeListener(SiteListener listener) {
    listeners.remove(listener);
  }

  boolean hasListeners() {
    return !listeners.isEmpty();
  }

  void postProgress(SyncProgress progress) {
    if (!isLagging()) {
      postEvent(listener -> listener.onProgress(progress));
    }
  }

  synchronized void postChanges(ChangedKeys result) {
    if (combinedChanges == null && !isLagging()) {
      postEvent(listener -> listener.onChange(new ChangeSet(result)));
      return;
    }
    if (combinedChanges == null) {
      ChangedKeys changes = new ChangedKeys();
      combinedChanges = changes;
      enqueueEvent(() -> closeCombinedChanges(changes));
    }
    combinedChanges.addChanges(result);
  }

  /** Queries on the listeners' thread, so that sync never waits for it. */
  void postConflictCheck(ConflictMonitor conflicts) {
    if (!listeners.isEmpty() && conflicts.requestCheck()) {
      enqueueEvent(conflicts::checkConflicts);
    }
  }

  void postEvent(Consumer<SiteListener> event) {
    enqueueEvent(() -> event);
  }

  private synchronized Consumer<SiteListener> closeCombinedChanges(ChangedKeys changes) {
    combinedChanges = null;
    return listener -> listener.onChange(new ChangeSet(changes));
  }

  private boolean isLagging() {
    return pendingEventCount.get() >= MAX_PENDING_EVENT_COUNT;
  }

  private void enqueueEvent(Supplier<Consumer<SiteListener>> event) {
    pendingEventCount.incrementAndGet();
    executor.execute(
        () -> {
          pendingEventCount.decrementAndGet();
          deliverEvent(event.get());
        });
  }

  private void deliverEvent(Consumer<SiteListener> event) {
    for (SiteListener listener : listeners) {
      try {
        event.accept(listener);
      } catch (RuntimeException e) {
        LOGGER.error("a SiteListener failed", e);
      }
    }
  }

  /** The queued events are still delivered. */
  @Override
  public void close() {
    executor.shutdown();
  }
}
