package io.syncline.storage.component;

import io.syncline.core.row.RowState;
import io.syncline.storage.row.RowOperation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The result of joining a change with one row.
 *
 * @param unfoldedChanges the parts of {@code change}, one per batch
 * @param previousClock null if the row was never edited
 * @param unsealedEdits the join of the row's unsealed edits; null if it has none, and in a seal
 * @param operation the write to the application's table; null if the table stays as it is
 * @param isShadowed whether the row has unsealed edits that {@code clock} excludes
 */
public record ResolvedRow(
    Kind kind,
    RowState change,
    List<RowState> unfoldedChanges,
    @Nullable RowState previousClock,
    RowState clock,
    @Nullable RowState unsealedEdits,
    @Nullable RowOperation operation,
    boolean isShadowed) {

  /** Why the row was resolved. */
  public enum Kind {
    /** The table does not show the change yet. */
    RECEIVED,
    /** A received change of this commit, again: the row is absent, or has been edited since. */
    REPEATED,
    /** The site's own edits, which the table already shows. */
    SEALED,
    /** No change: a shadowed row under the current timestamps of its unsealed edits. */
    REFRESHED
  }
}
