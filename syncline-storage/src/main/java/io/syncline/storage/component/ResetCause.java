package io.syncline.storage.component;

/** Why any row of a table can have changed. */
public enum ResetCause {

  /** A snapshot has replaced the rows, as it does for a subscription change. */
  SNAPSHOT,
  REPAIR
}
