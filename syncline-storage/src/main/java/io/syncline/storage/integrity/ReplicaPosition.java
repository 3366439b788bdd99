package io.syncline.storage.integrity;

import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.sqlite.Metadata;

/**
 * The counters of a replica that only a restore of its file can lower.
 *
 * @param replacementCount the number of snapshots loaded in replace mode, which can lower {@code
 *     vector}
 */
public record ReplicaPosition(
    long outboxSequence,
    long batchSequence,
    int schemaVersion,
    long replacementCount,
    VersionVector vector) {
  private static final String REPLACEMENT_COUNT = "replacement_count";

  /** Call it on a read snapshot. */
  public static ReplicaPosition readPosition(
      Database database, Outbox outbox, ReplicaSchema schema) {
    return new ReplicaPosition(
        outbox.getLastSequence(),
        new SealedBatches(database).getChainHead().sequence(),
        schema.getLatestVersion(),
        readReplacementCount(database),
        new VersionVector(new AppliedBatches(database).getVector()));
  }

  public static long readReplacementCount(Database database) {
    return new Metadata(database).getLong(REPLACEMENT_COUNT);
  }

  /** Call it before Syncline itself lowers the applied vector. */
  public static void recordReplacement(Database database) {
    database.runInTransaction(() -> new Metadata(database).addToCounter(REPLACEMENT_COUNT, 1));
  }

  /** Returns a number that only a restore or a replacement lowers. */
  public long sumCounters() {
    return outboxSequence
        + batchSequence
        + schemaVersion
        + new VersionVector().countMissing(vector);
  }

  /** Returns whether a file at {@code earlier} can have reached this position by commits. */
  public boolean canFollow(ReplicaPosition earlier) {
    return outboxSequence >= earlier.outboxSequence
        && batchSequence >= earlier.batchSequence
        && schemaVersion >= earlier.schemaVersion
        && (replacementCount == earlier.replacementCount
            ? vector.covers(earlier.vector)
            : replacementCount > earlier.replacementCount);
  }
}
