package io.syncline.storage.outbox;

import io.syncline.core.clock.ClockCorrection;
import io.syncline.core.clock.ClockEvent;
import io.syncline.core.clock.ClockEvent.Kind;
import io.syncline.core.clock.ClockHistory;
import io.syncline.core.clock.ClockSample;
import io.syncline.core.clock.MachineState;
import io.syncline.core.time.Clock;
import io.syncline.core.time.Uptime;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.storage.capture.OutboxRecordKind;
import io.syncline.storage.capture.OutboxSql;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Stores what a site has observed about its wall clock, for {@link ClockHistory}. */
final class ClockSamples {
  private static final String SELECT_SQL =
      "SELECT sequence, kind, wall_millis, origin_id, uptime_millis, offset_millis, sleep_millis,"
          + " slew_millis, is_physical, is_synchronized FROM _syncline_clock_event ";
  private static final String CREATE_EVENT_TABLE_SQL =
      """
      CREATE TABLE _syncline_clock_event(
        id INTEGER PRIMARY KEY, sequence INTEGER NOT NULL, kind TEXT NOT NULL,
        wall_millis INTEGER NOT NULL, origin_id INTEGER NOT NULL, uptime_millis INTEGER NOT NULL,
        offset_millis INTEGER NOT NULL)""";

  /** The value of {@code is_synchronized} for {@link MachineState#isConfirmed}. */
  private static final int CONFIRMED_VALUE = 2;

  private final Database database;
  private final Clock clock;

  /** This instance's previous sample. It is stored only once a step follows it. */
  private @Nullable ClockEvent lastReading;

  /** The id of the newest stored event when {@link #lastReading} was taken. */
  private long lastEventId;

  /** Whether the last edit had no anchor at the previous sample, whose write can have failed. */
  private boolean isAnchorDue;

  ClockSamples(Database database, Clock clock) {
    this.database = database;
    this.clock = clock;
  }

  static void createTables(Database database) {
    database.executeScript(CREATE_EVENT_TABLE_SQL);
    ProvisionalRefusals.extendTable(database);
    database.executeScript(
        """
        CREATE TABLE _syncline_clock_refusal(
          id INTEGER PRIMARY KEY CHECK (id = 1),
          wall_millis INTEGER NOT NULL, offset_millis INTEGER NOT NULL)""");
  }

  /**
   * Version 1 stored no uptimes, but each step with its size and a wall time after it. A step
   * becomes two readings with one uptime; every other event gets an uptime origin of its own.
   */
  static void upgradeFromVersion1(Database database) {
    database.executeScript(
        Text.format(
            """
            CREATE TEMP TABLE _syncline_old_event AS SELECT id, sequence, kind, amount_millis,
              iif(kind = 'STEP', min(wall_millis, coalesce((SELECT %s FROM %s AS edit
                WHERE edit.sequence > event.sequence AND %s ORDER BY edit.sequence LIMIT 1),
                wall_millis)), wall_millis) AS wall_millis
              FROM _syncline_clock_event AS event;
            DROP TABLE _syncline_clock_event;
            %s;
            INSERT INTO _syncline_clock_event
              SELECT 2 * id, sequence, 'READING', wall_millis - amount_millis, id, 0, 0
                FROM _syncline_old_event WHERE kind = 'STEP'
              UNION ALL SELECT 2 * id + 1, sequence, iif(kind = 'STEP', 'READING', kind),
                wall_millis, id, 0, iif(kind IN ('STEP', 'READING'), 0, amount_millis)
                FROM _syncline_old_event;
            DROP TABLE _syncline_old_event""",
            OutboxSql.WALL_MILLIS,
            OutboxSql.TABLE,
            OutboxRecordKind.IS_START_SQL,
            CREATE_EVENT_TABLE_SQL));
  }

  /**
   * Writes only if the wall clock stepped, the machine restarted, or an edit that this instance has
   * not seen is ahead of the clock or has no anchor. {@code transactionRunner} runs that write.
   */
  void recordSample(Consumer<Runnable> transactionRunner) {
    long eventId = getLastEventId();
    long sequence = getLastSequence(); // Read first: these edits certainly precede the sample.
    ClockEvent previous = lastReading;
    long lastEditMillis =
        previous == null || sequence != previous.sequence() ? getLastEditMillis() : 0;
    ClockSample sample = ClockSample.read(clock);
    boolean isContinuous =
        Optional.ofNullable(previous)
            .or(() -> findLastEvent(""))
            .filter(event -> event.sample().isContinuedBy(sample))
            .isPresent();
    if (isContinuous && sample.wallMillis() >= lastEditMillis) {
      lastReading = createReading(sequence, sample);
      lastEventId = eventId;
      isAnchorDue = (isAnchorDue || lastEditMillis != 0) && lacksAnchor(sequence);
      if (isAnchorDue) {
        database.runOptionalTransaction(() -> recordEvent(Kind.READING, 0));
      }
    } else {
      transactionRunner.accept(() -> recordEvent(Kind.READING, 0));
    }
  }

  private ClockEvent createReading(long sequence, ClockSample sample) {
    return new ClockEvent(
        sequence, Kind.READING, sample, 0, MachineState.read(clock, /* hasSeenError= */ false));
  }

  private boolean lacksAnchor(long sequence) {
    long editMillis = getLastEditMillis();
    return findLastEvent("")
        .filter(event -> event.sequence() < sequence)
        .filter(
            event -> editMillis - event.sample().wallMillis() > ClockSample.ANCHOR_INTERVAL_MILLIS)
        .isPresent();
  }

  /** Stores a sample of the present time. Needs the write lock, so that every edit precedes it. */
  void recordEvent(Kind kind, long offsetMillis) {
    recordEvent(kind, offsetMillis, null);
  }

  /**
   * Takes the clock of a refusing depot as {@code depotSample}, for {@link ProvisionalRefusals}.
   */
  void recordEvent(Kind kind, long offsetMillis, @Nullable ClockSample depotSample) {
    MachineState machine = MachineState.read(clock, hasSeenError(offsetMillis));
    if (kind != Kind.ACCEPTANCE && isClockConfirmed(machine)) {
      machine = machine.withConfirmation();
    }
    ClockEvent event =
        new ClockEvent(getLastSequence(), kind, ClockSample.read(clock), offsetMillis, machine);
    // After another process has stored an event, the earlier reading would be out of order.
    if (lastReading != null
        && lastEventId == getLastEventId()
        && !lastReading.sample().isContinuedBy(event.sample())) {
      insertEvent(lastReading);
    }
    insertEvent(event);
    if (depotSample != null) {
      new ProvisionalRefusals(database).addRefusal(lastEventId, depotSample);
    } else {
      removeRedundantEvents();
    }
  }

  /**
   * Returns whether a time service has confirmed the clock since its last step, boot and resume. A
   * confirmation outlasts a sleep, whose end the kernel does not report. So after a sleep it counts
   * only if it follows a stored event that follows the sleep.
   */
  private boolean isClockConfirmed(MachineState machine) {
    Uptime uptime = clock.getUptime();
    long minSleepMillis = machine.sleepMillis() - ClockSample.ANCHOR_INTERVAL_MILLIS;
    if (!machine.isSynchronized()
        && findLastEvent("WHERE kind = 'ACCEPTANCE'")
            .filter(check -> check.sample().uptime().originId() == uptime.originId())
            .map(check -> check.machine().sleepMillis() > minSleepMillis)
            .orElse(false)) {
      return false; // The check dates this event, so the native library need not be loaded.
    }
    OptionalLong ageMillis = clock.measureConfirmationAgeMillis();
    return ageMillis.isPresent()
        && (minSleepMillis < 0
            || database.queryLong(
                    """
                    SELECT EXISTS (SELECT 1 FROM _syncline_clock_event
                      WHERE origin_id = ? AND sleep_millis > ? AND uptime_millis <= ?)""",
                    uptime.originId(),
                    minSleepMillis,
                    uptime.millis() - ageMillis.getAsLong())
                != 0);
  }

  /** Returns whether a depot or the uptime has shown an error since the last passed check. */
  private boolean hasSeenError(long offsetMillis) {
    ClockSample sample = ClockSample.read(clock);
    return Math.abs(offsetMillis) > Clock.MAX_SKEW_MILLIS
        || findLastEvent("")
            .filter(
                last ->
                    last.sample().measureStep(sample).orElse(0) > Clock.MAX_SKEW_MILLIS
                        || (last.kind() != Kind.ACCEPTANCE
                            && last.machine().slewMillis().isPresent()))
            .isPresent();
  }

  /** Makes the forward steps since a check that preceded {@code endMillis} count as pauses. */
  void excuseForwardStep(long stepMillis, long endMillis) {
    findLastEvent("WHERE kind = 'ACCEPTANCE'")
        .filter(check -> check.sample().wallMillis() <= endMillis + Clock.MAX_SKEW_MILLIS)
        .ifPresent(
            check ->
                database.execute(
                    """
                    UPDATE _syncline_clock_event SET is_physical = 0
                    WHERE origin_id = ? AND abs(wall_millis - uptime_millis - ?) <= ?""",
                    check.sample().uptime().originId(),
                    check.sample().wallMillis() - check.sample().uptime().millis() + stepMillis,
                    Clock.MAX_SKEW_MILLIS));
  }

  /**
   * Removes the sleeps between the last two passed checks if the first one preceded {@code
   * endMillis}. The fleet's step back then explains this clock's, which corrects no resume.
   */
  void discardSleeps(long endMillis) {
    database.execute(
        """
        UPDATE _syncline_clock_event AS event SET sleep_millis = (SELECT sleep_millis
          FROM _syncline_clock_event WHERE origin_id = event.origin_id ORDER BY id DESC LIMIT 1)
        WHERE id >= (SELECT id FROM (SELECT id, wall_millis FROM _syncline_clock_event
          WHERE kind = 'ACCEPTANCE' ORDER BY id DESC LIMIT 1 OFFSET 1) WHERE wall_millis <= ?)""",
        endMillis + Clock.MAX_SKEW_MILLIS);
  }

  /** Returns whether the clock has run for {@code ageMillis} since the last event, with no step. */
  boolean isLastEventOlderThan(long ageMillis) {
    ClockSample sample = ClockSample.read(clock);
    return findLastEvent("")
        .map(ClockEvent::sample)
        .filter(last -> last.isContinuedBy(sample))
        .filter(last -> sample.wallMillis() - last.wallMillis() > ageMillis)
        .isPresent();
  }

  Optional<ClockEvent> findLastCheck() {
    return findLastEvent("WHERE kind IN ('ACCEPTANCE', 'REFUSAL', 'CONFIRMED_REFUSAL')");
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

  List<ClockEvent> listEvents() {
    return database.queryList(SELECT_SQL + "ORDER BY sequence, id", ClockSamples::readEvent);
  }

  /**
   * Takes the results of the {@code events} that are stored here too, and returns the events after
   * the last of those. They come from a file that has continued this one's evidence.
   */
  List<ClockEvent> updateSharedEvents(List<ClockEvent> events) {
    Set<ClockSample> samples =
        listEvents().stream().map(ClockEvent::sample).collect(Collectors.toSet());
    int newIndex = events.size();
    for (int index = 0; index < events.size(); index++) {
      ClockEvent event = events.get(index);
      if (samples.contains(event.sample())) {
        newIndex = index + 1;
        database.execute(
            """
            UPDATE _syncline_clock_event SET kind = ?, offset_millis = ?
            WHERE depot_origin_id NOT NULL AND wall_millis = ? AND uptime_millis = ?""",
            event.kind().name(),
            event.offsetMillis(),
            event.sample().wallMillis(),
            event.sample().uptime().millis());
      }
    }
    return events.subList(newIndex, events.size());
  }

  /** Stores {@code event}, which follows every edit. */
  void appendEvent(ClockEvent event) {
    insertEvent(event.withSequence(getLastSequence()));
  }

  /** Applies the stored events and the present time to the outbox. Needs a read snapshot. */
  List<ClockCorrection> computeCorrections(EditTimes editTimes) {
    editTimes.readNewTimes(database);
    List<ClockEvent> events = listEvents();
    events.add(createReading(getLastSequence(), ClockSample.read(clock)));
    return new RestampedRanges(database)
        .overrideCorrections(editTimes.createHistory(events).computeCorrections());
  }

  long getLastSequence() {
    return database.queryLong("SELECT " + OutboxSql.LAST_SEQUENCE);
  }

  long getFirstEditMillis() {
    return readEditMillis("ASC");
  }

  long getLastEditMillis() {
    return readEditMillis("DESC");
  }

  private long readEditMillis(String sortOrder) {
    return database.queryLong(
        Text.format(
            "SELECT %s FROM %s WHERE %s ORDER BY sequence %s LIMIT 1",
            OutboxSql.WALL_MILLIS, OutboxSql.TABLE, OutboxRecordKind.IS_START_SQL, sortOrder));
  }

  /** Returns the later of the wall times of the last edit and the last event. */
  long getLastReadingMillis() {
    return Math.max(
        getLastEditMillis(),
        findLastEvent("").map(event -> event.sample().wallMillis()).orElse(0L));
  }

  /** Examines the two events before the newest one: a seal can make the older one redundant. */
  private void removeRedundantEvents() {
    for (int offset = 1; offset >= 0; offset--) {
      List<ClockEvent> events =
          database.queryList(
              SELECT_SQL + "ORDER BY id DESC LIMIT 3 OFFSET ?", ClockSamples::readEvent, offset);
      if (events.size() == 3 && isRedundant(events.get(2), events.get(1), events.get(0))) {
        database.execute(
            """
            DELETE FROM _syncline_clock_event WHERE depot_origin_id IS NULL
              AND id = (SELECT id FROM _syncline_clock_event ORDER BY id DESC LIMIT 1 OFFSET ?)""",
            offset + 1);
      }
    }
  }

  /**
   * Of checks without an edit or a step between them, the first and the last are needed. A reading
   * is needed next to a step or a sleep, after slewing or a time service's confirmation, if it is
   * behind an edit, or if it is the last one before edits.
   */
  private boolean isRedundant(ClockEvent previous, ClockEvent event, ClockEvent next) {
    if (event.kind() != next.kind()
        || !previous.sample().isContinuedBy(event.sample())
        || !event.sample().isContinuedBy(next.sample())
        || !previous.sample().isContinuedBy(next.sample())) {
      return false;
    }
    if (event.kind() != Kind.READING) {
      return previous.kind() == event.kind() && previous.sequence() == next.sequence();
    }
    if (Math.abs(previous.measureSlew(event)) >= ClockSample.ANCHOR_INTERVAL_MILLIS
        || previous.hasSleptUntil(event)
        || (event.machine().isSynchronized() && !previous.machine().isSynchronized())
        || (event.machine().isConfirmed() && !previous.machine().isConfirmed())) {
      return false;
    }
    long earlierEditMillis = readLastEditMillisBetween(previous, event);
    long laterEditMillis = readLastEditMillisBetween(event, next);
    return earlierEditMillis == 0
        ? laterEditMillis == 0
        : earlierEditMillis <= event.sample().wallMillis()
            && event.measureSleep(next) <= Clock.MAX_SKEW_MILLIS
            && laterEditMillis <= next.sample().wallMillis();
  }

  /** Returns 0 if no unsealed edit lies between {@code start} and {@code end}. */
  private long readLastEditMillisBetween(ClockEvent start, ClockEvent end) {
    return database.queryLong(
        Text.format(
            "SELECT %s FROM %s WHERE sequence > ? AND sequence <= ? AND %s ORDER BY sequence DESC LIMIT 1",
            OutboxSql.WALL_MILLIS, OutboxSql.TABLE, OutboxRecordKind.IS_START_SQL),
        start.sequence(),
        end.sequence());
  }

  long getLastEventId() {
    return database.queryLong("SELECT max(id) FROM _syncline_clock_event");
  }

  private Optional<ClockEvent> findLastEvent(String whereClause) {
    return database.queryFirst(
        SELECT_SQL + whereClause + " ORDER BY id DESC LIMIT 1", ClockSamples::readEvent);
  }

  private static ClockEvent readEvent(Statement row) {
    return new ClockEvent(
        row.getLong(0),
        Kind.valueOf(row.getString(1)),
        new ClockSample(row.getLong(2), new Uptime(row.getLong(3), row.getLong(4))),
        row.getLong(5),
        new MachineState(
            row.getLong(6),
            row.isNull(7) ? OptionalLong.empty() : OptionalLong.of(row.getLong(7)),
            row.getBoolean(8),
            row.getLong(9) != 0,
            row.getLong(9) == CONFIRMED_VALUE));
  }

  private void insertEvent(ClockEvent event) {
    MachineState machine = event.machine();
    database.execute(
        """
        INSERT INTO _syncline_clock_event(
          sequence, kind, wall_millis, origin_id, uptime_millis, offset_millis,
          sleep_millis, slew_millis, is_physical, is_synchronized)
        VALUES(?, ?, ?, ?, ?, ?, ?, ?, ?, ?)""",
        event.sequence(),
        event.kind().name(),
        event.sample().wallMillis(),
        event.sample().uptime().originId(),
        event.sample().uptime().millis(),
        event.offsetMillis(),
        machine.sleepMillis(),
        machine.slewMillis().isPresent() ? machine.slewMillis().getAsLong() : null,
        machine.isPhysical() ? 1 : 0,
        machine.isConfirmed() ? CONFIRMED_VALUE : machine.isSynchronized() ? 1 : 0);
    lastReading = createReading(event.sequence(), event.sample());
    lastEventId = getLastEventId();
  }
}
