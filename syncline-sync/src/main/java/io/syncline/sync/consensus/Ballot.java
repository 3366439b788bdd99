package io.syncline.sync.consensus;

import io.syncline.sync.control.ControlProto.BallotBody;
import io.syncline.sync.control.ControlProto.Signed;
import io.syncline.sync.control.Messages;
import io.syncline.sync.control.Signatures;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.runtime.TransportException.Reason;
import io.syncline.sync.security.Signer;
import io.syncline.sync.security.VerifyingKey;

/** One Paxos message of headquarters: a request for a promise, or with an entry, for acceptance. */
public record Ballot(Signed signed, BallotBody body) {
  private static final String PURPOSE = "ballot";

  public static Ballot signBallot(BallotBody body, Signer authority) {
    return new Ballot(Signatures.signBody(PURPOSE, body, authority), body);
  }

  /** The default instance of {@link Signed} parses as ballot number 0, below every real one. */
  static Ballot fromSigned(Signed signed) {
    return new Ballot(
        signed, Messages.parseMessage(BallotBody.parser(), signed.getBody().toByteArray()));
  }

  public static Ballot verifyBallot(Signed signed, VerifyingKey authorityKey) {
    if (!Signatures.verifyBody(PURPOSE, signed, authorityKey)) {
      throw new TransportException(
          Reason.UNAUTHORIZED, "refused a ballot: it is not signed by this fleet's headquarters");
    }
    return fromSigned(signed);
  }

  public long getNumber() {
    return body.getNumber();
  }
}
