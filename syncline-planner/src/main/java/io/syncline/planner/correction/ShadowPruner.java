package io.syncline.planner.correction;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.migration.CorrectionRecipe;
import io.syncline.core.migration.Migration;
import io.syncline.core.schema.Table;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.conflict.Conflicts;
import io.syncline.storage.row.RowClockStore;
import io.syncline.storage.sqlite.Metadata;
import java.nio.file.Path;
import java.util.List;

/** Turns a new copy of the replica into a shadow, which has only the rows that the file uses. */
final class ShadowPruner {
  private ShadowPruner() {}

  /** Changes {@code file}, and writes the result without its free pages to {@code target}. */
  static void pruneCopy(Path file, Path target, Migration migration, Clock clock) {
    try (Replica replica = ShadowRun.openCopy(file, clock)) {
      replica.sealEdits();
      Database database = replica.getDatabase();
      CorrectionRecipe recipe = ShadowRun.readRecipe(database, migration);
      String sql = foldCase(recipe.sql());
      // A correction from a table that was emptied in error would rewrite every row, so any mention
      // keeps it.
      List<Table> unusedTables =
          replica.getSchema().getCatalog().getLiveTables().stream()
              .filter(table -> migration.getResidualEffects().findTableUse(table.getId()).isEmpty())
              .filter(table -> !sql.contains(foldCase(table.getName())))
              .toList();
      database.runInTransaction(
          () -> {
            // Under another site id, merges list and queue nothing.
            new Metadata(database).setValue("site_id", Migration.MIN_RESERVED_SITE_ID);
            new LateEditQueue(database).clear();
            new SealedBatches(database).clear();
            new Conflicts(database).clear();
            deleteRows(database, unusedTables);
            CauseFinder.createTables(database);
            LateReferences.createTables(database);
            CorrectionSources.createTables(database);
            new StoredKeys(database).importKeys(recipe);
          });
      database.execute("VACUUM INTO ?", Database.toUri(target));
    }
  }

  /** Hides the triggers meanwhile, by taking them out of sqlite_schema. */
  private static void deleteRows(Database database, List<Table> tables) {
    database.executeScript(
        "CREATE TEMP TABLE _syncline_trigger AS SELECT * FROM main.sqlite_schema WHERE type = 'trigger' ORDER BY rowid");
    SchemaTable.editRows(
        database, () -> database.execute("DELETE FROM main.sqlite_schema WHERE type = 'trigger'"));
    for (Table table : tables) {
      database.executeScript("DELETE FROM main." + quoteIdentifier(table.getName()));
      new RowClockStore(database).deleteClocks(table);
    }
    SchemaTable.editRows(
        database,
        () ->
            database.execute(
                "INSERT INTO main.sqlite_schema SELECT * FROM temp._syncline_trigger ORDER BY rowid"));
  }
}
