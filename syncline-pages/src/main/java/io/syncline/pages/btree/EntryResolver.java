package io.syncline.pages.btree;

import org.jspecify.annotations.Nullable;

/** Decides the entries of one ascending range of edits of a {@link PlannedTree}. */
public interface EntryResolver extends AutoCloseable {
  /** The result that leaves a stored entry stored, and an absent one absent. */
  int KEEP = -2;

  /** The result that leaves no entry. */
  int DELETE = -1;

  /**
   * Returns {@link #KEEP}, {@link #DELETE} or the size of the entry's new payload.
   *
   * @param stored the array with the entry's present payload, or null if the tree lacks the key
   */
  int resolveEntry(EditCursor edit, byte @Nullable [] stored, int offset, int size);

  /** Returns the array that starts with the new payload. */
  byte[] getPayload();

  /** Called after the range's last edit, and not after a failure. */
  @Override
  default void close() {}
}
