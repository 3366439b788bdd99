package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.integrity.ReplicaPosition;
import io.syncline.storage.localtrigger.TriggerRetry;
import io.syncline.storage.log.VersionVector;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state of a replica for which the batches of one merge were selected, outside the write lock.
 * Another process can replace or restore the contents before or between the merge's transactions.
 * Raising the applied vector would then skip the entries that the replica no longer has.
 */
public final class MergeStart {
  private final VersionVector vector;
  private final long replacementCount;
  private long transactionCount;
  private @Nullable DecodedBatches decodedBatches;

  /** Rolls back a transaction of a merge whose batches must be selected again. */
  public static final class OutdatedException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  private MergeStart(Database database) {
    vector = readVector(database);
    replacementCount = ReplicaPosition.readReplacementCount(database);
  }

  public static MergeStart readState(Database database) {
    return database.callInSnapshot(() -> new MergeStart(database));
  }

  public VersionVector getVector() {
    return vector;
  }

  /** Lets the merge use {@code decoded} once, in place of decoding those batches. */
  public void setDecodedBatches(@Nullable DecodedBatches decoded) {
    decodedBatches = decoded;
  }

  /** Returns the batches that were decoded ahead, if {@code batches} include all of them. */
  Optional<DecodedBatches> takeDecodedBatches(List<Batch> batches) {
    DecodedBatches decoded = decodedBatches;
    decodedBatches = null;
    return Optional.ofNullable(decoded).filter(ahead -> ahead.isSubsetOf(batches));
  }

  /** Call it first in each transaction. Returns the argument for {@link #recordCommit}. */
  public long checkState(Database database) {
    long count = MergeConnection.readTransactionCount(database);
    if (count <= transactionCount
        || replacementCount != ReplicaPosition.readReplacementCount(database)
        || !readVector(database).covers(vector)) {
      throw new OutdatedException();
    }
    return count;
  }

  public void recordCommit(long committedTransactionCount) {
    transactionCount = committedTransactionCount;
  }

  /** Runs one transaction of the merge, between {@link #checkState} and {@link #recordCommit}. */
  <T> T callInTransaction(MergeStores stores, Supplier<T> work) {
    long[] count = {0};
    T value =
        TriggerRetry.callWithRetries(
            () ->
                stores.connection.callInTransaction(
                    Durability.DEFERRED,
                    () -> {
                      count[0] = checkState(stores.database);
                      return work.get();
                    }));
    recordCommit(count[0]);
    return value;
  }

  private static VersionVector readVector(Database database) {
    return new VersionVector(new AppliedBatches(database).getVector());
  }
}
