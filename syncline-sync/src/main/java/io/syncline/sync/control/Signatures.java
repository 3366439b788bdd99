package io.syncline.sync.control;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.syncline.sync.control.ControlProto.Signed;
import io.syncline.sync.security.Signer;
import io.syncline.sync.security.VerifyingKey;

/** Signs and verifies the {@link Signed} envelope. */
public final class Signatures {
  private Signatures() {}

  public static Signed signBody(String purpose, MessageLite body, Signer signer) {
    byte[] encoded = body.toByteArray();
    return Signed.newBuilder()
        .setBody(ByteString.copyFrom(encoded))
        .setSignature(ByteString.copyFrom(signer.sign(purpose, encoded)))
        .build();
  }

  public static boolean verifyBody(String purpose, Signed signed, VerifyingKey key) {
    return key.verifySignature(
        purpose, signed.getBody().toByteArray(), signed.getSignature().toByteArray());
  }
}
