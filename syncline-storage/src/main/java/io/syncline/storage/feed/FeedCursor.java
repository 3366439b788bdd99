package io.syncline.storage.feed;

import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * One state of a site's tables that a feed has delivered.
 *
 * <p>It is stored after that state was read, so a file that has the cursor has every commit before
 * it. The random {@code token} distinguishes it from the cursors of a history that was undone.
 *
 * @param number ascends within a feed
 * @param position the last commit of the {@link FeedLog}
 * @param outboxSequence the last local write, whether it was sealed or not
 */
record FeedCursor(long number, long token, long position, long outboxSequence, int schemaVersion) {
  /** Matches the number and the token in the text of a cursor. */
  static final Pattern TEXT_PATTERN = Pattern.compile("([0-9]{1,18})-([0-9a-f]{16})");

  String formatText() {
    return number + "-" + HexFormat.of().toHexDigits(token);
  }
}
