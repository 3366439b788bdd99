package io.syncline.pages;

import io.syncline.core.codec.ByteReader;

/** Interprets the operations of a {@link RowSink}. */
public interface RowResolver {
  /**
   * Chooses what happens to the snapshot's row. It runs on any thread, and again whenever the row
   * is planned again. Only the last call counts, so it must be repeatable.
   *
   * @param operation the bytes that were added for the key, valid until the thread's next call
   */
  void resolveRow(ByteReader operation, RowEditor row);
}
