package io.syncline.planner.correction;

import io.syncline.core.batch.Batch;
import io.syncline.core.migration.Migration;
import io.syncline.core.row.Timestamp;
import io.syncline.core.time.Clock;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.batch.LateEditQueue.Part;
import io.syncline.storage.batch.LateEditQueue.Row;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What one run of a migration leaves to the next, so that this merges only the new edits and checks
 * only the rows that they affect. Only the process that has written the files uses them, and only
 * after a committed run, so they need no fsync, backup or recovery.
 */
final class KeptRows {
  private final Migration migration;
  private final Path directory;
  private final Clock clock;

  /** That of the shadow whose edits the files have; 0 while they are absent. */
  private long generation;

  /** The correction parts after the last run. */
  private List<Part> sentParts = List.of();

  /** How many of {@link #sentParts} the files have. */
  private int mergedPartCount;

  private long lastSentClock;

  /** For each row that the last run has left different from the file's result, that result. */
  private Map<RowId, Map<Integer, Value>> expectedValues = Map.of();

  /** Those of {@link #expectedValues} that were kept or omitted. */
  private Set<RowId> keptOrOmittedRows = Set.of();

  /** The {@link RevivedRows} whose DELETEs the published rows have. */
  private Map<RowId, Timestamp> revivedDeleteTimes = Map.of();

  /** The rows for which reviews have requested the current run. */
  private Set<RowId> flaggedRows = Set.of();

  KeptRows(Migration migration, Path directory, Clock clock) {
    this.migration = migration;
    this.directory = directory;
    this.clock = clock;
  }

  /** Returns the path of {@link CorrectionInputs#published}. */
  Path getPublishedFile() {
    return directory.resolve("published.db");
  }

  /** Returns the path of {@link CorrectionInputs#uncorrected}. */
  Path getUncorrectedFile() {
    return directory.resolve("uncorrected.db");
  }

  /** Returns the path of the index of {@link SentEdits}. */
  Path getIndexFile() {
    return directory.resolve("sent.db");
  }

  Path getTemplateFile() {
    return directory.resolve("template.db");
  }

  boolean isFilled() {
    return generation > 0;
  }

  boolean isCurrent(long shadowGeneration, List<Part> correctionParts) {
    return generation == shadowGeneration
        && sentParts.equals(correctionParts)
        && Files.exists(getPublishedFile());
  }

  /** Deletes the files, so that the run fills them again. */
  void clearRows() {
    generation = 0;
    mergedPartCount = 0;
    lastSentClock = 0;
    Corrector.deleteFiles(directory);
  }

  void setFlaggedRows(Set<RowId> rows) {
    flaggedRows = rows;
  }

  /** Returns the rows that a run checks whatever its edits. */
  Set<RowId> listWatchedRows() {
    return Stream.of(expectedValues.keySet(), revivedDeleteTimes.keySet(), flaggedRows)
        .flatMap(Set::stream)
        .collect(Collectors.toSet());
  }

  /** Returns what the previous run's file gave {@code row}, which no late edit writes itself. */
  Map<Integer, Value> readExpectedValues(RowId row, RowReader published) {
    return expectedValues.containsKey(row) ? expectedValues.get(row) : published.readValues(row);
  }

  boolean isKeptOrOmitted(RowId row) {
    return keptOrOmittedRows.contains(row);
  }

  Map<RowId, Timestamp> getRevivedDeleteTimes() {
    return revivedDeleteTimes;
  }

  long getLastSentClock() {
    return lastSentClock;
  }

  List<Part> listUnmergedParts() {
    return sentParts.subList(mergedPartCount, sentParts.size());
  }

  /**
   * Starts to merge the new edits into the files.
   *
   * @param sentBatches those of {@link #listUnmergedParts}
   * @param publishedBatches {@code sentBatches} without the moved references
   */
  CompletableFuture<Void> startMerges(
      List<Batch> sentBatches,
      List<Batch> publishedBatches,
      List<Batch> lateBatches,
      Executor executor) {
    mergedPartCount = sentParts.size();
    return CompletableFuture.allOf(
        CompletableFuture.runAsync(
            () ->
                mergeBatches(
                    getPublishedFile(),
                    Stream.concat(publishedBatches.stream(), lateBatches.stream())),
            executor),
        CompletableFuture.runAsync(
            () -> mergeBatches(getUncorrectedFile(), lateBatches.stream()), executor),
        CompletableFuture.runAsync(
            () ->
                indexEdits(
                    () ->
                        sentBatches.stream()
                            .flatMap(batch -> LateEditQueue.listRows(batch).stream())
                            .iterator()),
            executor));
  }

  private void mergeBatches(Path file, Stream<Batch> batches) {
    try (Replica replica = ShadowRun.openCopy(file, clock)) {
      ShadowRun.mergeBatches(replica, batches);
      ShadowRun.compactClocks(replica);
    }
  }

  /**
   * Records that a run has filled the files with {@code correctionParts}, which have {@code edits}.
   */
  void recordFilling(List<Part> correctionParts, Iterable<Row> edits) {
    indexEdits(edits);
    mergedPartCount = correctionParts.size();
  }

  private void indexEdits(Iterable<Row> edits) {
    try (Database index = Database.createWithRollbackJournal(getIndexFile())) {
      index.executeScript("PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF");
      index.runInTransaction(() -> SentEdits.indexEdits(index, edits));
    }
    lastSentClock =
        Math.max(lastSentClock, CorrectionComputation.findLastSentClock(migration, edits));
  }

  /** Records a committed run, after which the queue has {@code correctionParts}. */
  void recordRun(
      long newGeneration, List<Part> correctionParts, CorrectionComputation.Exceptions exceptions) {
    generation = newGeneration;
    sentParts = correctionParts;
    expectedValues = exceptions.expectedValues();
    keptOrOmittedRows = exceptions.keptOrOmittedRows();
    revivedDeleteTimes = exceptions.revivedDeleteTimes();
  }
}
