package io.syncline.planner.correction;

import io.syncline.core.migration.CorrectionRecipe;
import io.syncline.core.migration.Migration;
import io.syncline.core.schema.Catalog;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.batch.LateEditQueue.Part;
import io.syncline.storage.migration.ShadowFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Runs a {@link CorrectionReview} and then a step of the searches, on one generation of a shadow. A
 * {@link CorrectionRun} on another connection may replace that shadow meanwhile.
 */
final class ReviewRun {
  private final Replica replica;
  private final Database database;
  private final Migration migration;
  private final int version;
  private final LateEditQueue queue;
  private final @Nullable CorrectionCache cache;
  private final Path directory;
  private final Runnable stopCheck;

  /** The result of {@link #reviewCorrections}. */
  enum Outcome {
    /** A run was committing. The review stays due. */
    SKIPPED,
    COMPLETED,
    NEEDS_RUN
  }

  /** A connection to the shadow, and the state of the queue when it was opened. */
  private record Start(
      Database shadow, long generation, long generationSum, long mergeCount, long lastPartId) {}

  ReviewRun(
      Replica replica,
      Migration migration,
      @Nullable CorrectionCache cache,
      Path directory,
      Runnable stopCheck) {
    this.cache = cache;
    this.replica = replica;
    this.migration = migration;
    this.directory = directory;
    this.stopCheck = stopCheck;
    database = replica.getDatabase();
    version = migration.getVersion();
    queue = new LateEditQueue(database);
  }

  Outcome reviewCorrections() {
    Corrector.deleteFiles(directory);
    Path file = new ShadowFiles(replica.getSchema()).getFile(migration);
    // A run replaces the file under the write lock.
    Start start =
        database.callInTransaction(
            () -> {
              long generation = queue.findGeneration(version).orElse(0L);
              long generationSum = queue.sumGenerations(version);
              long mergeCount = queue.getMergeCount();
              long lastPartId = queue.getLastPartId();
              return new Start(
                  ShadowRun.openShadow(file), generation, generationSum, mergeCount, lastPartId);
            });
    Catalog previous = replica.getSchema().findMigration(version - 1).orElseThrow().getCatalog();
    try (Database shadow = start.shadow;
        RowReader shadowRows = new RowReader(shadow, previous)) {
      if (new LateEditQueue(shadow).findGeneration(version).orElse(0L) < start.generation) {
        throw new UnusableShadowException(file + " is older than data.db");
      }
      return reviewShadow(start, shadowRows);
    }
  }

  private Outcome reviewShadow(Start start, RowReader shadow) {
    CorrectionRecipe recipe = ShadowRun.readRecipe(start.shadow, migration);
    Experiments experiments =
        new Experiments(
            replica,
            migration,
            new FileRunner(replica, migration, recipe),
            start.shadow,
            directory,
            stopCheck,
            start.lastPartId);
    boolean needsRun;
    try (ListedRows listedRows = new ListedRows(replica, migration, directory)) {
      CorrectionReview review = new CorrectionReview(replica, migration, recipe, listedRows);
      Optional<List<Part>> reviewedParts =
          database.callInSnapshot(() -> reviewParts(start, review, shadow));
      if (reviewedParts.isEmpty()) {
        return Outcome.SKIPPED;
      }
      review.listLostWrites(shadow, experiments);
      boolean hasCorrections = !reviewedParts.get().isEmpty();
      // The first run after an upgrade lists the rows that release 0.4.0 has merged under one key.
      needsRun =
          !review.getFlaggedRows().isEmpty()
              || (hasCorrections && !FileRunner.hasBaseline(start.shadow));
      // Without any of these, no merge can matter before the next run.
      boolean isFinal =
          !hasCorrections && LateReferences.isEmpty(start.shadow) && !review.hasLateInsert();
      if (needsRun && cache != null) {
        cache.addRequest(migration, review.getFlaggedRows());
      }
      database.runInTransaction(() -> commitReview(start, listedRows, isFinal, needsRun));
    }
    if (needsRun) {
      return Outcome.NEEDS_RUN;
    }
    boolean usesSlices = cache != null && cache.getMode() != CorrectionCache.Mode.ROWS;
    if (cache != null) {
      cache
          .findWithheldEffects(migration, start.generation)
          .ifPresent(effects -> listWithheldWrites(effects, start, shadow, experiments));
    }
    new DiscardedWriteSearch(
            replica, migration, recipe, shadow, start.generation, experiments, directory)
        .runStep(
            usesSlices
                ? Slice.findPlan(replica.getSchema(), migration, recipe, start.shadow)
                : Optional.empty());
    return Outcome.COMPLETED;
  }

  /** Runs one step of the search that the last run has left. */
  private void listWithheldWrites(
      List<CauseFinder.Effect> effects, Start start, RowReader shadow, Experiments experiments) {
    if (queue.getUntracedCount(version, LateEditQueue.Search.WITHHELD) == 0) {
      return;
    }
    Path file = directory.resolve("withheld.db");
    try (ListedRows listedRows = ListedRows.createInFile(replica, migration, file)) {
      List<CauseFinder.Effect> newEffects =
          effects.stream()
              .filter(effect -> listedRows.addCase(effect.row(), effect.caseName()))
              .toList();
      new CauseFinder(migration, shadow, experiments, listedRows, newEffects).listCauses();
      database.runInTransaction(
          () ->
              queue
                  .findGeneration(version)
                  .ifPresent(
                      generation -> {
                        listedRows.publishList();
                        if (generation == start.generation) {
                          queue.setUntracedCount(
                              version,
                              LateEditQueue.Search.WITHHELD,
                              listedRows.getDeferredCaseCount());
                        }
                      }));
    }
  }

  /** Returns empty unless headquarters shows exactly the corrections of the shadow's generation. */
  private Optional<List<Part>> reviewParts(Start start, CorrectionReview review, RowReader shadow) {
    if (start.generation == 0
        || queue.findGeneration(version).orElse(0L) != start.generation
        || queue.hasHeldCorrection(migration)) {
      return Optional.empty();
    }
    List<Part> parts = queue.listCorrectionParts(version);
    shadow.runInSnapshot(() -> review.reviewCorrections(shadow, queue.readRows(parts)));
    return Optional.of(parts);
  }

  private void commitReview(Start start, ListedRows listedRows, boolean isFinal, boolean needsRun) {
    if (queue.findGeneration(version).isPresent()) {
      long reviewedMergeCount = isFinal ? Long.MAX_VALUE : start.mergeCount;
      listedRows.publishList();
      queue.recordReview(
          version,
          queue.sumGenerations(version) == start.generationSum ? reviewedMergeCount : -1,
          needsRun);
      queue.setUntracedCount(version, LateEditQueue.Search.LOST, listedRows.getDeferredCaseCount());
    }
  }
}
