package io.syncline.storage.outbox;

import io.syncline.core.SynclineException;
import io.syncline.core.clock.ClockCorrection;
import io.syncline.core.clock.ClockEvent;
import io.syncline.core.clock.ClockSample;
import io.syncline.core.clock.FleetStep;
import io.syncline.core.clock.MachineState;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.capture.OutboxRecordKind;
import io.syncline.storage.capture.OutboxSql;
import io.syncline.storage.sqlite.InternalRowWriter;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * The local edits that are not sealed yet. Triggers store values and raw wall times; timestamps are
 * derived on reading, so that restamping never rewrites an edit. An edit's timestamp is later than
 * every clock value that was received or sealed before the edit was made.
 *
 * <p>Confined to the thread of its {@link Database}.
 */
public final class Outbox {
  /** Marks the end of the outbox as a commit point. Run it last in a transaction, or alone. */
  public static final String RECORD_COMMIT_POINT_SQL = CommitPoints.RECORD_SQL;

  /**
   * A query for the edit count. It returns 1 instead of 0 if a write that can have taken place has
   * no end record. A write that conflicts with another row is taken as ignored, except under
   * REPLACE.
   */
  public static final String ESTIMATE_EDIT_COUNT_SQL =
      Text.format(
          "SELECT coalesce(nullif((%s), 0), %s)",
          OutboxSql.COUNT_EDITS, OutboxSql.HAS_UNFINISHED_WRITE);

  /** Bounds the time of {@link #countPendingEdits}, which applications poll. */
  private static final int MAX_EXAMINED_RECORD_COUNT = 5_000;

  /** A seal stores a third copy of the values between two commit points if they exceed 32 MiB. */
  public static final long COMMIT_POINT_BYTES = 1 << 20;

  private static final long COMMIT_POINT_RECORD_COUNT = 20_000;

  /** Fewer records are reconciled within a short transaction. */
  private static final long MIN_PREPARED_RECORD_COUNT = 50_000;

  private final Database database;
  private final int siteId;
  private final Clock clock;
  private final CommitPoints commitPoints;
  private final ClockSamples clockSamples;
  private final RestampedRanges restampedRanges;
  private final RestampLog restampLog;
  private final OutboxBackup backup;

  /** The corrections of the latest read or revalidation, which a seal then makes final. */
  private List<ClockCorrection> corrections = List.of();

  public Outbox(Database database, int siteId, Clock clock) {
    this.database = database;
    this.siteId = siteId;
    this.clock = clock;
    commitPoints = new CommitPoints(database);
    clockSamples = new ClockSamples(database, clock);
    backup = new OutboxBackup(database);
    restampedRanges = new RestampedRanges(database);
    restampLog = new RestampLog(database, restampedRanges);
  }

  public static void createTables(Database database) {
    // No constraint: under OR IGNORE, a violated one would discard the record silently.
    database.executeScript(
        Text.format(
            """
        CREATE TABLE %s(sequence INTEGER PRIMARY KEY, operation, %s);
        CREATE TABLE _syncline_outbox_state(reconciled_sequence INTEGER NOT NULL);
        INSERT INTO _syncline_outbox_state VALUES(0)""",
            OutboxSql.TABLE, OutboxSql.listSlots(OutboxRecordKind.SLOT_COUNT)));
    CommitPoints.createTable(database);
    ClockSamples.createTables(database);
    RestampLog.createTable(database);
    RestampedRanges.createTable(database);
  }

  /** Converts the clock evidence of a file with format version 1. */
  public static void upgradeClockTables(Database database) {
    ClockSamples.upgradeFromVersion1(database);
    RestampedRanges.createTable(database);
  }

  /** Adds what format version 3 has added to the clock evidence. Idempotent. */
  public static void extendClockTables(Database database) {
    ProvisionalRefusals.extendTable(database);
  }

  /** Returns a number that grows with every attempted local write and is never reused. O(1). */
  public long getLastSequence() {
    return clockSamples.getLastSequence();
  }

  /** Returns whether there is neither an edit nor a write for {@link #reconcileRows} to examine. */
  public boolean isEmpty() {
    return database.callInSnapshot(() -> getRemovedSequence() == getLastSequence());
  }

  /** Returns the number of records after {@code sequence}; an edit has two or more. O(1). */
  public long countRecordsAfter(long sequence) {
    return getLastSequence() - Math.max(sequence, getRemovedSequence());
  }

  /** Returns the size of the values after {@code sequence}. It reads only the records' headers. */
  public long countBytesAfter(long sequence) {
    return database.queryLong(
        Text.format(
            "SELECT %s FROM %s WHERE sequence > ?",
            IntStream.range(0, OutboxRecordKind.SLOT_COUNT)
                .mapToObj(index -> "total(octet_length(v" + index + "))")
                .collect(Collectors.joining("+")),
            OutboxSql.TABLE),
        sequence);
  }

  /** Returns the number of unsealed row-level edits. A key change counts as two. */
  public long getEditCount() {
    return database.queryLong(OutboxSql.COUNT_EDITS);
  }

  /**
   * Like {@link #getEditCount}, but includes the edits that {@link #reconcileRows} would append.
   * With many unreconciled records it estimates those. Call it in a snapshot.
   */
  public long countPendingEdits(Catalog catalog) {
    long sequence = getReconciledSequence();
    return getLastSequence() - sequence > MAX_EXAMINED_RECORD_COUNT
        ? database.queryLong(ESTIMATE_EDIT_COUNT_SQL)
        : getEditCount() + new Reconciler(database, catalog, sequence, null).repairRows();
  }

  /**
   * Stores the edit count if many records follow the previous checkpoint, so that later counts do
   * not read them again. Never waits for the write lock. Call it outside a transaction.
   */
  public void checkpointEditCount() {
    new EditCountCheckpoint(database).advanceCheckpoint();
  }

  /**
   * Records a commit point if enough for one batch follows the last one. A plain client records
   * none, so its offline edits would form one batch, which every site must merge in one step. Never
   * waits for the write lock. Call it outside a transaction.
   */
  public void recordDueCommitPoint() {
    long sequence = commitPoints.getLastSequence();
    if (countRecordsAfter(sequence) >= COMMIT_POINT_RECORD_COUNT
        || countBytesAfter(sequence) >= COMMIT_POINT_BYTES) {
      database.runOptionalTransaction(() -> database.execute(RECORD_COMMIT_POINT_SQL));
    }
  }

  /** Returns the uncorrected wall time of the earliest unsealed write, or 0. */
  public long getFirstEditMillis() {
    return clockSamples.getFirstEditMillis();
  }

  /** Returns the uncorrected wall time of the latest unsealed write, or 0. */
  public long getLastEditMillis() {
    return clockSamples.getLastEditMillis();
  }

  /**
   * Appends the edits that the triggers missed or recorded out of order. It compares the outbox
   * with the tables, so it must be the first step of each transaction that merges, seals or
   * migrates.
   *
   * @return the number of appended edits
   */
  public int reconcileRows(Catalog catalog) {
    long reconciledSequence = getReconciledSequence();
    if (reconciledSequence == getLastSequence()) {
      return 0;
    }
    // Appended edits take the last wall time, so that wall times do not run backward.
    EditAppender appender = new EditAppender(database, getLastEditMillis());
    int appendedCount =
        new Reconciler(database, catalog, reconciledSequence, appender).repairRows();
    if (appendedCount > 0) {
      commitPoints.removeAfter(
          reconciledSequence); // A repair belongs to one of those transactions.
    }
    markReconciled();
    if (!hasEdit(catalog)) {
      removeRecords(
          getLastSequence(), 0); // Writes that changed nothing; no seal would remove them.
    }
    return appendedCount;
  }

  private boolean hasEdit(Catalog catalog) {
    try (EditCursor edits = openCursor(createPosition(null), Long.MAX_VALUE, catalog)) {
      return edits.hasNext();
    }
  }

  /**
   * Examines many unreconciled writes without the write lock. If they need no repair, the next
   * {@link #reconcileRows} examines only later ones. It has no effect inside a transaction.
   */
  public void prepareReconciliation(Supplier<Catalog> catalogSupplier) {
    if (database.isInTransaction()
        || getLastSequence() - getReconciledSequence() < MIN_PREPARED_RECORD_COUNT) {
      return;
    }
    record Examination(
        long firstSequence, long reconciledSequence, long lastSequence, boolean hasEdit) {}
    Optional<Examination> examination =
        database.callInSnapshot(
            () -> {
              Catalog catalog = catalogSupplier.get();
              long sequence = getReconciledSequence();
              return new Reconciler(database, catalog, sequence, null).isOutboxFinal()
                  ? Optional.of(
                      new Examination(
                          readFirstSequence(), sequence, getLastSequence(), hasEdit(catalog)))
                  : Optional.empty();
            });
    examination.ifPresent(
        examined ->
            database.runWithoutFsync(
                () ->
                    database.runInTransaction(
                        () -> {
                          // A seal, merge, migration or repair by another connection changes one of
                          // the two.
                          if (readFirstSequence() == examined.firstSequence
                              && getReconciledSequence() == examined.reconciledSequence) {
                            database.execute(
                                "UPDATE _syncline_outbox_state SET reconciled_sequence = ?",
                                examined.lastSequence);
                            if (!examined.hasEdit && getLastSequence() == examined.lastSequence) {
                              removeRecords(examined.lastSequence, 0);
                            }
                          }
                        })));
  }

  private long readFirstSequence() {
    return database.queryLong("SELECT " + OutboxSql.FIRST_SEQUENCE);
  }

  private long getReconciledSequence() {
    return database.queryLong("SELECT reconciled_sequence FROM _syncline_outbox_state");
  }

  /**
   * Like {@link #reconcileRows}, for an outbox that lacks some writes. It appends only the edits
   * that a remaining record dates, and marks nothing as reconciled.
   */
  public void reconcileRemainingWrites(Catalog catalog) {
    long sequence = getReconciledSequence();
    EditAppender appender = new EditAppender(database, getLastEditMillis());
    if (new Reconciler(database, catalog, sequence, appender).repairInexactStatements() > 0) {
      commitPoints.removeAfter(sequence);
    }
  }

  /**
   * Returns every edit. Use it inside a transaction or a snapshot. The last edit, and the last one
   * of each schema version, are commit points.
   */
  public EditCursor readEdits(Catalog catalog) {
    return readEdits(createPosition(null), Long.MAX_VALUE, catalog);
  }

  /**
   * Returns the edits between {@code position}, which the cursor advances, and {@code maxSequence}.
   *
   * @param position created or revalidated in the current transaction or snapshot
   * @param maxSequence a sequence that lies between transactions
   */
  public EditCursor readEdits(ReadPosition position, long maxSequence, Catalog catalog) {
    if (position.corrections.isEmpty()) {
      position.corrections = clockSamples.computeCorrections(position.editTimes);
      position.futureClock = findFutureClock();
    }
    corrections = position.corrections;
    return openCursor(position, maxSequence, catalog);
  }

  /**
   * Returns the position before the oldest edit.
   *
   * @param previous a position last used in a committed transaction, whose wall times the new one
   *     takes over instead of reading them again; or null
   */
  public ReadPosition createPosition(@Nullable ReadPosition previous) {
    long firstSequence = getFirstSequence();
    EditTimes editTimes = previous != null ? previous.editTimes : new EditTimes();
    editTimes.removeBefore(firstSequence);
    return new ReadPosition(firstSequence, editTimes);
  }

  /**
   * Returns whether the edits before {@code position} are all still unsealed, with the timestamps
   * under which they were read. It reads only the records that were written since.
   */
  public boolean revalidatePosition(ReadPosition position) {
    if (position.firstSequence != getFirstSequence() || position.futureClock != findFutureClock()) {
      return false;
    }
    corrections = clockSamples.computeCorrections(position.editTimes);
    if (!position.hasSameTimestamps(corrections)) {
      return false;
    }
    position.corrections = corrections;
    return true;
  }

  /**
   * Removes sealed edits, in the transaction that read or revalidated them.
   *
   * @param sequence a commit point
   * @param lastClock the clock value of the last sealed edit
   */
  public void removeThrough(long sequence, long lastClock) {
    restampLog.recordSeal(corrections, sequence, clock.getEpochMillis());
    removeRecords(sequence, lastClock);
    // The wall times of the removed edits were lower bounds on the start of a later clock error.
    if (clockSamples.isLastEventOlderThan(ClockSample.MIN_STEP_MILLIS)) {
      storeClockReading();
    }
  }

  /** Discards all edits and clock evidence, for a copy of the file that becomes another site. */
  public void clear() {
    removeRecords(getLastSequence(), 0);
    markReconciled();
    clockSamples.clear();
    restampLog.clear();
  }

  /** Makes later edits follow {@code receivedClock}. Call it inside each merge transaction. */
  public void recordReceivedClock(long receivedClock) {
    commitPoints.recordClock(getLastSequence(), receivedClock);
  }

  /**
   * Appends an edit that no trigger saw, at the present time. The table already holds its values.
   */
  public void recordEdit(Table table, RowState change) {
    new EditAppender(database, clock.getEpochMillis()).appendEdit(table, change);
  }

  /**
   * Appends an edit that was computed at {@code wallMillis}. It is dated no earlier than the stored
   * readings of the clock, since that would be evidence of a backward step.
   */
  public void recordEdit(Table table, RowState change, long wallMillis) {
    long minMillis = Math.min(clockSamples.getLastReadingMillis(), clock.getEpochMillis());
    new EditAppender(database, Math.max(wallMillis, minMillis)).appendEdit(table, change);
  }

  /**
   * Returns whether {@link #reconcileRows} would append nothing for the writes after {@code
   * sequence}.
   */
  public boolean isCompleteAfter(long sequence, Catalog catalog) {
    return new Reconciler(database, catalog, sequence, null).repairRows() == 0;
  }

  /**
   * Passes to {@code writer} what {@link #reconcileRows} and {@link #recordReceivedClock} write for
   * a complete outbox.
   */
  public void recordPageMerge(long receivedClock, InternalRowWriter writer) {
    long lastSequence = getLastSequence();
    writer.putRow("_syncline_outbox_state", lastSequence);
    commitPoints.recordClock(lastSequence, receivedClock, writer);
  }

  /** Sets the version of later edits. Call it inside each migration transaction. */
  public void recordSchemaVersion(int schemaVersion) {
    commitPoints.recordSchemaVersion(schemaVersion);
  }

  /**
   * Compares the wall clock with the uptime, and stores a step if there was one. Without a step it
   * is two point reads, so call it often.
   */
  public void recordClockSample() {
    clockSamples.recordSample(database::runInTransaction);
  }

  /** Like {@link #recordClockSample}, but never waits for the write lock and never fails. */
  public void tryRecordClockSample() {
    try {
      clockSamples.recordSample(database::runOptionalTransaction);
    } catch (StorageException e) {
      LoggerFactory.getLogger(Outbox.class).debug("cannot record a clock sample", e);
    }
  }

  /**
   * Stores a reading without a step once the time since the last event could contain a clock error.
   * Never waits for the write lock. Call it outside a transaction.
   */
  public void refreshClockReading() {
    if (clockSamples.isLastEventOlderThan(Clock.MAX_SKEW_MILLIS)) {
      database.runOptionalTransaction(this::storeClockReading);
    }
  }

  /**
   * Stores an anchor for the edits that are about to be made, unless a recent one agrees with the
   * clock. Never waits for the write lock. Call it outside a transaction.
   */
  public void anchorClock() {
    clockSamples.recordSample(database::runOptionalTransaction);
    if (clockSamples.isLastEventOlderThan(ClockSample.ANCHOR_INTERVAL_MILLIS / 2)) {
      database.runOptionalTransaction(this::storeClockReading);
    }
  }

  public OutboxBackup getBackup() {
    return backup;
  }

  /** Completes the {@link OutboxBackup}. Never waits for the write lock and never fails. */
  public void tryBackUpRecords() {
    try {
      backup.copyAllRecords();
    } catch (SynclineException e) {
      LoggerFactory.getLogger(Outbox.class).debug("cannot back up the outbox", e);
    }
  }

  private void storeClockReading() {
    clockSamples.recordEvent(ClockEvent.Kind.READING, 0);
  }

  /**
   * Records a failed clock check.
   *
   * @param offsetMillis this site's clock minus the depot's
   * @param isDepotClockTrusted false if the depot's clock has not agreed with its peers; the
   *     refusal is then reported but moves no edit
   */
  public void recordClockRefusal(long offsetMillis, boolean isDepotClockTrusted) {
    database.runInTransaction(
        () -> {
          clockSamples.setRefusal(offsetMillis);
          clockSamples.recordEvent(
              isDepotClockTrusted ? ClockEvent.Kind.REFUSAL : ClockEvent.Kind.UNCONFIRMED_REFUSAL,
              offsetMillis);
        });
  }

  /**
   * Like {@link #recordClockRefusal}, for any {@code kind} of refusal. If this site's own uptime
   * contradicts a disputed one, it counts only once another site has confirmed the depot's clock.
   *
   * @param depotSample if not null, {@link #disputeRefusals} and {@link
   *     #resolveProvisionalRefusals} can change {@code kind}
   */
  public void recordProvisionalRefusal(
      long offsetMillis, ClockEvent.Kind kind, @Nullable ClockSample depotSample) {
    database.runInTransaction(
        () -> {
          clockSamples.setRefusal(offsetMillis);
          clockSamples.recordEvent(weighRefusal(kind, offsetMillis), offsetMillis, depotSample);
        });
  }

  /** A refusal that only a wrongly measured sleep explains counts until it is disputed. */
  private ClockEvent.Kind weighRefusal(ClockEvent.Kind kind, long offsetMillis) {
    if (!isClockConfirmedByUptime()) {
      return kind;
    } else if (kind == ClockEvent.Kind.CONFIRMED_REFUSAL
        && MachineState.canGainInSleep(offsetMillis, measureSleepSinceCheck())) {
      return ClockEvent.Kind.UNDISPUTED_REFUSAL;
    }
    return kind == ClockEvent.Kind.REFUSAL ? ClockEvent.Kind.UNCONFIRMED_REFUSAL : kind;
  }

  /**
   * Records that the depot's clock was disputed during the boot {@code depotOriginId}. Call it
   * before {@link #resolveProvisionalRefusals}.
   */
  public void disputeRefusals(long depotOriginId) {
    new ProvisionalRefusals(database).disputeRefusals(depotOriginId);
  }

  /** Returns the uptime origins of the depots whose refusals are still provisional. */
  public List<Long> listRefusingOriginIds() {
    return new ProvisionalRefusals(database).listDepotOriginIds();
  }

  /**
   * Call with each confirmed sample of a depot's clock, oldest first, before {@link
   * #recordClockAccepted}.
   */
  public void resolveProvisionalRefusals(ClockSample depotSample) {
    database.runInTransaction(() -> new ProvisionalRefusals(database).resolveRefusals(depotSample));
  }

  /**
   * Records a passed clock check. Call it before sealing.
   *
   * @param offsetMillis this site's clock minus the depot's
   */
  public void recordClockAccepted(long offsetMillis) {
    database.runInTransaction(
        () -> {
          clockSamples.clearRefusal();
          clockSamples.recordEvent(ClockEvent.Kind.ACCEPTANCE, offsetMillis);
          clockSamples.removeThrough(getRemovedSequence());
        });
  }

  /**
   * Records a passed clock check by a depot whose time has made {@code step}. The same step of this
   * site's clock is no error: other sites' edits of that period were sealed under the previous time
   * too, and the unsealed ones must stay in order with them.
   */
  public void recordClockAccepted(long offsetMillis, FleetStep step) {
    applyFleetStep(step, () -> recordClockAccepted(offsetMillis));
  }

  /** Returns the stored clock evidence, oldest first. */
  public List<ClockEvent> listClockEvents() {
    return clockSamples.listEvents();
  }

  /**
   * Continues the clock evidence with the {@code events} of the file that has replaced this one.
   * The last event is a passed check, by a depot whose time had made {@code step}.
   */
  public void continueClockEvents(List<ClockEvent> events, FleetStep step) {
    database.runInTransaction(
        () -> {
          List<ClockEvent> newEvents = clockSamples.updateSharedEvents(events);
          if (!newEvents.isEmpty()) {
            int checkIndex = newEvents.size() - 1;
            newEvents.subList(0, checkIndex).forEach(clockSamples::appendEvent);
            applyFleetStep(step, () -> clockSamples.appendEvent(newEvents.get(checkIndex)));
          }
        });
  }

  private void applyFleetStep(FleetStep step, Runnable checkRecorder) {
    database.runInTransaction(
        () -> {
          if (step.stepMillis() > 0) {
            clockSamples.excuseForwardStep(step.stepMillis(), step.endMillis());
          }
          checkRecorder.run();
          if (step.stepMillis() < 0) {
            clockSamples.discardSleeps(step.endMillis());
          }
          if (step.stepMillis() < 0 && getFirstEditMillis() <= step.endMillis()) {
            restampedRanges.exemptEditsBefore(
                step, clockSamples.computeCorrections(new EditTimes()));
          }
        });
  }

  /** Returns whether the uptime continues the last check, and shows no error. */
  public boolean isClockConfirmedByUptime() {
    ClockSample sample = ClockSample.read(clock);
    return findLastClockCheck().filter(check -> check.predictsNoError(sample)).isPresent();
  }

  /** Returns the sleep since the last check. Meaningless if the machine has rebooted since. */
  public long measureSleepSinceCheck() {
    return findLastClockCheck()
        .map(check -> clock.getSleepMillis() - check.machine().sleepMillis())
        .orElse(0L);
  }

  /** Returns the latest passed check, or refusal by a verified depot. */
  public Optional<ClockEvent> findLastClockCheck() {
    return clockSamples.findLastCheck();
  }

  /** Returns the latest received or sealed time, if no accepted clock can have reached it yet. */
  public Optional<Instant> findFutureTime() {
    long millis = Timestamp.toEpochMillis(commitPoints.getLastClock());
    return millis > getMaxPresentMillis()
        ? Optional.of(Instant.ofEpochMilli(millis))
        : Optional.empty();
  }

  public RestampedRanges getRestampedRanges() {
    return restampedRanges;
  }

  public Optional<ClockRefusal> findClockRefusal() {
    return clockSamples.findRefusal();
  }

  /** Returns the latest restampings, newest first. */
  public List<Restamping> listRestampings() {
    return restampLog.listEntries();
  }

  /** Lists a restamping of this site's edits that another file has sealed. */
  public void addRestamping(Restamping restamping) {
    database.runInTransaction(() -> restampLog.addEntry(restamping));
  }

  private EditCursor openCursor(ReadPosition position, long maxSequence, Catalog catalog) {
    return new EditCursor(database, catalog, position, maxSequence, siteId);
  }

  private long findFutureClock() {
    return findFutureTime().isEmpty()
        ? Long.MAX_VALUE
        : commitPoints.findClockAbove(Timestamp.toClock(getMaxPresentMillis()));
  }

  /** Two accepted clocks differ by up to twice the limit. */
  private long getMaxPresentMillis() {
    return clock.getEpochMillis() + 2 * Clock.MAX_SKEW_MILLIS;
  }

  private long getFirstSequence() {
    return database.queryLong("SELECT " + OutboxSql.FIRST_SEQUENCE);
  }

  /** Returns the sequence that precedes the first record. */
  private long getRemovedSequence() {
    return database.queryLong(
        Text.format(
            "SELECT coalesce((SELECT sequence - 1 FROM %s WHERE operation <> 0 LIMIT 1), %s)",
            OutboxSql.TABLE, OutboxSql.LAST_SEQUENCE));
  }

  /** Makes the records after {@code sequence} one transaction, as far as their state is equal. */
  public void joinTransactionsAfter(long sequence) {
    commitPoints.removeAfter(sequence);
  }

  /** Exempts the present records from {@link #reconcileRows}. */
  public void markReconciled() {
    database.execute(
        "UPDATE _syncline_outbox_state SET reconciled_sequence = ?", getLastSequence());
  }

  private void removeRecords(long sequence, long lastClock) {
    if (sequence == getLastSequence()) {
      database.execute("DELETE FROM " + OutboxSql.TABLE); // Frees pages without visiting rows.
      database.execute(
          "INSERT INTO " + OutboxSql.TABLE + "(sequence, operation) VALUES(?, ?)",
          sequence,
          OutboxRecordKind.CONTINUATION.code);
    } else {
      database.execute("DELETE FROM " + OutboxSql.TABLE + " WHERE sequence <= ?", sequence);
    }
    commitPoints.collapseThrough(sequence, lastClock);
    clockSamples.removeThrough(sequence);
    backup.removeThrough(sequence);
  }
}
