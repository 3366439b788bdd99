package io.syncline.storage.conflict;

import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualBatch;
import io.syncline.core.migration.ResidualEffects;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.conflict.SiteWrite.Loss;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the losses between a late edit and the rows of a migration that headquarters corrects.
 * They are no conflicts: the edit counts as made before the migration, and its correction lists it
 * if the file discards it.
 */
final class CorrectedLosses {
  private final Database database;
  private @Nullable List<ResidualEffects> correctedEffects;

  CorrectedLosses(Database database) {
    this.database = database;
  }

  /** Takes the {@code loss} of the write at {@code writeTime} to the row {@code merged}. */
  boolean isCorrected(Timestamp writeTime, Loss loss, RowState merged) {
    Timestamp deleteTime = merged.deleteTime();
    Timestamp insertTime = merged.insertTime();
    if (deleteTime == null) {
      return false;
    }
    boolean isDeleteUndone =
        insertTime != null
            && merged.isVisible()
            && Migration.isReservedSiteId(insertTime.siteId())
            && Migration.isReservedSiteId(deleteTime.siteId())
            && insertTime.siteId() != Migration.RESIDUAL_SITE_ID;
    if (loss.kind() != Conflict.Kind.DELETED) {
      // Headquarters restores or lists each write that the undone DELETE has erased.
      return isDeleteUndone && deleteTime.equals(loss.winnerTime());
    }
    return isDeleteUndone
        || isRowOfCorrectedMigration(deleteTime)
        || isRowOfCorrectedMigration(writeTime);
  }

  /** Returns whether a corrected migration has written at {@code winnerTime} without the write. */
  boolean isLateForWinner(Timestamp writeTime, @Nullable Timestamp winnerTime) {
    return winnerTime != null
        && !Migration.isReservedSiteId(writeTime.siteId())
        && findCorrectedEffects(winnerTime)
            .filter(effects -> effects.isLate(writeTime.siteId(), writeTime.clock()))
            .isPresent();
  }

  private boolean isRowOfCorrectedMigration(Timestamp time) {
    return findCorrectedEffects(time).isPresent();
  }

  private Optional<ResidualEffects> findCorrectedEffects(Timestamp time) {
    if (time.siteId() != Migration.RESIDUAL_SITE_ID) {
      return Optional.empty();
    }
    if (correctedEffects == null) {
      correctedEffects =
          database
              .queryList(
                  "SELECT content FROM _syncline_migration",
                  row -> Migration.decode(row.getBytes(0)).getResidualEffects())
              .stream()
              .filter(ResidualEffects::isCorrectable)
              .toList();
    }
    return correctedEffects.stream()
        .filter(
            effects ->
                effects.batches().stream()
                    .map(ResidualBatch::header)
                    .anyMatch(
                        header ->
                            header.minClock() <= time.clock() && time.clock() <= header.maxClock()))
        .findFirst();
  }
}
