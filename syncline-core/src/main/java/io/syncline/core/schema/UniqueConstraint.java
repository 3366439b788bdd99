package io.syncline.core.schema;

/**
 * A UNIQUE constraint other than the primary key. It is stored as a plain index, so that a merge
 * can keep duplicates, and a partial index enforces it on local writes.
 *
 * @param conflictAction the keyword of its ON CONFLICT clause in lower case, "abort" unless a
 *     release before 0.4.0 accepted another
 */
public record UniqueConstraint(String indexName, String conflictAction) {}
