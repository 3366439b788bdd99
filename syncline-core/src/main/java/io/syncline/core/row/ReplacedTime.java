package io.syncline.core.row;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/**
 * The special values of a {@code replacedTime}, which is otherwise the timestamp of the value that
 * a write's author saw and overwrote. It identifies conflicts and never decides which write wins.
 *
 * <p>A {@code replacedTime} with site id 0 means that the value had no timestamp, and was not
 * written after that clock: {@link Timestamp#ZERO} is an adopted value or a default.
 */
public final class ReplacedTime {
  /** The write is not sealed yet, or comes from a batch of format version 1. */
  public static final Timestamp UNKNOWN = new Timestamp(0, 1);

  /** The author's table had no row with the key. */
  public static final Timestamp NO_ROW = new Timestamp(0, 2);

  /** With the clock 0, a site id from this one on is {@code (ageIndex + 2) << 1 | isMissingRow}. */
  private static final int MIN_HORIZON_CODE = 4;

  /**
   * A code with a completeness time also has {@code ageIndex + 1} of that time times this factor.
   */
  private static final int COMPLETENESS_FACTOR = 512;

  private static final int AGE_INDEXES_PER_DOUBLING = 4;
  private static final long AGE_UNIT_MILLIS = Duration.ofMinutes(20).toMillis();

  /** By age index. A merge reads one for each update of a collected value. */
  private static final long[] AGE_MILLIS =
      IntStream.rangeClosed(0, COMPLETENESS_FACTOR / 2)
          .mapToLong(ReplacedTime::computeAgeMillis)
          .toArray();

  private ReplacedTime() {}

  /**
   * Adds to {@link Timestamp#ZERO} or {@link #NO_ROW} that the author may have collected the
   * value's clock, if that preceded {@code horizonMillis}. The result keeps the horizon's age at
   * {@code editTime} on a logarithmic scale, so that it takes two bytes.
   */
  public static Timestamp addHorizon(
      Timestamp replacedTime, Timestamp editTime, long horizonMillis) {
    int ageIndex = toAgeIndex(editTime, horizonMillis);
    return new Timestamp(
        0, MIN_HORIZON_CODE + 2 * ageIndex + (replacedTime.equals(NO_ROW) ? 1 : 0));
  }

  /**
   * Adds to a {@code replacedTime} with a horizon that the author can have lacked writes that
   * depots accepted after {@code completeMillis}.
   */
  public static Timestamp addCompleteness(
      Timestamp replacedTime, Timestamp editTime, long completeMillis) {
    return new Timestamp(
        0,
        replacedTime.siteId() + COMPLETENESS_FACTOR * (toAgeIndex(editTime, completeMillis) + 1));
  }

  /** Returns a lower bound of the time given to {@link #addCompleteness}, if there was one. */
  public static OptionalLong findCompleteMillis(Timestamp replacedTime, Timestamp editTime) {
    int ageIndex = replacedTime.siteId() / COMPLETENESS_FACTOR;
    return ageIndex == 0
        ? OptionalLong.empty()
        : OptionalLong.of(editTime.getEpochMillis() - toAgeMillis(ageIndex));
  }

  public static boolean hasHorizon(Timestamp replacedTime) {
    return replacedTime.clock() == 0 && replacedTime.siteId() >= MIN_HORIZON_CODE;
  }

  public static Timestamp removeHorizon(Timestamp replacedTime) {
    if (!hasHorizon(replacedTime)) {
      return replacedTime;
    }
    return replacedTime.siteId() % 2 == 0 ? Timestamp.ZERO : NO_ROW;
  }

  public static long getMinHorizonMillis(Timestamp replacedTime, Timestamp editTime) {
    return editTime.getEpochMillis() - toAgeMillis(getHorizonAgeIndex(replacedTime) + 1);
  }

  public static long getMaxHorizonMillis(Timestamp replacedTime, Timestamp editTime) {
    return editTime.getEpochMillis() - toAgeMillis(getHorizonAgeIndex(replacedTime));
  }

  private static int getHorizonAgeIndex(Timestamp replacedTime) {
    return (replacedTime.siteId() % COMPLETENESS_FACTOR - MIN_HORIZON_CODE) / 2;
  }

  private static int toAgeIndex(Timestamp editTime, long epochMillis) {
    double ratio = Math.max(0, editTime.getEpochMillis() - epochMillis) / (double) AGE_UNIT_MILLIS;
    return (int) (AGE_INDEXES_PER_DOUBLING * StrictMath.log1p(ratio) / StrictMath.log(2));
  }

  private static long toAgeMillis(int ageIndex) {
    return ageIndex < AGE_MILLIS.length ? AGE_MILLIS[ageIndex] : computeAgeMillis(ageIndex);
  }

  private static long computeAgeMillis(int ageIndex) {
    return (long)
        (AGE_UNIT_MILLIS * (StrictMath.pow(2, ageIndex / (double) AGE_INDEXES_PER_DOUBLING) - 1));
  }

  /**
   * Like {@link #NO_ROW}, for a column whose latest received write, at {@code writeTime}, was
   * invisible. The result has site id 0 and a counter above 0.
   */
  public static Timestamp ofInvisibleWrite(Timestamp writeTime) {
    return writeTime.siteId() == 0 ? writeTime : new Timestamp(writeTime.clock() + 1, 0);
  }

  /** Returns whether {@code replacedTime} says that the author's table had no row with the key. */
  public static boolean isMissingRow(Timestamp replacedTime) {
    return removeHorizon(replacedTime).equals(NO_ROW)
        || (replacedTime.siteId() == 0 && (replacedTime.clock() & Timestamp.MAX_COUNTER) != 0);
  }
}
