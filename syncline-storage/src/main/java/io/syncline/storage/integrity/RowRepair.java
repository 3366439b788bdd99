package io.syncline.storage.integrity;

import org.jspecify.annotations.Nullable;

/**
 * What to do about a row that was compared with another site's.
 *
 * @param compared this site's version; nothing is done if the row has changed since
 * @param other the other site's version, or null if it was too large to send
 */
public record RowRepair(
    Action action, RowVersion compared, @Nullable RowVersion other, String otherSiteName) {
  /** The decision. */
  public enum Action {
    /** Stores the other site's version, and lists the replaced one. */
    REPLACE,
    /**
     * Stores the other site's version, and adds the replaced values to the {@link
     * DisputedValueStore}.
     */
    HOLD,
    /** Updates the listing of the row's held values. */
    REVIEW_HELD,
    /** Stores the row's held values, and records them as a new edit. */
    REPLICATE_HELD,
    /** Accepts the replacements of the row's held values. */
    RELEASE_HELD,
    /** Records this site's version as a new edit. */
    REPLICATE,
    /** Undoes what a snapshot did to the row by storing {@code other}, and has it compared. */
    RESTORE,
    /** Lists the row as unresolved. */
    LIST,
    /** Removes the row from the unresolved ones. */
    UNLIST
  }
}
