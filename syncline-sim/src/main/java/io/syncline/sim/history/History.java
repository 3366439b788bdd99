package io.syncline.sim.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * The input of one property test run.
 *
 * @param siteCount the number of sites at the start; clones and joins add more
 */
record History(long seed, int siteCount, List<Step> steps) {
  /**
   * Consecutive seeds share a schema, which saves planning it and joining its first sites again.
   */
  static final int SEEDS_PER_SCHEMA = 10;

  private static final List<Step.Kind> WEIGHTED_KINDS =
      Arrays.stream(Step.Kind.values())
          .flatMap(kind -> Collections.nCopies(kind.getWeight(), kind).stream())
          .toList();

  static History generateHistory(long seed) {
    RandomSource random = new RandomSource(seed);
    int siteCount = random.nextBoolean(70) ? 2 : 3;
    List<Step> steps = new ArrayList<>();
    for (int remaining = random.nextInt(10, 40); remaining > 0; remaining--) {
      steps.add(
          new Step(
              random.chooseElement(WEIGHTED_KINDS),
              random.nextInt(0, 59),
              random.nextBoolean(55) ? 1 : random.nextInt(2, 6),
              random.nextSeed()));
    }
    for (int remaining = seed % 2 == 0 ? 0 : steps.size() / 3; remaining > 0; remaining--) {
      steps.add(
          random.nextInt(steps.size() / 4, steps.size()),
          new Step(Step.Kind.COLLECT, random.nextInt(0, 59), 1, random.nextSeed()));
    }
    return new History(seed, siteCount + (seed % 2 == 0 ? 0 : 1), List.copyOf(steps));
  }

  long getSchemaSeed() {
    return Math.floorDiv(seed, SEEDS_PER_SCHEMA);
  }

  History withSteps(List<Step> newSteps) {
    return new History(seed, siteCount, List.copyOf(newSteps));
  }

  boolean hasStep(Step.Kind kind) {
    return steps.stream().anyMatch(step -> step.kind() == kind);
  }
}
