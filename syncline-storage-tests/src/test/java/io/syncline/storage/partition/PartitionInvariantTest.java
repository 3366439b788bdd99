package io.syncline.storage.partition;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.PartitionGroup;
import io.syncline.core.batch.PartitionGroup.Link;
import io.syncline.core.partition.Partitions;
import io.syncline.core.partition.Subscription;
import io.syncline.storage.merge.WriterMode;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs generated histories, and shows that their checks detect a missing or needless dependency.
 */
class PartitionInvariantTest {
  private static final int STEP_COUNT = 150;
  private static final int UNSUBSCRIBED_ID = Partitions.computeId("west");

  @TempDir Path directory;

  /** A defect of the scheduler, planted by changing what the headers tell it. */
  enum PlantedBug {
    NO_SIBLING_WAIT("atomicity"),
    WAIT_FOR_UNSUBSCRIBED_SIBLING("progress"),
    WAIT_FOR_UNSUBSCRIBED_PREDECESSOR("progress"),
    NO_WAIT_FOR_OWN_PARTITION("order"),
    NO_WAIT_FOR_SHARED_PARTITION("order"),
    NO_WAIT_FOR_OTHER_REGION("order");

    private final String violatedInvariant;

    PlantedBug(String violatedInvariant) {
      this.violatedInvariant = violatedInvariant;
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {3, 4})
  void keepsInvariants(long seed) {
    runHistory(seed, (batch, subscription) -> batch);
  }

  @Tag("full")
  @Test
  void keepsInvariantsForMoreSeeds() {
    LongStream.range(5, 20).forEach(this::keepsInvariants);
  }

  @Tag("full")
  @ParameterizedTest
  @EnumSource
  void detectsPlantedBug(PlantedBug bug) {
    assertThatThrownBy(
            () ->
                LongStream.rangeClosed(1, 4)
                    .forEach(
                        seed ->
                            runHistory(
                                seed, (batch, subscription) -> plantBug(bug, batch, subscription))))
        .isInstanceOf(AssertionError.class)
        .cause()
        .hasMessageStartingWith("[" + bug.violatedInvariant);
  }

  private void runHistory(long seed, BiFunction<Batch, Subscription, Batch> network) {
    WriterMode writerMode = seed % 4 == 0 ? WriterMode.PAGE : WriterMode.SQL;
    try (PartitionedReplicas fleet =
        new PartitionedReplicas(directory.resolve("seed-" + seed), writerMode)) {
      new PartitionHistory(fleet, seed, network).runSteps(STEP_COUNT);
    } catch (AssertionError e) {
      throw new AssertionError("seed=" + seed, e);
    }
  }

  private static Batch plantBug(PlantedBug bug, Batch batch, Subscription subscription) {
    BatchHeader header = batch.header();
    PartitionGroup group = Objects.requireNonNull(header.group());
    int ownId = group.partitionId();
    Predicate<Link> isIgnored =
        link ->
            link.maxClock() < header.minClock()
                && bug
                    == (link.partitionId() == ownId
                        ? PlantedBug.NO_WAIT_FOR_OWN_PARTITION
                        : link.partitionId() == Partitions.SHARED_ID
                            ? PlantedBug.NO_WAIT_FOR_SHARED_PARTITION
                            : PlantedBug.NO_WAIT_FOR_OTHER_REGION);
    int predecessorId = group.predecessorPartitionId();
    if (bug == PlantedBug.WAIT_FOR_UNSUBSCRIBED_PREDECESSOR) {
      predecessorId = ownId;
    } else if (isIgnored.test(new Link(predecessorId, header.predecessorClock()))) {
      predecessorId = UNSUBSCRIBED_ID;
    }
    List<Link> siblings =
        group.laterSiblings().stream()
            .filter(link -> bug != PlantedBug.NO_SIBLING_WAIT)
            .map(
                link ->
                    bug == PlantedBug.WAIT_FOR_UNSUBSCRIBED_SIBLING
                            && !subscription.contains(link.partitionId())
                        ? new Link(ownId, link.maxClock())
                        : link)
            .toList();
    PartitionGroup planted =
        new PartitionGroup(
            ownId,
            predecessorId,
            group.heads().stream().filter(isIgnored.negate()).toList(),
            siblings);
    return new Batch(header.withGroup(header.segmentLink(), planted), batch.hash(), batch.body());
  }
}
