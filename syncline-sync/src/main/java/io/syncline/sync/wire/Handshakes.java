package io.syncline.sync.wire;

import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.util.Text;
import io.syncline.sync.protocol.wire.Hello;
import io.syncline.sync.protocol.wire.Refusal;
import io.syncline.sync.runtime.PeerText;
import io.syncline.sync.runtime.TransportException;

/** Builds and checks the messages that open or end a connection. */
public final class Handshakes {
  public static final int PROTOCOL_VERSION = 1;

  private Handshakes() {}

  public static void checkProtocolVersion(Hello hello) {
    if (hello.getProtocolVersion() != PROTOCOL_VERSION) {
      throw new ProtocolException(
          Text.format(
              "protocolVersion=%d is not supported (the depot speaks %d); upgrade the older Syncline",
              hello.getProtocolVersion(), PROTOCOL_VERSION));
    }
  }

  /** Returns the failure that a refusal for another reason than the clock or the vector means. */
  public static RuntimeException toFailure(Refusal refusal) {
    String description = PeerText.sanitizeText(refusal.getDescription());
    if (refusal.getReason() == Refusal.Reason.DUPLICATE_SERVER) {
      return new DuplicateServerException(description);
    }
    if (refusal.getReason() == Refusal.Reason.FOREIGN_PARTITION) {
      return new ForeignPartitionException(description);
    }
    if (refusal.getRetryMillis() > 0) {
      return new PeerBusyException(description, refusal.getRetryMillis());
    }
    return refusal.getReason() == Refusal.Reason.PROTOCOL_ERROR
        ? new TransportException(TransportException.Reason.INVALID_FRAME, "refused: " + description)
        : Link.createUnreachableError(description);
  }

  static Refusal.Builder describeFailure(RuntimeException failure) {
    boolean isPeerFault =
        failure instanceof ProtocolException || failure instanceof MalformedDataException;
    Refusal.Reason reason =
        isPeerFault ? Refusal.Reason.PROTOCOL_ERROR : Refusal.Reason.UNAVAILABLE;
    return Refusal.newBuilder()
        .setReason(
            failure instanceof ForeignPartitionException
                ? Refusal.Reason.FOREIGN_PARTITION
                : reason)
        .setDescription(PeerText.sanitizeText(String.valueOf(failure.getMessage())));
  }
}
