package io.syncline.storage;

import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.integrity.RowVersion;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.row.RowValues;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the timestamps that a site has collected from a depot's snapshot, which has a longer
 * history.
 */
final class SnapshotTimestamps implements AutoCloseable {
  private final ReplicaSchema schema;
  private final Supplier<Optional<Path>> snapshotSource;
  private boolean isRequested;
  private @Nullable Database snapshot;
  private Catalog snapshotCatalog = Catalog.EMPTY;

  /** Calls {@code snapshotSource} at most once. The caller deletes the file. */
  SnapshotTimestamps(ReplicaSchema schema, Supplier<Optional<Path>> snapshotSource) {
    this.schema = schema;
    this.snapshotSource = snapshotSource;
  }

  /** Does nothing after the first call. */
  void requestSnapshot() {
    if (!isRequested) {
      isRequested = true;
      snapshotSource.get().ifPresent(this::openSnapshot);
    }
  }

  /**
   * Returns the site's {@code row} with the snapshot's timestamps before {@code horizonClock}, for
   * each value that both have, and for its existence if they agree on that.
   */
  RowState restoreTimestamps(Table table, RowState row, long horizonClock) {
    requestSnapshot();
    Table snapshotTable = snapshotCatalog.findTable(table.getId());
    if (snapshot == null
        || snapshotTable == null
        || snapshotTable.isDropped()
        || !table.hasKeyValuesOf(snapshotTable)) {
      return row;
    }
    RowVersion version = RowVersion.readVersion(snapshot, snapshotTable, row.key());
    RowState other =
        RowValues.completeClock(snapshotTable, row.key(), version.clock(), version.values());
    if (row.isVisible() != other.isVisible()) {
      return row;
    } else if (!row.isVisible()) {
      return isCollected(other.deleteTime(), row.deleteTime(), horizonClock)
          ? RowState.ofDelete(row.key(), Objects.requireNonNull(other.deleteTime()))
          : row;
    }
    RowState restored =
        row.withCells(
            row.cells().stream().map(cell -> restoreCell(cell, other, horizonClock)).toList());
    return isCollected(other.insertTime(), row.insertTime(), horizonClock)
        ? restored.withInsertTime(other.insertTime())
        : restored;
  }

  private static Cell restoreCell(Cell cell, RowState snapshotRow, long horizonClock) {
    Cell other = snapshotRow.findCell(cell.columnId());
    return other != null
            && Objects.equals(cell.value(), other.value())
            && isCollected(other.timestamp(), cell.timestamp(), horizonClock)
        ? other
        : cell;
  }

  private static boolean isCollected(
      @Nullable Timestamp snapshotTime, @Nullable Timestamp siteTime, long horizonClock) {
    return snapshotTime != null
        && snapshotTime.clock() < horizonClock
        && snapshotTime.clock() > (siteTime == null ? 0 : siteTime.clock());
  }

  /** Table and column ids have one meaning only if both files have the same migrations. */
  private void openSnapshot(Path file) {
    Database database = Database.openReadOnly(file);
    snapshot = database;
    ReplicaSchema snapshotSchema =
        new ReplicaSchema(database, schema.getSiteId(), schema.getClock());
    int commonVersion = Math.min(schema.getVersion(), snapshotSchema.getVersion());
    if (schema.getSchemaHash(commonVersion) == snapshotSchema.getSchemaHash(commonVersion)) {
      snapshotCatalog = snapshotSchema.getCatalog();
    }
  }

  @Override
  public void close() {
    if (snapshot != null) {
      snapshot.close();
    }
  }
}
