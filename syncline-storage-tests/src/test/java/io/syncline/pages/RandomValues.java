package io.syncline.pages;

import io.syncline.core.value.Value;
import java.util.List;
import java.util.Random;

/** Values at the edges of SQLite's encodings, affinities and collations. */
final class RandomValues {
  private static final List<Double> REALS =
      List.of(
          0.0,
          -0.0,
          1.0,
          1.5,
          -2.25,
          1e15,
          0x1p47,
          -0x1p47,
          0x1p53,
          0x1p62,
          0x1p63,
          -0x1p63,
          1e300,
          Double.MIN_VALUE,
          Double.POSITIVE_INFINITY,
          Double.NEGATIVE_INFINITY);

  /** Omits a number followed by a NUL, which SQLite 3.54 converts and 3.40 does not. */
  private static final List<String> TEXTS =
      List.of(
          "|a|A|a |ab|aB|_|é|É|a\0b|A\0c|1| 12 |1.0|-1.50|+.5|1e3|1e|1E-2|1.e+2|0x10|2024-01-02|-"
              .split("\\|", -1));

  private RandomValues() {}

  static <T> T chooseElement(Random random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  /** Returns a number from 0 to {@code max} whose logarithm is uniform. */
  static int chooseSize(Random random, int max) {
    return (int) Math.pow(max + 2, random.nextDouble()) - 1;
  }

  static Value createValue(Random random, int maxSize) {
    return switch (random.nextInt(8)) {
      case 0 -> Value.NULL;
      case 1 -> Value.ofInteger(random.nextInt(20) - 5);
      case 2 ->
          Value.ofInteger(
              ((random.nextBoolean() ? 1L : -1L) << random.nextInt(64)) + random.nextInt(3) - 1);
      case 3 -> Value.ofReal(chooseElement(random, REALS));
      case 4 -> Value.ofText(chooseElement(random, TEXTS));
      case 5 -> Value.ofText("x".repeat(chooseSize(random, maxSize)) + random.nextInt(100));
      case 6 -> Value.ofText(Long.toString(random.nextLong(), random.nextBoolean() ? 10 : 36));
      default -> {
        byte[] bytes = new byte[chooseSize(random, maxSize)];
        random.nextBytes(bytes);
        yield Value.ofBlob(bytes);
      }
    };
  }
}
