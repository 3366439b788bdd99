package io.syncline.core.row;

/**
 * What an UPDATE records about the INSERT of the row that its author saw.
 *
 * @param time that of the INSERT if it is {@link Kind#NAMED}, and otherwise an upper bound
 * @param deleteTime that of the latest DELETE before a named INSERT, {@link Timestamp#ZERO} if the
 *     author's row clock had none, or {@link ReplacedTime#UNKNOWN} below feature level 5
 */
public record SeenInsert(Kind kind, Timestamp time, Timestamp deleteTime) {
  private static final SeenInsert UNKNOWN = new SeenInsert(Kind.UNKNOWN, Timestamp.ZERO);

  /** The ordinals are stored. */
  public enum Kind {
    /** The row is adopted, or an earlier release has sealed the UPDATE. */
    UNKNOWN,
    /** The UPDATE has the timestamp of the INSERT. */
    NAMED,
    /** The INSERT precedes the author's horizon. The site id of {@code time} is 0. */
    COLLECTED,
    /** The UPDATE names only another site's write that it replaced, as in release 0.3.0. */
    REPLACED_WRITE
  }

  private SeenInsert(Kind kind, Timestamp time) {
    this(kind, time, ReplacedTime.UNKNOWN);
  }

  /** Reads a row without an INSERT or a DELETE, from {@code Section.readRowsWithSeenInserts}. */
  public static SeenInsert ofUpdate(RowState update) {
    if (isWrite(update.insertReplacedTime())) {
      return new SeenInsert(Kind.NAMED, update.insertReplacedTime(), update.deletedRow().rowTime());
    }
    SeenInsert seen = UNKNOWN;
    for (Cell cell : update.cells()) {
      Timestamp time =
          ReplacedTime.hasHorizon(update.insertReplacedTime())
              ? update.insertReplacedTime()
              : cell.replacedTime();
      if (ReplacedTime.hasHorizon(time)) {
        long horizonMillis = Math.max(0, ReplacedTime.getMaxHorizonMillis(time, cell.timestamp()));
        return new SeenInsert(
            Kind.COLLECTED, new Timestamp(Timestamp.toClock(horizonMillis + 1), 0));
      } else if (isWrite(time)
          && time.siteId() != cell.timestamp().siteId()
          && time.isAfter(seen.time)) {
        seen = new SeenInsert(Kind.REPLACED_WRITE, time);
      }
    }
    return seen;
  }

  /**
   * Returns whether the UPDATE loses to a DELETE at {@code deleteClock} even if the INSERT has not
   * applied. {@code deleteClock} is 0 if the row has no DELETE.
   */
  public boolean isSupersededBy(long deleteClock) {
    return deleteClock != 0 && deleteClock >= time.clock();
  }

  private static boolean isWrite(Timestamp replacedTime) {
    return replacedTime.clock() != 0 && replacedTime.siteId() != 0;
  }
}
