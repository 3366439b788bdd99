package io.syncline.storage.row;

import io.syncline.core.codec.ByteSource;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that the values of one row take, by moving the excess to a temporary file. Merged
 * columns can make a row larger than the heap. The file is deleted once no value refers to it. One
 * thread adds values, and any may read them.
 */
public final class ValueSpool {
  /** By default, a shorter value always stays on the heap. */
  static final int MIN_EXTERNAL_BYTES = 16 << 10;

  private static final long MAX_HEAP_BYTES = 32 << 20;

  /** Unreachable files put no pressure on the heap, so this many bytes force a collection. */
  private static final long BYTES_PER_COLLECTION = 1 << 30;

  private static final AtomicLong UNCOLLECTED_BYTE_COUNT = new AtomicLong();

  private final Path directory;
  private final int minExternalBytes;
  private @Nullable SpillBuffer buffer;
  private long heapByteCount;

  /** Starts its thread at the first spill. */
  private static final class FileCleaner {
    static final Cleaner INSTANCE = Cleaner.create();
  }

  /** Takes the directory for the temporary file. */
  public ValueSpool(Path directory) {
    this(directory, MIN_EXTERNAL_BYTES);
  }

  /**
   * Keeps each value below {@code minExternalBytes}, which must exceed the size of a number, on the
   * heap.
   */
  public ValueSpool(Path directory, int minExternalBytes) {
    this.directory = directory;
    this.minExternalBytes = minExternalBytes;
  }

  /** Creates the temporary file beside that of {@code database}. */
  public ValueSpool(Database database) {
    this(database.getFile().toAbsolutePath().resolveSibling(""));
  }

  /** Returns a value that equals {@code value}. */
  public Value addValue(Value value) {
    int byteCount = value.getByteCount();
    if (byteCount < minExternalBytes || heapByteCount + byteCount <= MAX_HEAP_BYTES) {
      heapByteCount += byteCount;
      return value;
    }
    ByteSource bytes = spillBytes(((Value.BytesValue) value).getBytes());
    return Value.ofExternalBytes(value instanceof Value.TextValue, byteCount, bytes::readAll);
  }

  /** Returns a state that equals {@code row}. */
  public RowState addValues(RowState row) {
    long byteCount = countValueBytes(row);
    if (heapByteCount + byteCount <= MAX_HEAP_BYTES) {
      heapByteCount += byteCount;
      return row;
    }
    return row.withCells(
        row.cells().stream()
            .map(cell -> cell.value() == null ? cell : cell.withValue(addValue(cell.value())))
            .toList());
  }

  public static long countValueBytes(RowState row) {
    long byteCount = 0;
    for (Cell cell : row.cells()) {
      byteCount += cell.value() == null ? 0 : cell.value().getByteCount();
    }
    return byteCount;
  }

  /** Writes {@code bytes} to the file. */
  ByteSource spillBytes(byte[] bytes) {
    if (UNCOLLECTED_BYTE_COUNT.addAndGet(bytes.length) > BYTES_PER_COLLECTION) {
      UNCOLLECTED_BYTE_COUNT.set(0);
      System.gc();
    }
    if (buffer == null) {
      buffer = new SpillBuffer(directory, 0);
      FileCleaner.INSTANCE.register(this, buffer::close);
    }
    SpillBuffer.Block block = buffer.addBlock(bytes);
    return ByteSource.of(
        bytes.length,
        (offset, length) -> {
          try {
            return block.openRange((int) offset, length).getBuffer();
          } finally {
            Reference.reachabilityFence(this);
          }
        });
  }
}
