package io.syncline.sync.runtime;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;

/** An unresolved host and a TCP port. Port 0 asks a listener to choose one. */
public record Address(String host, int port) {
  private static final int MAX_PORT = 65_535;
  private static final int MAX_HOST_LENGTH = 253;

  public Address {
    if (!isValidHost(host) || port < 0 || port > MAX_PORT) {
      throw createSyntaxError(host + ":" + port);
    }
  }

  /** Parses {@code HOST:PORT}; an IPv6 literal is written {@code [::1]:7400}. */
  public static Address parse(String text) {
    int colonIndex = text.lastIndexOf(':');
    String host = text.substring(0, Math.max(0, colonIndex));
    if (host.startsWith("[") && host.endsWith("]")) {
      host = host.substring(1, host.length() - 1);
    } else if (host.isEmpty() || host.contains(":")) {
      throw createSyntaxError(text);
    }
    try {
      return new Address(host, Integer.parseInt(text.substring(colonIndex + 1)));
    } catch (NumberFormatException e) {
      throw createSyntaxError(text);
    }
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }

  private static boolean isValidHost(String host) {
    for (int index = 0; index < host.length(); index++) {
      char character = host.charAt(index);
      if (!Character.isLetterOrDigit(character) && ".-_:%".indexOf(character) < 0) {
        return false;
      }
    }
    return !host.isEmpty() && host.length() <= MAX_HOST_LENGTH;
  }

  private static SynclineException createSyntaxError(String text) {
    return new SynclineException(
        Text.format(
            "invalid address '%s'; expected HOST:PORT with a port of at most %d, such as depot1:7400",
            text, MAX_PORT));
  }
}
