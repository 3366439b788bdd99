package io.syncline.storage.page;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.syncline.storage.page.btree.KeyOrder;
import io.syncline.storage.page.btree.SortEntry;
import io.syncline.storage.page.file.BigEndian;
import io.syncline.storage.page.file.ChannelFile;
import io.syncline.storage.page.file.PageWriteAbortedException;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** An external merge sort of an index's entries. Its file is deleted when it is closed. */
final class EntrySorter implements AutoCloseable {
  /** The merge holds one block of each run. A block has whole entries, each after its size. */
  private static final int BLOCK_SIZE = 32 << 10;

  private final KeyOrder keyOrder;
  private final Comparator<SortEntry> order;
  private final ChannelFile file;
  private final AtomicLong fileSize = new AtomicLong();
  private final PriorityQueue<Run> runs;

  private record Block(long position, int size) {}

  private final class Run {
    final Queue<Block> blocks = new ArrayDeque<>();
    SortEntry entry;
    private byte[] bytes = new byte[0];
    private int offset;

    Run(SortEntry firstEntry) {
      entry = firstEntry;
    }

    boolean readNextEntry() throws IOException {
      if (offset == bytes.length) {
        Block block = blocks.poll();
        if (block == null) {
          return false;
        }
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
  }

  EntrySorter(Path path, KeyOrder keyOrder) {
    this.keyOrder = keyOrder;
    order = (left, right) -> left.compareEntry(right, keyOrder);
    runs = new PriorityQueue<>((left, right) -> left.entry.compareEntry(right.entry, keyOrder));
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
    Run run = new Run(entries.get(0));
    int start = 1;
    while (start < entries.size()) {
      int end = start;
      int size = 0;
      while (end < entries.size() && size < BLOCK_SIZE) {
        size += Integer.BYTES + entries.get(end++).getRecord().length;
      }
      run.blocks.add(writeBlock(entries.subList(start, end), size));
      start = end;
    }
    entries.clear();
    synchronized (runs) {
      runs.add(run);
    }
  }

  /** Passes all entries to {@code consumer}, in order. */
  void mergeRuns(Consumer<SortEntry> consumer) {
    try {
      for (Run run = runs.poll(); run != null; run = runs.poll()) {
        Run nextRun = runs.peek();
        boolean hasEntry;
        do {
          consumer.accept(run.entry);
          hasEntry = run.readNextEntry();
        } while (hasEntry && (nextRun == null || order.compare(run.entry, nextRun.entry) < 0));
        if (hasEntry) {
          runs.add(run);
        }
      }
    } catch (IOException e) {
      throw createError(e);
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
    Block block = new Block(fileSize.getAndAdd(size), size);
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
