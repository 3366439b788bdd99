package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.migration.Migration;
import io.syncline.pages.sqlite.Database;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the tables of a corrected migration that headquarters knows and has not applied fit to
 * become its shadow replica. An edit of the new schema would make that copy wrong, and a late edit
 * in it could not be omitted if the file fails on it. Use an instance within one transaction.
 */
public final class PendingShadows {
  private final Database database;
  private @Nullable List<Migration> migrations;

  public PendingShadows(Database database) {
    this.database = database;
  }

  /** Returns the schema version until which {@code batch} must be held, or 0. */
  public int findRequiredVersion(Batch batch) {
    BatchHeader header = batch.header();
    List<Migration> missingMigrations =
        listMigrations().stream()
            .filter(
                migration ->
                    header.siteId() != Migration.AUTHOR_SITE_ID
                        || header.schemaVersion() >= migration.getVersion())
            .filter(
                migration ->
                    migration.getResidualEffects().isLate(header.siteId(), header.maxClock()))
            .toList();
    if (missingMigrations.isEmpty() || batch.isEnvelope()) {
      return 0;
    }
    BitSet tableIds = new BitSet();
    batch.forEachRow((tableId, row) -> tableIds.set(tableId));
    return missingMigrations.stream()
        .filter(
            migration ->
                migration.getResidualEffects().tables().stream()
                    .anyMatch(use -> tableIds.get(use.tableId())))
        .mapToInt(Migration::getVersion)
        .max()
        .orElse(0);
  }

  private List<Migration> listMigrations() {
    if (migrations == null) {
      migrations =
          database
              .queryList(
                  "SELECT content FROM _syncline_migration WHERE (SELECT value FROM _syncline_meta WHERE name = 'site_id') = ? AND NOT is_applied",
                  row -> Migration.decode(row.getBytes(0)),
                  Migration.AUTHOR_SITE_ID)
              .stream()
              .filter(migration -> migration.getResidualEffects().isCorrectable())
              .toList();
    }
    return migrations;
  }
}
