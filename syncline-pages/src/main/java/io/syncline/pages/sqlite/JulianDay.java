package io.syncline.pages.sqlite;

import io.syncline.core.util.Text;

/** Converts the result of {@code julianday()}, whose precision is about 40 microseconds. */
public final class JulianDay {
  private static final double UNIX_EPOCH = 2440587.5;
  private static final double MILLIS_PER_DAY = 86_400_000;

  private JulianDay() {}

  public static long toEpochMillis(double julianDay) {
    return Math.round((julianDay - UNIX_EPOCH) * MILLIS_PER_DAY);
  }

  public static double fromEpochMillis(long epochMillis) {
    return UNIX_EPOCH + (double) epochMillis / MILLIS_PER_DAY;
  }

  /** Returns an SQL expression for the conversion of {@code julianDay}, itself an expression. */
  public static String toEpochMillisSql(String julianDay) {
    return Text.format(
        "CAST(round((%s - %s) * %d) AS INTEGER)", julianDay, UNIX_EPOCH, (long) MILLIS_PER_DAY);
  }
}
