package io.syncline.cli.admin;

import io.syncline.core.util.Text;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;

/**
 * The query of a URL. An empty value counts as absent, and an invalid one causes an {@link
 * IllegalArgumentException} that names it.
 */
final class QueryParameters {
  private static final int MAX_NUMBER = 1_000_000;
  private static final Instant MAX_TIME = Instant.parse("9999-12-31T00:00:00Z");

  private final Map<String, String> values = new HashMap<>();

  QueryParameters(String rawQuery) {
    for (String pair : rawQuery.split("&", -1)) {
      String[] parts = pair.split("=", 2);
      if (parts.length == 2 && !parts[1].isEmpty()) {
        values.put(parts[0], URLDecoder.decode(parts[1], StandardCharsets.UTF_8));
      }
    }
  }

  String getText(String name, String defaultText) {
    return values.getOrDefault(name, defaultText);
  }

  /** Returns the value in lower case, without surrounding white space. */
  String getSearchText(String name) {
    return getText(name, "").strip().toLowerCase(Locale.ROOT);
  }

  double parseNumber(String name, String defaultText) {
    String text = getText(name, defaultText);
    if (!text.matches("\\d*\\.?\\d+(e[-+]?\\d+)?")) {
      throw new IllegalArgumentException(
          Text.format("%s=%s must be a decimal number of at least 0", name, text));
    }
    return Math.min(MAX_NUMBER, Double.parseDouble(text));
  }

  /** Parses an ISO 8601 time, and clamps it to the years 1970 to 9999. */
  OptionalLong parseEpochMillis(String name) {
    String text = values.get(name);
    if (text == null) {
      return OptionalLong.empty();
    }
    try {
      Instant time = Instant.parse(text);
      return OptionalLong.of(
          time.isBefore(Instant.EPOCH)
              ? 0
              : (time.isAfter(MAX_TIME) ? MAX_TIME : time).toEpochMilli());
    } catch (DateTimeParseException exception) {
      throw new IllegalArgumentException(
          Text.format("%s=%s must be a time such as 2027-01-11T08:00:00Z", name, text), exception);
    }
  }
}
