package io.syncline.pages.file;

/**
 * Big-endian integers in arrays. Unlike ByteBuffer and VarHandle access, these methods are also
 * fast before the optimizing compiler has run.
 */
public final class BigEndian {
  private BigEndian() {}

  public static int readUnsignedShort(byte[] bytes, int offset) {
    return ((bytes[offset] & 0xFF) << 8) | (bytes[offset + 1] & 0xFF);
  }

  public static int readInt(byte[] bytes, int offset) {
    return (readUnsignedShort(bytes, offset) << 16) | readUnsignedShort(bytes, offset + 2);
  }

  public static void writeShort(byte[] bytes, int offset, int value) {
    bytes[offset] = (byte) (value >> 8);
    bytes[offset + 1] = (byte) value;
  }

  public static void writeInt(byte[] bytes, int offset, int value) {
    writeShort(bytes, offset, value >> 16);
    writeShort(bytes, offset + 2, value);
  }
}
