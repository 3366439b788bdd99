package io.syncline.storage.batch;

import io.syncline.core.codec.Hash;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Something that must apply before a batch, or in the same commit.
 *
 * @param awaitedHash the batch that has it; an {@link AwaitedWrites#encodeWriteTime} if that batch
 *     has not arrived and its hash is unknown
 * @param supplierHashes the batches of which any one satisfies the dependency
 * @param row null unless {@code kind} is {@link Kind#ROW}
 */
public record Dependency(
    Kind kind, Hash awaitedHash, List<Hash> supplierHashes, @Nullable MissingRow row) {
  /** Why the batch needs it. */
  public enum Kind {
    /** The predecessor, the head of a regained fork, or the envelope that releases the batch. */
    CHAIN,
    /** The next subscribed batch of its {@code PartitionGroup}. */
    SIBLING,
    /** The INSERT of a row that the batch updates. */
    ROW,
    /** A write that hides a collected timestamp to which the batch may lose. */
    HIDING_WRITE,
    /** The confirmation of a late batch, which has not arrived, or a late batch of a correction. */
    CONFIRMATION
  }

  public static Dependency ofBatch(Kind kind, Hash hash) {
    return new Dependency(kind, hash, List.of(hash), null);
  }
}
