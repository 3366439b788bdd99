package io.syncline.sim.model;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * One SQLite value. Two values are equal only if their storage class and their bits are equal.
 *
 * @param bits the integer, or the IEEE 754 bits of the real; otherwise 0
 * @param bytes the text or blob, one byte per {@code char}; otherwise empty
 */
public record SqlValue(StorageClass storageClass, long bits, String bytes)
    implements Comparable<SqlValue> {
  public static final SqlValue NULL = new SqlValue(StorageClass.NULL, 0, "");

  /** The storage classes, in the order that resolves equal timestamps. */
  public enum StorageClass {
    NULL,
    INTEGER,
    REAL,
    TEXT,
    BLOB
  }

  /** Converts null, an {@code Integer}, {@code Long}, {@code Double}, string or byte array. */
  public static SqlValue of(@Nullable Object value) {
    if (value == null) {
      return NULL;
    } else if (value instanceof Integer || value instanceof Long) {
      return new SqlValue(StorageClass.INTEGER, ((Number) value).longValue(), "");
    } else if (value instanceof Double real) {
      return new SqlValue(StorageClass.REAL, Double.doubleToRawLongBits(real), "");
    } else if (value instanceof String text) {
      return ofTextBytes(text.getBytes(UTF_8));
    } else if (value instanceof byte[] blob) {
      return new SqlValue(StorageClass.BLOB, 0, new String(blob, ISO_8859_1));
    }
    throw new IllegalArgumentException("no SQLite storage class for " + value.getClass());
  }

  /** Creates text from its stored bytes, which need not be valid UTF-8. */
  public static SqlValue ofTextBytes(byte[] textBytes) {
    return new SqlValue(StorageClass.TEXT, 0, new String(textBytes, ISO_8859_1));
  }

  /** Reads the 1-based {@code columnIndex} of the current row without any conversion. */
  public static SqlValue readColumn(ResultSet resultSet, int columnIndex) throws SQLException {
    Object value = resultSet.getObject(columnIndex);
    return value instanceof String ? ofTextBytes(resultSet.getBytes(columnIndex)) : of(value);
  }

  /** Returns the real that {@code bits} encodes. */
  public double getReal() {
    return Double.longBitsToDouble(bits);
  }

  /** Orders by storage class, then by number or unsigned bytes. The greater value wins a tie. */
  @Override
  public int compareTo(SqlValue other) {
    if (storageClass != other.storageClass) {
      return storageClass.compareTo(other.storageClass);
    }
    return switch (storageClass) {
      case NULL, INTEGER -> Long.compare(bits, other.bits);
      case REAL -> Double.compare(getReal(), other.getReal());
      case TEXT, BLOB -> bytes.compareTo(other.bytes);
    };
  }

  /** Returns an SQL expression that evaluates to this value. */
  @Override
  public String toString() {
    return switch (storageClass) {
      case NULL -> "NULL";
      case INTEGER -> Long.toString(bits);
      case REAL -> Double.toString(getReal()).replace("Infinity", "9e999");
      case TEXT ->
          bytes.chars().allMatch(character -> character >= ' ' && character <= '~')
              ? "'" + bytes.replace("'", "''") + "'"
              : "CAST(" + formatBlobLiteral() + " AS TEXT)";
      case BLOB -> formatBlobLiteral();
    };
  }

  private String formatBlobLiteral() {
    return "x'" + HexFormat.of().formatHex(bytes.getBytes(ISO_8859_1)) + "'";
  }
}
