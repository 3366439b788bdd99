package io.syncline.sim.history;

import io.syncline.core.util.Text;
import io.syncline.sim.history.HistoryLog.Counter;
import io.syncline.sim.model.Edit;
import io.syncline.sim.model.EditTime;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.report.Digest;
import io.syncline.storage.row.GarbageCollectionHorizon;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** Executes the steps of one history, then delivers everything and checks convergence. */
final class HistoryRunner {
  private static final int MAX_SITE_COUNT = 5;
  private static final long CLOCK_ERROR_MILLIS = Duration.ofHours(2).toMillis();

  /** Accepted clock errors: any two differ by less than the limit on skew. */
  private static final List<Long> SKEWS_MILLIS = List.of(0L, 0L, 0L, 2L, -500L, 90_000L, -90_000L);

  private final PublishedSchema schema;
  private final Path directory;
  private final HistoryLog log;
  private final List<ModeledSite> sites = new ArrayList<>();
  private final ReceivedBatches allBatches = new ReceivedBatches();
  private final Map<EditTime, Edit> sealedEditsByTime = new HashMap<>();
  private final AtomicLong elapsedMillis = new AtomicLong();
  private final ConflictChecker conflictChecker;
  private final MirrorChecker mirrorChecker;
  private final HistorySources historySources;
  private final boolean collects;
  private final boolean canForgetBatches;
  private int fileCount;

  private HistoryRunner(PublishedSchema schema, Path directory, HistoryLog log, History history) {
    this.schema = schema;
    this.directory = directory;
    this.log = log;
    conflictChecker = new ConflictChecker(schema);
    mirrorChecker = new MirrorChecker(log);
    collects = history.hasStep(Step.Kind.COLLECT);
    historySources = new HistorySources(schema, sites, allBatches, this::allocateFile, history);
    // A forgotten fork can apply out of order.
    canForgetBatches = !history.hasStep(Step.Kind.CLONE);
  }

  /** Throws if a replica fails or differs from the model. Replaces all files in the directory. */
  static void runHistory(History history, PublishedSchema schema, Path directory, HistoryLog log) {
    Directories.createEmptyDirectory(directory);
    log.addCount(Counter.HISTORIES, 1);
    schema.getAdoptedEdits().forEach(edit -> log.addTraceLine("-- adopted " + edit.values()));
    HistoryRunner runner = new HistoryRunner(schema, directory, log, history);
    try {
      RandomSource random = new RandomSource(~history.seed());
      for (int index = 0; index < history.siteCount(); index++) {
        runner.addInitialSite(random);
      }
      history.steps().forEach(runner::runStep);
      runner.convergeSites(random);
    } finally {
      runner.sites.forEach(ModeledSite::close);
    }
  }

  private void runStep(Step step) {
    RandomSource random = new RandomSource(step.seed());
    elapsedMillis.addAndGet(random.chooseElement(List.of(0, 0, 1, 3, 700, 60_000)));
    ModeledSite site = sites.get(step.siteIndex() % sites.size());
    switch (step.kind()) {
      case TRANSACTION -> runTransaction(site, random, step.size());
      case SEAL -> sealEdits(site);
      case DELIVER ->
          deliverBatches(site, random.chooseSubset(allBatches.getBatches(), 60), random);
      case SYNC -> {
        sealEdits(site);
        deliverBatches(site, allBatches.getBatches(), random);
      }
      case MIGRATE ->
          migrateSite(
              site,
              random.nextBoolean(40)
                  ? schema.getLatestVersion()
                  : Math.min(schema.getLatestVersion(), site.getVersion() + 1));
      case REPLAY -> compareSite(site);
      case PIN -> pinSite(site, random);
      case CLONE -> cloneSite(site, random);
      case MERGE_SNAPSHOT ->
          mergeSnapshot(site, sites.get(random.nextInt(0, 59) % sites.size()), random);
      case JOIN -> joinFromSite(site, random);
      case REOPEN -> {
        traceAction(site, "reopen");
        site.reopenAfter(() -> {});
      }
      case STEP_CLOCK -> stepClock(site, random);
      case COLLECT -> collectClocks(site, random);
    }
    mirrorChecker.checkSites(sites, random, 35);
  }

  /** Delivers one author's batches first, so that those of the others are often late. */
  private void collectClocks(ModeledSite site, RandomSource random) {
    List<Integer> authorIds =
        List.of(
            site.getReplica().getSiteId(), random.chooseElement(sites).getReplica().getSiteId());
    deliverBatches(
        site,
        allBatches.getBatches().stream()
            .filter(batch -> authorIds.contains(batch.batch().header().siteId()))
            .toList(),
        random);
    GarbageCollectionHorizon target =
        new GarbageCollectionHorizon(
            random.nextBoolean(70)
                ? Long.MAX_VALUE
                : SealedBatch.findMaxClock(random.chooseSubset(allBatches.getBatches(), 50)),
            random.nextBoolean(60) ? site.getVersion() : random.nextInt(1, site.getVersion()));
    if (!hasFastClock(site)) {
      traceAction(site, "collect toward " + target);
      site.collectClocks(target);
    }
    if (canForgetBatches && random.nextBoolean(40)) {
      traceAction(site, "forget all but the latest applied batch of each other site");
      site.getReplica()
          .getDatabase()
          .runWithoutFsync(
              () ->
                  new AppliedBatches(site.getReplica().getDatabase())
                      .trimIdleChains(
                          site.getReplica().getSiteId(), 2 * SiteClock.START_EPOCH_MILLIS));
    }
  }

  private void runTransaction(ModeledSite site, RandomSource random, int statementCount) {
    traceAction(site, "write at version " + site.getVersion());
    site.runTransaction(random, statementCount);
    if (random.nextBoolean(25)) { // Longer chains make it likelier that a predecessor is missing.
      sealEdits(site);
    }
  }

  /** A site with a fast clock is refused instead, and keeps its edits unsealed. */
  private void sealEdits(ModeledSite site) {
    if (hasFastClock(site)) {
      traceAction(site, "clock refusal");
      site.getReplica().getOutbox().recordClockRefusal(site.getClock().getErrorMillis(), true);
      return;
    }
    traceAction(site, "seal");
    List<SealedBatch> batches = site.sealEdits();
    allBatches.addBatches(batches);
    for (SealedBatch batch : batches) {
      for (Edit edit : batch.edits()) {
        Edit other = sealedEditsByTime.put(edit.time(), edit);
        log.addCountIf(
            Counter.CONFLICTS_WITH_EQUAL_TIMESTAMPS,
            other != null && other.rowId().equals(edit.rowId()) && !other.equals(edit));
      }
    }
  }

  /** Delivers the batches shuffled and partly duplicated, in one or two merges. */
  private void deliverBatches(ModeledSite site, List<SealedBatch> batches, RandomSource random) {
    boolean compares = random.nextBoolean(80);
    List<SealedBatch> delivery = new ArrayList<>(batches);
    delivery.addAll(random.chooseSubset(batches, 15));
    delivery = random.nextBoolean(70) ? random.shuffleElements(delivery) : delivery;
    int splitIndex = random.nextBoolean(70) ? 0 : random.nextInt(0, delivery.size());
    for (List<SealedBatch> part :
        List.of(delivery.subList(0, splitIndex), delivery.subList(splitIndex, delivery.size()))) {
      if (!part.isEmpty()) {
        traceAction(site, "merge " + part);
        site.mergeBatches(part);
      }
    }
    if (compares && !batches.isEmpty()) {
      compareSite(site);
    }
  }

  private void migrateSite(ModeledSite site, int version) {
    traceAction(site, "receive migrations through version " + version);
    site.migrateSchema(version);
  }

  private void compareSite(ModeledSite site) {
    traceAction(site, "replay and compare");
    site.replayAndCompare(historySources);
  }

  private void pinSite(ModeledSite site, RandomSource random) {
    boolean pins = random.nextBoolean(70);
    int version = site.getVersion() + random.nextInt(0, 1);
    traceAction(site, pins ? "pin to version " + version : "unpin");
    site.setPin(pins ? version : ModeledSite.NOT_PINNED);
  }

  /** Both copies then write in the same millisecond, which gives equal timestamps. */
  private void cloneSite(ModeledSite site, RandomSource random) {
    if (sites.size() < MAX_SITE_COUNT) {
      traceAction(site, "clone as replica" + sites.size());
      log.addCount(Counter.CLONES, 1);
      ModeledSite clone = site.cloneSite(allocateFile());
      sites.add(clone);
      if (random.nextBoolean(70)) {
        runTransaction(site, new RandomSource(random.nextSeed()), 2);
        runTransaction(clone, new RandomSource(random.nextSeed()), 2);
      }
    }
  }

  private void mergeSnapshot(ModeledSite site, ModeledSite source, RandomSource random) {
    if (!source.equals(site) && !hasFastClock(source)) {
      migrateSite(site, source.getVersion());
      if (site.getVersion() >= source.getVersion()) {
        Path snapshotFile = writeSnapshot(source, random);
        if (site.canJoinSnapshot(snapshotFile)) {
          traceAction(site, "merge the snapshot");
          site.mergeSnapshot(snapshotFile, source);
        } else if (site.getVersion() == source.getVersion() && !hasFastClock(site)) {
          sealEdits(site);
          traceAction(site, "replace the contents with the snapshot");
          site.replaceWithSnapshot(snapshotFile, source);
        }
        compareSite(site);
      }
    }
  }

  private void joinFromSite(ModeledSite source, RandomSource random) {
    if (sites.size() < MAX_SITE_COUNT && !hasFastClock(source)) {
      ReplicaDriver driver =
          ReplicaDriver.joinFromSnapshot(
              writeSnapshot(source, random), allocateFile(), getNextSiteId(), createClock(random));
      ModeledSite site = addSite(driver, random);
      site.inheritState(source);
      compareSite(site);
    }
  }

  private void addInitialSite(RandomSource random) {
    Path file = allocateFile();
    Directories.copyFile(schema.getInitialDatabase(getNextSiteId()), file);
    addSite(ReplicaDriver.openReplica(file, createClock(random)), random);
  }

  private ModeledSite addSite(ReplicaDriver driver, RandomSource random) {
    String pragmas =
        Text.format(
            "PRAGMA foreign_keys = %b; PRAGMA recursive_triggers = %b",
            random.nextBoolean(70), random.nextBoolean(25));
    ModeledSite site = new ModeledSite(driver, pragmas, schema, log, conflictChecker);
    sites.add(site);
    traceAction(
        site,
        Text.format(
            "join with siteId=%d, skewMillis=%d; %s",
            site.getReplica().getSiteId(), site.getClock().getErrorMillis(), pragmas));
    return site;
  }

  private int getNextSiteId() {
    return FleetOrigin.HEADQUARTERS_SITE_ID + 1 + sites.size();
  }

  private SiteClock createClock(RandomSource random) {
    return new SiteClock(elapsedMillis::get, random.chooseElement(SKEWS_MILLIS));
  }

  /** Delivers some batches first, so that the snapshot often has held ones. */
  private Path writeSnapshot(ModeledSite source, RandomSource random) {
    deliverBatches(source, random.chooseSubset(allBatches.getBatches(), 50), random);
    sealEdits(source);
    if (collects) { // A cut needs the snapshot's vector to name its edits, as a depot's does.
      source.mergeBatches(source.getOwnBatches());
    }
    traceAction(source, "write a snapshot");
    log.addCount(Counter.SNAPSHOTS, 1);
    Path snapshotFile = allocateFile();
    source.getReplica().writeSnapshot(snapshotFile);
    return snapshotFile;
  }

  /** Makes the clock fast or corrects it, with or without a process that observes the step. */
  private void stepClock(ModeledSite site, RandomSource random) {
    long stepMillis = hasFastClock(site) ? -CLOCK_ERROR_MILLIS : CLOCK_ERROR_MILLIS;
    boolean isObserved = random.nextBoolean(50);
    traceAction(
        site, Text.format("step the clock by %d ms, isObserved=%b", stepMillis, isObserved));
    Outbox outbox = site.getReplica().getOutbox();
    if (isObserved) {
      outbox.recordClockSample();
    }
    site.stepClock(site.getClock().getErrorMillis() + stepMillis);
    if (isObserved) {
      outbox.recordClockSample();
    }
  }

  private void convergeSites(RandomSource random) {
    log.addTraceLine("-- converge");
    for (ModeledSite site : sites) {
      if (hasFastClock(site)) {
        stepClock(site, random);
      }
      sealEdits(site);
    }
    int version = sites.stream().mapToInt(ModeledSite::getLatestVersion).max().orElseThrow();
    for (ModeledSite site : sites) {
      deliverBatches(site, allBatches.getBatches(), random);
      site.setPin(ModeledSite.NOT_PINNED);
      migrateSite(site, version);
      compareSite(site);
    }
    mirrorChecker.checkSites(sites, random, 100);
    conflictChecker.checkConflicts(log);
    List<Digest> digests = sites.stream().map(site -> site.getReplica().computeDigest()).toList();
    if (digests.stream().distinct().count() > 1) {
      throw new PropertyViolationException("the digests of equal replicas differ: " + digests);
    }
    log.addCountIf(
        Counter.HISTORIES_WITH_VIOLATIONS,
        ViolationChecker.checkViolations(sites.get(0).getReplica(), schema));
  }

  private static boolean hasFastClock(ModeledSite site) {
    return site.getClock().getErrorMillis() > CLOCK_ERROR_MILLIS / 2;
  }

  private Path allocateFile() {
    return directory.resolve(++fileCount + ".db");
  }

  private void traceAction(ModeledSite site, String action) {
    log.addTraceLine(
        Text.format("%d ms, replica%d: %s", elapsedMillis.get(), sites.indexOf(site), action));
  }
}
