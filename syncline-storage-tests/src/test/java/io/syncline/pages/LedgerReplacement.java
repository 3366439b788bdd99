package io.syncline.pages;

import io.syncline.pages.file.PageCommit;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import java.nio.file.Path;
import java.util.List;

/** Reaches a generation by replacing the ledger's tables with those of another file. */
final class LedgerReplacement extends LedgerMerge {
  @Override
  PageCommit mergeGeneration(PageWriter writer, Path file, long generation, boolean isDurable) {
    Path sourceFile = file.resolveSibling("source.db");
    DatabaseFiles.deleteDatabase(sourceFile);
    try (Database source = Database.createWithRollbackJournal(sourceFile);
        Database target = Database.openReadOnly(file);
        PageWriter reader = new PageWriter(sourceFile, new CountingClock(), Runnable::run);
        ReplacementTransaction.Start start = new ReplacementTransaction.Start(writer, file)) {
      source.executeScript(
          "PRAGMA synchronous = OFF; PRAGMA page_size = "
              + Ledger.PAGE_SIZE
              + "; VACUUM; PRAGMA journal_mode = WAL");
      Ledger.createTables(source);
      new LedgerMerge().mergeGeneration(reader, sourceFile, generation, false);
      try (ReplacementTransaction transaction = start.openSource(reader)) {
        transaction.replaceTables(List.of("entry", "progress"));
        return transaction.commit(
            changedTables -> {
              source.execute(
                  "UPDATE entry SET save_count = ? WHERE id = 1", Ledger.countSaves(target));
              transaction.followSource();
            });
      }
    }
  }
}
