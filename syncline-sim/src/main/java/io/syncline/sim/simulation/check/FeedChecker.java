package io.syncline.sim.simulation.check;

import io.syncline.core.util.Text;
import io.syncline.sim.feed.FeedMirror;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.storage.Replica;
import io.syncline.storage.feed.CatchUpState;
import java.util.Collection;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Keeps a mirror of each site from its feed. A mirror is outside its site's disk, so it and its
 * cursor survive every fault of the site.
 */
public final class FeedChecker {
  private static final String FEED_NAME = "mirror";
  private static final double READ_PROBABILITY = 0.4;

  private final IdentityHashMap<SimulatedSite, FeedMirror> mirrorsBySite = new IdentityHashMap<>();
  private final History history;
  private final RandomGenerator random;

  public FeedChecker(History history, long seed) {
    this.history = history;
    random = new SplittableRandom(seed);
  }

  /** Reads the feeds of some of {@code sites}. It ignores the table in which faults flip bits. */
  public void checkRunningFleet(List<SimulatedSite> sites) {
    for (SimulatedSite site : sites) {
      if (site.hasReplica() && site.isRunning() && random.nextDouble() < READ_PROBABILITY) {
        checkSite(site, "reference");
      }
    }
  }

  /** Compares all tables of {@code members}, which have drained and so must have caught up. */
  public void checkDrainedFleet(Collection<SimulatedSite> members) {
    for (SimulatedSite site : members) {
      if (site.hasReplica()) {
        checkSite(site);
        if (!CatchUpState.isCaughtUp(site.getDatabase())) {
          history.failures().add(site + " has drained, but is_caught_up=0");
        }
      }
    }
  }

  private void checkSite(SimulatedSite site, String... ignoredTableNames) {
    Replica replica = site.getReplica();
    FeedMirror mirror = mirrorsBySite.computeIfAbsent(site, unused -> new FeedMirror(FEED_NAME));
    if (mirror.getCursor() == null && !replica.getFeeds().listFeeds().isEmpty()) {
      replica.getFeeds().dropFeed(FEED_NAME); // A clone has the feed of its original.
    }
    if (replica.getFeeds().listFeeds().isEmpty()) {
      replica.getFeeds().createFeed(FEED_NAME, List.of());
    }
    List<String> operations = mirror.readChanges(replica);
    operations.stream()
        .map(
            line ->
                line.startsWith("reload")
                    ? "reload" + line.substring(line.lastIndexOf(' '))
                    : line.substring(0, line.indexOf(' ')))
        .distinct()
        .forEach(kind -> history.addToCounter("feed reads with " + kind, 1));
    mirror
        .findDifference(replica, ignoredTableNames)
        .ifPresent(
            difference ->
                history
                    .failures()
                    .add(
                        Text.format(
                            "the feed of %s gave %s, and then %s", site, operations, difference)));
    if (random.nextDouble() < READ_PROBABILITY) {
      replica.getFeeds().acknowledgeCursor(FEED_NAME, Objects.requireNonNull(mirror.getCursor()));
    }
  }
}
