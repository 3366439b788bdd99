package io.syncline.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Vectors with checkpoints behave like plain maps, at a cost that ignores their closed streams. */
class VersionVectorTest {
  private static final int DEPOT_COUNT = 3;

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(ints = {10, 60, 400})
  void agreesWithPlainMaps(int streamCount) {
    Random random = new Random(streamCount);
    List<VersionVector> vectors = List.of(new VersionVector(), new VersionVector());
    List<Map<Long, Long>> models = List.of(new TreeMap<>(), new TreeMap<>());

    for (int step = 0; step < 600; step++) {
      StreamHead head = createHead(random.nextInt(streamCount), random.nextInt(4));
      for (int index = 0; index < 2; index++) {
        if (random.nextInt(10) > 0) {
          vectors.get(index).setHead(head);
          models
              .get(index)
              .compute(head.streamId(), (id, old) -> head.offset() == 0 ? null : head.offset());
          vectors.get(index).createCheckpointsIfDue();
        }
      }
      checkOperations(vectors.get(0), vectors.get(1), models.get(0), models.get(1));
    }
  }

  private static void checkOperations(
      VersionVector vector,
      VersionVector other,
      Map<Long, Long> model,
      Map<Long, Long> otherModel) {
    Set<Interval> missing = new HashSet<>();
    Map<Long, Long> common = new TreeMap<>();
    otherModel.forEach(
        (streamId, offset) -> {
          missing.add(new Interval(streamId, model.getOrDefault(streamId, 0L), offset));
          common.put(streamId, Math.min(offset, model.getOrDefault(streamId, 0L)));
        });
    missing.removeIf(Interval::isEmpty);
    common.values().removeIf(offset -> offset == 0);
    Map<Long, Long> restricted = new TreeMap<>(model);
    restricted.keySet().removeIf(streamId -> streamId % 2 == 0);
    VersionVector changed = vector.createCopy();
    vector.listChanges(other).forEach(changed::setHead);
    VersionVector older = vector.selectOlderStreams(other);
    VersionVector reassembled = vector.selectOlderStreams(vector);
    reassembled.advanceTo(vector.selectNewestStreams());

    assertThat(new TreeMap<>(vector)).isEqualTo(model).hasSize(vector.size());
    assertThat(new HashSet<>(vector.listMissing(other))).isEqualTo(missing);
    assertThat(vector.covers(other)).isEqualTo(missing.isEmpty());
    assertThat(new TreeMap<>(vector.intersectWith(other))).isEqualTo(common);
    assertThat(new TreeMap<>(vector.restrictTo(Set.of(1)))).isEqualTo(restricted);
    assertThat(new TreeMap<>(changed)).isEqualTo(otherModel);
    assertThat(new TreeMap<>(reassembled)).isEqualTo(model);
    assertThat(vector.digestOlderStreams(other)).isEqualTo(older.digestOlderStreams(other));
    assertThat(vector.digestOlderStreams(other).streamCount()).isEqualTo(older.size());
  }

  @Test
  void storesEveryChangeAcrossCheckpoints() {
    Random random = new Random(1);
    VersionVector expectedHeads = new VersionVector();
    VersionVector expectedApplied = new VersionVector();
    try (StreamLog log = StreamLog.open(directory.resolve("log.db"), Clock.SYSTEM);
        Database database = Database.createInMemory()) {
      AppliedVectorStore store = new AppliedVectorStore(database);
      store.createTables();

      for (int step = 0; step < 20; step++) {
        List<StreamHead> heads =
            Stream.generate(() -> createHead(random.nextInt(300), random.nextInt(9)))
                .limit(25)
                .toList();
        log.callInTransaction(
            () -> {
              heads.forEach(log::restartStream);
              return true;
            });
        log.readChangedHeads();
        log.readChangedHeads();
        store.advanceVector(heads);
        heads.forEach(
            head -> {
              expectedHeads.setHead(head);
              expectedApplied.advanceTo(expectedHeads);
            });

        assertThat(List.of(log.getHeads(), log.getBatchHeads(), log.getLogStartOffsets()))
            .containsOnly(expectedHeads);
        assertThat(store.readVector()).isEqualTo(expectedApplied);
        assertThat(database.queryLong("SELECT count(*) FROM _syncline_vector"))
            .isLessThanOrEqualTo(2 * (PartitionVector.MAX_CLOSED_STREAM_COUNT + DEPOT_COUNT));
      }

      database.executeScript(
          """
          DROP TABLE _syncline_vector; DROP TABLE _syncline_checkpoint;
          CREATE TABLE _syncline_vector(stream_id INTEGER PRIMARY KEY, end_offset INTEGER NOT NULL)""");
      expectedApplied.forEach(
          (streamId, offset) ->
              database.execute("INSERT INTO _syncline_vector VALUES (?, ?)", streamId, offset));
      AppliedVectorStore.UPGRADE.upgradeDatabase(database);
      assertThat(new TreeMap<>(store.readVector())).isEqualTo(new TreeMap<>(expectedApplied));
    }
  }

  @Test
  void boundsClosedStreamsOutsideCheckpointsAcrossPartitions() {
    int partitionCount = 300;
    int maxChangedCount = partitionCount + 2 * PartitionVector.MAX_TOTAL_CLOSED_STREAM_COUNT;
    VersionVector vector = new VersionVector();
    Map<Long, Long> expectedOffsets = new TreeMap<>();
    try (StreamLog log = StreamLog.open(directory.resolve("log.db"), Clock.SYSTEM);
        Database database = Database.createInMemory()) {
      AppliedVectorStore store = new AppliedVectorStore(database);
      store.createTables();

      // Each restart of one depot opens a stream in every partition.
      for (int restartIndex = 0; restartIndex < 10; restartIndex++) {
        long firstStreamId = StreamIds.getFirstId(1) + (long) restartIndex * partitionCount;
        List<StreamHead> heads =
            IntStream.range(0, partitionCount)
                .mapToObj(
                    partitionId ->
                        new StreamHead(partitionId, firstStreamId + partitionId, 1 + partitionId))
                .toList();
        log.callInTransaction(
            () -> {
              heads.forEach(log::restartStream);
              return true;
            });
        log.readChangedHeads();
        log.readChangedHeads();
        store.advanceVector(heads);
        heads.forEach(vector::setHead);
        vector.createCheckpointsIfDue();
        heads.forEach(head -> expectedOffsets.put(head.streamId(), head.offset()));

        for (VersionVector actual :
            List.of(vector, log.getHeads(), log.getLogStartOffsets(), store.readVector())) {
          assertThat(new TreeMap<>(actual)).isEqualTo(expectedOffsets);
          assertThat(actual.countChangedStreams()).isLessThanOrEqualTo(maxChangedCount);
        }
      }
    }
  }

  @Test
  void comparesDifferentCheckpointsByReadingFewOfTheirStreams() {
    VersionVector vector = new VersionVector();
    IntStream.range(0, 40_000).forEach(index -> vector.setHead(createHead(2 * index, 1)));
    VersionVector newer = vector.createCopy();
    newer.setHead(createHead(80_000, 1));
    newer.setHead(createHead(30_000, 2));
    List<VectorCheckpoint> checkpoints =
        Stream.of(vector, newer)
            .map(item -> item.getPartitions().get(0).createCheckpoint())
            .toList();

    assertThat(vector.listMissing(newer)).hasSize(2);
    assertThat(newer.covers(vector)).isTrue();
    assertThat(newer.intersectWith(vector).selectNewestStreams()).hasSize(DEPOT_COUNT);

    assertThat(checkpoints.stream().mapToLong(VectorCheckpoint::getReadCount).sum())
        .isLessThan(6_000);
  }

  /** The partition is the parity of the stream id. */
  private static StreamHead createHead(int streamIndex, long offset) {
    return new StreamHead(
        streamIndex % 2, StreamIds.getFirstId(1 + streamIndex % DEPOT_COUNT) + streamIndex, offset);
  }
}
