package io.syncline.storage.drift;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualEffects.TableUse;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.UnverifiedBatches;
import io.syncline.storage.migration.ReplicaSchema;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The differences between a site and its reference that no sync will remove. */
final class ReferenceDivergence {
  private final List<TableUse> pendingTableUses;
  private final List<Database> databases;
  private final Set<Integer> siteIdsAbovePin;

  /** Read on demand, because a salvage repairs files in which that list can be damaged. */
  private @Nullable List<BatchHeader> revokedHeaders;

  ReferenceDivergence(ReplicaSchema site, ReferenceReplica reference) {
    pendingTableUses =
        reference.getMigrations().stream()
            .filter(migration -> migration.getVersion() > site.getVersion())
            .flatMap(migration -> migration.getResidualEffects().tables().stream())
            .toList();
    databases =
        reference.isEmpty() ? List.of() : List.of(site.getDatabase(), reference.getDatabase());
    siteIdsAbovePin =
        reference.isEmpty() || site.getPin().isEmpty()
            ? Set.of()
            : new AppliedBatches(reference.getDatabase())
                .findAuthorsOfVersion(site.getPin().orElseThrow() + 1);
  }

  /**
   * Returns whether a pending migration has a statement on {@code column} that only headquarters
   * ran.
   */
  boolean isUsedByPendingStatement(Table table, Column column) {
    return pendingTableUses.stream()
        .filter(use -> use.tableId() == table.getId())
        .flatMap(use -> use.columnIds().stream())
        .anyMatch(id -> id == column.id() || table.getLineage().dependsOn(id, column.id()));
  }

  /** Returns whether only a revoked depot vouches for the write at {@code time}. */
  boolean isRevoked(Timestamp time) {
    if (revokedHeaders == null) {
      revokedHeaders =
          databases.stream()
              .flatMap(database -> new UnverifiedBatches(database).listBatches().stream())
              .map(Batch::header)
              .toList();
    }
    return revokedHeaders.stream()
        .anyMatch(
            header ->
                header.siteId() == time.siteId()
                    && header.minClock() <= time.clock()
                    && time.clock() <= header.maxClock());
  }

  /** Returns whether the site's pin can hold back the transaction of the write at {@code time}. */
  boolean mayBeHeldByPin(Timestamp time) {
    return Migration.isReservedSiteId(time.siteId())
        ? !siteIdsAbovePin.isEmpty()
        : siteIdsAbovePin.contains(time.siteId());
  }
}
