package io.syncline.core.schema;

import java.util.Arrays;

/** SQLite's built-in collations, the only ones that every client has. */
public enum Collation {
  BINARY,
  NOCASE,
  RTRIM;

  /** Returns text that is byte-equal for exactly the inputs that this collation treats as equal. */
  public byte[] normalizeText(byte[] text) {
    return switch (this) {
      case BINARY -> text;
      case NOCASE -> foldCase(text);
      case RTRIM -> trimSpaces(text);
    };
  }

  /** SQLite folds ASCII letters only, and compares nothing but the length after a NUL. */
  private static byte[] foldCase(byte[] text) {
    byte[] folded = new byte[text.length];
    for (int index = 0; index < text.length && text[index] != 0; index++) {
      byte next = text[index];
      folded[index] = next >= 'A' && next <= 'Z' ? (byte) (next + ('a' - 'A')) : next;
    }
    return folded;
  }

  private static byte[] trimSpaces(byte[] text) {
    int length = text.length;
    while (length > 0 && text[length - 1] == ' ') {
      length--;
    }
    return Arrays.copyOf(text, length);
  }
}
