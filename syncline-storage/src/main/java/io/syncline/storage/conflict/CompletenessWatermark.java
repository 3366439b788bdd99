package io.syncline.storage.conflict;

import io.syncline.core.row.Timestamp;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.sqlite.Metadata;

/**
 * Stores the site's completeness time: it has applied every write that any depot accepted before
 * then. Edits that precede an advance of that time keep the previous one until they are sealed.
 */
public final class CompletenessWatermark {
  private static final String COMPLETE_MILLIS = "complete_millis";
  private static final String PREVIOUS_MILLIS = "previous_complete_millis";

  /** The outbox's last sequence at the latest advance. */
  private static final String ADVANCE_SEQUENCE = "complete_sequence";

  private static final int ADVANCES_PER_HISTORY = 20;

  private final Database database;
  private final Metadata metadata;

  public CompletenessWatermark(Database database) {
    this.database = database;
    metadata = new Metadata(database);
  }

  /**
   * Records that the site has applied or holds what all depots accepted before {@code
   * completeMillis}, which is 0 if unknown. It seldom writes.
   */
  public void advanceTime(long completeMillis, long deviceHistoryMillis, Outbox outbox) {
    if (metadata.getLong(COMPLETE_MILLIS) != 0
        && !isAdvanceDue(
            completeMillis, getCompleteMillis() + deviceHistoryMillis / ADVANCES_PER_HISTORY)) {
      return;
    }
    database.runInTransaction(
        () -> {
          long currentMillis = getCompleteMillis();
          if (outbox.countRecordsAfter(0) == outbox.countRecordsAfter(getAdvanceSequence())) {
            metadata.setValue(PREVIOUS_MILLIS, currentMillis);
          }
          metadata.setValue(ADVANCE_SEQUENCE, outbox.getLastSequence());
          metadata.setValue(
              COMPLETE_MILLIS,
              Math.max(Math.max(1, currentMillis), limitToApplied(completeMillis)));
        });
  }

  /**
   * Lowers the time to {@code maxMillis}, in the transaction that adds partitions to the replica.
   */
  public void limitTime(long maxMillis) {
    metadata.setValue(COMPLETE_MILLIS, Math.max(1, Math.min(maxMillis, getCompleteMillis())));
    metadata.setValue(PREVIOUS_MILLIS, Math.min(maxMillis, getPreviousMillis()));
  }

  /** Until the first advance, the last contact that release 0.2.0 recorded stands in. */
  public long getCompleteMillis() {
    long completeMillis = metadata.getLong(COMPLETE_MILLIS);
    return completeMillis != 0 ? completeMillis : metadata.getLong(DeliveryTimes.CONTACT_MILLIS);
  }

  /** Returns the completeness time of the edits up to {@link #getAdvanceSequence}. */
  long getPreviousMillis() {
    return metadata.getLong(PREVIOUS_MILLIS);
  }

  long getAdvanceSequence() {
    return metadata.getLong(ADVANCE_SEQUENCE);
  }

  private boolean isAdvanceDue(long completeMillis, long dueMillis) {
    return completeMillis >= dueMillis && limitToApplied(completeMillis) >= dueMillis;
  }

  private long limitToApplied(long completeMillis) {
    return new QuarantinedBatchStore(database)
        .listFirstBatches().stream()
            .mapToLong(batch -> Timestamp.toEpochMillis(batch.header().minClock()))
            .reduce(completeMillis, Math::min);
  }
}
