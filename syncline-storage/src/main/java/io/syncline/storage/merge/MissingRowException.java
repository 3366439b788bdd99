package io.syncline.storage.merge;

import io.syncline.core.SynclineException;

/**
 * Aborts a transaction in which an UPDATE meets an absent row that no DELETE explains. The merge is
 * then planned again with {@link RowDependencies} that read every batch.
 */
final class MissingRowException extends SynclineException {
  private static final long serialVersionUID = 1;

  MissingRowException() {
    super("a batch updates a row that may not have arrived");
  }
}
