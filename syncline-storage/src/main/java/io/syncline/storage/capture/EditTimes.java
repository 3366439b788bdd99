package io.syncline.storage.capture;

import io.syncline.core.Text;
import io.syncline.core.clock.ClockEvent;
import io.syncline.core.clock.ClockHistory;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.JulianDay;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The wall times of a prefix of the outbox, run-length encoded, so that each is read only once. */
final class EditTimes {
  private static final String SELECT_SQL =
      Text.format(
          "SELECT sequence, v0 FROM %s WHERE sequence > ? AND %s ORDER BY sequence",
          OutboxSql.TABLE, RecordKind.IS_START_SQL);

  /** Consecutive start records with one wall time. */
  private static final class Run {
    final long wallMillis;
    long firstSequence;
    long lastSequence;

    Run(long firstSequence, long wallMillis) {
      this.firstSequence = firstSequence;
      this.wallMillis = wallMillis;
    }
  }

  private final List<Run> runs = new ArrayList<>();

  /** Appends the times of the records that were written since the previous call. */
  void readNewTimes(Database database) {
    database.forEachRow(
        SELECT_SQL,
        row -> addTime(row.getLong(0), JulianDay.toEpochMillis(row.getDouble(1))),
        runs.isEmpty() ? 0 : getLastRun().lastSequence);
  }

  /** Forgets the times of records that have left the outbox. */
  void removeBefore(long firstSequence) {
    runs.removeIf(run -> run.lastSequence < firstSequence);
    if (!runs.isEmpty()) {
      runs.get(0).firstSequence = Math.max(runs.get(0).firstSequence, firstSequence);
    }
  }

  /** Returns the history of these times and of {@code events}, which are in sequence order. */
  ClockHistory createHistory(List<ClockEvent> events) {
    ClockHistory history = new ClockHistory();
    Deque<ClockEvent> remainingEvents = new ArrayDeque<>(events);
    for (Run run : runs) {
      for (long sequence = run.firstSequence; sequence <= run.lastSequence; ) {
        while (!remainingEvents.isEmpty() && remainingEvents.getFirst().sequence() < sequence) {
          history.addEvent(remainingEvents.removeFirst());
        }
        history.addEditTime(sequence, run.wallMillis);
        // Repeating a time changes the history only after an event.
        sequence =
            remainingEvents.isEmpty() ? Long.MAX_VALUE : remainingEvents.getFirst().sequence() + 1;
      }
    }
    remainingEvents.forEach(history::addEvent);
    return history;
  }

  private void addTime(long sequence, long wallMillis) {
    if (runs.isEmpty() || getLastRun().wallMillis != wallMillis) {
      runs.add(new Run(sequence, wallMillis));
    }
    getLastRun().lastSequence = sequence;
  }

  private Run getLastRun() {
    return runs.get(runs.size() - 1);
  }
}
