package io.syncline.sim.storm;

import io.syncline.pages.sqlite.Database;
import io.syncline.sim.bench.Timer;
import io.syncline.sim.bench.workload.Visibility;
import io.syncline.sim.storm.StormRecords.VisibilityRecord;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Records when queries on one laptop first show a sample of the other laptops' edits. */
final class VisibilityRecorder {
  private final StormPlan plan;
  private final int observerIndex;
  private final Path databaseFile;
  private final Path outputDirectory;
  private final Set<Integer> invisibleAuthors;
  private final Set<Integer> unfinishedSavers;
  private final Map<Integer, Integer> saveCountsByAuthor = new HashMap<>();

  VisibilityRecorder(StormPlan plan, int observerIndex, Path databaseFile, Path outputDirectory) {
    this.plan = plan;
    this.observerIndex = observerIndex;
    this.databaseFile = databaseFile;
    this.outputDirectory = outputDirectory;
    invisibleAuthors = new HashSet<>(plan.listObservedAuthors(observerIndex));
    unfinishedSavers = new HashSet<>(plan.listObservedSavers(observerIndex));
  }

  void recordUntilFinalSaves(long startMillis) {
    try (Visibility visibility = new Visibility(plan.createWorkload(), databaseFile, List.of());
        Database database = Database.openReadOnly(databaseFile)) {
      while (!invisibleAuthors.isEmpty() || !unfinishedSavers.isEmpty()) {
        long elapsedMillis = System.currentTimeMillis() - startMillis;
        invisibleAuthors.removeIf(
            author ->
                canHavePushed(author, elapsedMillis) && recordOfflineEdits(visibility, author));
        unfinishedSavers.removeIf(
            author -> !invisibleAuthors.contains(author) && recordSaves(database, author));
        Timer.sleepMillis(Machine.POLL_INTERVAL.toMillis());
      }
    }
  }

  private boolean canHavePushed(int authorIndex, long elapsedMillis) {
    return plan.findKind(authorIndex) == StormPlan.LaptopKind.PINNED
        || plan.drawConnectDelayMillis(authorIndex) <= elapsedMillis;
  }

  /** Returns whether the author's offline edits are visible. */
  private boolean recordOfflineEdits(Visibility visibility, int authorIndex) {
    boolean isVisible = visibility.isLastEditVisible(plan.createLaptopAuthor(authorIndex));
    if (isVisible) {
      appendRecord(authorIndex, 0);
    }
    return isVisible;
  }

  /** Returns whether the author's final save is visible. */
  private boolean recordSaves(Database database, int authorIndex) {
    long finalId = plan.getFinalSaveId(authorIndex);
    boolean isFinished =
        database.queryLong("SELECT count(*) FROM latency_probe WHERE id = ?", finalId) == 1;
    long lastId =
        database.queryLong(
            "SELECT max(id) FROM latency_probe WHERE id < ?", plan.getFinalSaveId(authorIndex + 1));
    int saveCount = (int) Math.max(0, lastId - finalId);
    if (saveCount > saveCountsByAuthor.getOrDefault(authorIndex, 0)) {
      saveCountsByAuthor.put(authorIndex, saveCount);
      appendRecord(authorIndex, saveCount);
    }
    return isFinished;
  }

  private void appendRecord(int authorIndex, int saveCount) {
    StormRecords.appendRecord(
        outputDirectory,
        new VisibilityRecord(observerIndex, authorIndex, saveCount, System.currentTimeMillis()));
  }
}
