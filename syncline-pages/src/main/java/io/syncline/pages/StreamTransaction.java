package io.syncline.pages;

import io.syncline.core.codec.ByteWriter;
import io.syncline.core.sql.SqlText;
import io.syncline.core.value.Value;
import io.syncline.pages.btree.PlannedPages;
import io.syncline.pages.btree.StreamTasks;
import io.syncline.pages.file.PageCommit;
import io.syncline.pages.file.WalTransaction;
import io.syncline.pages.sort.SortSpace;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A transaction whose heap does not grow with its rows. It sorts the operations externally, and
 * rewrites each B-tree in one pass. The commit is the last operation on each key, applied to the
 * last snapshot; a rebase repeats only the operations on rows that clients have changed.
 *
 * <p>{@link #openSink}, {@link #flushTable}, {@link #putRows} and {@link #openReader} are
 * thread-safe. Only resolvers may call them while one of the other methods runs.
 */
public final class StreamTransaction implements PageTransaction {
  /** A table with this many bytes of operations is worth free pages that are left to clients. */
  private static final int MIN_RESERVING_BYTE_COUNT = 128 << 10;

  private final TransactionScope scope;
  private final WalTransaction store;
  private final StreamContext context;
  private final Map<String, TableStream> streams = new ConcurrentSkipListMap<>();
  private final AtomicBoolean hasReservedPages = new AtomicBoolean();

  /** The layouts of the schemas after the first, which this transaction closes. */
  private final List<SchemaLayouts> laterLayouts = new ArrayList<>();

  private volatile SchemaLayouts layouts;
  private volatile PlannedPages pages;
  private volatile boolean isRebasing;

  /** What clients wrote before the present snapshot, unless the plan has taken it over. */
  private @Nullable BitSet clientPages;

  /** Whether the planned pages are lost or unusable, so that all operations must be repeated. */
  private boolean isPlanLost;

  private int restartCount;
  private boolean expectsSchemaChange;
  private Map<String, List<List<Value>>> exemptedKeys = Map.of();
  private List<Long> sequenceRowids = List.of();

  StreamTransaction(TransactionScope scope, StreamContext context) {
    this.scope = scope;
    store = scope.store;
    layouts = scope.layouts;
    this.context = context;
    pages = new PlannedPages(store, context.tasks(), context.space());
  }

  /**
   * Opens one of any number of sinks of a table.
   *
   * @param keyColumnNames as in {@link RowChanges#getKeyColumnNames}
   * @param columnNames the columns that the indexes of the resolver's {@link RowEditor} refer to
   */
  public RowSink openSink(
      String tableName,
      List<String> keyColumnNames,
      List<String> columnNames,
      RowResolver resolver) {
    return callWithAborts(
        () -> getStream(tableName, keyColumnNames).openSink(columnNames, resolver));
  }

  private TableStream getStream(String tableName, List<String> keyColumnNames) {
    TableLayout layout = layouts.getLayout(tableName, keyColumnNames);
    TableStream stream =
        streams.computeIfAbsent(
            SqlText.foldCase(tableName),
            unused -> new TableStream(layout, keyColumnNames, context, pages));
    if (!stream.getTable().layout.hasSameKey(layout)) {
      throw new IllegalArgumentException("the key columns differ for table " + layout.name);
    }
    return stream;
  }

  /**
   * Starts writing the rows of the table's closed sinks. Only the first time does that use several
   * threads, and later rows cost more each.
   */
  public void flushTable(String tableName) {
    TableStream stream = streams.get(SqlText.foldCase(tableName));
    if (stream != null && !isRebasing) {
      scheduleStream(stream);
    }
  }

  private void scheduleStream(TableStream stream) {
    if (stream.getPendingByteCount() >= MIN_RESERVING_BYTE_COUNT
        && !hasReservedPages.getAndSet(true)) {
      store.reservePagesForClients(0.25);
    }
    stream.scheduleOperations();
  }

  @Override
  public void putRows(RowChanges changes) {
    TableStream stream =
        callWithAborts(() -> getStream(changes.getTableName(), changes.getKeyColumnNames()));
    boolean hasRowidKey = stream.getTable().layout.keyIndex == null;
    ByteWriter operation = new ByteWriter();
    try (RowSink sink =
        stream.openSink(
            changes.getColumnNames(),
            (reader, row) -> changes.resolveRow((int) reader.readVarint(), row))) {
      for (int rowIndex = 0, count = changes.getRowCount(); rowIndex < count; rowIndex++) {
        operation.clear();
        operation.writeVarint(rowIndex);
        if (hasRowidKey) {
          sink.addRow(changes.getIntegerKey(rowIndex), operation);
        } else {
          sink.addRow(changes.getKey(rowIndex), operation);
        }
      }
    }
    stream.addListener(changes::finishPlanning);
    flushTable(changes.getTableName());
  }

  @Override
  public void putLastRows(RowChanges changes) {
    putRows(changes);
  }

  /** Has no effect, because no row is retained on the heap. */
  @Override
  public void setMaxRetainedRowCount(long rowCount) {}

  @Override
  public void setMaxFrameCount(long frameCount) {
    store.setMaxFrameCount(frameCount);
  }

  /** Lets clients write at least {@code size} bytes to the WAL. Call it before the first row. */
  public void setMinGapSize(long size) {
    store.setMinGapSize(size);
  }

  @Override
  public void expectClientCommits() {
    store.expectClientCommits();
  }

  @Override
  public void skipFinalSync() {
    store.skipFinalSync();
  }

  @Override
  public RowReader openReader(
      String tableName, List<String> keyColumnNames, List<String> columnNames) {
    return callWithAborts(
        () ->
            new RowReader(
                layouts.getLayout(tableName, keyColumnNames),
                columnNames,
                store,
                StreamTasks::checkRecordSize));
  }

  /** In a rebase it returns early if the pages are lost, and another rebase then follows. */
  @Override
  public void awaitRows() {
    while (!tryApplyOperations() && !isRebasing) {
      restartPlan();
    }
  }

  /** Returns inserted minus deleted rows, as of the last {@link #awaitRows}. */
  public long getRowCountChange(String tableName) {
    TableStream stream = streams.get(SqlText.foldCase(tableName));
    return stream == null ? 0 : stream.getTable().getRowCountChange();
  }

  /** Returns how often all pages were written again, because of lost frames or a new schema. */
  public int getRestartCount() {
    return restartCount;
  }

  /** Waits for the rows, and returns by index name the keys that enforcing indexes must exempt. */
  public Map<String, List<List<Value>>> findDuplicateKeys() {
    Map<String, List<List<Value>>> keysByIndexName = new TreeMap<>();
    do {
      awaitRows();
    } while (!tryFindDuplicateKeys(keysByIndexName) && !isRebasing);
    return keysByIndexName;
  }

  private boolean tryFindDuplicateKeys(Map<String, List<List<Value>>> keysByIndexName) {
    keysByIndexName.clear();
    return tryRunTask(
        () ->
            streams
                .values()
                .forEach(stream -> stream.getTable().findDuplicateKeys(keysByIndexName)));
  }

  /**
   * Lets the next {@link #commit} start on a changed schema. If a written table or one of its
   * indexes has changed, it writes all pages again. The caller checks that its operations suit the
   * schema.
   */
  public void acceptSchemaChange() {
    acceptExemptions(Map.of());
  }

  /**
   * Like {@link #acceptSchemaChange}, but repeats only the rows with {@code keysByIndexName} for a
   * change of those indexes. <b>Their new definitions must select all other rows as the old ones
   * did</b>, or the commit corrupts them.
   */
  public void acceptExemptions(Map<String, List<List<Value>>> keysByIndexName) {
    store.acceptSchemaChange();
    expectsSchemaChange = true;
    exemptedKeys = keysByIndexName;
  }

  /**
   * {@inheritDoc} Each call of {@code onRebase} starts before the lock can be released, so that SQL
   * then reads the same snapshot. A {@link DuplicateKeysException} leaves the transaction usable.
   */
  @Override
  public PageCommit commit(Runnable onRebase) {
    if (!expectsSchemaChange) {
      completePlan();
    }
    expectsSchemaChange = false;
    isRebasing = true;
    try {
      return scope.commitPlan(
          changedPages -> {
            beginRebase();
            onRebase.run();
            completePlan();
            if (isPlanLost) {
              store.repeatRebase();
            }
          });
    } finally {
      isRebasing = false;
    }
  }

  private void beginRebase() {
    clientPages = store.getClientPages();
    if (store.getSchemaCookie() != layouts.getSchemaCookie()) {
      SchemaLayouts oldLayouts = layouts;
      layouts = new SchemaLayouts(layouts.getConnection(), store.getSchemaCookie());
      laterLayouts.add(layouts);
      Set<String> indexNames = exemptedKeys.keySet();
      for (String name : streams.keySet()) {
        isPlanLost |=
            !callWithAborts(() -> layouts.listDefinitions(name, indexNames))
                .equals(oldLayouts.listDefinitions(name, indexNames));
      }
    }
    if (isPlanLost || store.isRestaged()) {
      restartPlan();
    }
  }

  private void completePlan() {
    Map<String, List<List<Value>>> duplicateKeys = new TreeMap<>();
    if (tryApplyOperations() && tryFindDuplicateKeys(duplicateKeys)) {
      if (!duplicateKeys.isEmpty()) {
        throw new DuplicateKeysException(duplicateKeys);
      } else if (tryRunTask(this::putSequenceRows)) {
        tryApplyOperations();
      }
    }
  }

  /** Returns false if the plan is lost. */
  private boolean tryApplyOperations() {
    BitSet changedPages = clientPages;
    clientPages = null;
    if (changedPages != null && !changedPages.isEmpty() && !tryFollowClients(changedPages)) {
      return false;
    }
    while (tryAwaitTasks() && streams.values().stream().anyMatch(TableStream::hasPendingWork)) {
      streams.values().stream()
          .sorted(Comparator.comparingLong(TableStream::getPendingByteCount).reversed())
          .toList()
          .forEach(this::scheduleStream);
    }
    return !isPlanLost;
  }

  private boolean tryFollowClients(BitSet changedPages) {
    AtomicBoolean isUsable = new AtomicBoolean();
    boolean hasFrames =
        tryRunTask(
            () -> {
              if (pages.startRebase(changedPages)) {
                context
                    .tasks()
                    .runEach(
                        List.copyOf(streams.values()),
                        stream -> stream.followClients(layouts, exemptedKeys));
                pages.finishRebase();
                isUsable.set(true);
              }
            });
    exemptedKeys = Map.of();
    if (hasFrames && !isUsable.get()) {
      restartPlan();
    }
    return hasFrames;
  }

  private boolean tryRunTask(Runnable work) {
    if (!isPlanLost) {
      context.tasks().submitTask(work);
    }
    return tryAwaitTasks();
  }

  private boolean tryAwaitTasks() {
    scope.awaitTasks();
    isPlanLost |= context.tasks().pollLostFrames();
    return !isPlanLost;
  }

  /** Discards all planned pages, and queues every operation for the present snapshot. */
  private void restartPlan() {
    store.discardPlan();
    hasReservedPages.set(false);
    clientPages = null;
    isPlanLost = false;
    restartCount++;
    pages = new PlannedPages(store, context.tasks(), context.space());
    for (TableStream stream : streams.values()) {
      callWithAborts(
          () -> {
            stream.restartPlan(layouts, pages);
            return stream;
          });
    }
  }

  /** Replaces the operations on sqlite_sequence with those that the present rows need. */
  private void putSequenceRows() {
    Map<String, Long> maxRowidsByTable = new TreeMap<>();
    for (TableStream stream : streams.values()) {
      PlannedTable table = stream.getTable();
      table
          .findSequenceCounter()
          .ifPresent(rowid -> maxRowidsByTable.put(table.layout.name, rowid));
    }
    if (!sequenceRowids.isEmpty()) {
      try (RowSink sink =
          openSink(SequenceCounters.TABLE_NAME, List.of(), List.of(), (operation, row) -> {})) {
        sequenceRowids.forEach(rowid -> sink.addRow(rowid, new ByteWriter()));
      }
    }
    sequenceRowids = new ArrayList<>();
    if (!maxRowidsByTable.isEmpty()) {
      RowChanges changes =
          SequenceCounters.createChanges(layouts.getConnection(), maxRowidsByTable);
      for (int rowIndex = 0; rowIndex < changes.getRowCount(); rowIndex++) {
        sequenceRowids.add(changes.getIntegerKey(rowIndex));
      }
      putRows(changes);
    }
  }

  private static <T> T callWithAborts(Supplier<T> work) {
    try {
      return work.get();
    } catch (RuntimeException e) {
      throw PlanningErrors.translateError(e);
    }
  }

  @Override
  public void close() {
    try (SortSpace unused = context.space()) {
      scope.close();
    } finally {
      laterLayouts.forEach(SchemaLayouts::close);
    }
  }
}
