package io.syncline.pages;

import io.syncline.pages.file.PageCommit;
import java.nio.file.Path;

/** The commit that the fault tests interrupt. A subclass needs a constructor without parameters. */
class LedgerMerge {
  PageCommit mergeGeneration(PageWriter writer, Path file, long generation, boolean isDurable) {
    try (PageTransaction transaction = writer.beginTransaction(() -> {})) {
      if (!isDurable) {
        transaction.skipFinalSync();
      } else if (generation % 2 == 1) {
        transaction.expectClientCommits();
      }
      Ledger.createChanges(generation).forEach(transaction::putRows);
      return transaction.commit(() -> {});
    }
  }
}
