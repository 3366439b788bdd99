package io.syncline.sim.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.sim.simulation.fleet.SimulatedSite;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Watching devices share the depot's reads of its log, although each omits its own batches. */
class SharedReadsTest extends SimulatedFleetTestBase {
  /** The sizes give a whole batch, fragments in one range, and fragments in several. */
  @ParameterizedTest
  @ValueSource(ints = {10_000, 100_000, 1_000_000})
  void sendsBatchToEveryWatcherExceptItsAuthor(int byteCount) {
    fleet.createHeadquarters("CREATE TABLE photo(id TEXT PRIMARY KEY NOT NULL, data BLOB)");
    List<SimulatedSite> watchers = Stream.of("ana", "ben", "eva").map(this::addDevice).toList();
    for (SimulatedSite watcher : watchers) {
      var unused = watcher.watch();
    }
    fleet.getScheduler().runFor(10_000);
    Map<String, Long> receivedByteCounts = new HashMap<>();
    fleet
        .getNetwork()
        .addObserver(
            (source, destination, frame) ->
                receivedByteCounts.merge(destination, (long) frame.length, Long::sum));
    Random random = new Random(byteCount);

    for (SimulatedSite author : watchers) {
      receivedByteCounts.clear();
      byte[] data = new byte[byteCount];
      random.nextBytes(data);
      author
          .getDatabase()
          .runInTransaction(
              () ->
                  author
                      .getDatabase()
                      .execute("INSERT INTO photo VALUES (?, ?)", author.getName(), data));
      fleet.getScheduler().runFor(10_000);

      assertThat(receivedByteCounts.get(author.getName())).isLessThan(byteCount / 2);
      for (SimulatedSite watcher : watchers) {
        assertThat(
                watcher
                    .getDatabase()
                    .queryLong(
                        "SELECT count(*) FROM photo WHERE id = ? AND data = ?",
                        author.getName(),
                        data))
            .as("the photo of %s on %s", author.getName(), watcher.getName())
            .isOne();
      }
    }
  }
}
