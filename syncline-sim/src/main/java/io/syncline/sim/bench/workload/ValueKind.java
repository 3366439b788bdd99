package io.syncline.sim.bench.workload;

import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The declared type and value distribution of a column. Values are Long, Double or String. */
public enum ValueKind {
  PARENT_ID,
  TECHNICIAN_ID,
  STATUS,
  QUANTITY,
  AMOUNT,
  TITLE,
  NOTES,
  EPOCH_SECONDS;

  private static final String[] WORDS =
      ("boiler duct drain meter rotor cable clamp pipe switch probe starter nozzle coupling tank"
              + " vent repaired measured flushed adjusted dripping bent jammed cracked lubricated"
              + " shipped checked tenant yard room east west attic workshop board humidity current"
              + " load steady hot dry until around between call next on pending accepted rejected"
              + " contract bolt hours")
          .split(" ", -1);
  private static final String[] STATUSES = {
    "open", "planned", "driving", "arrived", "deferred", "closed", "billed", "canceled"
  };

  String getDeclaration() {
    return switch (this) {
      case STATUS -> "TEXT NOT NULL DEFAULT 'open'";
      case AMOUNT -> "REAL NOT NULL DEFAULT 0.0";
      case TITLE, NOTES -> "TEXT";
      default -> "INTEGER NOT NULL DEFAULT 0";
    };
  }

  @Nullable Object getDefaultValue() {
    return switch (this) {
      case STATUS -> "open";
      case AMOUNT -> Double.valueOf(0);
      case TITLE, NOTES -> null;
      default -> Long.valueOf(0);
    };
  }

  Object generateValue(long seed, long rowIndex) {
    SplittableRandom random = new SplittableRandom(seed);
    return switch (this) {
      case PARENT_ID -> Long.valueOf(Math.max(0, rowIndex / 3 - random.nextInt(1000)));
      case TECHNICIAN_ID -> Long.valueOf(random.nextInt(4000));
      case STATUS -> STATUSES[random.nextInt(STATUSES.length)];
      case QUANTITY -> Long.valueOf(random.nextInt(500));
      case AMOUNT -> Double.valueOf(random.nextInt(500_000) / 100.0);
      case TITLE -> generateText(random, 3);
      case NOTES -> generateText(random, random.nextInt(2, 26));
      case EPOCH_SECONDS -> Long.valueOf(1_790_000_000L + random.nextInt(7 * 86_400));
    };
  }

  private static String generateText(SplittableRandom random, int wordCount) {
    StringBuilder text = new StringBuilder(wordCount * 9);
    for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
      text.append(WORDS[random.nextInt(WORDS.length)]).append(' ');
    }
    return text.substring(0, text.length() - 1);
  }
}
