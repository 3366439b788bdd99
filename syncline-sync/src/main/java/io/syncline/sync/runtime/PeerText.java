package io.syncline.sync.runtime;

/** Handles text that a peer has sent. */
public final class PeerText {
  private static final int MAX_CODE_POINT_COUNT = 500;

  private PeerText() {}

  /** Makes {@code text} safe for logs and terminals: one line of bounded length. */
  public static String sanitizeText(String text) {
    StringBuilder safeText = new StringBuilder();
    text.codePoints()
        .limit(MAX_CODE_POINT_COUNT)
        .forEach(point -> safeText.appendCodePoint(Character.isISOControl(point) ? ' ' : point));
    return safeText.toString();
  }
}
