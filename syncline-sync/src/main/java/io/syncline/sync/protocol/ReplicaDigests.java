package io.syncline.sync.protocol;

import io.syncline.core.partition.Subscription;
import io.syncline.storage.Replica;
import io.syncline.storage.inspect.ReplicaStatus;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.report.Digest;
import io.syncline.sync.protocol.wire.DigestReply;
import io.syncline.sync.protocol.wire.TableHash;
import io.syncline.sync.wire.VectorCodec;

/** Computes the digest by which two sites tell lag from divergence. Runs on a replica's worker. */
public final class ReplicaDigests {
  private ReplicaDigests() {}

  /** Covers only the partitions of {@code subscription}. */
  public static DigestReply computeDigest(Replica replica, Subscription subscription) {
    long outboxSequence = replica.getOutbox().getLastSequence();
    boolean wasEmpty = hasNoUnsealedOrHeldEdit(replica);
    Digest digest = Digest.compute(replica.getDatabase(), replica.getSchema(), subscription);
    boolean isSettled =
        wasEmpty
            && replica.getSubscription().covers(subscription)
            && hasNoUnsealedOrHeldEdit(replica)
            && outboxSequence == replica.getOutbox().getLastSequence()
            && replica
                .getSealedBatches()
                .listMissing(digest.vector(), 0, subscription.isAll() ? 1 : Integer.MAX_VALUE)
                .stream()
                .noneMatch(batch -> subscription.contains(batch.header().getPartitionId()));
    DigestReply.Builder reply =
        DigestReply.newBuilder()
            .setSchemaVersion(digest.schemaVersion())
            .setApplied(
                VectorCodec.encodeOffsets(
                    new VersionVector(digest.vector()).restrictTo(subscription)))
            .setIsSettled(isSettled);
    for (Digest.TableDigest table : digest.tables()) {
      reply.addTables(
          TableHash.newBuilder()
              .setName(table.name())
              .setRowCount(table.rowCount())
              .setHash(RangeCodec.encodeHash(table.hash())));
    }
    return reply.build();
  }

  private static boolean hasNoUnsealedOrHeldEdit(Replica replica) {
    ReplicaStatus status = replica.getStatus();
    return status.pendingEditCount() == 0 && status.quarantinedEditCount() == 0;
  }
}
