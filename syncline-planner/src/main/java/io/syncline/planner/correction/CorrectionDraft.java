package io.syncline.planner.correction;

import io.syncline.core.batch.Batch;
import io.syncline.core.migration.CorrectionRecipe;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.planner.plan.SlicePlan;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.BodySpool;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.batch.LateEditQueue.Part;
import io.syncline.storage.migration.DropArchive;
import io.syncline.storage.migration.ReplicaSchema;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt to compute a correction. Until a {@link CorrectionRun} commits it, it has no effect.
 */
final class CorrectionDraft implements AutoCloseable {
  private final Replica replica;
  private final Migration migration;
  private final CorrectionRecipe recipe;
  private final Database base;
  private final List<Part> correctionParts;
  private final Path directory;
  private final Clock clock;
  private final LateEditQueue queue;
  private final ListedRows listedRows;
  private final BodySpool body;
  private final ShadowRun run;
  private final Catalog previousCatalog;
  private CorrectionComputation.@Nullable Exceptions exceptions;
  private List<Batch> correction = List.of();

  /**
   * What {@link #buildCorrection} does besides.
   *
   * @param generation that of the new shadow
   * @param hasUnqueuedEdits whether the shadow is new, and has late edits from before the
   *     publication
   * @param defersSearch whether a review lists the late edits whose corrections yield
   */
  record Options(
      long generation,
      boolean hasUnqueuedEdits,
      boolean defersSearch,
      Consumer<CorrectionInputs> inputCheck) {}

  /**
   * Creates its files in {@code directory}, whose other files it deletes.
   *
   * @param base the shadow without the new late edits
   */
  CorrectionDraft(
      Replica replica,
      Migration migration,
      CorrectionRecipe recipe,
      Database base,
      List<Part> correctionParts,
      Path directory,
      Runnable stopCheck) {
    this.replica = replica;
    this.migration = migration;
    this.recipe = recipe;
    this.base = base;
    this.correctionParts = correctionParts;
    this.directory = directory;
    clock = replica.getSchema().getClock();
    queue = new LateEditQueue(replica.getDatabase());
    previousCatalog =
        replica.getSchema().findMigration(migration.getVersion() - 1).orElseThrow().getCatalog();
    run = new ShadowRun(replica, migration, recipe, base.getFile(), directory, stopCheck);
    Corrector.deleteFiles(directory);
    listedRows = new ListedRows(replica, migration, directory);
    body = new BodySpool(directory);
  }

  ShadowRun getRun() {
    return run;
  }

  ListedRows getListedRows() {
    return listedRows;
  }

  /** Returns the result of {@link #buildCorrection}; empty if it has no edit. */
  List<Batch> getCorrection() {
    return correction;
  }

  Optional<SlicePlan> findSlicePlan() {
    return Slice.findPlan(replica.getSchema(), migration, recipe, base);
  }

  /** Call after {@link #buildCorrection}. */
  CorrectionComputation.Exceptions getExceptions() {
    return Objects.requireNonNull(exceptions);
  }

  /**
   * Merges {@code lateParts} into a copy of the shadow, and runs the file on {@code slice} or on
   * all rows.
   */
  void runFile(List<Part> lateParts, @Nullable Slice slice) {
    if (slice == null) {
      run.runFile(lateParts);
    } else {
      run.runSlice(lateParts, slice);
    }
    Map<Long, Long> keysByLateKey = new TreeMap<>();
    try (Database result = Database.open(run.getResultFile(), clock)) {
      AddedLookupRows rows = new AddedLookupRows(replica, result);
      recipe
          .lookupTableIds()
          .forEach(id -> keysByLateKey.putAll(rows.findKeys(migration.getCatalog().getTable(id))));
    }
    if (!keysByLateKey.isEmpty()) {
      if (slice != null) {
        throw new FullRunNeededException(
            "the new schema has added a lookup row", FullRunNeededException.Scope.SLICE);
      }
      run.replaceKeys(keysByLateKey);
    }
  }

  /** Starts to merge {@code lateParts} and the last correction into {@code kept}. */
  CompletableFuture<Void> startMerges(KeptRows kept, List<Part> lateParts) {
    List<Batch> sentBatches = kept.listUnmergedParts().stream().map(queue::readPart).toList();
    List<Batch> publishedBatches = new ArrayList<>();
    try (RowReader baseRows = new RowReader(base, previousCatalog)) {
      NewSchemaWrites.readWrites(
          replica,
          migration,
          recipe,
          baseRows,
          writes ->
              sentBatches.forEach(
                  part -> writes.removeMovedReferences(part).ifPresent(publishedBatches::add)));
    }
    return kept.startMerges(
        sentBatches,
        publishedBatches,
        lateParts.stream().map(queue::readPart).toList(),
        replica.getExecutors().compute());
  }

  /**
   * Computes the correction, after {@link #runFile}.
   *
   * @param kept has the run's edits if it is filled, and otherwise receives the published rows
   */
  void buildCorrection(@Nullable KeptRows kept, Options options) {
    KeptRows filled = kept != null && kept.isFilled() ? kept : null;
    Path publishedFile = kept == null ? directory.resolve("published.db") : kept.getPublishedFile();
    if (filled == null) {
      ShadowRun.copyFile(run.getShadowFile(), publishedFile);
    }
    try (Replica published = ShadowRun.openCopy(publishedFile, clock)) {
      if (filled == null) {
        ReplicaSchema schema = published.getSchema();
        schema
            .getRunner()
            .runInTransaction(
                () -> schema.getPendingMigrations().runMigrations(List.of(migration)));
        if (kept != null) {
          DatabaseFiles.copyPages(published.getDatabase(), kept.getUncorrectedFile());
          kept.recordFilling(correctionParts, queue.readRows(correctionParts));
        }
      }
      try (Database uncorrected =
              Database.openReadOnly(kept == null ? publishedFile : kept.getUncorrectedFile());
          Database index = filled == null ? null : Database.openReadOnly(filled.getIndexFile());
          Database shadow = Database.open(run.getShadowFile(), clock);
          Database expected = Database.open(run.getResultFile(), clock);
          RowReader baseRows = new RowReader(base, previousCatalog);
          RowReader shadowRows = new RowReader(shadow, previousCatalog);
          RowReader uncorrectedRows = new RowReader(uncorrected, migration.getCatalog());
          RowReader publishedRows = new RowReader(published.getDatabase(), migration.getCatalog());
          RowReader expectedRows = new RowReader(expected, migration.getCatalog())) {
        uncorrected.executeScript(
            "BEGIN; SELECT count(*) FROM sqlite_schema"); // Starts its snapshot.
        shadow.executeScript("PRAGMA synchronous = OFF");
        if (filled == null) {
          mergeSentCorrections(published, shadowRows);
        }
        new LateEditQueue(shadow).setGeneration(migration.getVersion(), options.generation);
        run.findSlice().ifPresent(slice -> slice.completeResult(expected, publishedRows));
        SentEdits sentEdits = new SentEdits(queue.readRows(correctionParts), index);
        computeCorrection(
            published,
            new CorrectionInputs(
                baseRows, shadowRows, uncorrectedRows, publishedRows, expectedRows, sentEdits),
            filled,
            options);
      }
    }
  }

  private void mergeSentCorrections(Replica published, RowReader shadow) {
    NewSchemaWrites.readWrites(
        replica,
        migration,
        recipe,
        shadow,
        writes ->
            ShadowRun.mergeBatches(
                published,
                correctionParts.stream()
                    .map(queue::readPart)
                    .flatMap(part -> writes.removeMovedReferences(part).stream())));
  }

  private void computeCorrection(
      Replica published, CorrectionInputs inputs, @Nullable KeptRows filled, Options options) {
    options.inputCheck.accept(inputs);
    CorrectionComputation computation =
        new CorrectionComputation(replica, migration, recipe, inputs, filled, run, listedRows);
    computation.mergeLiveDeletes(published, directory);
    correction = computation.computeCorrection(options.hasUnqueuedEdits, body, directory);
    exceptions = computation.getExceptions();
    if (options.defersSearch) {
      exceptions
          .withheldEffects()
          .forEach(effect -> listedRows.deferCase(effect.row(), effect.caseName()));
    } else {
      new CauseFinder(
              migration,
              inputs.shadow(),
              run.createExperiments(inputs.shadow().getDatabase()),
              listedRows,
              exceptions.withheldEffects())
          .listCauses();
    }
    if (!correction.isEmpty()) {
      SeenCorrections seen = new SeenCorrections(migration, inputs.shadow());
      seen.addSite(replica.getSiteId(), Timestamp.toClock(clock.getEpochMillis() + 1));
      seen.storeSites(computation.getTime().clock());
    }
    correction.forEach(
        batch ->
            new DropArchive(replica.getSchema())
                .addDeletedRows(migration, batch, published.getDatabase()));
  }

  /** Returns the edits and listed writes, as lines that do not depend on the order of the work. */
  List<String> describeResult() {
    List<String> lines = new ArrayList<>(listedRows.describeContents());
    for (Batch batch : correction) {
      batch.forEachRow((tableId, row) -> lines.add("edit " + tableId + " " + row));
    }
    getExceptions()
        .withheldEffects()
        .forEach(effect -> lines.add("withheld " + effect.row() + " " + effect.caseName()));
    return lines.stream().sorted().toList();
  }

  @Override
  public void close() {
    try (listedRows;
        body) {
      // Only closes them.
    }
  }
}
