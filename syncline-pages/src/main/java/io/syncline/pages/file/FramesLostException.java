package io.syncline.pages.file;

/** A client has overwritten staged frames, so the transaction must write all its pages again. */
public final class FramesLostException extends PageWriteAbortedException {
  private static final long serialVersionUID = 1;

  public FramesLostException() {
    super("a client has overwritten the staged frames");
  }
}
