package io.syncline.pages.btree;

import io.syncline.pages.file.ChannelFile;
import io.syncline.pages.file.PageWriteAbortedException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** An external merge sort of an index's distinct entries. Closing it deletes its file. */
public final class EntrySorter implements AutoCloseable {
  /** A merge holds one block of each run. A block has whole entries, each after its size. */
  private static final int MIN_BLOCK_SIZE = 8 << 10;

  /** The first key of each block stays in memory, so a block has this many times its size. */
  private static final int MIN_BLOCK_KEY_RATIO = 64;

  /** For the blocks that each of up to nine threads holds in a merge. */
  private static final long MAX_MERGE_SIZE =
      Math.min(12 << 20, Runtime.getRuntime().maxMemory() / 32);

  private final AtomicLong mergeSize = new AtomicLong();
  private final KeyOrder keyOrder;
  private final ChannelFile file;
  private final AtomicLong fileSize = new AtomicLong();
  private final Queue<List<Block>> runs = new ConcurrentLinkedQueue<>();

  private static final class Block {
    static final Comparator<Block> ORDER =
        (left, right) -> Arrays.compareUnsigned(left.firstKey, right.firstKey);

    final byte[] firstKey;
    final long position;
    final int size;

    Block(byte[] firstKey, long position, int size) {
      this.firstKey = firstKey;
      this.position = position;
      this.size = size;
    }
  }

  private final class RunReader {
    final SortKeys key = new SortKeys(keyOrder);
    byte[] bytes = new byte[0];
    int offset;
    int size;
    boolean isExhausted;
    private final Iterator<Block> blocks;

    /** The key's first bytes, which decide most comparisons without a call. */
    private long firstWord;

    private long secondWord;
    private long thirdWord;

    RunReader(List<Block> run) {
      blocks = run.iterator();
      readNextEntry();
    }

    void readNextEntry() {
      offset += size;
      if (offset == bytes.length) {
        isExhausted = !blocks.hasNext();
        if (isExhausted) {
          return;
        }
        bytes = readBlock(blocks.next());
        offset = 0;
      }
      size = (int) Varints.readValue(bytes, offset);
      offset = Varints.skipValue(bytes, offset);
      key.size = 0;
      key.appendKey(bytes, offset, size);
      firstWord = key.readWord(0);
      secondWord = key.readWord(1);
      thirdWord = key.readWord(2);
    }

    /** An exhausted reader follows every other. */
    boolean isBefore(RunReader other) {
      if (isExhausted || other.isExhausted) {
        return !isExhausted;
      } else if (firstWord != other.firstWord) {
        return firstWord < other.firstWord;
      } else if (secondWord != other.secondWord) {
        return secondWord < other.secondWord;
      } else if (thirdWord != other.thirdWord) {
        return thirdWord < other.thirdWord;
      }
      return Arrays.compareUnsigned(key.bytes, 0, key.size, other.key.bytes, 0, other.key.size) < 0;
    }
  }

  public EntrySorter(Path path, KeyOrder keyOrder) {
    this.keyOrder = keyOrder;
    try {
      file =
          new ChannelFile(
              FileChannel.open(
                  path,
                  StandardOpenOption.CREATE,
                  StandardOpenOption.READ,
                  StandardOpenOption.WRITE,
                  StandardOpenOption.DELETE_ON_CLOSE));
    } catch (IOException e) {
      throw createError(e);
    }
  }

  public SortBuffer createBuffer() {
    return new SortBuffer(keyOrder);
  }

  /** Sorts, stores and clears {@code entries}. Thread-safe. */
  public void addRun(SortBuffer entries) {
    entries.sortEntries();
    List<Block> run = new ArrayList<>();
    byte[] block = new byte[2 * MIN_BLOCK_SIZE];
    for (int position = 0; position < entries.getCount(); ) {
      SortKeys firstKey = new SortKeys(keyOrder);
      firstKey.appendKey(entries.records, entries.getOffset(position), entries.getSize(position));
      int blockSize = 0;
      long minSize = Math.max(MIN_BLOCK_SIZE, (long) MIN_BLOCK_KEY_RATIO * firstKey.size);
      for (; position < entries.getCount() && blockSize < minSize; position++) {
        int size = entries.getSize(position);
        if (size + Varints.MAX_SIZE > block.length - blockSize) {
          block = Arrays.copyOf(block, 2 * block.length + size);
        }
        blockSize = Varints.writeValue(block, blockSize, size) + size;
        System.arraycopy(
            entries.records, entries.getOffset(position), block, blockSize - size, size);
      }
      run.add(writeBlock(Arrays.copyOf(firstKey.bytes, firstKey.size), block, blockSize));
    }
    entries.clearEntries();
    runs.add(run);
    if (mergeSize.addAndGet(run.stream().mapToInt(stored -> stored.size).max().orElse(0))
        > MAX_MERGE_SIZE) {
      throw new PageWriteAbortedException(
          "sorting an index needs more than " + MAX_MERGE_SIZE + " bytes per thread");
    }
  }

  /**
   * Merges the runs into the empty {@code tree}, in parallel ranges that blocks' first entries
   * bound.
   */
  public void buildTree(Tree tree, TaskPool tasks) {
    TreeBuilder builder = new TreeBuilder(tree);
    List<Block> bounds = runs.stream().flatMap(List::stream).sorted(Block.ORDER).toList();
    // No range ends at the last bound or at the one after its start, so none is empty.
    int count = bounds.size() > 1 ? bounds.size() - 1 : bounds.size();
    tasks.runRanges(
        count,
        Math.max(2, tasks.getRangeSize() / 2),
        (start, end) -> {
          LeafSegment segment = builder.startSegment(start);
          RunReader lowerBound = start == 0 ? null : new RunReader(List.of(bounds.get(start)));
          RunReader upperBound = new RunReader(end == count ? List.of() : List.of(bounds.get(end)));
          List<RunReader> readers = new ArrayList<>();
          for (List<Block> run : runs) {
            RunReader reader = openReader(run, bounds.get(start), lowerBound);
            if (reader.isBefore(upperBound)) {
              readers.add(reader);
            }
          }
          mergeRange(readers, upperBound, segment);
          if (upperBound.isExhausted) {
            segment.finishSegment(start == 0);
          } else {
            segment.finishAtSeparator(
                Arrays.copyOfRange(
                    upperBound.bytes, upperBound.offset, upperBound.offset + upperBound.size));
          }
        });
    builder.finishTree();
  }

  /**
   * Returns a reader at the first entry after {@code lowerBound}, which starts {@code boundBlock}.
   */
  private RunReader openReader(List<Block> run, Block boundBlock, @Nullable RunReader lowerBound) {
    int match = Collections.binarySearch(run, boundBlock, Block.ORDER);
    RunReader reader =
        new RunReader(run.subList(match >= 0 ? match : Math.max(0, -match - 2), run.size()));
    while (lowerBound != null && !lowerBound.isBefore(reader)) {
      reader.readNextEntry();
    }
    return reader;
  }

  /** Node i of the tournament tree holds the lesser of nodes 2i and 2i + 1; the readers follow. */
  private static void mergeRange(
      List<RunReader> readerList, RunReader upperBound, LeafSegment segment) {
    RunReader[] readers = readerList.toArray(RunReader[]::new);
    int[] winners = new int[2 * readers.length];
    for (int node = winners.length - 1; node > 0; node--) {
      winners[node] =
          node >= readers.length ? node - readers.length : selectWinner(readers, winners, node);
    }
    for (RunReader reader = readers[winners[1]];
        reader.isBefore(upperBound);
        reader = readers[winners[1]]) {
      segment.addEntry(0, reader.bytes, reader.offset, reader.size);
      reader.readNextEntry();
      for (int node = (readers.length + winners[1]) >> 1; node > 0; node >>= 1) {
        winners[node] = selectWinner(readers, winners, node);
      }
    }
  }

  private static int selectWinner(RunReader[] readers, int[] winners, int node) {
    int left = winners[2 * node];
    int right = winners[2 * node + 1];
    return readers[left].isBefore(readers[right]) ? left : right;
  }

  private Block writeBlock(byte[] firstKey, byte[] bytes, int size) {
    Block block = new Block(firstKey, fileSize.getAndAdd(size), size);
    try {
      file.writeBytes(block.position, ByteBuffer.wrap(bytes, 0, size));
    } catch (IOException e) {
      throw createError(e);
    }
    return block;
  }

  private byte[] readBlock(Block block) {
    byte[] bytes = new byte[block.size];
    try {
      if (!file.readBytes(block.position, bytes)) {
        throw new EOFException("position=" + block.position);
      }
    } catch (IOException e) {
      throw createError(e);
    }
    return bytes;
  }

  private static PageWriteAbortedException createError(IOException cause) {
    return new PageWriteAbortedException("cannot sort an index in a temporary file", cause);
  }

  @Override
  public void close() {
    try {
      file.releaseFile();
    } catch (IOException e) {
      throw createError(e);
    }
  }
}
