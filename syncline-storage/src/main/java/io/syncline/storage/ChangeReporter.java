package io.syncline.storage;

import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.feed.ChangeTracker;
import io.syncline.storage.localtrigger.TriggerRetry;
import io.syncline.storage.merge.MergeResult;
import io.syncline.storage.migration.ReplicaSchema;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reports a replica's changed rows on the thread that committed them, so that no later failure or
 * cancellation can lose the report.
 */
public final class ChangeReporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChangeReporter.class);

  private final ReplicaSchema schema;
  private @Nullable ChangeTracker tracker;

  ChangeReporter(ReplicaSchema schema) {
    this.schema = schema;
  }

  public void setTracker(ChangeTracker tracker) {
    this.tracker = tracker;
  }

  /**
   * Runs {@code merge}, which can fail after a commit. It is repeated if a local trigger fails it.
   */
  public MergeResult callAndReport(Supplier<MergeResult> merge) {
    return trackChanges(() -> TriggerRetry.callWithRetries(merge));
  }

  void runAndReportMigrations(Runnable migrations) {
    trackChanges(
        () -> {
          migrations.run();
          return true;
        });
  }

  <T> T trackChanges(Supplier<T> work) {
    ChangeTracker current = tracker;
    if (current == null || schema.getDatabase().isInTransaction()) {
      return work.get();
    }
    Database database = schema.getDatabase();
    current.reportChanges(
        schema.getSiteContext(),
        write -> database.runWithoutFsync(() -> database.runInTransaction(write)));

    try {
      return work.get();
    } finally {
      try {
        current.reportChanges(schema.getSiteContext(), /* isFileReplaced= */ false);

      } catch (StorageException e) {
        LOGGER.debug("cannot read the changed keys; the next report includes them", e);
      }
    }
  }
}
