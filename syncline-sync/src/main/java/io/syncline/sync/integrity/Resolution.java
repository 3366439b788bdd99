package io.syncline.sync.integrity;

/** What a comparison does with a row that differs. */
public enum Resolution {
  /**
   * Repairs the side that the timestamps, the log or other sites show to be wrong, and otherwise
   * lists the row.
   */
  AUTOMATIC,
  /** Records this site's row as a new edit. */
  KEEP_SITE,
  /** Like {@link #AUTOMATIC}, and sends the values that repairs have replaced as new edits. */
  KEEP_HELD,
  /** Replaces this site's row by the depot's. */
  KEEP_DEPOT
}
