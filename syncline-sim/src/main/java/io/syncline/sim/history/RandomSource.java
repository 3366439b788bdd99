package io.syncline.sim.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;

/** Seeded random choices. The same seed and the same calls give the same results. */
final class RandomSource {
  private final SplittableRandom random;

  RandomSource(long seed) {
    random = new SplittableRandom(seed);
  }

  long nextSeed() {
    return random.nextLong();
  }

  /** Returns an integer from {@code minimum} to {@code maximum}, both inclusive. */
  int nextInt(int minimum, int maximum) {
    return random.nextInt(minimum, maximum + 1);
  }

  /** Returns true with a probability of {@code percent} in 100. */
  boolean nextBoolean(int percent) {
    return random.nextInt(100) < percent;
  }

  <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  <T> Optional<T> chooseIfPresent(List<T> elements) {
    return elements.isEmpty() ? Optional.empty() : Optional.of(chooseElement(elements));
  }

  String chooseString(String... strings) {
    return chooseElement(List.of(strings));
  }

  /** Returns {@code text} with a probability of {@code percent} in 100, else the empty string. */
  String chooseOrOmit(int percent, String text) {
    return nextBoolean(percent) ? text : "";
  }

  /** Keeps each element with a probability of {@code percent} in 100, in the original order. */
  <T> List<T> chooseSubset(List<T> elements, int percent) {
    return elements.stream().filter(element -> nextBoolean(percent)).toList();
  }

  <T> List<T> shuffleElements(List<T> elements) {
    List<T> shuffled = new ArrayList<>(elements);
    Collections.shuffle(shuffled, new Random(nextSeed()));
    return shuffled;
  }
}
