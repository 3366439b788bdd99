package io.syncline.pages.btree;

import org.jspecify.annotations.Nullable;

/** Chooses the payloads of edits, on one thread. An edit's last resolution counts. */
public interface EditResolver<E extends TreeEdit> {
  /** Returns the payload to insert, or null to insert nothing. */
  byte @Nullable [] resolveAbsentEntry(E edit);

  /**
   * Returns the payload that replaces the stored one, null to delete it, or {@code source} itself
   * to keep it.
   */
  byte @Nullable [] resolveStoredEntry(E edit, byte[] source, int offset, int size);
}
