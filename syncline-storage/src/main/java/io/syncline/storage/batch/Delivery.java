package io.syncline.storage.batch;

/** Whether two replicas have both merged a write, from the most to the least certain answer. */
public enum Delivery {
  /** Both have. */
  COMMON,
  /** Neither can have collected its timestamp, so their row clocks tell. */
  DATED,
  /**
   * Its timestamp lies within a batch that only one has applied, such as that of a forked chain.
   */
  MISSING,
  /** The batch records that would tell are forgotten. */
  UNKNOWN
}
