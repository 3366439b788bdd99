package io.syncline.storage.feed;

import java.util.Locale;

/** Why a feed repeats all rows of a table. */
public enum ReloadReason {
  /** The consumer has no cursor. */
  NEW_FEED,
  /** The file does not have the consumer's cursor, as after a restore or a power loss. */
  UNKNOWN_CURSOR,
  /** The changed keys have exceeded the size limit. */
  SIZE_LIMIT,
  MIGRATION,
  SNAPSHOT,
  REPAIR;

  static ReloadReason parseName(String name) {
    return valueOf(name.toUpperCase(Locale.ROOT));
  }

  /** Returns the name that is stored and printed. */
  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
