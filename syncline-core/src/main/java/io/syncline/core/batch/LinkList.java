package io.syncline.core.batch;

import io.syncline.core.batch.PartitionGroup.Link;
import io.syncline.core.schema.WeakInterner;
import java.nio.ByteBuffer;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;

/**
 * An immutable list of links that shares its storage with those of other headers. A transaction
 * over P partitions has P headers with P links each, and consecutive headers differ in few of them.
 *
 * <p>The links are stored in blocks that end after certain partition ids, so the same links form
 * the same blocks in each list. All blocks but the first and the last are interned.
 */
final class LinkList extends AbstractList<Link> {
  private static final int LINK_BYTES = Integer.BYTES + Long.BYTES;

  /** Partition ids are hashes, so this is the mean number of links in a block. */
  private static final int BLOCK_END_MODULUS = 8;

  private static final WeakInterner<ByteBuffer, ByteBuffer> INTERNER =
      new WeakInterner<>(block -> block);

  private final byte[] firstBlock;
  private final ByteBuffer[] sharedBlocks;
  private final byte[] lastBlock;
  private final int size;

  private LinkList(List<Link> links) {
    size = links.size();
    List<byte[]> blocks = new ArrayList<>();
    ByteBuffer buffer = ByteBuffer.allocate(size * LINK_BYTES);
    for (Link link : links) {
      buffer.putInt(link.partitionId()).putLong(link.maxClock());
      if (link.partitionId() % BLOCK_END_MODULUS == 0) {
        blocks.add(Arrays.copyOf(buffer.array(), buffer.position()));
        buffer.clear();
      }
    }
    lastBlock = Arrays.copyOf(buffer.array(), buffer.position());
    firstBlock = blocks.isEmpty() ? new byte[0] : blocks.get(0);
    sharedBlocks =
        blocks.stream()
            .skip(1)
            .map(ByteBuffer::wrap)
            .map(block -> INTERNER.getOrCreateValue(block, () -> block))
            .toArray(ByteBuffer[]::new);
  }

  static List<Link> copyOf(List<Link> links) {
    if (links instanceof LinkList) {
      return links;
    }
    return links.size() <= 2 ? List.copyOf(links) : new LinkList(links);
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public Link get(int index) {
    int offset = Objects.checkIndex(index, size) * LINK_BYTES;
    int blockIndex = 0;
    while (offset >= getBlock(blockIndex).length) {
      offset -= getBlock(blockIndex++).length;
    }
    return readLink(getBlock(blockIndex), offset);
  }

  @Override
  public Iterator<Link> iterator() {
    return new Iterator<>() {
      private int remainingCount = size;
      private int blockIndex;
      private int offset;

      @Override
      public boolean hasNext() {
        return remainingCount > 0;
      }

      @Override
      public Link next() {
        if (!hasNext()) {
          throw new NoSuchElementException();
        }
        while (offset == getBlock(blockIndex).length) {
          blockIndex++;
          offset = 0;
        }
        remainingCount--;
        offset += LINK_BYTES;
        return readLink(getBlock(blockIndex), offset - LINK_BYTES);
      }
    };
  }

  private byte[] getBlock(int blockIndex) {
    if (blockIndex == 0) {
      return firstBlock;
    }
    return blockIndex <= sharedBlocks.length ? sharedBlocks[blockIndex - 1].array() : lastBlock;
  }

  private static Link readLink(byte[] block, int offset) {
    ByteBuffer buffer = ByteBuffer.wrap(block);
    return new Link(buffer.getInt(offset), buffer.getLong(offset + Integer.BYTES));
  }
}
