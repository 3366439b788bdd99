package io.syncline.sim.history;

import io.syncline.sim.feed.FeedMirror;
import io.syncline.storage.Replica;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;

/** Keeps a mirror of most sites from their feeds, and compares it with their tables. */
final class MirrorChecker {
  private static final String FEED_NAME = "mirror";

  private final IdentityHashMap<ModeledSite, FeedMirror> mirrorsBySite = new IdentityHashMap<>();
  private final HistoryLog log;

  MirrorChecker(HistoryLog log) {
    this.log = log;
  }

  /** Skips some reads, so that one read can span seals, merges, snapshots and migrations. */
  void checkSites(List<ModeledSite> sites, RandomSource random, int readPercent) {
    for (ModeledSite site : sites) {
      boolean hasFeed = site.getReplica().getSiteId() != FleetOrigin.HEADQUARTERS_SITE_ID + 3;
      if (hasFeed && random.nextBoolean(readPercent)) {
        log.addTraceLine("replica" + sites.indexOf(site) + ": read the feed");
        checkSite(
            site.getReplica(),
            mirrorsBySite.computeIfAbsent(site, unused -> new FeedMirror(FEED_NAME)),
            random);
      }
    }
  }

  private void checkSite(Replica replica, FeedMirror mirror, RandomSource random) {
    if (mirror.getCursor() == null) {
      if (!replica.getFeeds().listFeeds().isEmpty()) { // A clone has the feed of its original.
        replica.getFeeds().dropFeed(FEED_NAME);
      }
      replica.getFeeds().createFeed(FEED_NAME, List.of());
    }
    List<String> operations = mirror.readChanges(replica);
    log.addTraceLine("  " + operations);
    log.addCountIf(
        HistoryLog.Counter.FEED_READS_WITHOUT_RELOAD,
        !operations.isEmpty() && operations.stream().noneMatch(line -> line.startsWith("reload")));
    mirror
        .findDifference(replica)
        .ifPresent(
            difference -> {
              throw new PropertyViolationException("the feed's mirror differs: " + difference);
            });
    if (random.nextBoolean(50)) {
      replica.getFeeds().acknowledgeCursor(FEED_NAME, Objects.requireNonNull(mirror.getCursor()));
    }
    List<String> repeated = random.nextBoolean(20) ? mirror.readChanges(replica) : List.of();
    if (!repeated.isEmpty()) {
      throw new PropertyViolationException("the feed repeats " + repeated);
    }
  }
}
