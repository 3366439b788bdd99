package io.syncline.storage.merge;

/** Whether a commit waits for an fsync. */
public enum Durability {
  /** A power loss can undo the commit, which only repeats work. */
  DEFERRED,
  SYNCED
}
