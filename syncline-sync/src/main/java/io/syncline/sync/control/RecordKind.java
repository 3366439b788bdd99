package io.syncline.sync.control;

/** The kinds of control record. The names are stored in {@code control.db}. */
enum RecordKind {
  MIGRATION,
  /** A chain entry that changes only the voters or the reserved site ids. */
  MEMBERSHIP,
  DEVICE_CERTIFICATE,
  DEPOT_CERTIFICATE,
  REVOCATION,
  ADDRESS,
  SKIP,
  RESIDUAL_BLOCK,
  FEATURE_LEVEL,
  SUBSCRIPTION,
  PARTITION_NAMES,
  /** A residual block that not every site stores. */
  PARTITION_BLOCK;

  /** Chain entries are totally ordered. The other records form a set that only grows. */
  boolean isChainEntry() {
    return this == MIGRATION || this == MEMBERSHIP;
  }
}
