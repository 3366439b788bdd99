package io.syncline.storage.merge;

import io.syncline.core.batch.Batch;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.pages.PageTransaction;
import io.syncline.pages.StreamTransaction;
import io.syncline.pages.btree.TaskPool;
import io.syncline.pages.file.PageCommit;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.file.WalInspector;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.capture.DuplicateTracker;
import io.syncline.storage.component.MergeObserver;
import io.syncline.storage.component.MergeScope;
import io.syncline.storage.row.InternalTable;
import io.syncline.storage.row.SqlChangeRecorder;
import io.syncline.storage.row.UnsealedRows;
import io.syncline.storage.sqlite.InternalRowWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one merge through the page writer needs besides its rows: readers for the workers, the check
 * of other connections' commits, and the commit itself.
 */
final class PageCommitter implements AutoCloseable {
  final MergeStores stores;
  final Catalog catalog;
  final MergeObserver observer;
  final Map<String, InternalTable> internalTables;

  private final Queue<Database> idleReaders = new ConcurrentLinkedQueue<>();
  private MergeConnection.ChangeToken changeToken;
  private boolean hasAcceptedCommits;
  private long reconciledSequence;
  private UnsealedRows.@Nullable Mark resolvedMark;
  private int precedingFrameCount;

  /** The state of the replica for which the batches were selected. */
  record Precondition(
      Catalog catalog, MergeConnection.ChangeToken changeToken, long reconciledSequence) {
    /**
     * Call it in the write transaction that has reconciled the outbox and refreshed shadowed rows.
     */
    static Precondition readState(MergeStores stores) {
      return new Precondition(
          stores.schema.getCatalog(),
          stores.connection.readTokenParts(),
          stores.outbox.getLastSequence());
    }
  }

  PageCommitter(MergeStores stores, Precondition precondition, List<Batch> batches) {
    this.stores = stores;
    catalog = precondition.catalog();
    changeToken = precondition.changeToken();
    reconciledSequence = precondition.reconciledSequence();
    observer =
        stores.createObserver(
            catalog,
            MergeScope.Source.BATCHES,
            batches.stream().map(Batch::header).toList(),
            List.of());
    internalTables = InternalTable.readTables(stores.database);
  }

  /** A trigger may be newer than the choice of the writer. The change token detects later ones. */
  void prepareTable(int tableId) {
    Table table = catalog.getTable(tableId);
    if (stores.getTriggeredTableIds().contains(tableId)) {
      throw new PageWriteAbortedException("table " + table.getName() + " has a local trigger");
    }
    observer.prepareTable(table);
  }

  void configureTransaction(PageTransaction transaction, long maxFrameCount) {
    transaction.setMaxFrameCount(maxFrameCount);
    transaction.skipFinalSync(); // The log keeps the batches until Replica.makeDurable.
    if (!stores.outbox.isEmpty()) {
      transaction.expectClientCommits();
    }
  }

  /** Call it whenever the page writer's snapshot has moved, under the write lock. */
  void indexUnsealedEdits() {
    if (!changeToken.isEqualTo(stores.connection.readTokenParts())) {
      throw new PageWriteAbortedException(
          "another connection sealed, merged or changed the schema");
    }
    stores.unsealedRows.updateIndex(catalog);
    resolvedMark = stores.unsealedRows.getMark();
  }

  /**
   * Makes the rebasable transactions so far no cause of an abort, and returns whether there were
   * any. The caller must repeat the rows whose clocks they wrote. Call it under the write lock.
   */
  boolean acceptRebasableCommits() {
    MergeConnection.ChangeToken token = stores.connection.readTokenParts();
    if (!changeToken.differsOnlyByRows(token)) {
      return false;
    }
    changeToken = token;
    hasAcceptedCommits = true;
    return true;
  }

  /** Like {@link #indexUnsealedEdits}. Returns the keys that were saved since the previous call. */
  Map<Integer, List<RowKey>> indexSavedKeys() {
    UnsealedRows.Mark previousMark = Objects.requireNonNull(resolvedMark);
    indexUnsealedEdits();
    if (!stores.outbox.isCompleteAfter(reconciledSequence, catalog)) {
      throw new PageWriteAbortedException("a concurrent write bypassed its capture trigger");
    }
    reconciledSequence = stores.outbox.getLastSequence();
    boolean mayBeSealed = hasAcceptedCommits;
    hasAcceptedCommits = false;
    return stores
        .unsealedRows
        .findKeysAfter(previousMark)
        .or(
            () ->
                mayBeSealed
                    ? stores.unsealedRows.findKeysAfter(UnsealedRows.Mark.START)
                    : Optional.empty())
        .orElseThrow(
            () -> new PageWriteAbortedException("the timestamps of unsealed edits changed"));
  }

  /** Commits the exemption of duplicates, which changes the schema and nothing else. */
  void exemptKeys(Map<String, List<List<Value>>> keysByIndexName, StreamTransaction transaction) {
    DuplicateTracker duplicates = stores.connection.getDuplicateTracker();
    Map<String, String> definitions = duplicates.readDefinitions();
    keysByIndexName.forEach(duplicates::pinKeys);
    changeToken = changeToken.addSchemaChanges(stores.connection.updateExemptions());
    duplicates
        .findChangedKeys(definitions)
        .ifPresentOrElse(transaction::acceptExemptions, transaction::acceptSchemaChange);
  }

  /** Passes each of {@code inputs} to a worker, with at most {@code parallelism} at a time. */
  <T> void resolveTables(List<T> inputs, int parallelism, BiConsumer<T, Database> resolver) {
    Queue<T> remaining = new ConcurrentLinkedQueue<>(inputs);
    TaskPool tasks = new TaskPool(stores.executors.compute(), 1);
    for (int index = 0; index < parallelism; index++) {
      submitNextTable(remaining, tasks, resolver);
    }
    tasks.awaitTasks();
  }

  /**
   * Each table queues behind the previous one's pages, so that the WAL's one writer starts early.
   */
  private <T> void submitNextTable(
      Queue<T> inputs, TaskPool tasks, BiConsumer<T, Database> resolver) {
    T input = inputs.poll();
    if (input != null) {
      tasks.submitTask(
          () -> {
            useReader(reader -> resolver.accept(input, reader));
            submitNextTable(inputs, tasks, resolver);
          });
    }
  }

  void useReader(Consumer<Database> work) {
    Database reader = Objects.requireNonNullElseGet(idleReaders.poll(), this::openReader);
    try {
      work.accept(reader);
    } finally {
      idleReaders.add(reader);
    }
  }

  /** It sees only Syncline's own tables, and the change token covers what is read from them. */
  private Database openReader() {
    Database reader = Database.openReadOnly(stores.database.getFile());
    try {
      reader.loadPlainDefinitions();
      reader.executeScript("BEGIN");
      return reader;
    } catch (RuntimeException e) {
      reader.close();
      throw e;
    }
  }

  /** Opens {@code count} readers for {@link #pinReaders}. */
  void openReaders(int count) {
    new TaskPool(stores.executors.compute(), 1)
        .runRanges(count, (start, end) -> idleReaders.add(openReader()));
  }

  /** Makes the open readers keep the present snapshot, whatever other connections commit. */
  void pinReaders() {
    for (Database reader : idleReaders) {
      reader.executeScript("COMMIT; BEGIN");
      reader.readSchemaCookie();
    }
  }

  void closeReaders() {
    idleReaders.forEach(Database::close);
    idleReaders.clear();
  }

  /** Omits the commit point, which {@link #writeCommitRows} writes. */
  SqlChangeRecorder openRecorder() {
    return new SqlChangeRecorder(
        stores.database,
        internalTables.values().stream()
            .filter(table -> !table.name().equals("_syncline_commit_point"))
            .toList());
  }

  /** Writes the rows that depend on the last commit. {@code maxClock} is that of the batches. */
  void writeCommitRows(long maxClock, InternalRowWriter output) {
    stores.outbox.recordPageMerge(maxClock, output);
    observer.finishCommit(stores.database, output);
  }

  /**
   * Commits, and returns the number of frames. {@code rebase} runs in a snapshot of the merge
   * connection that equals the page writer's.
   */
  int commitPages(PageTransaction transaction, Runnable rebase) {
    WalInspector inspector = stores.scheduler.getWalManager().getInspector();
    PageCommit commit =
        transaction.commit(
            () -> {
              precedingFrameCount = inspector.readPosition().frameCount();
              stores.database.callInSnapshot(
                  () -> {
                    rebase.run();
                    return true;
                  });
            });
    inspector.trustFrames(precedingFrameCount + commit.frameCount());

    return commit.frameCount();
  }

  @Override
  public void close() {
    closeReaders();
  }
}
