package io.syncline.sim.history;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Supplies the row clocks that a site has collected, from another site or from a new headquarters.
 */
final class HistorySources {
  private static final int HEADQUARTERS_COPY_SITE_ID = 99;

  private final PublishedSchema schema;
  private final List<ModeledSite> sites;
  private final ReceivedBatches allBatches;
  private final Supplier<Path> fileAllocator;
  private final RandomSource random;
  private final boolean hasClones;
  private final boolean hasCollection;

  /** Takes live views of the history's sites and batches. */
  HistorySources(
      PublishedSchema schema,
      List<ModeledSite> sites,
      ReceivedBatches allBatches,
      Supplier<Path> fileAllocator,
      History history) {
    this.schema = schema;
    this.sites = sites;
    this.allBatches = allBatches;
    this.fileAllocator = fileAllocator;
    random = new RandomSource(-history.seed());
    hasClones = history.hasStep(Step.Kind.CLONE);
    hasCollection = history.hasStep(Step.Kind.COLLECT);
  }

  /** Returns whether each update has a timestamp that identifies or follows its row's INSERT. */
  boolean namesEveryInsert() {
    return !hasClones && !hasCollection;
  }

  boolean hasCollection() {
    return hasCollection;
  }

  List<SealedBatch> getAllBatches() {
    return allBatches.getBatches();
  }

  /** Returns a description of the source that it used. */
  String restoreHistory(ModeledSite site) {
    for (ModeledSite source : random.shuffleElements(sites)) {
      if (!source.equals(site)) {
        source.auditStatements();
        if (site.restoreHistory(source.getReplica())) {
          return "replica" + sites.indexOf(source);
        }
      }
    }
    List<SealedBatch> batches = new ArrayList<>(site.getReceivedBatches());
    batches.addAll(random.chooseSubset(allBatches.getBatches(), 50));
    for (List<SealedBatch> merged : List.of(batches, site.getReceivedBatches())) {
      if (tryHeadquarters(site, merged)) {
        return "headquarters with " + merged;
      }
    }
    // A clone's write awaits the source's vector, which a site covers only after a complete pull.
    if (hasClones) {
      site.mergeBatches(site.getOwnBatches());
      if (tryHeadquarters(site, site.getReceivedBatches())) {
        return "headquarters, after merging its own batches";
      }
    }
    throw new PropertyViolationException(
        "a site refuses the history of a replica that has the same batches");
  }

  private boolean tryHeadquarters(ModeledSite site, List<SealedBatch> batches) {
    Path file = fileAllocator.get();
    Directories.copyFile(schema.getInitialDatabase(HEADQUARTERS_COPY_SITE_ID), file);
    try (ReplicaDriver headquarters =
        ReplicaDriver.openReplica(file, site.getClock().copyClock())) {
      headquarters.mergeBatches(
          random.chooseSubset(batches, 50).stream().map(SealedBatch::batch).toList());
      headquarters.applyMigrations(schema.getMigrations().subList(0, site.getLatestVersion()));
      headquarters.mergeBatches(batches.stream().map(SealedBatch::batch).toList());
      headquarters.replayQuarantine();
      return site.restoreHistory(headquarters.getReplica());
    }
  }
}
