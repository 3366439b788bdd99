package io.syncline.planner.correction;

import io.syncline.core.migration.Migration;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.batch.LateEditQueue.Row;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Runs a migration's file on disposable copies of one generation of its shadow. */
final class Experiments {
  private final Migration migration;
  private final FileRunner fileRunner;
  private final Database shadow;
  private final LateEditQueue queue;
  private final Clock clock;
  private final Path directory;
  private final Runnable stopCheck;
  private final long lastPartId;

  /**
   * Writes only to {@code directory}. {@code stopCheck} can throw.
   *
   * @param shadow stays readable after a run has replaced its file
   * @param lastPartId the last queued part when the caller began its work
   */
  Experiments(
      Replica headquarters,
      Migration migration,
      FileRunner fileRunner,
      Database shadow,
      Path directory,
      Runnable stopCheck,
      long lastPartId) {
    this.migration = migration;
    this.fileRunner = fileRunner;
    this.shadow = shadow;
    this.directory = directory;
    this.stopCheck = stopCheck;
    this.lastPartId = lastPartId;
    queue = new LateEditQueue(headquarters.getDatabase());
    clock = headquarters.getSchema().getClock();
  }

  /**
   * Runs the file after the edits that {@code edits} passes to its argument. Calls {@code
   * resultConsumer} unless the file fails.
   */
  void runExperiment(
      boolean ignoresConflicts, Consumer<Consumer<Row>> edits, Consumer<RowReader> resultConsumer) {
    stopCheck.run();
    Path copy = directory.resolve("experiment.db");
    Path result = directory.resolve("experiment-result.db");
    DatabaseFiles.copyPages(shadow, copy);
    try (Replica replica = ShadowRun.openCopy(copy, clock)) {
      ShadowRun.mergeEdits(replica, migration, edits, directory);
      boolean hasSucceeded =
          fileRunner.runFile(replica, result, FileRunner.Mode.EXPERIMENT).isEmpty();
      if (!hasSucceeded && ignoresConflicts) {
        DatabaseFiles.deleteDatabase(result);
        hasSucceeded =
            fileRunner.runFile(replica, result, FileRunner.Mode.IGNORE_CONFLICTS).isEmpty();
      }
      if (hasSucceeded) {
        try (Database database = Database.open(result, clock);
            RowReader rows = new RowReader(database, migration.getCatalog())) {
          resultConsumer.accept(rows);
        }
      }
    }
    DatabaseFiles.deleteDatabase(copy);
    DatabaseFiles.deleteDatabase(result);
  }

  /** Returns whether late edits of any version were queued since the caller began its work. */
  boolean hasNewParts() {
    return queue.getLastPartId() != lastPartId;
  }
}
