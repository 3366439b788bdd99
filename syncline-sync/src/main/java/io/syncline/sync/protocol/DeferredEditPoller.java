package io.syncline.sync.protocol;

import io.syncline.storage.Replica;
import io.syncline.storage.salvage.DeferredEditMarker;
import io.syncline.sync.site.ScratchDirectory;
import io.syncline.sync.site.Site;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Takes over the edits that a restore has deferred, when they are due. Confined to the replica's
 * worker.
 */
final class DeferredEditPoller {
  private final Site site;

  /** It is read once, because a restore needs a stopped site. */
  private @Nullable List<DeferredEditMarker> pendingEdits;

  DeferredEditPoller(Site site) {
    this.site = site;
  }

  boolean hasPendingEdits() {
    return pendingEdits != null && !pendingEdits.isEmpty();
  }

  /**
   * Returns whether it may have sealed a batch. After a failure, the next connection tries again.
   *
   * @param hasPulled until then, the edits wait for the site's earlier batches
   */
  boolean transferDueEdits(Replica replica, boolean hasPulled, Runnable clockCheck) {
    try {
      if (pendingEdits == null) {
        pendingEdits = new ArrayList<>();
        pendingEdits.addAll(DeferredEditMarker.listMarked(site.getDirectory()));
      }

      List<DeferredEditMarker> dueEdits =
          pendingEdits.stream()
              .filter(edits -> edits.isDue(replica.getSchema()))
              .filter(edits -> hasPulled || !edits.lacksPredecessor(replica))
              .toList();
      pendingEdits.removeAll(dueEdits);
      for (DeferredEditMarker edits : dueEdits) {
        try (ScratchDirectory scratch = ScratchDirectory.createForExport(site)) {
          edits.transferEdits(replica, scratch.path(), clockCheck);
        }
      }
      return !dueEdits.isEmpty();
    } catch (IOException | RuntimeException e) {
      LoggerFactory.getLogger(DeferredEditPoller.class)
          .warn(
              "cannot send the unsent edits of the files that a restore replaced in {}: {}",
              site.getDirectory(),
              e.getMessage());
      return true;
    }
  }
}
