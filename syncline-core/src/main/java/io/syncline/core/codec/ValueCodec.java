package io.syncline.core.codec;

import io.syncline.core.value.Value;
import io.syncline.core.value.Value.BytesValue;
import io.syncline.core.value.Value.IntegerValue;
import io.syncline.core.value.Value.RealValue;
import io.syncline.core.value.Value.TextValue;
import java.util.Optional;

/**
 * Encodes values exactly, into a tag stream, a number stream and a byte stream. The three may be
 * one stream; separate ones compress better.
 *
 * <p>The tag is a varint. 0: NULL. 1: a signed varint. 2: a signed varint to add to a reference
 * integer. 3: the 8 bytes of a real. 4 to 8: a real that is exactly a signed varint divided by 10
 * to the power of 0 to 4. 10 + 2n: n bytes of text. 11 + 2n: n bytes of a blob.
 */
public final class ValueCodec {
  private static final int NULL_TAG = 0;
  private static final int INTEGER_TAG = 1;
  private static final int DELTA_TAG = 2;
  private static final int REAL_TAG = 3;
  private static final int DECIMAL_TAG = 4;
  private static final int BYTES_TAG = 10;
  private static final double[] DECIMAL_SCALES = {1, 10, 100, 1_000, 10_000};
  private static final double MAX_DECIMAL = 1e12;

  /** A delta is used if it is this many times smaller than the integer, which saves a byte. */
  private static final long MIN_DELTA_GAIN = 128;

  private ValueCodec() {}

  public static void writeValue(Value value, ByteWriter writer) {
    writeValue(value, 0, writer, writer, writer);
  }

  public static Value readValue(ByteReader reader) {
    return readValue(0, reader, reader, reader);
  }

  public static void writeValue(
      Value value, long reference, ByteWriter tags, ByteWriter numbers, ByteWriter bytes) {
    if (value instanceof IntegerValue integer) {
      long delta = integer.value() - reference;
      boolean isDelta =
          Math.abs((double) delta) * MIN_DELTA_GAIN < Math.abs((double) integer.value());
      tags.writeByte(isDelta ? DELTA_TAG : INTEGER_TAG);
      numbers.writeSignedVarint(isDelta ? delta : integer.value());
    } else if (value instanceof RealValue real) {
      writeReal(real.value(), tags, numbers);
    } else if (value instanceof BytesValue content) {
      writeBytesTag(content, tags);
      bytes.writeBytes(content.getBytes());
    } else {
      tags.writeByte(NULL_TAG);
    }
  }

  public static Value readValue(
      long reference, ByteReader tags, ByteReader numbers, ByteReader bytes) {
    int tag = tags.readInt("valueTag");
    if (tag >= BYTES_TAG) {
      byte[] content = bytes.readBytes((tag - BYTES_TAG) / 2);
      return tag % 2 == 0 ? Value.ofText(content) : Value.ofBlob(content);
    } else if (tag == INTEGER_TAG || tag == DELTA_TAG) {
      return Value.ofInteger(numbers.readSignedVarint() + (tag == DELTA_TAG ? reference : 0));
    } else if (tag == NULL_TAG) {
      return Value.NULL;
    } else if (tag == REAL_TAG) {
      double real = Double.longBitsToDouble(numbers.readFixed(Long.BYTES));
      if (Double.isNaN(real)) {
        throw new MalformedDataException("a real value is NaN, which SQLite cannot store");
      }
      return Value.ofReal(real);
    } else if (tag - DECIMAL_TAG < DECIMAL_SCALES.length) {
      return Value.ofReal((double) numbers.readSignedVarint() / DECIMAL_SCALES[tag - DECIMAL_TAG]);
    }
    throw new MalformedDataException("unknown valueTag=" + tag);
  }

  /** Writes the part of {@code value} that precedes its bytes. */
  public static void writeBytesTag(BytesValue value, ByteWriter tags) {
    tags.writeVarint(BYTES_TAG + 2L * value.getByteCount() + (value instanceof TextValue ? 0 : 1));
  }

  /** The type and the length of text or a blob. */
  public record BytesTag(boolean isText, int byteCount) {}

  /**
   * Consumes the next tag if it is that of at least {@code minByteCount} bytes of text or a blob.
   */
  public static Optional<BytesTag> tryReadBytesTag(ByteReader tags, int minByteCount) {
    if (tags.createCopy().readInt("valueTag") < BYTES_TAG + 2 * minByteCount) {
      return Optional.empty();
    }
    int tag = tags.readInt("valueTag");
    return Optional.of(new BytesTag(tag % 2 == 0, (tag - BYTES_TAG) / 2));
  }

  private static void writeReal(double value, ByteWriter tags, ByteWriter numbers) {
    for (int exponent = 0;
        exponent < DECIMAL_SCALES.length && Math.abs(value) < MAX_DECIMAL;
        exponent++) {
      long digits = Math.round(value * DECIMAL_SCALES[exponent]);
      if (Double.compare((double) digits / DECIMAL_SCALES[exponent], value) == 0) {
        tags.writeByte(DECIMAL_TAG + exponent);
        numbers.writeSignedVarint(digits);
        return;
      }
    }
    tags.writeByte(REAL_TAG);
    numbers.writeFixed(Double.doubleToLongBits(value), Long.BYTES);
  }
}
