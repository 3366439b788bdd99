package io.syncline.core.codec;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** The first 128 bits of a SHA-256 digest. */
public record Hash(long high, long low) implements Comparable<Hash> {
  public static final int BYTE_COUNT = 16;
  public static final Hash ZERO = new Hash(0, 0);

  public static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform provides SHA-256", e);
    }
  }

  public static Hash compute(byte[] content) {
    return fromBytes(createDigest().digest(content));
  }

  /** Reads the first 16 of {@code bytes}. */
  public static Hash fromBytes(byte[] bytes) {
    return read(new ByteReader(bytes));
  }

  public static Hash read(ByteReader reader) {
    return new Hash(reader.readFixed(8), reader.readFixed(8));
  }

  public byte[] toBytes() {
    return ByteBuffer.allocate(BYTE_COUNT).putLong(high).putLong(low).array();
  }

  @Override
  public int compareTo(Hash other) {
    int order = Long.compareUnsigned(high, other.high);
    return order != 0 ? order : Long.compareUnsigned(low, other.low);
  }

  /** The generated method is several times slower under the JVM's quick compiler. */
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Hash hash && high == hash.high && low == hash.low;
  }

  @Override
  public int hashCode() {
    return 31 * Long.hashCode(high) + Long.hashCode(low);
  }

  @Override
  public String toString() {
    return HexFormat.of().formatHex(toBytes());
  }
}
