package io.syncline.storage.integrity;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.Envelope;
import io.syncline.core.partition.Subscription;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.outbox.EditCursor;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.outbox.UnsealedEdit;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;

/**
 * The hashes of the rows that a comparison excludes, because only one of the two sites may have
 * applied an edit to them. Every other row is a function of the applied vector.
 */
public final class ExcludedRowHashes {
  /** Bounds the time to collect the hashes, and the size of a message that lists them. */
  private static final int MAX_EDIT_COUNT = 200_000;

  private final IntPredicate isTableCompared;
  private final Set<Long> rowHashes = new HashSet<>();
  private Subscription subscription = Subscription.ALL;
  private long editCount;

  /** Takes a test of table ids. */
  public ExcludedRowHashes(IntPredicate isTableCompared) {
    this.isTableCompared = isTableCompared;
  }

  /** Ignores the edits outside {@code subscription}. Call it before any is added. */
  public void setSubscription(Subscription subscription) {
    this.subscription = subscription;
  }

  /**
   * Adds the rows of the site's edits that {@code appliedVector} does not cover. Call it on a read
   * snapshot.
   */
  public void addUnsentEdits(
      Database database, Outbox outbox, Catalog catalog, Map<Long, Long> appliedVector) {
    new SealedBatches(database)
        .listMissing(appliedVector, subscription, 0, MAX_EDIT_COUNT + 1)
        .forEach(this::addBatch);
    if (!outbox.isEmpty()) {
      try (EditCursor edits = outbox.readEdits(catalog)) {
        for (; isComplete() && edits.hasNext(); editCount++) {
          UnsealedEdit edit = edits.next();
          if (subscription.containsRow(catalog.getTable(edit.tableId()), edit.change().key())) {
            addRow(edit.tableId(), edit.change());
          }
        }
      }
    }
  }

  public void addHeldBatches(Database database) {
    listHeldBatches(database)
        .ifPresentOrElse(
            batches -> batches.forEach(this::addBatch), () -> editCount += MAX_EDIT_COUNT + 1);
  }

  /** Like {@link #addHeldBatches}, without the rows of {@link #listBlockingRows}. */
  public void addNonBlockingHeldRows(Database database, Catalog catalog) {
    List<Long> blockingHashes =
        listBlockingRows(database, catalog).stream()
            .map(RowReference::computeHash)
            .filter(hash -> !rowHashes.contains(hash))
            .toList();
    addHeldBatches(database);
    blockingHashes.forEach(rowHashes::remove);
  }

  public void addBatch(Batch received) {
    Batch batch = Envelope.unwrapRelease(received);
    if (!subscription.contains(batch.header().getPartitionId())) {
      return;
    }
    editCount += batch.header().editCount();
    if (isComplete()) {
      batch.forEachRow(this::addRow);
    }
  }

  /** Returns false if there were too many edits, so that the hashes are of no use. */
  public boolean isComplete() {
    return editCount <= MAX_EDIT_COUNT;
  }

  public Set<Long> getRowHashes() {
    return Collections.unmodifiableSet(rowHashes);
  }

  public boolean containsRow(RowReference row) {
    return !isComplete() || rowHashes.contains(row.computeHash());
  }

  /**
   * Returns the inconsistent rows that held batches write: those batches fail until the rows are
   * repaired.
   */
  public static Set<RowReference> listBlockingRows(Database database, Catalog catalog) {
    Set<RowReference> rows = new TreeSet<>();
    if (database.queryLong(
            "SELECT EXISTS (SELECT 1 FROM _syncline_held WHERE NOT is_blocked AND error NOT NULL)")
        == 0) {
      return rows;
    }
    AppliedBatches applied = new AppliedBatches(database);
    for (Batch batch : listHeldBatches(database).orElse(List.of())) {
      if (applied.isPredecessorApplied(batch.header())) {
        batch.forEachRow(
            (tableId, change) -> {
              Table table = catalog.findTable(tableId);
              if (table != null
                  && !table.isDropped()
                  && !RowVersion.readVersion(database, table, change.key()).isConsistent()) {
                rows.add(new RowReference(tableId, change.key()));
              }
            });
      }
    }
    return rows;
  }

  private static Optional<List<Batch>> listHeldBatches(Database database) {
    QuarantinedBatchStore held = new QuarantinedBatchStore(database);
    return held.getEditCount() > MAX_EDIT_COUNT
        ? Optional.empty()
        : Optional.of(held.listBatches());
  }

  private void addRow(int tableId, RowState change) {
    if (isTableCompared.test(tableId)) {
      rowHashes.add(new RowReference(tableId, change.key()).computeHash());
    }
  }
}
