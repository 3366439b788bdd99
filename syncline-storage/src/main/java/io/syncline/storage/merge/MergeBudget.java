package io.syncline.storage.merge;

/**
 * How much to merge in one call.
 *
 * @param maxEditCount a call may exceed it only with a single batch
 * @param pauseMillis how long to leave the write lock free after the call
 */
public record MergeBudget(long maxEditCount, long pauseMillis) {
  /** Returns whether an application is writing. */
  boolean isContended() {
    return pauseMillis > 0;
  }
}
