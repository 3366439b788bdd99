package io.syncline.jdbc;

import io.syncline.core.SynclineException;
import io.syncline.storage.conflict.Conflicts;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detects changes of a site's conflicts for {@link SiteListener#onConflicts}. */
final class ConflictMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConflictMonitor.class);

  private final SharedSite site;
  private final AtomicBoolean isCheckPending = new AtomicBoolean();

  /** Confined to the listeners' thread. */
  private long reportedChecksum;

  ConflictMonitor(SharedSite site) {
    this.site = site;
  }

  /** Returns false if an earlier request still awaits its {@link #checkConflicts}. Thread-safe. */
  boolean requestCheck() {
    return !isCheckPending.getAndSet(true);
  }

  /** Returns the event to deliver, which does nothing if the conflicts are unchanged. */
  Consumer<SiteListener> checkConflicts() {
    isCheckPending.set(false);
    try {
      long checksum = site.queryConflicts(Conflicts::computeChecksum);
      if (checksum != reportedChecksum) {
        long conflictCount = site.queryConflicts(Conflicts::countConflicts);
        reportedChecksum = checksum;
        return listener -> listener.onConflicts(conflictCount);
      }
    } catch (SynclineException | IllegalStateException e) {
      LOGGER.debug("cannot read the conflicts of a closed or failing site", e);
    }
    return listener -> {};
  }
}
