package io.syncline.sync.site;

import io.syncline.core.SynclineException;
import io.syncline.storage.Replica;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Updates the warning about violations in a site's own rows after a sync, on a connection of its
 * own. Thread-safe.
 */
public final class OwnRowMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(OwnRowMonitor.class);

  /** Keeps the check out of a reconnect, and lets many merges share one. */
  private static final long DELAY_SECONDS = 60;

  private final Site site;
  private final AtomicBoolean isCheckPending = new AtomicBoolean();
  private boolean isClosed;

  public OwnRowMonitor(Site site) {
    this.site = site;
  }

  /** Schedules {@link #checkRows}, because rows have changed. */
  public void requestCheck() {
    if (!isCheckPending.getAndSet(true)) {
      CompletableFuture.delayedExecutor(DELAY_SECONDS, TimeUnit.SECONDS).execute(this::checkRows);
    }
  }

  /**
   * Updates the warning, and returns all of the site's warnings; empty if the replica cannot be
   * read.
   */
  public synchronized Optional<List<String>> checkRows() {
    isCheckPending.set(false);
    if (isClosed) {
      return Optional.empty();
    }
    try (Replica replica = site.openReplica()) {
      if (replica.getSchema().findDrift().isEmpty()) {
        SiteWarnings.createViolationReview(replica).updateWarning();
      }
      return Optional.of(SiteWarnings.listWarnings(site, replica));
    } catch (SynclineException e) {
      LOGGER.debug("cannot check the constraints of this site's rows", e);
      return Optional.empty();
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
  }
}
