package io.syncline.sync.enrollment;

import com.google.protobuf.ByteString;
import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.core.util.Text;
import io.syncline.sync.control.ControlProto.ChainEntry;
import io.syncline.sync.security.SiteIdentity;
import java.util.BitSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Site ids are reserved in the chain in blocks, each for one incarnation of headquarters.
 * Enrollment from an owned block needs no network, and a restored headquarters owns no block, so it
 * cannot reissue an id whose record it has lost.
 */
public final class SiteIdBlocks {
  private static final int BLOCK_SIZE = 1024;
  private static final int BLOCK_COUNT = (SiteIdentity.MAX_SITE_ID + 1) / BLOCK_SIZE;
  private static final int INITIAL_BLOCK_COUNT = 8;

  private SiteIdBlocks() {}

  static ByteString createInitialBlocks() {
    BitSet blocks = new BitSet();
    blocks.set(0, INITIAL_BLOCK_COUNT);
    return encodeBlocks(blocks);
  }

  /** Returns the ids in {@code ownedBlocks} that no site has. */
  static BitSet findFreeIds(ByteString ownedBlocks, BitSet enrolledIds) {
    BitSet freeIds = new BitSet();
    decodeBlocks(ownedBlocks).stream()
        .forEach(block -> freeIds.set(block * BLOCK_SIZE, (block + 1) * BLOCK_SIZE));
    freeIds.clear(0);
    freeIds.clear(Migration.MIN_RESERVED_SITE_ID, Migration.RESIDUAL_SITE_ID + 1);
    freeIds.andNot(enrolledIds);
    return freeIds;
  }

  /**
   * Adds blocks for {@code idCount} more ids to {@code entry}. They are chosen at random, which
   * makes a clash unlikely even where no voter remembers a lost reservation.
   */
  public static void reserveBlocks(ChainEntry.Builder entry, int idCount, RandomGenerator random) {
    BitSet reserved = decodeBlocks(entry.getReservedIdBlocks());
    BitSet owned = decodeBlocks(entry.getOwnedIdBlocks());
    int remainingCount = idCount;
    while (remainingCount > 0) {
      int[] freeBlocks = IntStream.range(0, BLOCK_COUNT).filter(b -> !reserved.get(b)).toArray();
      if (freeBlocks.length == 0) {
        throw new SynclineException(
            Text.format(
                "cannot enroll %d more sites: all %d site ids of the fleet are reserved",
                remainingCount, Migration.MIN_RESERVED_SITE_ID - 1));
      }
      int block = freeBlocks[random.nextInt(freeBlocks.length)];
      reserved.set(block);
      owned.set(block);
      remainingCount -= Math.min(BLOCK_SIZE, Migration.MIN_RESERVED_SITE_ID - block * BLOCK_SIZE);
    }
    entry.setReservedIdBlocks(encodeBlocks(reserved)).setOwnedIdBlocks(encodeBlocks(owned));
  }

  private static BitSet decodeBlocks(ByteString encoded) {
    return BitSet.valueOf(encoded.toByteArray());
  }

  private static ByteString encodeBlocks(BitSet blocks) {
    return ByteString.copyFrom(blocks.toByteArray());
  }
}
