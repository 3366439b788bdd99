package io.syncline.storage.merge;

import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.storage.integrity.RowRepair;
import io.syncline.storage.integrity.RowVersion;
import io.syncline.storage.sqlite.Database;
import java.util.Optional;

/**
 * Recognizes a row that this site inserted while release 0.2.0 or earlier sent its untyped text key
 * as a number. Other sites have the row under that number, and a comparison copies it back here.
 */
final class ConvertedInserts {
  private final Database database;
  private final int siteId;

  ConvertedInserts(Database database, int siteId) {
    this.database = database;
    this.siteId = siteId;
  }

  /** Returns the numeric duplicate of a row that only this site has and that no INSERT explains. */
  Optional<RowVersion> findDuplicate(RowRepair repair) {
    RowVersion row = repair.compared();
    RowVersion other = repair.other();
    if (repair.action() != RowRepair.Action.LIST
        || row.values() == null
        || row.clock() != null
        || other == null
        || other.values() != null
        || other.clock() != null) {
      return Optional.empty();
    }
    return new ConvertedDeletes(database, siteId)
        .listConvertedKeys(row.table(), row.key()).stream()
            .map(key -> RowVersion.readVersion(database, row.table(), key))
            .filter(duplicate -> hasOnlyOwnInsert(duplicate) && wasRestoredByComparison(duplicate))
            .findFirst();
  }

  private boolean hasOnlyOwnInsert(RowVersion row) {
    RowState clock = row.clock();
    if (clock == null || row.values() == null) {
      return false;
    }
    Timestamp insertTime = clock.insertTime();
    return insertTime != null
        && insertTime.siteId() == siteId
        && clock.cells().stream().allMatch(cell -> cell.timestamp().equals(insertTime));
  }

  private boolean wasRestoredByComparison(RowVersion row) {
    return database.queryLong(
            "SELECT count(*) FROM _syncline_difference WHERE repaired_millis > 0 AND table_id = ? AND row_key = ? AND site_row IS NULL",
            row.table().getId(),
            row.key().getBytes())
        > 0;
  }
}
