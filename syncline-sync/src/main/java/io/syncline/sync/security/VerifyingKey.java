package io.syncline.sync.security;

import com.google.protobuf.ByteString;
import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** An Ed25519 public key. */
public record VerifyingKey(ByteString encoded) {
  private static final int KEY_BYTES = 32;

  public VerifyingKey {
    if (encoded.size() != KEY_BYTES) {
      throw new SynclineException(
          Text.format("a public key has %d bytes, expected %d", encoded.size(), KEY_BYTES));
    }
  }

  /** Does ahead of time what the first signature or verification of a process would do. */
  public static void precomputeTables() {
    Ed25519.precompute();
  }

  /** Returns whether {@code signature} is {@link Signer#sign}'s result for these arguments. */
  public boolean verifySignature(String purpose, byte[] message, byte[] signature) {
    return verifyRawSignature(Signer.prefixPurpose(purpose, message), signature);
  }

  boolean verifyRawSignature(byte[] message, byte[] signature) {
    return signature.length == Signer.SIGNATURE_BYTES
        && Ed25519.verify(signature, 0, encoded.toByteArray(), 0, message, 0, message.length);
  }
}
