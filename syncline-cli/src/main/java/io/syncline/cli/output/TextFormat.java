package io.syncline.cli.output;

import io.syncline.core.util.Text;
import java.time.Duration;
import java.util.HexFormat;

/** Locale-independent text for people. */
public final class TextFormat {
  private static final String[] BYTE_UNITS = {"kB", "MB", "GB", "TB"};

  private TextFormat() {}

  /** Returns {@code count} with thousands separators. */
  public static String formatCount(long count) {
    return Text.format("%,d", count);
  }

  /** Returns the count and the regular English {@code noun} in the matching number. */
  public static String formatCount(long count, String noun) {
    return formatCount(count) + " " + noun + (count == 1 ? "" : "s");
  }

  /** Returns {@code byteCount} in a decimal unit. */
  public static String formatBytes(long byteCount) {
    if (byteCount < 1000) {
      return byteCount + " B";
    }
    int unitIndex = Math.min((int) Math.log10((double) byteCount) / 3, BYTE_UNITS.length) - 1;
    double scaledCount = byteCount / Math.pow(1000, unitIndex + 1);
    return Text.format("%.1f %s", scaledCount, BYTE_UNITS[unitIndex]);
  }

  /** Returns a non-negative duration in its two largest units. */
  public static String formatDuration(Duration duration) {
    if (duration.toHours() > 0) {
      return duration.toHours() + " h " + duration.toMinutesPart() + " min";
    } else if (duration.toMinutes() > 0) {
      return duration.toMinutes() + " min " + duration.toSecondsPart() + " s";
    }
    return Text.format("%.1f s", duration.toMillis() / 1000.0);
  }

  /** Describes a clock whose time minus the true time is {@code offsetMillis}. */
  public static String formatClockOffset(long offsetMillis) {
    return formatDuration(Duration.ofMillis(offsetMillis).abs())
        + (offsetMillis > 0 ? " fast" : " slow");
  }

  /** Escapes control characters, so that replicated text cannot send commands to a terminal. */
  public static String escapeControlCharacters(String text) {
    StringBuilder escaped = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == '\n') {
        escaped.append("\\n");
      } else if (Character.isISOControl(character)) {
        escaped.append("\\x").append(HexFormat.of().toHexDigits((byte) character));
      } else {
        escaped.append(character);
      }
    }
    return escaped.toString();
  }
}
