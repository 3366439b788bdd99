package io.syncline.pages;

import io.syncline.core.sql.SqlSyntaxException;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.sqlite.StorageException;

/** Turns the errors that a file or its schema can cause during planning into aborts. */
final class PlanningErrors {
  private PlanningErrors() {}

  static RuntimeException translateError(RuntimeException error) {
    if (error instanceof IndexOutOfBoundsException) {
      return new PageWriteAbortedException("a corrupt page refers to bytes outside it", error);
    } else if (error instanceof StorageException || error instanceof SqlSyntaxException) {
      return new PageWriteAbortedException("cannot evaluate the schema", error);
    }
    return error;
  }
}
