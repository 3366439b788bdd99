package io.syncline.sync.wire;

import io.syncline.core.SynclineException;
import io.syncline.sync.protocol.wire.Message;

/** A peer sent a message that an honest site of this release would not send. */
public final class ProtocolException extends SynclineException {
  private static final long serialVersionUID = 1;

  public ProtocolException(String message) {
    super(message);
  }

  public ProtocolException(String message, Throwable cause) {
    super(message, cause);
  }

  public static ProtocolException forUnexpectedMessage(Message message) {
    return new ProtocolException("unexpected message of type " + message.getBodyCase());
  }
}
