package io.syncline.storage.upgrade;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchBuilder;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.row.Cell;
import io.syncline.core.row.DeletedRow;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.integrity.Differences;
import io.syncline.storage.integrity.RowRepair;
import io.syncline.storage.integrity.RowVersion;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.row.RowValues;
import io.syncline.storage.row.UnsealedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * Recognizes a row that this site inserted while release 0.2.0 or earlier sent its untyped text key
 * as a number. Other sites have the row under that number, and a comparison copies it back here.
 */
public final class ConvertedInserts {
  private final Database database;
  private final int siteId;

  private final ReplicaSchema schema;
  private final UnsealedRows unsealedRows;
  private final List<Move> moves = new ArrayList<>();

  private record Move(RowVersion oldRow, RowVersion newRow) {}

  public ConvertedInserts(ReplicaSchema schema, UnsealedRows unsealedRows) {
    this.schema = schema;
    this.unsealedRows = unsealedRows;
    database = schema.getDatabase();
    siteId = schema.getSiteId();
  }

  /** Returns whether {@code repair} is about such a row, which {@link #sealMoves} then repairs. */
  public boolean tryAddMove(RowRepair repair) {
    Optional<RowVersion> duplicate =
        findDuplicate(repair)
            .filter(row -> unsealedRows.findEdits(row.table(), row.key()) == null)
            .filter(row -> moves.stream().noneMatch(move -> move.oldRow.equals(row)));
    duplicate.ifPresent(
        row -> {
          moves.add(new Move(row, repair.compared()));
          new Differences(database).addSuspect(repair, schema.getClock().getEpochMillis());
        });
    return duplicate.isPresent();
  }

  /**
   * Seals at most one batch, which deletes each number and inserts its text. The caller merges it
   * in the same transaction. The DELETE is dated one tick after the row's INSERT. So it supersedes
   * no other site's edit, and every snapshot keeps those edits for {@link RekeyedRows}. No
   * timestamp comes from the unchecked wall clock.
   */
  public List<Batch> sealMoves() {
    if (moves.isEmpty()) {
      return List.of();
    }
    Catalog catalog = schema.getCatalog();
    SealedBatches sealed = new SealedBatches(database);
    ChainHead head = sealed.getChainHead();
    Timestamp time =
        new Timestamp(
            Math.max(head.maxClock(), new AppliedBatches(database).getMaxClock(siteId)) + 1,
            siteId);
    ByteWriter body = new ByteWriter();
    BatchBuilder builder = new BatchBuilder(catalog, catalog.getVersion(), body::writeBytes);
    builder.setSegmentLink(sealed.getHeadLink());
    for (Move move : moves) {
      builder.addEdit(move.oldRow.table().getId(), createDelete(move.oldRow));
      builder.addEdit(move.newRow.table().getId(), createInsert(move.newRow, time));
      new RekeyedRows(database).addRow(move.oldRow, move.newRow.key());
    }
    Batch batch =
        builder.buildBatch(
            siteId,
            head,
            schema.getSchemaHash(catalog.getVersion()),
            () -> ByteSource.of(body.toByteArray()));
    sealed.appendBatch(batch, schema.getClock().getEpochMillis());
    return List.of(batch);
  }

  private RowState createDelete(RowVersion row) {
    Timestamp insertTime = Objects.requireNonNull(Objects.requireNonNull(row.clock()).insertTime());
    return RowState.ofDelete(row.key(), new Timestamp(insertTime.clock() + 1, siteId))
        .withDeletedRow(new DeletedRow(insertTime, List.of(), false));
  }

  private static RowState createInsert(RowVersion row, Timestamp time) {
    return RowState.ofInsert(
        row.key(),
        time,
        RowValues.completeClock(row.table(), row.key(), null, row.values()).cells().stream()
            .map(cell -> new Cell(cell.columnId(), time, cell.value()))
            .toList());
  }

  /** Returns the numeric duplicate of a row that only this site has and that no INSERT explains. */
  private Optional<RowVersion> findDuplicate(RowRepair repair) {
    RowVersion row = repair.compared();
    RowVersion other = repair.other();
    if (repair.action() != RowRepair.Action.LIST
        || row.values() == null
        || row.clock() != null
        || other == null
        || other.values() != null
        || other.clock() != null) {
      return Optional.empty();
    }
    return new ConvertedDeletes(database, siteId)
        .listConvertedKeys(row.table(), row.key()).stream()
            .map(key -> RowVersion.readVersion(database, row.table(), key))
            .filter(duplicate -> hasOnlyOwnInsert(duplicate) && wasRestoredByComparison(duplicate))
            .findFirst();
  }

  private boolean hasOnlyOwnInsert(RowVersion row) {
    RowState clock = row.clock();
    if (clock == null || row.values() == null) {
      return false;
    }
    Timestamp insertTime = clock.insertTime();
    return insertTime != null
        && insertTime.siteId() == siteId
        && clock.cells().stream().allMatch(cell -> cell.timestamp().equals(insertTime));
  }

  private boolean wasRestoredByComparison(RowVersion row) {
    return database.queryLong(
            "SELECT count(*) FROM _syncline_difference WHERE repaired_millis > 0 AND table_id = ? AND row_key = ? AND site_row IS NULL",
            row.table().getId(),
            row.key().getBytes())
        > 0;
  }
}
