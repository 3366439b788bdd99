package io.syncline.storage.batch;

import io.syncline.core.batch.Batch;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.row.GarbageCollectionHorizon;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Finds the INSERTs that omit a column of this site because their later schema version has dropped
 * it. If such an INSERT revives a deleted row, the column shows any UPDATE that followed the
 * DELETE, however old, so the merge needs the row's collected clock.
 */
public final class RevivingInserts {
  private final Database database;
  private final int schemaVersion;
  private @Nullable Catalog latestCatalog;

  /** Takes the applied {@code schemaVersion} of {@code database}. */
  public RevivingInserts(Database database, int schemaVersion) {
    this.database = database;
    this.schemaVersion = schemaVersion;
  }

  /** Returns whether {@code batch} has such an INSERT, and the site has collected row clocks. */
  public boolean needsHistory(Batch batch) {
    if (batch.isEnvelope()
        || batch.header().siteId() == Migration.RESIDUAL_SITE_ID
        || batch.header().schemaVersion() <= getMergeVersion(batch)
        || GarbageCollectionHorizon.readHorizon(database).clock() == 0) {
      return false;
    }
    BitSet tableIds = new BitSet();
    getLatestCatalog()
        .getTables()
        .forEach(
            table ->
                tableIds.set(table.getId(), !findOmittedColumnIds(batch, table.getId()).isEmpty()));
    boolean[] isFound = {false};
    if (!tableIds.isEmpty()) {
      batch.forEachRow((tableId, row) -> isFound[0] |= tableIds.get(tableId) && canReviveRow(row));
    }
    return isFound[0];
  }

  /** A DELETE in the same change supersedes every collected write. */
  public static boolean canReviveRow(RowState change) {
    return change.insertTime() != null && change.deleteTime() == null;
  }

  /**
   * Returns the columns that the site has when it can first merge {@code batch}, which lacks them.
   */
  public BitSet findOmittedColumnIds(Batch batch, int tableId) {
    BitSet columnIds = new BitSet();
    for (Column column : getLatestCatalog().getTable(tableId).getColumns()) {
      columnIds.set(
          column.id(),
          column.droppedVersion() > getMergeVersion(batch)
              && column.droppedVersion() <= batch.header().schemaVersion());
    }
    return columnIds;
  }

  private int getMergeVersion(Batch batch) {
    return Math.max(schemaVersion, batch.header().requiredVersion());
  }

  private Catalog getLatestCatalog() {
    if (latestCatalog == null) {
      latestCatalog =
          database
              .queryFirst(
                  "SELECT content FROM _syncline_migration ORDER BY version DESC",
                  row -> Migration.decode(row.getBytes(0)).getCatalog())
              .orElseThrow();
    }
    return latestCatalog;
  }
}
