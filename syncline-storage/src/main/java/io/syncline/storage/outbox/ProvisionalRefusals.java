package io.syncline.storage.outbox;

import io.syncline.core.clock.ClockEvent.Kind;
import io.syncline.core.clock.ClockSample;
import io.syncline.core.time.Clock;
import io.syncline.core.time.Uptime;
import io.syncline.pages.sqlite.Database;
import java.util.List;

/**
 * The refusals that are stored with a sample of the refusing depot's clock. A later, confirmed
 * sample of that clock shows which of the two clocks was corrected. Writes need the write lock.
 */
final class ProvisionalRefusals {
  private final Database database;

  private record Refusal(
      long eventId,
      long sequence,
      Kind kind,
      long offsetMillis,
      ClockSample sample,
      ClockSample depotSample) {}

  ProvisionalRefusals(Database database) {
    this.database = database;
  }

  /** Adds the columns of the depot's sample to the events, if they are missing. */
  static void extendTable(Database database) {
    for (String column : List.of("depot_wall_millis", "depot_origin_id", "depot_uptime_millis")) {
      RestampingUpgrade.addMissingColumn(database, "_syncline_clock_event", column, "");
    }
  }

  /**
   * Adds {@code depotSample} to the newest event, {@code eventId}. Of the retries at one depot
   * without an edit or a step between them, only the first and the last are kept.
   */
  void addRefusal(long eventId, ClockSample depotSample) {
    database.execute(
        """
        UPDATE _syncline_clock_event
        SET depot_wall_millis = ?, depot_origin_id = ?, depot_uptime_millis = ? WHERE id = ?""",
        depotSample.wallMillis(),
        depotSample.uptime().originId(),
        depotSample.uptime().millis(),
        eventId);
    List<Refusal> refusals = listRefusals();
    Refusal last = refusals.remove(refusals.size() - 1);
    refusals.stream()
        .filter(
            refusal ->
                refusal.sequence == last.sequence
                    && refusal.kind == last.kind
                    && refusal.sample.isContinuedBy(last.sample)
                    && refusal.depotSample.isContinuedBy(depotSample))
        .skip(1)
        .forEach(
            refusal ->
                database.execute(
                    "DELETE FROM _syncline_clock_event WHERE id = ?", refusal.eventId));
  }

  /**
   * A refusal counts if its depot's clock has not stepped until {@code confirmedSample}, and is
   * void if it has stepped by the refusal's offset. An earlier sample shows nothing, because the
   * depot can have been paused since.
   */
  void resolveRefusals(ClockSample confirmedSample) {
    for (Refusal refusal : listRefusals()) {
      boolean isUnconfirmed = refusal.kind.isUnconfirmed();
      refusal
          .depotSample
          .measureStep(confirmedSample)
          .ifPresent(
              stepMillis -> {
                if (stepMillis == 0) {
                  long elapsedMillis =
                      confirmedSample.wallMillis() - refusal.depotSample.wallMillis();
                  boolean canDepotHaveSlewed =
                      !refusal.kind.isUndisputed()
                          && ClockSample.canSlew(refusal.offsetMillis, elapsedMillis);
                  setFinalKind(
                      refusal,
                      canDepotHaveSlewed ? Kind.REFUSAL : Kind.CONFIRMED_REFUSAL,
                      refusal.offsetMillis);
                } else if (Math.abs(refusal.offsetMillis - stepMillis) <= Clock.MAX_SKEW_MILLIS) {
                  setFinalKind(refusal, Kind.READING, 0);
                } else if (isUnconfirmed && Math.abs(stepMillis) <= Clock.MAX_SKEW_MILLIS) {
                  // A time service usually makes a small step after a boot.
                  setFinalKind(refusal, Kind.REFUSAL, refusal.offsetMillis - stepMillis);
                }
              });
    }
  }

  void disputeRefusals(long depotOriginId) {
    String sql = "UPDATE _syncline_clock_event SET kind = ? WHERE kind = ? AND depot_origin_id = ?";
    database.execute(sql, Kind.REFUSAL.name(), Kind.CONFIRMED_REFUSAL.name(), depotOriginId);
    database.execute(
        sql, Kind.UNCONFIRMED_REFUSAL.name(), Kind.UNDISPUTED_REFUSAL.name(), depotOriginId);
  }

  List<Long> listDepotOriginIds() {
    return listRefusals().stream()
        .map(refusal -> refusal.depotSample.uptime().originId())
        .distinct()
        .toList();
  }

  private void setFinalKind(Refusal refusal, Kind kind, long offsetMillis) {
    database.execute(
        """
        UPDATE _syncline_clock_event SET kind = ?, offset_millis = ?,
          depot_wall_millis = NULL, depot_origin_id = NULL, depot_uptime_millis = NULL WHERE id = ?""",
        kind.name(),
        offsetMillis,
        refusal.eventId);
  }

  private List<Refusal> listRefusals() {
    return database.queryList(
        """
        SELECT id, sequence, kind, offset_millis, wall_millis, origin_id, uptime_millis,
          depot_wall_millis, depot_origin_id, depot_uptime_millis
        FROM _syncline_clock_event WHERE depot_origin_id NOT NULL ORDER BY id""",
        row ->
            new Refusal(
                row.getLong(0),
                row.getLong(1),
                Kind.valueOf(row.getString(2)),
                row.getLong(3),
                new ClockSample(row.getLong(4), new Uptime(row.getLong(5), row.getLong(6))),
                new ClockSample(row.getLong(7), new Uptime(row.getLong(8), row.getLong(9)))));
  }
}
