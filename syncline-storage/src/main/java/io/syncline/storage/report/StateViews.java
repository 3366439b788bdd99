package io.syncline.storage.report;

import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.DroppedValues;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.collection.Collector;
import io.syncline.storage.conflict.Conflicts;
import io.syncline.storage.feed.CatchUpState;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.row.GarbageCollectionHorizon;

/** The {@code syncline_*} views, which give any SQLite client the sync state. Times are UTC. */
public final class StateViews {
  /** The metadata entry with the time of the site's last complete round. */
  public static final String LAST_SYNC_MILLIS = "last_sync_millis";

  private static final String VERSION_SQL =
      "(SELECT coalesce(max(version), 0) FROM _syncline_migration WHERE is_applied)";

  private StateViews() {}

  public static void createViews(Database database) {
    database.executeScript(
        SqlText.joinLines(
            Text.format(
                """
        DROP VIEW IF EXISTS syncline_status;
        CREATE VIEW syncline_status AS SELECT
          (SELECT value FROM _syncline_meta WHERE name = 'site_id') AS site_id,
          %1$s AS schema_version,
          (SELECT coalesce(max(version), 0) FROM _syncline_migration) AS latest_schema_version,
          state.pin AS pinned_version,
          (%2$s) + (SELECT coalesce(sum(edit_count), 0) FROM _syncline_sealed
            WHERE receipt_stream = 0 AND receipt_offset = -1) AS pending_edit_count,
          (SELECT datetime(value / 1000, 'unixepoch') FROM _syncline_meta
            WHERE name = 'last_sync_millis') AS last_sync_time,
          (SELECT value FROM _syncline_meta WHERE name = 'last_sync_depot') AS last_sync_depot,
          %4$s AS quarantined_edit_count,
          %8$s AS dropped_value_count,
          (SELECT count(*)%9$s) AS conflict_count,
          EXISTS(SELECT 1 FROM _syncline_held WHERE required_version > state.pin)
            OR EXISTS(SELECT 1 FROM _syncline_meta, _syncline_migration
              WHERE _syncline_meta.name = 'is_snapshot_unusable' AND value AND version > state.pin)
            AS is_pin_holding_data,
          state.migration_failure,
          datetime(refusal.wall_millis / 1000, 'unixepoch') AS clock_refusal_time,
          refusal.offset_millis AS clock_offset_millis,
          (SELECT nullif(value, '') FROM _syncline_meta WHERE name = 'sync_problem') AS sync_problem,
                  datetime((nullif(%5$s, 0) >> 16) / 1000, 'unixepoch') AS collected_before_time,
                  %6$s AS collection_obstacle,
          %7$s AS uncorrected_edit_count,
          %10$s AS is_caught_up
        FROM _syncline_schema_state AS state LEFT JOIN _syncline_clock_refusal AS refusal;

        DROP VIEW IF EXISTS syncline_quarantine;
        CREATE VIEW syncline_quarantine AS SELECT
          reason, required_version, site_id, edit_count FROM (%3$s);

        DROP VIEW IF EXISTS syncline_restamping;
        CREATE VIEW syncline_restamping AS SELECT
          datetime(seal_millis / 1000, 'unixepoch') AS seal_time, edit_count, error_millis,
          CASE WHEN is_measured THEN 'measured' ELSE 'estimated' END AS method
        FROM _syncline_restamping""",
                VERSION_SQL,
                Outbox.ESTIMATE_EDIT_COUNT_SQL,
                QuarantinedBatchStore.formatGroupsQuery(VERSION_SQL),
                QuarantinedBatchStore.EDIT_COUNT_SQL,
                GarbageCollectionHorizon.CLOCK_SQL,
                Collector.OBSTACLE_SQL,
                LateEditQueue.WAITING_EDIT_COUNT_SQL,
                DroppedValues.VALUE_COUNT_SQL,
                Conflicts.LISTED_SQL,
                CatchUpState.IS_CAUGHT_UP_SQL)));
  }
}
