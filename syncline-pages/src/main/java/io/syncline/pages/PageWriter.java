package io.syncline.pages;

import io.syncline.core.time.Clock;
import io.syncline.pages.btree.StreamTasks;
import io.syncline.pages.btree.TaskPool;
import io.syncline.pages.file.LiveDatabase;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.file.WalSettings;
import io.syncline.pages.file.WalTransaction;
import io.syncline.pages.sort.SortSpace;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Writes rows into a SQLite database without SQL: it plans the pages in parallel and without the
 * write lock, and appends them to the WAL while other clients go on reading and committing. It runs
 * one transaction at a time, and opens its own connections with the first.
 */
public final class PageWriter implements AutoCloseable {
  /** A task of this many edits takes about 10 ms. */
  private static final int TASK_EDIT_COUNT = 2048;

  /**
   * Makes {@link #beginTransaction} and table copies stream, which bounds its heap and accepts
   * larger rows. It is off until the streaming writer has passed the fault tests of a whole fleet,
   * and then replaces the in-memory planner. See journal/streaming-page-writer.md.
   */
  private static final String STREAMING_PROPERTY = "syncline.pages.streaming";

  private final Path file;
  private final Clock clock;
  private final Executor executor;
  private final WalSettings settings;
  private final int taskEditCount;
  private @Nullable LiveDatabase database;
  private @Nullable SchemaLayouts layouts;
  private boolean isInTransaction;

  public PageWriter(Path file, Clock clock, Executor executor) {
    this(file, clock, executor, WalSettings.DEFAULT, TASK_EDIT_COUNT);
  }

  /** Creates a writer with lower limits, so that tests reach every path with small files. */
  public PageWriter(
      Path file, Clock clock, Executor executor, WalSettings settings, int taskEditCount) {
    this.file = file;
    this.clock = clock;
    this.executor = executor;
    this.settings = settings;
    this.taskEditCount = taskEditCount;
  }

  /**
   * Pins the last commit as the snapshot of a new transaction.
   *
   * @param onSnapshot runs under the write lock, when every connection reads that snapshot; it runs
   *     again if the snapshot has to be taken again
   * @throws PageWriteAbortedException if the database cannot be written this way at present
   */
  public PageTransaction beginTransaction(Runnable onSnapshot) {
    if (Boolean.getBoolean(STREAMING_PROPERTY)) {
      return beginStreamTransaction(onSnapshot);
    }
    PlatformSelfTest.checkPlatform(file);
    return new InMemoryTransaction(openScope(onSnapshot));
  }

  /** Like {@link #beginTransaction}, for any number of rows. */
  public StreamTransaction beginStreamTransaction(Runnable onSnapshot) {
    PlatformSelfTest.checkPlatform(file);
    TransactionScope scope = openScope(onSnapshot);
    return new StreamTransaction(scope, createStreamContext(scope));
  }

  private StreamContext createStreamContext(TransactionScope scope) {
    // Tests lower bufferSize, and with it the heap of the sorts.
    long sortHeapSize = Math.min(2L * settings.bufferSize(), Runtime.getRuntime().maxMemory() / 8);
    return new StreamContext(
        new StreamTasks(scope.tasks),
        new SortSpace(file.toAbsolutePath().resolveSibling("."), sortHeapSize),
        (int) (sortHeapSize / 8));
  }

  /** Like {@link #beginTransaction}, for whole tables. */
  public BulkTransaction beginBulkTransaction() {
    PlatformSelfTest.checkPlatform(file);
    return new BulkTransaction(
        openScope(() -> {}),
        file.resolveSibling(file.getFileName() + "-sort"),
        Boolean.getBoolean(STREAMING_PROPERTY) ? this::createStreamContext : null);
  }

  TransactionScope openScope(Runnable onSnapshot) {
    if (isInTransaction) {
      throw new IllegalStateException("the previous transaction is not closed: " + file);
    }
    if (database == null) {
      database = new LiveDatabase(file, clock, settings);
    }
    WalTransaction store;
    try {
      store = new WalTransaction(database, onSnapshot);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
    if (layouts == null || layouts.getSchemaCookie() != store.getSchemaCookie()) {
      closeLayouts();
      layouts = new SchemaLayouts(database.getSqlConnection(), store.getSchemaCookie());
    }
    isInTransaction = true;
    return new TransactionScope(
        store, layouts, new TaskPool(executor, taskEditCount), this::endTransaction);
  }

  /** After a failure nothing is reused: an interrupt, for example, has closed the WAL's channel. */
  private void endTransaction(boolean isCommitted) {
    isInTransaction = false;
    if (!isCommitted) {
      close();
    }
  }

  private void closeLayouts() {
    if (layouts != null) {
      layouts.close();
      layouts = null;
    }
  }

  /** Closes the connections. No transaction may be open. */
  @Override
  public void close() {
    closeLayouts();
    LiveDatabase openDatabase = database;
    database = null;
    if (openDatabase != null) {
      openDatabase.close();
    }
  }
}
