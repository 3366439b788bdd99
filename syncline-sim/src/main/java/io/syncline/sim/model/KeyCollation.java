package io.syncline.sim.model;

import io.syncline.sim.model.SqlValue.StorageClass;
import java.math.BigDecimal;

/** The collation of a primary-key column, which decides whether two keys identify one row. */
public enum KeyCollation {
  BINARY,
  NOCASE,
  RTRIM;

  /** Returns one representative for all values that SQLite compares as equal to {@code value}. */
  SqlValue normalizeValue(SqlValue value) {
    return switch (value.storageClass()) {
      case REAL -> normalizeReal(value);
      case TEXT -> new SqlValue(StorageClass.TEXT, 0, normalizeText(value.bytes()));
      case NULL, INTEGER, BLOB -> value;
    };
  }

  private static SqlValue normalizeReal(SqlValue value) {
    double real = value.getReal();
    boolean equalsInteger =
        Double.isFinite(real)
            && new BigDecimal(real).compareTo(BigDecimal.valueOf((long) real)) == 0;
    return equalsInteger ? SqlValue.of((long) real) : value;
  }

  private String normalizeText(String bytes) {
    return switch (this) {
      case BINARY -> bytes;
      case NOCASE -> foldCase(bytes);
      case RTRIM -> bytes.replaceFirst(" +\\z", "");
    };
  }

  /** NOCASE folds ASCII letters only, and compares just the length of what follows a NUL. */
  private static String foldCase(String bytes) {
    char[] folded = new char[bytes.length()];
    for (int index = 0; index < folded.length && bytes.charAt(index) != 0; index++) {
      char character = bytes.charAt(index);
      folded[index] = character >= 'A' && character <= 'Z' ? (char) (character + 32) : character;
    }
    return new String(folded);
  }
}
