package io.syncline.planner.correction;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The search finds exactly the changes that alter the result, whichever subsets fail. */
class ChangeBisectionTest {
  private static final int CHANGE_COUNT = 60;

  /** Changes {@code 2n} and {@code 2n + 1} below this id need each other. */
  private static final int SWAPPED_COUNT = 8;

  @Test
  void findsExactlyTheCauses() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      List<Integer> changeIds = new ArrayList<>(IntStream.range(0, CHANGE_COUNT).boxed().toList());
      Collections.shuffle(changeIds, random);
      int dependencyPercent = seed % 3 * 30;
      int[] requiredIds =
          IntStream.range(0, CHANGE_COUNT)
              .map(
                  id ->
                      id < SWAPPED_COUNT
                          ? id ^ 1
                          : random.nextInt(100) < dependencyPercent ? random.nextInt(id) : id)
              .toArray();
      Set<Integer> expectedIds = new HashSet<>(List.of(0, 1));
      random.ints(seed % 20, SWAPPED_COUNT, CHANGE_COUNT).forEach(expectedIds::add);
      ChangeBisection<Long> bisection =
          new ChangeBisection<>(
              changeIds,
              applied ->
                  applied.stream().allMatch(id -> applied.contains(requiredIds[id]))
                      ? Optional.of(applied.stream().filter(expectedIds::contains).count())
                      : Optional.empty(),
              (long) expectedIds.size(),
              ids -> List.of());

      assertThat(bisection.startSearch(List.of(10, 40))).isEmpty();
      assertThat(
              Stream.generate(() -> bisection.findNextCause(Set.of()))
                  .takeWhile(Optional::isPresent)
                  .flatMap(cause -> cause.orElseThrow().changeIds().stream()))
          .as("seed=%d", seed)
          .containsExactlyInAnyOrderElementsOf(expectedIds);
    }
  }

  /**
   * Only one of 2^n runs distinguishes these experiments, so both give one group with the cause.
   */
  @Test
  void keepsCauseInGroupThatOnlyExhaustiveSearchSplits() {
    List<Integer> changeIds = IntStream.range(0, CHANGE_COUNT).boxed().toList();
    for (Set<Integer> acceptedIds : List.of(Set.<Integer>of(), Set.of(3, 17, 22, 41, 58))) {
      ChangeBisection<Boolean> bisection =
          new ChangeBisection<>(
              changeIds,
              applied ->
                  applied.size() % CHANGE_COUNT == 0 || acceptedIds.equals(Set.copyOf(applied))
                      ? Optional.of(applied.contains(17))
                      : Optional.empty(),
              true,
              ids -> List.of());
      assertThat(bisection.startSearch(List.of())).isEmpty();
      assertThat(bisection.findNextCause(Set.of()).orElseThrow().changeIds())
          .hasSameElementsAs(changeIds);
    }
  }

  @Test
  void splitsEveryPairOfGroupsUpToMaxSize() {
    for (int size = 2; size <= ChangeBisection.MAX_EXHAUSTIVE_GROUP_SIZE; size++) {
      List<Integer> changeIds = IntStream.range(0, size).boxed().toList();
      int fullMask = (1 << size) - 1;
      for (int causeMask = 1; causeMask < fullMask; causeMask++) {
        Map<Integer, Boolean> resultsByMask =
            Map.of(0, false, fullMask ^ causeMask, false, causeMask, true, fullMask, true);
        ChangeBisection<Boolean> bisection =
            new ChangeBisection<>(
                changeIds,
                applied -> Optional.ofNullable(resultsByMask.get(computeMask(applied))),
                true,
                ids -> List.of());
        assertThat(bisection.startSearch(List.of())).isEmpty();
        assertThat(computeMask(bisection.findNextCause(Set.of()).orElseThrow().changeIds()))
            .as("size=%d", size)
            .isEqualTo(causeMask);
        assertThat(bisection.findNextCause(Set.of())).isEmpty();
      }
    }
  }

  private static int computeMask(List<Integer> ids) {
    return ids.stream().mapToInt(id -> 1 << id).sum();
  }

  @Test
  void separatesChangesWithoutWhichTheExperimentFails() {
    ChangeBisection<Boolean> bisection =
        new ChangeBisection<>(
            List.of(1, 2, 3, 4, 5),
            applied -> applied.contains(4) ? Optional.of(applied.contains(2)) : Optional.empty(),
            true,
            ids -> List.of());
    assertThat(bisection.startSearch(List.of()).orElseThrow().changeIds()).containsExactly(4);
    assertThat(bisection.findNextCause(Set.of()).orElseThrow().changeIds()).containsExactly(2);
    assertThat(bisection.findNextCause(Set.of())).isEmpty();
  }
}
