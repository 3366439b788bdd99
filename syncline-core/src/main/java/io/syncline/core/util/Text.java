package io.syncline.core.util;

import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Formats SQL and messages identically in every default locale. */
public final class Text {
  private Text() {}

  public static String format(String template, @Nullable Object... arguments) {
    return String.format(Locale.ROOT, template, arguments);
  }
}
