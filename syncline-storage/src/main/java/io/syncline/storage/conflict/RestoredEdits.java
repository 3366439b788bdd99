package io.syncline.storage.conflict;

import io.syncline.core.row.Timestamp;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.sqlite.Metadata;

/**
 * Identifies the edits that were unsealed in a restored backup or an exported snapshot. Two files
 * seal them, perhaps with different timestamps, which {@link FoldedEdits} cannot match.
 */
public final class RestoredEdits {
  private static final String LAST_EDIT_MILLIS = "restored_edit_millis";
  private static final String RESTORE_MILLIS = "restored_at_millis";
  private static final String MIN_EXPORTED_CLOCK = "min_exported_clock";
  private static final String MAX_EXPORTED_CLOCK = "max_exported_clock";

  private final Metadata metadata;

  public RestoredEdits(Database database) {
    metadata = new Metadata(database);
  }

  /** Call it in a transaction, before the restored file gets any edit. */
  public void recordEdits(Outbox outbox, long nowMillis) {
    if (!outbox.isEmpty()) {
      // An edit follows the greatest received clock, which can be ahead of its wall time.
      metadata.setValue(
          LAST_EDIT_MILLIS,
          Math.max(
              outbox.getLastEditMillis(), Timestamp.toEpochMillis(metadata.getLong("max_clock"))));
      metadata.setValue(RESTORE_MILLIS, nowMillis);
    }
  }

  /**
   * Excludes the writes of the replaced file {@code previous} from those of the original, if it was
   * itself restored at {@code startMillis} without this backup's edits.
   */
  public void excludeReplacedFile(Database previous, long startMillis) {
    long lastEditMillis = metadata.getLong(LAST_EDIT_MILLIS);
    if (new Metadata(previous).getLong(LAST_EDIT_MILLIS) < lastEditMillis
        && lastEditMillis < startMillis
        && startMillis < metadata.getLong(RESTORE_MILLIS)) {
      metadata.setValue(RESTORE_MILLIS, startMillis);
    }
  }

  /**
   * Records, in a transaction, that a copy has sealed this file's edits with clocks from {@code
   * minClock} to {@code maxClock}.
   */
  public void recordExport(long minClock, long maxClock) {
    boolean isRepeated = metadata.getLong(MIN_EXPORTED_CLOCK) == minClock;
    metadata.setValue(MIN_EXPORTED_CLOCK, minClock);
    metadata.setValue(
        MAX_EXPORTED_CLOCK,
        isRepeated ? Math.max(maxClock, metadata.getLong(MAX_EXPORTED_CLOCK)) : maxClock);
  }

  /**
   * Returns whether this file has exported the write at {@code writeTime}, and its site made the
   * later edit at {@code editTime}.
   */
  boolean isExportedBefore(Timestamp writeTime, Timestamp editTime) {
    return editTime.siteId() == writeTime.siteId() && isExported(writeTime);
  }

  /**
   * Returns whether another file can have sealed the write at {@code writeTime} before this one.
   */
  boolean mayBeSealedByCopy(Timestamp writeTime) {
    return isExported(writeTime)
        || writeTime.getEpochMillis()
            <= Math.max(metadata.getLong(LAST_EDIT_MILLIS), metadata.getLong(RESTORE_MILLIS));
  }

  private boolean isExported(Timestamp writeTime) {
    return writeTime.clock() <= metadata.getLong(MAX_EXPORTED_CLOCK)
        && writeTime.clock() >= metadata.getLong(MIN_EXPORTED_CLOCK);
  }

  /**
   * Returns whether the backup had the write at {@code writeTime}, and its original can have
   * written at {@code editTime}.
   */
  boolean mayBeEditOfOriginal(Timestamp writeTime, Timestamp editTime) {
    return editTime.siteId() == writeTime.siteId()
        && editTime.isAfter(writeTime)
        && writeTime.getEpochMillis() <= metadata.getLong(LAST_EDIT_MILLIS)
        && editTime.getEpochMillis() < metadata.getLong(RESTORE_MILLIS);
  }
}
