package io.syncline.core.schema;

/** A column's SQLite type affinity. ANY in a STRICT table counts as BLOB: no conversion. */
public enum Affinity {
  INTEGER,
  REAL,
  NUMERIC,
  TEXT,
  BLOB
}
