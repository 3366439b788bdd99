package io.syncline.core.migration;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.Hash;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * The edits that headquarters computed for one table of a migration: a batch of {@link
 * Migration#RESIDUAL_SITE_ID}. Its body is stored outside the migration, in blocks.
 *
 * @param blockHashes the hash of each consecutive block of the body
 */
public record ResidualBatch(
    int tableId, BatchHeader header, Hash hash, long bodyByteCount, List<Hash> blockHashes) {

  /** The size of every block but the last. */
  public static final int BLOCK_BYTES = 128 << 10;

  public int getPartitionId() {
    return header.getPartitionId();
  }

  public ChainHead toChainHead() {
    return new ChainHead(header.sequence(), hash, header.maxClock());
  }

  /** Returns the batch, whose body is read on demand from the blocks of {@code blockFinder}. */
  public Batch openBatch(Function<Hash, Optional<byte[]>> blockFinder) {
    return new Batch(
        header,
        hash,
        ByteSource.of(bodyByteCount, (offset, length) -> readRange(blockFinder, offset, length)));
  }

  private byte[] readRange(Function<Hash, Optional<byte[]>> blockFinder, long offset, int length) {
    byte[] bytes = new byte[length];
    for (int readCount = 0; readCount < length; ) {
      long position = offset + readCount;
      byte[] block = readBlock(blockFinder, blockHashes.get((int) (position / BLOCK_BYTES)));
      int blockOffset = (int) (position % BLOCK_BYTES);
      int byteCount = Math.min(length - readCount, BLOCK_BYTES - blockOffset);
      System.arraycopy(block, blockOffset, bytes, readCount, byteCount);
      readCount += byteCount;
    }
    return bytes;
  }

  /** Returns the block with {@code blockHash}, and fails if it is missing or damaged. */
  public static byte[] readBlock(Function<Hash, Optional<byte[]>> blockFinder, Hash blockHash) {
    return blockFinder
        .apply(blockHash)
        .filter(block -> Hash.compute(block).equals(blockHash))
        .orElseThrow(
            () ->
                new SynclineException(
                    "block " + blockHash + " of the migration's rows is missing or damaged"));
  }
}
