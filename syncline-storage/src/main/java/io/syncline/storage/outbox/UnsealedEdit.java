package io.syncline.storage.outbox;

import io.syncline.core.row.RowState;

/**
 * One local INSERT, UPDATE or DELETE. Its timestamp can move back until the edit is sealed.
 *
 * @param sequence increases in commit order, with gaps
 * @param schemaVersion the site's version when the edit was made
 * @param isCommitPoint whether the edit is known to be the last of its transaction
 */
public record UnsealedEdit(
    long sequence, int schemaVersion, int tableId, RowState change, boolean isCommitPoint) {}
