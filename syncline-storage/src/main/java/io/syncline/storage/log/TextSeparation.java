package io.syncline.storage.log;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteWriter;
import java.util.List;
import java.util.stream.Stream;

/**
 * Reorders bytes so that text and binary fields compress with separate statistics. It knows no
 * batch format, and restores any input exactly.
 *
 * <p>Layout of a block, each part preceded by its varint size: the lengths of the binary runs, as
 * varints; the binary runs; the text runs, each followed by a zero. The runs alternate, binary
 * first. Blocks can be concatenated.
 */
final class TextSeparation {
  /** A shorter run of printable ASCII is usually part of a hash or a number. */
  private static final int MIN_TEXT_BYTES = 10;

  private TextSeparation() {}

  /** Returns the three parts of the block. */
  static List<byte[]> separateText(byte[] plain) {
    ByteWriter lengths = new ByteWriter();
    ByteWriter binary = new ByteWriter();
    ByteWriter text = new ByteWriter();
    for (int position = 0; position < plain.length; ) {
      int textStart = findTextStart(plain, position);
      int textEnd = findTextEnd(plain, textStart);
      lengths.writeVarint(textStart - position);
      binary.writeBytes(plain, position, textStart - position);
      text.writeBytes(plain, textStart, textEnd - textStart);
      text.writeByte(0);
      position = textEnd;
    }
    return Stream.of(lengths, binary, text).map(TextSeparation::prefixSize).toList();
  }

  private static byte[] prefixSize(ByteWriter part) {
    ByteWriter sized = new ByteWriter();
    sized.writeSizedBytes(part.toByteArray());
    return sized.toByteArray();
  }

  /** Returns a reader of the original bytes of one or more blocks. */
  static ByteReader restoreText(byte[] blocks) {
    byte[] plain = new byte[blocks.length];
    int size = 0;
    for (ByteReader reader = new ByteReader(blocks); reader.hasRemaining(); ) {
      ByteReader lengths = reader.readSlice(reader.readInt("lengthsSize"));
      ByteReader binary = reader.readSlice(reader.readInt("binarySize"));
      ByteReader text = reader.readSlice(reader.readInt("textSize"));
      while (lengths.hasRemaining()) {
        int binaryLength = lengths.readBoundedInt("binaryLength", binary.getRemaining());
        binary.readBytes(plain, size, binaryLength);
        int textStart = blocks.length - reader.getRemaining() - text.getRemaining();
        int textLength = findTextEnd(blocks, textStart) - textStart;
        text.readBytes(plain, size + binaryLength, textLength);
        text.readByte();
        size += binaryLength + textLength;
      }
    }
    return new ByteReader(plain, 0, size);
  }

  private static int findTextStart(byte[] bytes, int position) {
    int start = position;
    for (int index = position; index < bytes.length; index++) {
      if (bytes[index] < ' ') {
        start = index + 1;
      } else if (index + 1 - start == MIN_TEXT_BYTES) {
        return start;
      }
    }
    return bytes.length;
  }

  private static int findTextEnd(byte[] bytes, int position) {
    int end = position;
    while (end < bytes.length && bytes[end] >= ' ') {
      end++;
    }
    return end;
  }
}
