package io.syncline.storage.page;

import io.syncline.storage.page.file.PageWriteAbortedException;

/** An abort after which a transaction with fewer rows can succeed. */
public final class PlanTooLargeException extends PageWriteAbortedException {
  private static final long serialVersionUID = 1;

  PlanTooLargeException(long rowCount) {
    super("the tables that clients are writing have too many planned rows: rowCount=" + rowCount);
  }
}
