package io.syncline.core.schema;

import io.syncline.core.value.Value.StorageClass;

/** A column's SQLite type affinity. ANY in a STRICT table counts as BLOB: no conversion. */
public enum Affinity {
  INTEGER,
  REAL,
  NUMERIC,
  TEXT,
  BLOB;

  /** Returns whether CAST to this affinity leaves every value of {@code type} as it is. */
  public boolean isKeptByCast(StorageClass type) {
    return switch (type) {
      case NULL -> true;
      case INTEGER -> this == INTEGER || this == NUMERIC;
      case REAL -> this == REAL;
      case TEXT -> this == TEXT;
      case BLOB -> this == BLOB;
    };
  }

  /** Returns whether a column with this affinity stores every value of {@code type} as it is. */
  public boolean isStoredUnchanged(StorageClass type) {
    return this == BLOB || type == StorageClass.BLOB || isKeptByCast(type);
  }

  /** Follows section 3.1 of SQLite's "Datatypes" page. {@code type} is in lower case. */
  public static Affinity ofDeclaredType(String type, boolean isStrict) {
    if (type.contains("int")) {
      return INTEGER;
    } else if (type.contains("char") || type.contains("clob") || type.contains("text")) {
      return TEXT;
    } else if (type.contains("blob") || type.isEmpty() || (isStrict && type.equals("any"))) {
      return BLOB;
    }
    return type.contains("real") || type.contains("floa") || type.contains("doub") ? REAL : NUMERIC;
  }
}
