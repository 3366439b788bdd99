package io.syncline.storage.row;

import io.syncline.core.migration.SchemaHistory;
import io.syncline.core.partition.Subscription;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import java.util.List;

/**
 * What a snapshot omits for a subscribed site, or one that has joined after a migration dropped a
 * column or table.
 *
 * @param erasedVersion it has no value that this schema version or an earlier one has dropped
 * @param erasedClock except the hidden inputs of each row in which one was written at or after this
 *     clock
 * @param subscription it has no value of any other partition
 */
public record SnapshotFilter(int erasedVersion, long erasedClock, Subscription subscription) {
  public static final SnapshotFilter NONE = new SnapshotFilter(0, 0);

  /** The filter of a site that is joining. */
  public static final SnapshotFilter ALL = new SnapshotFilter(Integer.MAX_VALUE, Long.MAX_VALUE);

  /** Keeps all partitions. */
  public SnapshotFilter(int erasedVersion, long erasedClock) {
    this(erasedVersion, erasedClock, Subscription.ALL);
  }

  /** Returns the least equivalent filter, so that more sites share a snapshot. */
  public SnapshotFilter normalizeFilter(SchemaHistory history) {
    int version = Math.min(erasedVersion, history.getLatestVersion());
    List<Table> tables =
        history
            .findMigration(version)
            .map(migration -> migration.getCatalog().getTables())
            .orElse(List.of());
    int lastDropVersion =
        tables.stream().mapToInt(DroppedInputs::findLastDropVersion).max().orElse(0);
    boolean hasInputs =
        tables.stream()
            .anyMatch(table -> !table.isDropped() && !DroppedInputs.findColumnIds(table).isEmpty());
    return new SnapshotFilter(lastDropVersion, hasInputs ? erasedClock : 0, subscription);
  }

  /** Also omits what was dropped before {@code epochMillis}, unless this filter omits nothing. */
  public SnapshotFilter extendTo(long epochMillis, SchemaHistory history) {
    if (erasedVersion == 0) {
      return this;
    }
    int version = history.getVersion();
    while (version > erasedVersion
        && history.findMigration(version).orElseThrow().getHeader().createdAtMillis()
            > epochMillis) {
      version--;
    }
    return new SnapshotFilter(
            Math.max(version, erasedVersion),
            erasedClock == 0 ? 0 : Math.max(erasedClock, Timestamp.toClock(epochMillis)),
            subscription)
        .normalizeFilter(history);
  }

  /**
   * Also omits each hidden input from before the migration {@link #erasedVersion}. Release 0.4.0
   * has stored an {@link #erasedClock} that covers only the partitions with which its site joined.
   */
  public SnapshotFilter extendToMigration(SchemaHistory history) {
    return history
        .findMigration(erasedVersion)
        .map(migration -> Timestamp.toClock(migration.getHeader().createdAtMillis()))
        .map(
            clock ->
                new SnapshotFilter(erasedVersion, Math.max(erasedClock, clock), subscription)
                    .normalizeFilter(history))
        .orElse(this);
  }

  public SnapshotFilter limitToVersion(int schemaVersion) {
    return new SnapshotFilter(Math.min(erasedVersion, schemaVersion), erasedClock, subscription);
  }
}
