package io.syncline.storage.log;

import com.google.protobuf.ByteString;
import io.syncline.core.codec.Hash;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive entries of a stream. One signature covers them all, because it signs the end of the
 * hash chain; so adjacent ranges concatenate, and any suffix of a range is a signed range too.
 *
 * @param previousHash the chain's hash at {@code startOffset}; {@link Hash#ZERO} at offset 0
 * @param signature the depot's signature of {@link #encodeSignedContent}
 */
public record Range(
    int partitionId,
    long streamId,
    long startOffset,
    Hash previousHash,
    List<Entry> entries,
    Hash endHash,
    ByteString signature) {

  /**
   * Creates a range of partition 0, computing {@code endHash}. The caller verifies or replaces the
   * signature.
   */
  public static Range create(
      long streamId,
      long startOffset,
      Hash previousHash,
      List<Entry> entries,
      ByteString signature) {
    Hash endHash = Entry.extendChain(previousHash, entries);
    return new Range(0, streamId, startOffset, previousHash, entries, endHash, signature);
  }

  public Range withPartition(int newPartitionId) {
    return new Range(
        newPartitionId, streamId, startOffset, previousHash, entries, endHash, signature);
  }

  public Range replaceSignature(ByteString newSignature) {
    return new Range(
        partitionId, streamId, startOffset, previousHash, entries, endHash, newSignature);
  }

  public long getEndOffset() {
    return startOffset + entries.size();
  }

  /** Returns the size of the entries' data. */
  public long countBytes() {
    return PackedEntries.countBytes(entries);
  }

  /** Returns the edits of the batches that start in this range. */
  public long countEdits() {
    return PackedEntries.countEdits(entries);
  }

  /** Returns the stream id, the end offset, the end hash and any partition id but 0, big-endian. */
  public byte[] encodeSignedContent() {
    ByteBuffer content =
        ByteBuffer.allocate(
            2 * Long.BYTES + Hash.BYTE_COUNT + (partitionId == 0 ? 0 : Integer.BYTES));
    content.putLong(streamId).putLong(getEndOffset()).put(endHash.toBytes());
    return (partitionId == 0 ? content : content.putInt(partitionId)).array();
  }

  /** Returns the suffix from {@code offset}, which must lie in this range. */
  Range skipTo(long offset) {
    int skippedCount = Math.toIntExact(offset - startOffset);
    if (skippedCount == 0) {
      return this;
    }
    Hash hash = Entry.extendChain(previousHash, entries.subList(0, skippedCount));
    List<Entry> rest = entries.subList(skippedCount, entries.size());
    return new Range(partitionId, streamId, offset, hash, rest, endHash, signature);
  }

  /** Returns the offset after the last entry that ends a batch, or 0 if there is none. */
  long findLastBatchEnd() {
    for (int index = entries.size() - 1; index >= 0; index--) {
      if (entries.get(index).isLast()) {
        return startOffset + index + 1;
      }
    }
    return 0;
  }

  /** Joins ranges of which each starts where the previous one ends. */
  public static Range concatenate(List<Range> ranges) {
    List<Entry> entries = new ArrayList<>();
    ranges.forEach(range -> entries.addAll(range.entries));
    return concatenate(ranges, entries);
  }

  /**
   * Like {@link #concatenate(List)}, with {@code entries} as another form of the joined entries.
   */
  public static Range concatenate(List<Range> ranges, List<Entry> entries) {
    Range first = ranges.get(0);
    Range last = ranges.get(ranges.size() - 1);
    return new Range(
        first.partitionId,
        first.streamId,
        first.startOffset,
        first.previousHash,
        entries,
        last.endHash,
        last.signature);
  }
}
