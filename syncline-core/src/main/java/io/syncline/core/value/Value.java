package io.syncline.core.value;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A SQLite value with its exact storage class and bytes. Immutable: callers must not modify the
 * arrays that they pass in or get back. The order breaks timestamp ties and is not SQL's order.
 */
public sealed interface Value extends Comparable<Value> {
  // NullValue is instantiated here only, so no thread initializes it before this interface.
  @SuppressWarnings("ClassInitializationDeadlock")
  Value NULL = new NullValue();

  static Value ofInteger(long value) {
    return new IntegerValue(value);
  }

  static Value ofReal(double value) {
    return new RealValue(value);
  }

  static Value ofText(String text) {
    return new TextValue(text.getBytes(StandardCharsets.UTF_8));
  }

  /** Wraps text bytes, which need not be valid UTF-8. */
  static Value ofText(byte[] bytes) {
    return new TextValue(bytes);
  }

  static Value ofBlob(byte[] bytes) {
    return new BlobValue(bytes);
  }

  /** Returns text or a blob that is not on the heap. Each use of its bytes calls {@code loader}. */
  static Value ofExternalBytes(boolean isText, int byteCount, Supplier<byte[]> loader) {
    return isText ? new TextValue(byteCount, loader) : new BlobValue(byteCount, loader);
  }

  StorageClass getStorageClass();

  /** Returns null, a Long, a Double, a String (invalid UTF-8 replaced) or a byte array. */
  @Nullable Object toObject();

  /** Returns the approximate size of the payload. */
  default int getByteCount() {
    return Long.BYTES;
  }

  /** Orders by storage class, then by number or by unsigned bytes; -0.0 precedes 0.0. */
  @Override
  default int compareTo(Value other) {
    if (getStorageClass() != other.getStorageClass()) {
      return getStorageClass().compareTo(other.getStorageClass());
    } else if (this instanceof IntegerValue integer) {
      return Long.compare(integer.value(), ((IntegerValue) other).value());
    } else if (this instanceof RealValue real) {
      return Double.compare(real.value(), ((RealValue) other).value());
    } else if (this instanceof BytesValue bytes) {
      return Arrays.compareUnsigned(bytes.getBytes(), ((BytesValue) other).getBytes());
    }
    return 0;
  }

  /** SQLite's storage classes. */
  enum StorageClass {
    NULL,
    INTEGER,
    REAL,
    TEXT,
    BLOB
  }

  /** SQL NULL. */
  record NullValue() implements Value {
    @Override
    public StorageClass getStorageClass() {
      return StorageClass.NULL;
    }

    @Override
    public @Nullable Object toObject() {
      return null;
    }

    @Override
    public String toString() {
      return "NULL";
    }
  }

  /** A 64-bit integer. */
  record IntegerValue(long value) implements Value {
    @Override
    public StorageClass getStorageClass() {
      return StorageClass.INTEGER;
    }

    @Override
    public Object toObject() {
      return value;
    }

    @Override
    public String toString() {
      return Long.toString(value);
    }
  }

  /** An IEEE 754 double other than NaN. */
  record RealValue(double value) implements Value {
    @Override
    public StorageClass getStorageClass() {
      return StorageClass.REAL;
    }

    @Override
    public Object toObject() {
      return value;
    }

    @Override
    public String toString() {
      return Double.toString(value);
    }
  }

  /** Text or a blob. */
  abstract sealed class BytesValue implements Value {
    private final byte @Nullable [] bytes;
    private final @Nullable Supplier<byte[]> loader;
    private final int byteCount;

    BytesValue(byte[] bytes) {
      this.bytes = bytes;
      loader = null;
      byteCount = bytes.length;
    }

    BytesValue(int byteCount, Supplier<byte[]> loader) {
      bytes = null;
      this.loader = loader;
      this.byteCount = byteCount;
    }

    public final byte[] getBytes() {
      return bytes != null ? bytes : Objects.requireNonNull(loader).get();
    }

    @Override
    public final int getByteCount() {
      return byteCount;
    }

    @Override
    public final boolean equals(@Nullable Object other) {
      return this == other
          || (other instanceof BytesValue value
              && byteCount == value.byteCount
              && compareTo(value) == 0);
    }

    @Override
    public final int hashCode() {
      return Arrays.hashCode(bytes);
    }
  }

  /** Text as its stored bytes. */
  final class TextValue extends BytesValue {
    private TextValue(byte[] bytes) {
      super(bytes);
    }

    private TextValue(int byteCount, Supplier<byte[]> loader) {
      super(byteCount, loader);
    }

    @Override
    public StorageClass getStorageClass() {
      return StorageClass.TEXT;
    }

    @Override
    public String toObject() {
      return new String(getBytes(), StandardCharsets.UTF_8);
    }

    @Override
    public String toString() {
      return "'" + toObject().replace("'", "''") + "'";
    }
  }

  /** A blob. */
  final class BlobValue extends BytesValue {
    private BlobValue(byte[] bytes) {
      super(bytes);
    }

    private BlobValue(int byteCount, Supplier<byte[]> loader) {
      super(byteCount, loader);
    }

    @Override
    public StorageClass getStorageClass() {
      return StorageClass.BLOB;
    }

    @Override
    public Object toObject() {
      return getBytes();
    }

    @Override
    public String toString() {
      return "x'" + HexFormat.of().formatHex(getBytes()) + "'";
    }
  }
}
