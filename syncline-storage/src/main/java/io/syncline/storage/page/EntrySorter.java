package io.syncline.storage.page;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.syncline.storage.page.btree.KeyOrder;
import io.syncline.storage.page.btree.SortEntry;
import io.syncline.storage.page.btree.TaskPool;
import io.syncline.storage.page.btree.TreeBuilder;
import io.syncline.storage.page.file.BigEndian;
import io.syncline.storage.page.file.ChannelFile;
import io.syncline.storage.page.file.PageWriteAbortedException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An external merge sort of an index's entries. Its file is deleted when it is closed. */
final class EntrySorter implements AutoCloseable {
  /** A merge holds one block of each run. A block has whole entries, each after its size. */
  private static final int MIN_BLOCK_SIZE = 8 << 10;

  /** The first entry of each block stays in memory. */
  private static final int MIN_BLOCK_ENTRY_COUNT = 32;

  private final KeyOrder keyOrder;
  private final Comparator<SortEntry> order;
  private final ChannelFile file;
  private final AtomicLong fileSize = new AtomicLong();
  private final Queue<List<Block>> runs = new ConcurrentLinkedQueue<>();

  private record Block(SortEntry firstEntry, long position, int size) {}

  private final class RunReader implements Comparable<RunReader> {
    SortEntry entry;
    private final Iterator<Block> blocks;
    private byte[] bytes = new byte[0];
    private int offset;

    RunReader(List<Block> run) {
      entry = run.get(0).firstEntry();
      blocks = run.iterator();
    }

    boolean readNextEntry() throws IOException {
      if (offset == bytes.length) {
        if (!blocks.hasNext()) {
          return false;
        }
        Block block = blocks.next();
        bytes = new byte[block.size()];
        offset = 0;
        if (!file.readBytes(block.position(), bytes)) {
          throw new EOFException("position=" + block.position());
        }
      }
      int start = offset + Integer.BYTES;
      offset = start + BigEndian.readInt(bytes, offset);
      entry = new SortEntry(keyOrder, Arrays.copyOfRange(bytes, start, offset));
      return true;
    }

    @Override
    public int compareTo(RunReader other) {
      return entry.compareEntry(other.entry, keyOrder);
    }
  }

  EntrySorter(Path path, KeyOrder keyOrder) {
    this.keyOrder = keyOrder;
    order = (left, right) -> left.compareEntry(right, keyOrder);
    try {
      file = new ChannelFile(FileChannel.open(path, CREATE, READ, WRITE, DELETE_ON_CLOSE));
    } catch (IOException e) {
      throw createError(e);
    }
  }

  /** Sorts, stores and clears {@code entries}. Thread-safe. */
  void addRun(List<SortEntry> entries) {
    if (entries.isEmpty()) {
      return;
    }
    entries.sort(order);
    List<Block> run = new ArrayList<>();
    int start = 0;
    while (start < entries.size()) {
      int end = start;
      int size = 0;
      while (end < entries.size()
          && (size < MIN_BLOCK_SIZE || end - start < MIN_BLOCK_ENTRY_COUNT)) {
        size += Integer.BYTES + entries.get(end++).getRecord().length;
      }
      run.add(writeBlock(entries.subList(start, end), size));
      start = end;
    }
    entries.clear();
    runs.add(run);
  }

  /**
   * Merges the runs into {@code builder}, in parallel key ranges that blocks' first entries bound.
   */
  void buildIndex(TreeBuilder builder, TaskPool tasks) {
    List<SortEntry> bounds =
        runs.stream().flatMap(List::stream).map(Block::firstEntry).sorted(order).toList();
    // No range ends at the last bound or at the one after its start, so none is empty.
    int count = bounds.size() > 1 ? bounds.size() - 1 : bounds.size();
    tasks.runRanges(
        count,
        Math.max(2, tasks.getRangeSize()),
        (start, end) -> {
          TreeBuilder.Segment segment = builder.startSegment(start);
          SortEntry upperBound = end == count ? null : bounds.get(end);
          try {
            mergeRange(openReaders(start == 0 ? null : bounds.get(start)), upperBound, segment);
          } catch (IOException e) {
            throw createError(e);
          }
          if (upperBound == null) {
            segment.finishSegment(start == 0);
          } else {
            segment.finishAtSeparator(upperBound.getRecord());
          }
        });
    builder.finishTree();
  }

  /** Returns a reader of each run at its first entry after {@code lowerBound}. */
  private Queue<RunReader> openReaders(@Nullable SortEntry lowerBound) throws IOException {
    Predicate<SortEntry> isSkipped =
        entry -> lowerBound != null && order.compare(entry, lowerBound) <= 0;
    Queue<RunReader> readers = new PriorityQueue<>();
    for (List<Block> run : runs) {
      int start = 0;
      while (start + 1 < run.size() && isSkipped.test(run.get(start + 1).firstEntry())) {
        start++;
      }
      RunReader reader = new RunReader(run.subList(start, run.size()));
      while (reader.readNextEntry()) {
        if (!isSkipped.test(reader.entry)) {
          readers.add(reader);
          break;
        }
      }
    }
    return readers;
  }

  /** Adds the entries before {@code upperBound} to {@code segment}. */
  private void mergeRange(
      Queue<RunReader> readers, @Nullable SortEntry upperBound, TreeBuilder.Segment segment)
      throws IOException {
    for (RunReader reader = readers.poll(); reader != null; reader = readers.poll()) {
      RunReader nextReader = readers.peek();
      boolean hasEntry;
      do {
        if (upperBound != null && reader.entry.compareEntry(upperBound, keyOrder) >= 0) {
          return;
        }
        segment.addEntry(0, reader.entry.getRecord());
        hasEntry = reader.readNextEntry();
      } while (hasEntry && (nextReader == null || reader.compareTo(nextReader) < 0));
      if (hasEntry) {
        readers.add(reader);
      }
    }
  }

  private Block writeBlock(List<SortEntry> entries, int size) {
    byte[] bytes = new byte[size];
    int offset = 0;
    for (SortEntry entry : entries) {
      byte[] record = entry.getRecord();
      BigEndian.writeInt(bytes, offset, record.length);
      System.arraycopy(record, 0, bytes, offset + Integer.BYTES, record.length);
      offset += Integer.BYTES + record.length;
    }
    Block block = new Block(entries.get(0), fileSize.getAndAdd(size), size);
    try {
      file.writeBytes(block.position(), ByteBuffer.wrap(bytes));
    } catch (IOException e) {
      throw createError(e);
    }
    return block;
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
