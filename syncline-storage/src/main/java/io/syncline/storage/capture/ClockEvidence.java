package io.syncline.storage.capture;

import static io.syncline.core.clock.ClockHistory.MATCH_TOLERANCE_MILLIS;

import io.syncline.core.Clock;
import io.syncline.core.Text;
import io.syncline.core.clock.ClockCorrection;
import io.syncline.core.clock.ClockEvent;
import io.syncline.core.clock.ClockEvent.Kind;
import io.syncline.core.clock.ClockHistory;
import io.syncline.core.clock.ClockSample;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Stores what a site has observed about its wall clock, for {@link ClockHistory}. */
final class ClockEvidence {
  private static final String SELECT_TIMES_SQL =
      Text.format(
          "SELECT sequence, %s FROM %s WHERE sequence > ? AND %s ORDER BY sequence",
          OutboxSql.WALL_MILLIS, OutboxSql.TABLE, RecordKind.IS_START_SQL);

  private final Database database;
  private final Clock clock;
  private @Nullable ClockSample lastSample;
  private long lastSampleSequence;

  /** The steps that this instance has seen since its last check. */
  private final List<ClockEvent> observedSteps = new ArrayList<>();

  ClockEvidence(Database database, Clock clock) {
    this.database = database;
    this.clock = clock;
  }

  static void createTables(Database database) {
    database.executeScript(
        """
        CREATE TABLE _syncline_clock_event(
          id INTEGER PRIMARY KEY, sequence INTEGER NOT NULL, kind TEXT NOT NULL,
          wall_millis INTEGER NOT NULL, amount_millis INTEGER NOT NULL);
        CREATE TABLE _syncline_clock_refusal(
          id INTEGER PRIMARY KEY CHECK (id = 1),
          wall_millis INTEGER NOT NULL, offset_millis INTEGER NOT NULL)""");
  }

  /**
   * Writes only if the wall clock stepped, or is behind an edit that this instance has not seen.
   */
  void recordSample() {
    long sequence = getLastSequence(); // Read first: these edits certainly precede the sample.
    long lastEditMillis =
        lastSample == null || sequence != lastSampleSequence ? getLastEditMillis() : 0;
    ClockSample sample = ClockSample.read(clock);
    ClockSample previous = lastSample;
    if (previous != null && previous.measureStep(sample) != 0) {
      database.runInTransaction(() -> recordStep(previous));
      return;
    } else if (sample.wallMillis() < lastEditMillis) {
      insertEvent(new ClockEvent(sequence, Kind.READING, sample.wallMillis(), 0));
    }
    lastSample = sample;
    lastSampleSequence = sequence;
  }

  void recordCheck(Kind kind, long offsetMillis) {
    recordSample();
    // This instance has sampled ever since, so it would have seen each of its steps undone.
    for (ClockEvent step : observedSteps) {
      database.execute(
          "UPDATE _syncline_clock_event SET amount_millis = 0 WHERE kind = ? AND wall_millis = ?",
          Kind.READING.name(),
          step.wallMillis());
    }
    observedSteps.clear();
    long sequence = getLastSequence();
    // Retries without an edit in between add nothing to the previous check.
    database.execute(
        """
        DELETE FROM _syncline_clock_event WHERE id = (SELECT max(id) FROM _syncline_clock_event)
          AND sequence = ? AND kind = ? AND abs(amount_millis - ?) <= ? AND wall_millis <= ?""",
        sequence,
        kind.name(),
        offsetMillis,
        MATCH_TOLERANCE_MILLIS,
        clock.getEpochMillis());
    insertEvent(new ClockEvent(sequence, kind, clock.getEpochMillis(), offsetMillis));
  }

  void setRefusal(long offsetMillis) {
    database.execute(
        "REPLACE INTO _syncline_clock_refusal VALUES(1, ?, ?)",
        clock.getEpochMillis(),
        offsetMillis);
  }

  void clearRefusal() {
    database.execute("DELETE FROM _syncline_clock_refusal WHERE id = 1");
  }

  Optional<ClockRefusal> findRefusal() {
    return database.queryFirst(
        "SELECT wall_millis, offset_millis FROM _syncline_clock_refusal",
        row -> new ClockRefusal(row.getLong(0), row.getLong(1)));
  }

  /** Removes events that cannot affect an edit after {@code sequence}. */
  void removeThrough(long sequence) {
    database.execute(
        """
        DELETE FROM _syncline_clock_event WHERE (sequence, id) < (
          SELECT sequence, id FROM _syncline_clock_event WHERE kind = ? AND sequence <= ?
          ORDER BY sequence DESC, id DESC LIMIT 1)""",
        Kind.ACCEPTANCE.name(),
        sequence);
  }

  void clear() {
    database.execute("DELETE FROM _syncline_clock_event");
    clearRefusal();
  }

  /** Applies the stored events and the present time to the outbox. Needs a read snapshot. */
  List<ClockCorrection> computeCorrections(EditTimes editTimes) {
    editTimes.readNewTimes(database);
    ClockHistory history = editTimes.createHistory(readEvents());
    history.addEvent(new ClockEvent(getLastSequence(), Kind.READING, clock.getEpochMillis(), 0));
    return history.computeCorrections();
  }

  long getLastSequence() {
    return database.queryLong("SELECT " + OutboxSql.LAST_SEQUENCE);
  }

  long getLastEditMillis() {
    return database.queryLong(
        Text.format(
            "SELECT %s FROM %s WHERE %s ORDER BY sequence DESC LIMIT 1",
            OutboxSql.WALL_MILLIS, OutboxSql.TABLE, RecordKind.IS_START_SQL));
  }

  /** Samples again under the write lock, so that every edit precedes the sample. */
  private void recordStep(ClockSample previous) {
    ClockSample sample = ClockSample.read(clock);
    long stepMillis = previous.measureStep(sample);
    if (stepMillis != 0) {
      observedSteps.add(
          findRecordedStep(previous, sample).orElseGet(() -> insertStep(previous, sample)));
    }
    lastSample = sample;
    lastSampleSequence = getLastSequence();
  }

  private ClockEvent insertStep(ClockSample previous, ClockSample sample) {
    List<Long> sequences = new ArrayList<>();
    List<Long> editMillis = new ArrayList<>();
    database.forEachRow(
        SELECT_TIMES_SQL,
        row -> {
          sequences.add(row.getLong(0) - 1);
          editMillis.add(row.getLong(1));
        },
        lastSampleSequence);
    sequences.add(getLastSequence());
    long sequence = sequences.get(previous.countEditsBeforeStep(sample, editMillis));
    long stepMillis = previous.measureStep(sample);
    ClockEvent step = new ClockEvent(sequence, Kind.STEP, sample.wallMillis(), stepMillis);
    insertEvent(step);
    if (sample.isSleepIncluded() && stepMillis > Clock.MAX_SKEW_MILLIS) {
      insertEvent(new ClockEvent(getLastSequence(), Kind.READING, sample.wallMillis(), stepMillis));
    }
    return step;
  }

  /** Every process that samples the clock sees the same step. */
  private Optional<ClockEvent> findRecordedStep(ClockSample previous, ClockSample sample) {
    long earliestMillis = sample.wallMillis() - previous.getElapsedMillis(sample);
    return readEvents().stream()
        .filter(
            event ->
                event.kind() == Kind.STEP
                    && event.wallMillis() >= earliestMillis - ClockSample.MIN_STEP_MILLIS
                    && event.wallMillis() <= sample.wallMillis()
                    && Math.abs(event.amountMillis() - previous.measureStep(sample))
                        < ClockSample.MIN_STEP_MILLIS)
        .findFirst();
  }

  private List<ClockEvent> readEvents() {
    return database.queryList(
        "SELECT sequence, kind, wall_millis, amount_millis FROM _syncline_clock_event"
            + " ORDER BY sequence, id",
        row ->
            new ClockEvent(
                row.getLong(0), Kind.valueOf(row.getString(1)), row.getLong(2), row.getLong(3)));
  }

  private void insertEvent(ClockEvent event) {
    database.execute(
        "INSERT INTO _syncline_clock_event VALUES(NULL, ?, ?, ?, ?)",
        event.sequence(),
        event.kind().name(),
        event.wallMillis(),
        event.amountMillis());
  }
}
