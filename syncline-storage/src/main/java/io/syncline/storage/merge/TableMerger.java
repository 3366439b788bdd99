package io.syncline.storage.merge;

import io.syncline.core.row.IgnoredWrites;
import io.syncline.core.row.RowDeriver;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.MissedEditStore;
import io.syncline.storage.batch.PendingUpdates;
import io.syncline.storage.conflict.ConflictDetector;
import io.syncline.storage.conflict.DroppedColumnDeletes;
import io.syncline.storage.conflict.ReplacedTimes;
import io.syncline.storage.row.CommitListener;
import io.syncline.storage.row.GarbageCollectionHorizon;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.row.ShadowedRows;
import io.syncline.storage.row.TableWriter;
import io.syncline.storage.row.UnsealedRows;
import io.syncline.storage.sqlite.InternalRowWriter;
import io.syncline.storage.sqlite.SqliteEvaluator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Joins changes into one table: looks up each row's clock, lets {@link RowResolver} decide, and
 * passes the result to a {@link CommitListener} and a {@link TableWriter}. Keys must ascend.
 */
final class TableMerger implements AutoCloseable {

  private final ShadowedRows shadowedRows;
  private final Table table;
  private final TableWriter writer;
  private final CommitListener listener;
  private final InternalRowWriter internalWriter;
  private final SqliteEvaluator evaluator;
  private final RowResolver resolver;
  private final IgnoredWrites ignoredWrites;
  private final IgnoredWrites.Listener ignoredWriteListener;
  private final int siteId;
  private final GarbageCollectionHorizon horizon;
  private final RowClocks.Cursor clocks;
  private final ConflictDetector conflicts;
  private final PendingUpdates pendingUpdates;
  private final boolean hadShadowedRows;

  /** Only reads from {@code database}, and takes ownership of {@code writer}. */
  TableMerger(
      Database database,
      Table table,
      RowClocks.Cursor clocks,
      TableWriter writer,
      CommitListener listener,
      InternalRowWriter internalWriter,
      BiConsumer<Column, RowState> failureListener,
      IgnoredWrites.Listener ignoredWriteListener,
      ConflictDetector.Context conflictContext) {
    shadowedRows = new ShadowedRows(database);
    this.table = table;
    this.clocks = clocks;
    this.writer = writer;
    this.listener = listener;
    this.internalWriter = internalWriter;
    evaluator = new SqliteEvaluator(table);
    resolver = new RowResolver(table, writer, new RowDeriver(table, evaluator, failureListener));
    ignoredWrites = new IgnoredWrites(table, evaluator);
    this.ignoredWriteListener = ignoredWriteListener;
    siteId = conflictContext.siteId();
    horizon = GarbageCollectionHorizon.readHorizon(database);
    pendingUpdates = new PendingUpdates(database, internalWriter);
    conflicts = new ConflictDetector(database, table, writer, internalWriter, conflictContext);
    hadShadowedRows = shadowedRows.containsTable(table.getId());
  }

  boolean canContinueWith(Table nextTable, RowKey nextKey) {
    return nextTable.getId() == table.getId() && clocks.isBefore(nextKey);
  }

  /**
   * Merges a change that the table does not show yet. With {@code checksRow}, it can throw a {@link
   * MissingRowException}.
   */
  void mergeReceivedRow(
      RowState change,
      List<RowState> unfoldedChanges,
      UnsealedRows unsealedRows,
      DroppedColumnDeletes newerDeletes,
      boolean checksRow) {
    RowState clock = clocks.findClock(change.key());
    RowState unsealedEdits = unsealedRows.findEdits(table, change.key());
    RowResolver.Resolution resolution = resolveReceivedRow(change, clock, unsealedEdits);
    if (checksRow
        && RowDependencies.isRowMissing(
            unfoldedChanges, clock, resolution.clock(), unsealedEdits, horizon)) {
      throw new MissingRowException();
    }
    conflicts.examineReceivedRow(
        newerDeletes.addColumnTimes(unfoldedChanges, table, clock),
        clock,
        resolution.clock(),
        unsealedEdits);
    writeResolution(change, resolution, clock, unfoldedChanges);
  }

  /** Merges a change again, after an application has edited its row. */
  void resolveRow(RowState change, @Nullable RowState clock, UnsealedRows unsealedRows) {
    RowState unsealedEdits = unsealedRows.findEdits(table, change.key());
    if (clock != null && unsealedEdits != null) {
      conflicts.cancelConflicts(clock, unsealedEdits);
    }
    writeResolution(
        change, resolveReceivedRow(change, clock, unsealedEdits), clock, List.of(change));
  }

  private RowResolver.Resolution resolveReceivedRow(
      RowState change, @Nullable RowState clock, @Nullable RowState unsealedEdits) {
    RowResolver.Resolution resolution = resolver.resolveReceivedRow(change, clock, unsealedEdits);
    pendingUpdates.recordRow(table, clock, resolution.clock());
    if (resolution.isShadowed()) {
      ShadowedRows.addRow(table.getId(), change.key(), internalWriter);
      conflicts.examineShadowedRow(clock, resolution.clock(), unsealedEdits);
    }
    return resolution;
  }

  /** Records the site's own edits, which the table already shows, as they are sealed. */
  void mergeSealedRow(RowState change, List<RowState> unfoldedChanges) {
    RowState clock = clocks.findClock(change.key());
    RowResolver.Resolution resolution =
        resolver.resolveSealedRow(
            change,
            clock,
            hadShadowedRows && shadowedRows.containsRow(table.getId(), change.key()));
    conflicts.examineSealedRow(
        change, unfoldedChanges, clock, resolution.clock(), resolution.isShadowed());
    writeResolution(change, resolution, clock, unfoldedChanges);
  }

  /** Shows a shadowed row under its edits' current timestamps, and returns whether it has any. */
  boolean refreshShadowedRow(RowKey key, UnsealedRows unsealedRows) {
    RowState clock = Objects.requireNonNull(clocks.findClock(key));
    RowState unsealedEdits = unsealedRows.findEdits(table, key);
    RowResolver.Resolution resolution = resolver.resolveShadowedRow(clock, unsealedEdits);
    conflicts.examineShadowedRow(clock, clock, unsealedEdits);
    writeResolution(RowState.ofUpdate(key, List.of()), resolution, clock, List.of());
    return resolution.isShadowed();
  }

  /** Call after the last row. */
  void finishTable() {
    if (!writer.finishRows()) {
      throw createWriteError("a row");
    }
    clocks.finish();
  }

  private void writeResolution(
      RowState change,
      RowResolver.Resolution resolution,
      @Nullable RowState clock,
      List<RowState> unfoldedChanges) {
    if (resolution.operation() != null) {
      listener.onRowChange(table, change, resolution.operation(), writer);
    }
    if (!writer.writeRow(change, resolution.operation())) {
      throw createWriteError("key=" + change.key());
    }
    clocks.putClock(
        ReplacedTimes.inheritTimes(resolution.clock(), clock, unfoldedChanges),
        resolution.hasValues());
    if (table.getLineage().hasDerivedColumns()) {
      ignoredWrites.examineChange(
          change,
          clock,
          resolution.clock(),
          authorId -> MissedEditStore.isListedAuthor(siteId, authorId),
          ignoredWriteListener);
    }
  }

  private ApplyException createWriteError(String rowDescription) {
    return new ApplyException(
        Text.format(
            "cannot write %s of table %s: a local_* trigger or unique index rejected the write,"
                + " or the row was removed while capture was disabled; remove the cause and retry the quarantine",
            rowDescription, table.getName()));
  }

  @Override
  public void close() {
    writer.close();
    evaluator.close();
  }
}
