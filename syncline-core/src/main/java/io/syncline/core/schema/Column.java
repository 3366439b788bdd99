package io.syncline.core.schema;

import io.syncline.core.row.Value;
import io.syncline.core.row.Value.StorageClass;
import org.jspecify.annotations.Nullable;

/**
 * A replicated column. Generated columns are not replicated and have no entry.
 *
 * @param id permanent, between 1 and {@link #MAX_ID}; a later column of the table has a greater id
 * @param keyCollation the collation in the primary key's index; BINARY outside the key
 * @param strictType the only storage class besides NULL that SQLite accepts (STRICT tables and the
 *     rowid alias), or null
 * @param defaultValue the stored value in rows whose INSERT predates the column
 * @param droppedVersion {@link Catalog#NOT_DROPPED} for a live column
 */
public record Column(
    int id,
    String name,
    Affinity affinity,
    Collation keyCollation,
    @Nullable StorageClass strictType,
    boolean isNotNull,
    Value defaultValue,
    int addedVersion,
    int droppedVersion) {
  public static final int MAX_ID = 65_535;

  public boolean isDropped() {
    return droppedVersion != Catalog.NOT_DROPPED;
  }

  public boolean existsAt(int schemaVersion) {
    return addedVersion <= schemaVersion && schemaVersion < droppedVersion;
  }
}
