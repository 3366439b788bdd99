package io.syncline.storage.migration;

import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.CorrectionConfirmations;
import io.syncline.storage.batch.CorrectionWaitStore;
import java.util.List;
import java.util.Optional;

/**
 * A late edit that a site shows. A snapshot of {@code version} or later must have it with its
 * correction, or loading it would hide the edit.
 *
 * @param clock {@link #UNSEALED_CLOCK} for an edit that is still in the outbox
 */
public record SnapshotRequirement(int version, int authorId, long clock) {
  public static final long UNSEALED_CLOCK = Long.MAX_VALUE;

  /** Returns the first of {@code requirements} that a snapshot of {@code source} does not meet. */
  public static Optional<SnapshotRequirement> findUnmet(
      List<SnapshotRequirement> requirements, Database source) {
    int sourceVersion = new MigrationStore(source).getAppliedVersion();
    return requirements.stream()
        .filter(requirement -> requirement.version <= sourceVersion && !requirement.isMetBy(source))
        .findFirst();
  }

  /** Returns the wait of the site {@code siteId} for this edit. */
  public CorrectionWaitStore.Wait toWait(int siteId) {
    return new CorrectionWaitStore.Wait(version, authorId == siteId);
  }

  private boolean isMetBy(Database source) {
    return new CorrectionConfirmations(source).getConfirmedClock(version, authorId) >= clock
        && new AppliedBatches(source).getMaxClock(authorId) >= clock;
  }
}
