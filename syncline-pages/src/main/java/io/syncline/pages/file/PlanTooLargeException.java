package io.syncline.pages.file;

/** An abort after which a transaction with fewer rows can succeed. */
public final class PlanTooLargeException extends PageWriteAbortedException {
  private static final long serialVersionUID = 1;

  public PlanTooLargeException(String message) {
    super(message);
  }
}
