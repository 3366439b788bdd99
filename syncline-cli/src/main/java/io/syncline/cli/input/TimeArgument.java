package io.syncline.cli.input;

import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses a past time from the command line. */
public final class TimeArgument {
  private static final Pattern AGE = Pattern.compile("(\\d{1,6})([smhd])");
  private static final Pattern OFFSET_SUFFIX = Pattern.compile("T.*[Z+-]");

  private TimeArgument() {}

  /**
   * Accepts an age such as {@code 36h}, or an ISO 8601 date or time, which is in {@code zone}
   * unless it has an offset. Returns empty for any other text.
   */
  public static Optional<Instant> parseTime(String text, Instant now, ZoneId zone) {
    Matcher age = AGE.matcher(text);
    String isoText = text.strip().replace(' ', 'T').toUpperCase(Locale.ROOT);
    try {
      if (age.matches()) {
        return Optional.of(now.minus(Duration.parse((text.endsWith("d") ? "P" : "PT") + isoText)));
      } else if (OFFSET_SUFFIX.matcher(isoText).find()) {
        return Optional.of(OffsetDateTime.parse(isoText).toInstant());
      } else if (isoText.contains("T")) {
        return Optional.of(LocalDateTime.parse(isoText).atZone(zone).toInstant());
      }
      return Optional.of(LocalDate.parse(isoText).atStartOfDay(zone).toInstant());
    } catch (DateTimeException invalidText) {
      return Optional.empty();
    }
  }
}
