package io.syncline.storage.row;

import io.syncline.core.row.Cell;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Selects the row clocks of one table that a compaction omits. It takes a clock whole or not at
 * all, so the row then reads as adopted or as never inserted. Every edit that the {@link Horizon}
 * does not exclude has the same effect on that row as on the original.
 */
final class CollectionFilter implements Predicate<ClockBlock.Reader> {
  /** The site's own DELETE stays this much longer, in case it loses to a concurrent INSERT. */
  private static final long OWN_TOMBSTONE_CLOCKS =
      Timestamp.toClock(Duration.ofDays(30).toMillis());

  private final Table table;
  private final Horizon horizon;
  private final int siteId;
  private final Set<RowKey> shadowedKeys;

  /** The sources and targets of the transforms that a batch inside the horizon can precede. */
  private final BitSet transformedIds = new BitSet();

  static Predicate<ClockBlock.Reader> createFilter(
      Database database, Table table, Horizon horizon) {
    return horizon.clock() == 0 ? entry -> false : new CollectionFilter(database, table, horizon);
  }

  private CollectionFilter(Database database, Table table, Horizon horizon) {
    this.table = table;
    this.horizon = horizon;
    siteId = (int) new Metadata(database).getLong("site_id");
    shadowedKeys =
        new HashSet<>(
            database.queryList(
                "SELECT row_key FROM main._syncline_shadowed WHERE table_id = ?",
                row -> RowKey.fromBytes(row.getBytes(0)),
                table.getId()));
    for (Column target : table.getColumns()) {
      if (target.derivation() != null && target.addedVersion() > horizon.schemaVersion()) {
        transformedIds.set(target.id());
        table.getColumns().stream()
            .filter(source -> table.getLineage().dependsOn(target.id(), source.id()))
            .forEach(source -> transformedIds.set(source.id()));
      }
    }
  }

  @Override
  public boolean test(ClockBlock.Reader entry) {

    RowState clock = RowClockCodec.readRecord(table, RowKey.MINIMUM, entry.openRecord());
    long maxClock = clock.getMaxClock();
    if (maxClock >= horizon.clock()
        || (clock.hasAuthor(siteId)
            && (clock.isVisible() || maxClock >= horizon.clock() - OWN_TOMBSTONE_CLOCKS))) {
      return false;
    }
    for (Cell cell : clock.cells()) {
      // An INSERT from before a column was added reveals the column's invisible value.
      if (transformedIds.get(cell.columnId())
          || (!clock.isVisible()
              && table.getColumn(cell.columnId()).addedVersion() > horizon.schemaVersion())) {
        return false;
      }
    }
    return shadowedKeys.isEmpty() || !shadowedKeys.contains(entry.copyKey());
  }
}
