package io.syncline.storage.merge;

import io.syncline.core.Clock;
import io.syncline.core.row.RowState;
import io.syncline.storage.row.TableRows;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.StorageException;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the rows that a large merge is about to change, on its own thread and connection, so that
 * the writer finds their pages in the operating system's cache. It reads a sample of each block,
 * and the rest only if the sample was slow.
 */
final class PagePrefetcher implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PagePrefetcher.class);
  private static final int SAMPLE_ROW_COUNT = 16;

  /** Between the cost of a cached read and that of an SSD's. */
  private static final long MAX_CACHED_READ_NANOS = 60_000;

  private final Path file;
  private final Clock clock;
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(task -> new Thread(task, "syncline-prefetcher"));

  /** Confined to the executor's thread. */
  private @Nullable Database database;

  /** Holds the blocks that are folded and not yet written, which bounds it. */
  private final Queue<TableChanges> blocks = new ConcurrentLinkedQueue<>();

  private boolean hasStarted;

  PagePrefetcher(Path file, Clock clock) {
    this.file = file;
    this.clock = clock;
  }

  /** Call from any thread, when {@code block} has been folded. */
  synchronized void addBlock(TableChanges block) {
    if (!block.rows().isEmpty() && !executor.isShutdown()) {
      hasStarted = true;
      blocks.add(block);
      executor.execute(this::prefetchNextBlock);
    }
  }

  /** Call when the writer reaches {@code block}. */
  void removeBlock(TableChanges block) {
    blocks.removeIf(queued -> queued.rows() == block.rows());
  }

  private void prefetchNextBlock() {
    TableChanges block = blocks.poll();
    if (block == null) {
      return;
    }
    try (TableRows rows = new TableRows(getDatabase(), block.table())) {
      getDatabase().callInSnapshot(() -> prefetchRows(rows, block.rows()));
    } catch (StorageException e) {
      LOGGER.debug("cannot prefetch table {}", block.table().getName(), e); // The merge reports it.
    }
  }

  /** Returns whether the sample was slow. */
  private boolean prefetchRows(TableRows rows, List<RowState> changes) {
    long startNanos = clock.getMonotonicNanos();
    readRows(rows, changes, changes.size() / SAMPLE_ROW_COUNT + 1);
    boolean isSlow =
        clock.getMonotonicNanos() - startNanos > SAMPLE_ROW_COUNT * MAX_CACHED_READ_NANOS;
    if (isSlow) {
      readRows(rows, changes, 1);
    }
    return isSlow;
  }

  private void readRows(TableRows rows, List<RowState> changes, int stride) {
    for (int index = 0; index < changes.size() && !executor.isShutdown(); index += stride) {
      rows.containsRow(changes.get(index).key());
    }
  }

  private Database getDatabase() {
    if (database == null) {
      database = Database.openReadOnly(file);
      database.executeScript("PRAGMA mmap_size = " + MergeConnection.MMAP_BYTES);
    }
    return database;
  }

  private void closeDatabase() {
    if (database != null) {
      database.close();
    }
  }

  /** Waits until the connection is closed, so that it never delays a checkpoint. */
  @Override
  public void close() {
    CompletableFuture<Void> closed;
    synchronized (this) {
      blocks.clear();
      closed =
          hasStarted
              ? CompletableFuture.runAsync(this::closeDatabase, executor)
              : CompletableFuture.completedFuture(null);
      executor.shutdown();
    }
    closed.join();
  }
}
