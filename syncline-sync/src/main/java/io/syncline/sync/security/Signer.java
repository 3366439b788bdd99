package io.syncline.sync.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.sync.security.SecurityProto.StoredSigner;
import java.nio.ByteBuffer;
import java.util.random.RandomGenerator;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** An Ed25519 private key. Signing is deterministic. Immutable and thread-safe. */
public final class Signer {
  public static final int SIGNATURE_BYTES = 64;
  private static final int SEED_BYTES = 32;

  private final byte[] seed;
  private final VerifyingKey verifyingKey;

  private Signer(ByteString seed, VerifyingKey verifyingKey) {
    if (seed.size() != SEED_BYTES) {
      throw new SynclineException(
          Text.format("a private key has %d bytes, expected %d", seed.size(), SEED_BYTES));
    }
    this.seed = seed.toByteArray();
    this.verifyingKey = verifyingKey;
  }

  public static Signer generateKey(RandomGenerator random) {
    byte[] seed = new byte[SEED_BYTES];
    random.nextBytes(seed);
    byte[] publicKey = new byte[Ed25519.PUBLIC_KEY_SIZE];
    Ed25519.generatePublicKey(seed, 0, publicKey, 0);
    return new Signer(ByteString.copyFrom(seed), new VerifyingKey(ByteString.copyFrom(publicKey)));
  }

  public VerifyingKey getVerifyingKey() {
    return verifyingKey;
  }

  /**
   * Signs {@code message}.
   *
   * @param purpose names the kind of message, so that a signature is valid for no other kind
   */
  public byte[] sign(String purpose, byte[] message) {
    return signRawMessage(prefixPurpose(purpose, message));
  }

  byte[] signRawMessage(byte[] message) {
    byte[] publicKey = verifyingKey.encoded().toByteArray();
    byte[] signature = new byte[SIGNATURE_BYTES];
    Ed25519.sign(seed, 0, publicKey, 0, message, 0, message.length, signature, 0);
    return signature;
  }

  public static Signer fromProto(StoredSigner stored) {
    return new Signer(stored.getSeed(), new VerifyingKey(stored.getVerifyingKey()));
  }

  public StoredSigner toProto() {
    return StoredSigner.newBuilder()
        .setSeed(ByteString.copyFrom(seed))
        .setVerifyingKey(verifyingKey.encoded())
        .build();
  }

  static byte[] prefixPurpose(String purpose, byte[] message) {
    byte[] prefix = ("syncline " + purpose + "\0").getBytes(UTF_8);
    return ByteBuffer.allocate(prefix.length + message.length).put(prefix).put(message).array();
  }
}
