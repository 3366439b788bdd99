package io.syncline.sim.bench.workload;

import io.syncline.core.value.Value;
import java.util.SplittableRandom;

/** The declared type and value distribution of a column. */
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

  Value getDefaultValue() {
    return switch (this) {
      case STATUS -> Value.ofText("open");
      case AMOUNT -> Value.ofReal(0);
      case TITLE, NOTES -> Value.NULL;
      default -> Value.ofInteger(0);
    };
  }

  Value generateValue(long seed, long rowIndex) {
    SplittableRandom random = new SplittableRandom(seed);
    return switch (this) {
      case PARENT_ID -> Value.ofInteger(Math.max(0, rowIndex / 3 - random.nextInt(1000)));
      case TECHNICIAN_ID -> Value.ofInteger(random.nextInt(4000));
      case STATUS -> Value.ofText(STATUSES[random.nextInt(STATUSES.length)]);
      case QUANTITY -> Value.ofInteger(random.nextInt(500));
      case AMOUNT -> Value.ofReal(random.nextInt(500_000) / 100.0);
      case TITLE -> generateText(random, 3);
      case NOTES -> generateText(random, random.nextInt(2, 26));
      case EPOCH_SECONDS -> Value.ofInteger(1_790_000_000L + random.nextInt(7 * 86_400));
    };
  }

  private static Value generateText(SplittableRandom random, int wordCount) {
    StringBuilder text = new StringBuilder(wordCount * 9);
    for (int wordIndex = 0; wordIndex < wordCount; wordIndex++) {
      text.append(WORDS[random.nextInt(WORDS.length)]).append(' ');
    }
    return Value.ofText(text.substring(0, text.length() - 1));
  }
}
