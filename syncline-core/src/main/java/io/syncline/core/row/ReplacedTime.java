package io.syncline.core.row;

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

  private ReplacedTime() {}
}
