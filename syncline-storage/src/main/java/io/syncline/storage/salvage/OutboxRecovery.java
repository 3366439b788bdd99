package io.syncline.storage.salvage;

import io.syncline.core.partition.Subscription;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.SubscriptionCopier;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.capture.Capture;
import io.syncline.storage.capture.OutboxRecordKind;
import io.syncline.storage.capture.OutboxSql;
import io.syncline.storage.collection.Collector;
import io.syncline.storage.drift.SchemaRepair;
import io.syncline.storage.drift.SealBlockerDetector;
import io.syncline.storage.drift.WithheldEditFilter;
import io.syncline.storage.merge.MergeStores;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.outbox.OutboxBackup;
import io.syncline.storage.outbox.OutboxEditor;
import io.syncline.storage.sqlite.PartitionStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Makes the outbox of a {@link ReadableCopy} fit for a seal: whole transactions in commit order,
 * with the writes that capture missed and without those that drift caused.
 *
 * <p>The tables show the result of unreadable records, so a comparison with a reference records
 * those writes again. Without that, the outbox ends at the last commit point before the damage.
 */
final class OutboxRecovery {
  private static final long NO_DAMAGE = Long.MAX_VALUE;
  private static final String START_RECORDS =
      " FROM _syncline_outbox WHERE " + OutboxRecordKind.IS_START_SQL;

  private final ReadableCopy copy;
  private final Database database;
  private final ReplicaSchema schema;
  private final ReplicaSchema targetSchema;
  private final Outbox outbox;
  private final SalvageReport report;
  private final ClearedRanges clearedRanges;

  OutboxRecovery(ReadableCopy copy, ReplicaSchema targetSchema, SalvageReport report) {
    this.targetSchema = targetSchema;
    this.copy = copy;
    this.report = report;
    database = copy.getDatabase();
    schema = copy.replica().getSchema();
    outbox = copy.replica().getOutbox();
    clearedRanges = new ClearedRanges(database, schema.getCatalog());
  }

  /** Takes a replica without unsealed edits that has the copy's sealed batches, or null. */
  void recoverEdits(@Nullable Database reference) {
    copy.markRenamedTablesDamaged();
    long intactSequence = database.callInTransaction(this::clearDamagedWrites);
    boolean areTablesComplete =
        schema.getCatalog().getLiveTables().stream()
            .noneMatch(table -> copy.isAnyDamaged(table.getName()));
    if (intactSequence != NO_DAMAGE
        && areTablesComplete
        && reference != null
        && canCompareWith(reference)) {
      database.runInTransaction(this::reconcileReadableWrites);
    }
    long lastSequence = outbox.getLastSequence();
    if (intactSequence != NO_DAMAGE) {
      if (!areTablesComplete || !tryRepair(reference, /* comparesAllTables= */ true)) {
        database.runInTransaction(() -> truncateAtCommitPoint(intactSequence));
      } else {
        database.runInTransaction(() -> clearedRanges.moveRecoveredWrites(lastSequence));
        report.addLoss(
            "the times of the edits that were recorded again from the tables (they now have their earliest possible times, and local_superseded_* keeps those that another site's write replaced)");
      }
    } else if (schema.findDrift().isEmpty()) {
      database.runInTransaction(() -> outbox.reconcileRows(schema.getCatalog()));
    } else {
      report.addLoss(
          tryRepair(reference, /* comparesAllTables= */ false)
              ? "the schema changes outside a migration"
              : "the schema changes outside a migration, and the writes that they hid from capture");
      database.runInTransaction(() -> outbox.reconcileRows(schema.getCatalog()));
    }
    database.runInTransaction(() -> clearDeletesOfUnreadableRows(lastSequence));
    if (new SealBlockerDetector(schema).findObstacle().isPresent()) {
      database
          .callInTransaction(() -> WithheldEditFilter.releaseEdits(schema, targetSchema))
          .forEach(cascade -> report.addLoss("the unsent edits by which " + cascade));
    }
  }

  /** The comparison with a reference would find these writes too, but not their times. */
  private void reconcileReadableWrites() {
    long lastSequence = outbox.getLastSequence();
    outbox.reconcileRemainingWrites(schema.getCatalog());
    if (outbox.getLastSequence() != lastSequence) {
      clearedRanges.reserveThrough(outbox.getLastSequence());
    }
  }

  /**
   * Turns each write that lacks a record into placeholders. Returns the sequence before the first
   * one, or {@link #NO_DAMAGE}.
   */
  private long clearDamagedWrites() {
    boolean lacksCommitPoints =
        copy.isAnyDamaged("_syncline_commit_point") && !tryRecreateCommitPoint();
    if (lacksCommitPoints && !tryRestoreCommitPoints()) {
      // A record cannot be decoded without the schema version of its commit point.
      boolean hasRecords = !outbox.isEmpty() || copy.isAnyDamaged(OutboxSql.TABLE);
      long afterSequence =
          database.queryLong(
              "SELECT sequence - (operation <> 0) FROM _syncline_outbox ORDER BY sequence");
      clearedRanges.addRange(afterSequence, afterSequence, Long.MAX_VALUE);
      clearRecords(Long.MIN_VALUE, Long.MAX_VALUE);
      outbox.recordSchemaVersion(schema.getVersion());
      outbox.recordReceivedClock(MergeStores.readMaxClock(database));
      return hasRecords ? 0 : NO_DAMAGE;
    }
    if (!lacksCommitPoints && !copy.isAnyDamaged(OutboxSql.TABLE)) {
      return NO_DAMAGE;
    }
    long intactSequence = new OutboxRestorer(database).restoreRecords(schema.getCatalog());
    outbox.getBackup().removeThrough(Long.MAX_VALUE);
    // These placeholders make a gap of unreadable records at either end.
    database.executeScript(
        """
        INSERT OR IGNORE INTO _syncline_outbox(sequence, operation)
          SELECT min(sequence), 0 FROM _syncline_commit_point;
        INSERT INTO _syncline_outbox(sequence, operation) SELECT max(sequence) + 2, 0 FROM (
          SELECT max(sequence) AS sequence FROM _syncline_outbox
          UNION ALL SELECT sequence FROM _syncline_commit_point
          UNION ALL SELECT sequence FROM _syncline_clock_event
          UNION ALL SELECT reconciled_sequence FROM _syncline_outbox_state)""");
    List<long[]> gaps =
        database.queryList(
            """
            SELECT * FROM (SELECT lag(sequence) OVER (ORDER BY sequence) AS previous, sequence FROM _syncline_outbox)
            WHERE sequence > previous + 1""",
            row -> new long[] {row.getLong(0), row.getLong(1)});
    for (long[] gap : gaps) {
      intactSequence = Math.min(intactSequence, clearGap(gap[0], gap[1]));
    }
    // The writes that are recorded again belong to the transactions after the damage.
    outbox.joinTransactionsAfter(intactSequence);
    return intactSequence;
  }

  /**
   * Each merge and migration reconciles the outbox first. So if no record is reconciled, all were
   * written under the present clock and schema version.
   */
  private boolean tryRecreateCommitPoint() {
    if (copy.isAnyDamaged(
            OutboxSql.TABLE, "_syncline_outbox_state", "_syncline_migration", "_syncline_meta")
        || database.queryLong(
                "SELECT 1"
                    + START_RECORDS
                    + " AND sequence <= (SELECT reconciled_sequence FROM _syncline_outbox_state)")
            != 0) {
      return false;
    }
    database.execute("DELETE FROM _syncline_commit_point");
    database.execute(
        "INSERT INTO _syncline_commit_point VALUES (0, ?, ?)",
        MergeStores.readMaxClock(database),
        schema.getVersion());
    return true;
  }

  /** Also removes the records that the backup lacks, since their schema version is unknown. */
  private boolean tryRestoreCommitPoints() {
    long copiedSequence = database.queryLong("SELECT max(sequence) FROM " + OutboxBackup.TABLE);
    if (copiedSequence == 0 || copy.isAnyDamaged(OutboxBackup.TABLE)) {
      return false;
    }
    new OutboxRestorer(database).restoreCommitPoints();
    database.execute("DELETE FROM _syncline_outbox WHERE sequence > ?", copiedSequence);
    database.execute(
        "INSERT INTO _syncline_commit_point VALUES (?, ?, ?)",
        copiedSequence,
        MergeStores.readMaxClock(database),
        schema.getVersion());
    return true;
  }

  /** Takes the readable sequences around a gap. Returns the sequence before the cleared records. */
  private long clearGap(long previousSequence, long nextSequence) {
    // A clock event lies between transactions too.
    long eventSequence =
        database.queryLong(
            "SELECT max(sequence) FROM _syncline_clock_event WHERE sequence <= ?",
            previousSequence);
    long afterSequence =
        Math.max(
            Math.max(findCommitPoint(previousSequence), eventSequence),
            database.queryLong(
                "SELECT sequence - 1" + START_RECORDS + " AND sequence <= ? ORDER BY sequence DESC",
                previousSequence));
    long lastSequence =
        database
            .queryFirst(
                "SELECT sequence - 1" + START_RECORDS + " AND sequence >= ? ORDER BY sequence",
                row -> row.getLong(0),
                nextSequence)
            .orElse(Long.MAX_VALUE);
    clearedRanges.addRange(afterSequence, previousSequence, lastSequence);
    clearRecords(afterSequence, lastSequence);
    for (long sequence = previousSequence + 1; sequence < nextSequence; sequence++) {
      database.execute("INSERT INTO _syncline_outbox(sequence, operation) VALUES (?, 0)", sequence);
    }
    return afterSequence;
  }

  private void truncateAtCommitPoint(long maxSequence) {
    long editCount = outbox.getEditCount();
    clearRecords(findReconciledPoint(maxSequence), Long.MAX_VALUE);
    outbox.markReconciled();
    report.addLoss(
        Text.format(
            "the unsent edits from the first damaged transaction on, of which %,d are readable",
            editCount - outbox.getEditCount()));
  }

  /**
   * Bisects for a commit point up to which the outbox needs no reconciliation, which would take
   * values of later transactions from the tables.
   */
  private long findReconciledPoint(long maxSequence) {
    long reconciledSequence =
        database.queryLong("SELECT reconciled_sequence FROM _syncline_outbox_state");
    long validSequence = Math.min(reconciledSequence, maxSequence);
    // A later transaction can have restored the prior value, which hides the write from the check.
    long upperBound =
        database.queryLong(
            Text.format(
                "SELECT coalesce(min(sequence) - 1, ?2) FROM _syncline_outbox WHERE sequence > ?1 AND sequence <= ?2 AND %s = ?3",
                OutboxRecordKind.KIND_SQL),
            reconciledSequence,
            maxSequence,
            OutboxRecordKind.PRIOR_CELL.code);
    for (long sequence = upperBound;
        validSequence < upperBound;
        sequence = (validSequence + upperBound + 1) / 2) {
      long point = findCommitPoint(sequence);
      AtomicBoolean isComplete = new AtomicBoolean();
      database.runAndRollBack(
          () -> {
            clearRecords(point, Long.MAX_VALUE);
            isComplete.set(outbox.isCompleteAfter(reconciledSequence, schema.getCatalog()));
          });
      if (isComplete.get()) {
        validSequence = sequence;
      } else {
        upperBound = point - 1;
      }
    }
    return findCommitPoint(validSequence);
  }

  private long findCommitPoint(long maxSequence) {
    return database.queryLong(
        "SELECT max(sequence) FROM _syncline_commit_point WHERE sequence <= ?", maxSequence);
  }

  /** Returns false if {@code reference} lacks a batch, whose writes would count as missed ones. */
  private boolean canCompareWith(Database reference) {
    if (!copy.hasAllRowClocks()) {
      return false;
    }
    Subscription common =
        new PartitionStore(reference)
            .getSubscription()
            .intersectWith(copy.replica().getSubscription());
    Map<Integer, Long> referenceClocks = new AppliedBatches(reference).getMaxClocks(common);
    return new AppliedBatches(database)
        .getMaxClocks(common).entrySet().stream()
            .allMatch(site -> site.getValue() <= referenceClocks.getOrDefault(site.getKey(), 0L));
  }

  private boolean tryRepair(@Nullable Database reference, boolean comparesAllTables) {
    return reference != null
        && canCompareWith(reference)
        && SalvageReport.tryStep(
            () -> {
              Path referenceFile =
                  SubscriptionCopier.selectPartitions(
                      reference,
                      copy.replica().getSubscription(),
                      database.getFile().resolveSibling("reference.db"),
                      schema.getClock());
              Collector.checkComparable(database, referenceFile);
              if (comparesAllTables) {
                database.runInTransaction(() -> Capture.removeTriggers(database));
              }
              SchemaRepair repair = new SchemaRepair(schema);
              repair.repairSchema(referenceFile);
              repair
                  .getReport()
                  .actions()
                  .forEach(
                      action ->
                          LoggerFactory.getLogger(OutboxRecovery.class)
                              .warn("recovering unsent edits: {}", action));
              repair.getReport().problems().forEach(report::addLoss);
            });
  }

  /** A reconciliation or a repair takes an unreadable row for a deleted one. */
  private void clearDeletesOfUnreadableRows(long afterSequence) {
    List<OutboxEditor.Write> deletes = new ArrayList<>();
    new OutboxEditor(database, schema.getCatalog())
        .forEachWrite(
            afterSequence,
            Long.MAX_VALUE,
            write -> {
              if (write.operation() == OutboxEditor.Operation.DELETE
                  && copy.isAnyDamaged(write.table().getName())) {
                deletes.add(write);
              }
            });
    for (OutboxEditor.Write write : deletes) {
      clearRecords(write.afterSequence(), write.lastSequence());
      report.addLoss("any uncaptured write to the unreadable rows of " + write.table().getName());
    }
  }

  private void clearRecords(long afterSequence, long lastSequence) {
    new OutboxEditor(database, schema.getCatalog()).removeWrites(afterSequence, lastSequence);
  }
}
