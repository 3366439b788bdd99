package io.syncline.storage.outbox;

import io.syncline.core.clock.ClockEvent.Kind;
import io.syncline.core.clock.ClockSample;
import io.syncline.core.time.Clock;
import io.syncline.core.time.Uptime;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The latest refusals by a depot whose clock no other site had confirmed. When that depot accepts
 * this site's clock, its uptime shows which of the two was corrected. Needs the write lock.
 */
final class ProvisionalRefusals {
  private static final String FIRST_EVENT_ID = "refusal_first_event_id";
  private static final String LAST_EVENT_ID = "refusal_last_event_id";
  private static final String WALL_MILLIS = "refusal_depot_wall_millis";
  private static final String ORIGIN_ID = "refusal_depot_origin_id";
  private static final String UPTIME_MILLIS = "refusal_depot_uptime_millis";

  private final Database database;
  private final Metadata metadata;

  ProvisionalRefusals(Database database) {
    this.database = database;
    metadata = new Metadata(database);
  }

  void addRefusal(long eventId, ClockSample depotSample) {
    if (findDepotSample().filter(sample -> sample.isContinuedBy(depotSample)).isEmpty()) {
      metadata.setValue(FIRST_EVENT_ID, eventId);
    }
    metadata.setValue(LAST_EVENT_ID, eventId);
    metadata.setValue(WALL_MILLIS, depotSample.wallMillis());
    metadata.setValue(ORIGIN_ID, depotSample.uptime().originId());
    metadata.setValue(UPTIME_MILLIS, depotSample.uptime().millis());
  }

  /**
   * The refusals count if the depot's clock has not stepped, and are void if it has stepped by
   * their offset.
   */
  void resolveRefusals(ClockSample depotSample) {
    OptionalLong stepMillis =
        findDepotSample()
            .map(sample -> sample.measureStep(depotSample))
            .orElse(OptionalLong.empty());
    if (stepMillis.isPresent()) {
      database.execute(
          """
          UPDATE _syncline_clock_event SET kind = ?1 WHERE id BETWEEN ?2 AND ?3
            AND kind IN ('REFUSAL', 'UNCONFIRMED_REFUSAL') AND (?4 = 0 OR abs(offset_millis - ?4) <= ?5)""",
          (stepMillis.getAsLong() == 0 ? Kind.REFUSAL : Kind.UNCONFIRMED_REFUSAL).name(),
          metadata.getLong(FIRST_EVENT_ID),
          metadata.getLong(LAST_EVENT_ID),
          stepMillis.getAsLong(),
          Clock.MAX_SKEW_MILLIS);
      clearRefusals();
    }
  }

  void clearRefusals() {
    database.execute("DELETE FROM _syncline_meta WHERE name GLOB 'refusal_*'");
  }

  private Optional<ClockSample> findDepotSample() {
    return metadata.getLong(FIRST_EVENT_ID) == 0
        ? Optional.empty()
        : Optional.of(
            new ClockSample(
                metadata.getLong(WALL_MILLIS),
                new Uptime(metadata.getLong(ORIGIN_ID), metadata.getLong(UPTIME_MILLIS))));
  }
}
