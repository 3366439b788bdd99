package io.syncline.planner.correction;

import io.syncline.core.migration.CorrectionRecipe;
import io.syncline.core.migration.Migration;
import io.syncline.core.schema.Catalog;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.planner.publish.UnusedRows;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.conflict.Conflicts;
import io.syncline.storage.sqlite.Metadata;
import java.nio.file.Path;

/** Turns a new copy of the replica into a shadow, which has only the rows that the file uses. */
final class ShadowPruner {
  private ShadowPruner() {}

  /** Changes {@code file}, and writes the result without its free pages to {@code target}. */
  static void pruneCopy(Path file, Path target, Migration migration, Clock clock) {
    try (Replica replica = ShadowRun.openCopy(file, clock)) {
      replica.sealEdits();
      Database database = replica.getDatabase();
      CorrectionRecipe recipe = ShadowRun.readRecipe(database, migration);
      Catalog catalog = replica.getSchema().getCatalog();
      database.runInTransaction(
          () -> {
            // Under another site id, merges list and queue nothing.
            new Metadata(database).setValue("site_id", Migration.MIN_RESERVED_SITE_ID);
            new LateEditQueue(database).clear();
            new SealedBatches(database).clear();
            new Conflicts(database).clear();
            UnusedRows.deleteRows(
                database,
                catalog,
                recipe.sql(),
                tableId -> migration.getResidualEffects().findTableUse(tableId).isPresent());
            CauseFinder.createTables(database);
            LateReferences.createTables(database);
            CorrectionSources.createTables(database);
            new StoredKeys(database).importKeys(recipe);
          });
      database.execute("VACUUM INTO ?", Database.toUri(target));
    }
  }
}
