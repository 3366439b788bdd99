package io.syncline.storage.merge;

import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.integrity.Differences;
import io.syncline.storage.integrity.DisputedValueStore;
import io.syncline.storage.integrity.ExcludedRowHashes;
import io.syncline.storage.integrity.RowRepair;
import io.syncline.storage.integrity.RowVersion;
import io.syncline.storage.row.RowOperation;
import io.syncline.storage.row.RowValues;
import io.syncline.storage.schema.VersionDependentIndexes;
import io.syncline.storage.upgrade.ConvertedDeletes;
import io.syncline.storage.upgrade.ConvertedInserts;
import io.syncline.storage.upgrade.RekeyedRows;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes the decisions of a content comparison. Rows with unsealed edits are left as they are. */
public final class RowRepairer {
  private final MergeStores stores;
  private final Database database;

  public RowRepairer(MergeStores stores) {
    this.stores = stores;
    database = stores.database;
  }

  /**
   * Applies {@code repairs}, which name distinct rows, in one transaction. Returns the replaced
   * keys.
   */
  public MergeResult applyRepairs(List<RowRepair> repairs) {
    return writeRows(
        (catalog, result) -> {
          ConvertedInserts inserts = new ConvertedInserts(stores.schema, stores.unsealedRows);
          for (RowRepair repair : repairs) {
            if (isUnchanged(repair.compared(), catalog) && !inserts.tryAddMove(repair)) {
              applyRepair(repair, result);
            }
          }
          MergeTransaction transaction = new MergeTransaction(stores);
          transaction.applyBatches(inserts.sealMoves());
          result.addResult(transaction.getResult());
        });
  }

  private MergeResult writeRows(BiConsumer<Catalog, MergeResult> work) {
    return stores.connection.callInTransaction(
        Durability.DEFERRED,
        () -> {
          Catalog catalog = stores.schema.getCatalog();
          MergeResult result = new MergeResult();
          ChangeWriter.prepareMerge(stores);
          stores.unsealedRows.updateIndex(catalog);
          work.accept(catalog, result);
          return result;
        });
  }

  /**
   * Rebuilds the indexes of a table from its rows, except those whose entries a client's SQLite can
   * compute differently. It holds the write lock for as long as that takes.
   */
  public void rebuildIndexes(String tableName) {
    stores.connection.runInTransaction(
        Durability.DEFERRED,
        () -> {
          List<String> exemptIndexes =
              VersionDependentIndexes.listExemptIndexes(database, tableName);
          database
              .queryList(
                  "SELECT name FROM pragma_index_list(?, 'main')",
                  row -> row.getString(0),
                  tableName)
              .stream()
              .filter(name -> !exemptIndexes.contains(name))
              .forEach(
                  name -> database.executeScript("REINDEX main." + SqlText.quoteIdentifier(name)));
        });
  }

  /** Runs {@link DisputedValueStore#releaseDroppedTables} in one transaction. */
  public void releaseDroppedTables() {
    stores.connection.runInTransaction(
        Durability.DEFERRED,
        () ->
            new DisputedValueStore(database)
                .releaseDroppedTables(stores.schema.getCatalog(), stores.clock.getEpochMillis()));
  }

  /** Repeats, as edits of this site, the merged edits of the {@link RekeyedRows}. */
  public MergeResult forwardRekeyedEdits() {
    RekeyedRows rekeyedRows = new RekeyedRows(database);
    if (rekeyedRows.listPendingRows(stores.schema.getCatalog()).isEmpty()) {
      return new MergeResult();
    }
    try {
      return writeRows(
          (catalog, result) ->
              rekeyedRows.listPendingRows(catalog).forEach(row -> forwardEdits(row, result)));
    } catch (SynclineException e) {
      if (!ApplyException.isCausedByBatch(e)) {
        throw e;
      }
      // Merges must go on. The authors list these edits as conflicts.
      return writeRows(
          (catalog, result) ->
              rekeyedRows.listPendingRows(catalog).forEach(rekeyedRows::removeRow));
    }
  }

  /** Forwarding ends once the new row is deleted or the old key is inserted again. */
  private void forwardEdits(RekeyedRows.PendingRow pending, MergeResult result) {
    RekeyedRows rekeyedRows = new RekeyedRows(database);
    Table table = pending.table();
    RowVersion row =
        table.isDropped() ? null : RowVersion.readVersion(database, table, pending.newKey());
    if (row == null
        || row.values() == null
        || RowVersion.readVersion(database, table, pending.merged().key()).values() != null) {
      rekeyedRows.removeRow(pending);
      return;
    }
    if (stores.unsealedRows.findEdits(table, row.key()) != null) {
      return;
    }
    RowVersion edited =
        new RowVersion(table, row.key(), row.clock(), pending.applyWrites(row.values()));
    rekeyedRows.markForwarded(pending);
    if (!row.values().equals(edited.values())) {
      editRow(row, edited, result);
    }
  }

  private boolean isUnchanged(RowVersion compared, Catalog catalog) {
    Table table = catalog.getTable(compared.table().getId());
    return !table.isDropped()
        && table.getName().equals(compared.table().getName())
        && table.getColumns().equals(compared.table().getColumns())
        && stores.unsealedRows.findEdits(table, compared.key()) == null
        && RowVersion.readVersion(database, table, compared.key()).hasSameContents(compared);
  }

  private void applyRepair(RowRepair repair, MergeResult result) {
    Differences differences = new Differences(database);
    DisputedValueStore heldValues = new DisputedValueStore(database);
    long nowMillis = stores.clock.getEpochMillis();
    RowVersion compared = repair.compared();
    boolean isDeleteUnsent =
        new ConvertedDeletes(database, stores.siteId).explainsDifference(repair);
    switch (isDeleteUnsent ? RowRepair.Action.REPLICATE : repair.action()) {
      case REPLACE -> {
        storeVersion(compared, Objects.requireNonNull(repair.other()), result);
        differences.addDifference(repair, true, nowMillis);
      }
      case HOLD -> {
        RowVersion replacement = Objects.requireNonNull(repair.other());
        holdValues(compared, replacement, repair.otherSiteName());
        storeVersion(compared, replacement, result);
        differences.removeUnresolved(compared.getReference());
      }
      case REVIEW_HELD -> heldValues.updateListing(compared, /* isLoadPossible= */ true, nowMillis);
      case REPLICATE_HELD -> replicateHeldValues(compared, result);
      case RELEASE_HELD -> heldValues.releaseValues(compared.getReference(), nowMillis);
      case REPLICATE -> {
        // A snapshot's replacement of a held value is not this site's version.
        if (!heldValues.isUnresolved(compared.getReference())
            || !replicateHeldValues(compared, result)) {
          if (!isDeleteUnsent) {
            listUncapturedWrite(compared, repair.other());
          }
          recordEdit(compared, repair.other());
        }
        // A depot that has lost the row holds the edit until the row is compared again.
        differences.addSuspect(repair, nowMillis);
      }
      case RESTORE -> {
        RowVersion restored = Objects.requireNonNull(repair.other());
        replaceRow(compared, restored);
        heldValues.updateListing(restored, /* isLoadPossible= */ false, nowMillis);
        differences.addSuspect(repair, nowMillis);
      }
      case LIST -> differences.addDifference(repair, false, nowMillis);
      case UNLIST -> {
        differences.markRepairedIfFoundBefore(
            compared.getReference(), findResidualMillis(compared), nowMillis);
        differences.removeUnresolved(compared.getReference());
      }
    }
  }

  /** Returns whether {@code row} showed the replacement of a held value. */
  private boolean replicateHeldValues(RowVersion row, MergeResult result) {
    DisputedValueStore heldValues = new DisputedValueStore(database);
    RowVersion restored = heldValues.restoreValues(row);
    if (restored.hasSameContents(row)) {
      heldValues.updateListing(row, /* isLoadPossible= */ true, stores.clock.getEpochMillis());
      return false;
    }
    if (row.values() == null) {
      heldValues
          .findInsertClock(row.getReference())
          .ifPresent(clock -> listMissedMigration(restored, clock));
    }
    boolean blocksQuarantine =
        !row.isConsistent()
            && ExcludedRowHashes.listBlockingRows(database, stores.schema.getCatalog())
                .contains(row.getReference());
    storeVersion(row, restored, result);
    if (blocksQuarantine) {
      // An INSERT would overwrite the quarantined edits, which can apply now.
      new Differences(database)
          .addDifference(
              new RowRepair(RowRepair.Action.LIST, restored, row, DisputedValueStore.SNAPSHOT_NAME),
              false,
              stores.clock.getEpochMillis());
    } else {
      if (row.values() != null) {
        listUncapturedWrite(restored, row);
      }
      recordEdit(restored, row);
    }
    return true;
  }

  /** Lists the edit of {@link #recordEdit} if its write can precede a migration's statements. */
  private void listUncapturedWrite(RowVersion row, @Nullable RowVersion other) {
    RowState edit = createEdit(row, other);
    RowState clock =
        Objects.requireNonNullElse(row.clock(), RowState.ofUpdate(row.key(), List.of()));
    // A write follows the values that it has replaced.
    long minClock =
        edit.insertTime() != null || edit.deleteTime() != null
            ? clock.getMaxClock()
            : edit.cells().stream()
                .map(cell -> clock.findCell(cell.columnId()))
                .mapToLong(cell -> cell == null ? 0 : cell.timestamp().clock())
                .min()
                .orElse(0);
    stores.missed.checkUncapturedWrite(row.table(), edit, minClock, stores.schema);
  }

  /**
   * Returns when the last migration was created whose statements can have written {@code row}, or
   * 0.
   */
  private long findResidualMillis(RowVersion row) {
    RowState clock = row.clock();
    return clock == null || !clock.hasAuthor(Migration.RESIDUAL_SITE_ID)
        ? 0
        : stores.schema.getMigrations().stream()
            .filter(
                migration ->
                    migration.getResidualEffects().findTableUse(row.table().getId()).isPresent())
            .mapToLong(migration -> migration.getHeader().createdAtMillis())
            .max()
            .orElse(0);
  }

  private void listMissedMigration(RowVersion restored, long insertClock) {
    stores.missed.checkRestoredRow(
        restored.table(), createEdit(restored, null), insertClock, stores.schema);
  }

  private void holdValues(RowVersion row, RowVersion replacement, String otherSiteName) {
    Table table = row.table();
    RowState state =
        RowValues.completeClock(table, row.key(), replacement.clock(), replacement.values());
    for (Cell cell : listChangedCells(row, replacement)) {
      int index = table.getCellColumns().indexOf(table.getColumn(cell.columnId()));
      Cell write = state.findCell(cell.columnId());
      new DisputedValueStore(database)
          .holdValue(
              row.getReference(),
              cell.requireValue(),
              (write == null ? cell : write)
                  .withValue(Objects.requireNonNull(replacement.values()).get(index)),
              otherSiteName);
    }
  }

  private void storeVersion(RowVersion compared, RowVersion replacement, MergeResult result) {
    replaceRow(compared, replacement);
    DisputedValueStore heldValues = new DisputedValueStore(database);
    heldValues.releaseTransformedValues(compared, replacement);
    heldValues.updateListing(
        replacement, /* isLoadPossible= */ false, stores.clock.getEpochMillis());

    result.addAppliedEdits(1);
  }

  void replaceRow(RowVersion compared, RowVersion replacement) {
    RowKey key = compared.key();
    List<Cell> cells = listChangedCells(replacement, compared);
    RowOperation operation =
        replacement.values() == null
            ? RowOperation.ofDelete(key)
            : compared.values() == null
                ? RowOperation.ofUpsert(key, cells)
                : RowOperation.ofUpdate(key, cells);
    boolean hasSameValues = Objects.equals(compared.values(), replacement.values());
    try (ChangeWriter writer = new ChangeWriter(stores, stores.schema.getCatalog())) {

      writer.writeRepairedRow(
          compared.table(), key, hasSameValues ? null : operation, replacement.clock());
      writer.flushWrites();
    }
  }

  private void editRow(RowVersion row, RowVersion edited, MergeResult result) {
    replaceRow(row, edited);
    recordEdit(edited, row);

    result.addAppliedEdits(1);
  }

  private void recordEdit(RowVersion row, @Nullable RowVersion other) {
    stores.outbox.recordEdit(row.table(), createEdit(row, other));
  }

  /** Writes only the columns that differ, so that concurrent edits of the others stay. */
  private RowState createEdit(RowVersion row, @Nullable RowVersion other) {
    Timestamp time = new Timestamp(Timestamp.toClock(stores.clock.getEpochMillis()), stores.siteId);
    if (row.values() == null) {
      return RowState.ofDelete(row.key(), time);
    }
    boolean isUpdate =
        row.isConsistent()
            && other != null
            && other.values() != null
            && !listChangedCells(row, other).isEmpty();
    List<Cell> cells =
        listChangedCells(row, isUpdate ? other : null).stream()
            .map(cell -> new Cell(cell.columnId(), time, cell.value()))
            .toList();
    return isUpdate
        ? RowState.ofUpdate(row.key(), cells)
        : RowState.ofInsert(row.key(), time, cells);
  }

  /** Returns the values of {@code row} that {@code base} does not have. */
  private static List<Cell> listChangedCells(RowVersion row, @Nullable RowVersion base) {
    List<Value> values = Objects.requireNonNullElse(row.values(), List.of());
    List<Value> baseValues = base == null ? null : base.values();
    return IntStream.range(0, values.size())
        .filter(index -> baseValues == null || !baseValues.get(index).equals(values.get(index)))
        .mapToObj(
            index ->
                new Cell(
                    row.table().getCellColumns().get(index).id(),
                    Timestamp.ZERO,
                    values.get(index)))
        .toList();
  }
}
