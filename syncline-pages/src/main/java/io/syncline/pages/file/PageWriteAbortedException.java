package io.syncline.pages.file;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;

/** The page writer committed nothing, so the caller can write the same rows with SQL. */
public class PageWriteAbortedException extends SynclineException {
  private static final long serialVersionUID = 1;

  public PageWriteAbortedException(String reason) {
    super(reason);
  }

  public PageWriteAbortedException(String reason, Throwable cause) {
    super(reason + ": " + cause.getMessage(), cause);
  }

  public static PageWriteAbortedException ofCorruptPage(int pageNumber, String detail) {
    return new PageWriteAbortedException(
        Text.format("corrupt pageNumber=%d: %s", pageNumber, detail));
  }
}
