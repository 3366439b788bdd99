package io.syncline.storage.outbox;

import io.syncline.core.clock.ClockEvent;
import io.syncline.core.clock.ClockHistory;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.JulianDay;
import io.syncline.storage.capture.OutboxRecordKind;
import io.syncline.storage.capture.OutboxSql;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** The wall times of a prefix of the outbox, run-length encoded, so that each is read only once. */
final class EditTimes {
  private static final String SELECT_SQL =
      Text.format(
          "SELECT sequence, v0 FROM %s WHERE sequence > ? AND %s ORDER BY sequence",
          OutboxSql.TABLE, OutboxRecordKind.IS_START_SQL);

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

  /**
   * Returns the history of these times and of {@code events}, in sequence order. The last event
   * follows every edit.
   */
  ClockHistory createHistory(List<ClockEvent> events) {
    ClockHistory history = new ClockHistory();
    Deque<Run> remainingRuns = new ArrayDeque<>(runs);
    List<ClockEvent> postponedEvents = new ArrayList<>();
    long lastEditSequence = 0;
    for (ClockEvent event : events) {
      while (!remainingRuns.isEmpty()
          && remainingRuns.getFirst().firstSequence <= event.sequence()) {
        Run run = remainingRuns.removeFirst();
        moveEvents(postponedEvents, run.firstSequence - 1, history);
        history.addEditTime(run.firstSequence, run.wallMillis);
        lastEditSequence = run.lastSequence;
      }
      // A repair continues a run after the event with an old time, which is no reading of the
      // clock.
      postponedEvents.add(event);
      if (event.sequence() >= lastEditSequence) {
        moveEvents(postponedEvents, event.sequence(), history);
      }
    }
    return history;
  }

  private static void moveEvents(List<ClockEvent> events, long sequence, ClockHistory history) {
    events.forEach(event -> history.addEvent(event.withSequence(sequence)));
    events.clear();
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
