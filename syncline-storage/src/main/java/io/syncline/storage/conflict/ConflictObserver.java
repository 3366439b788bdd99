package io.syncline.storage.conflict;

import io.syncline.core.row.RowState;
import io.syncline.core.schema.Table;
import io.syncline.storage.component.MergeObserver;
import io.syncline.storage.component.MergeScope;
import io.syncline.storage.component.ObservedTable;
import io.syncline.storage.component.ResolvedRow;
import io.syncline.storage.component.RowObserver;
import io.syncline.storage.component.SiteContext;

/** Passes the rows of a commit to a {@link ConflictDetector} for each table. */
final class ConflictObserver implements MergeObserver {
  private final ConflictDetector.Context context;
  private final DroppedColumnDeletes newerDeletes;

  ConflictObserver(MergeScope scope) {
    SiteContext site = scope.site();
    context =
        new ConflictDetector.Context(
            site.siteId(),
            site.clock(),
            scope.lastEditSequences(),
            scope.sealedBatches(),
            scope.source() == MergeScope.Source.SNAPSHOT);
    newerDeletes =
        new DroppedColumnDeletes(scope.headers(), site.history(), scope.catalog().getVersion());
  }

  @Override
  public RowObserver openTable(ObservedTable observed) {
    Table table = observed.table();
    ConflictDetector detector =
        new ConflictDetector(
            observed.reader(), table, observed.storedRows(), observed.output(), context);
    return row -> examineRow(detector, table, row);
  }

  private void examineRow(ConflictDetector detector, Table table, ResolvedRow row) {
    RowState previous = row.previousClock();
    RowState unsealedEdits = row.unsealedEdits();
    switch (row.kind()) {
      case RECEIVED -> {
        if (row.isShadowed()) {
          detector.examineShadowedRow(previous, row.clock(), unsealedEdits);
        }
        detector.examineReceivedRow(
            newerDeletes.addColumnTimes(row.unfoldedChanges(), table, previous),
            previous,
            row.clock(),
            unsealedEdits);
      }
      case REPEATED -> {
        if (previous != null && unsealedEdits != null) {
          detector.cancelConflicts(previous, unsealedEdits);
        }
        if (row.isShadowed()) {
          detector.examineShadowedRow(previous, row.clock(), unsealedEdits);
        }
      }
      case SEALED ->
          detector.examineSealedRow(
              row.change(), row.unfoldedChanges(), previous, row.clock(), row.isShadowed());
      case REFRESHED -> detector.examineShadowedRow(previous, row.clock(), unsealedEdits);
    }
  }
}
