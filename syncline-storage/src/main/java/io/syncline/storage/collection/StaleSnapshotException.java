package io.syncline.storage.collection;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.util.Text;
import io.syncline.storage.batch.CorrectionWaitStore;
import io.syncline.storage.log.Interval;

/** A snapshot cannot replace a site's contents yet, because the site would lose edits. */
public final class StaleSnapshotException extends SynclineException {
  /** Starts the message if the snapshot lacks log entries that the site cannot relay. */
  public static final String MISSING_ENTRIES_TEXT =
      "the depot's snapshot lacks edits that this site has";

  private static final long serialVersionUID = 1;

  StaleSnapshotException() {
    super(
        "the snapshot lacks edits of this site that are older than its row clocks; sync again once the depot has merged them");
  }

  public StaleSnapshotException(int snapshotVersion, int siteVersion) {
    super(
        Text.format(
            "cannot load a snapshot of schemaVersion=%d at schemaVersion=%d; sync again with a depot that has migrated",
            snapshotVersion, siteVersion));
  }

  public StaleSnapshotException(CorrectionWaitStore.Wait wait) {
    super("cannot load the depot's snapshot yet: " + wait.describeWait());
  }

  /** Takes a batch that the site has applied, and that the snapshot cannot apply yet. */
  public StaleSnapshotException(BatchHeader held) {
    super(
        Text.format(
            "the depot's snapshot would hide %d edits of siteId=%d that this site shows, because the depot cannot apply them yet; check that it reaches headquarters and has them in no quarantine, and sync again",
            held.editCount(), held.siteId()));
  }

  /** Takes an interval that the site has applied, and that its log no longer has. */
  public StaleSnapshotException(Interval removed) {
    super(
        Text.format(
            "%s (%d log entries); if the depot has lost edits in a restore, run 'syncline snapshot DIR FILE' here and 'syncline recover DIR FILE' there",
            MISSING_ENTRIES_TEXT, removed.endOffset() - removed.startOffset()));
  }
}
