package io.syncline.core.schema;

import io.syncline.core.row.Value;
import io.syncline.core.row.Value.StorageClass;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A replicated column. Generated columns are not replicated and have no entry.
 *
 * @param id permanent, between 1 and {@link #MAX_ID}; a later column of the table has a greater id
 * @param keyCollation the collation in the primary key's index; BINARY outside the key
 * @param strictType the only storage class besides NULL that SQLite accepts (STRICT tables and the
 *     rowid alias), or null
 * @param isNotNull whether the table cannot store NULL in it. It never becomes true for an id: a
 *     NOT NULL that is added later is a CHECK, which a late row may violate
 * @param defaultValue the stored value in rows whose INSERT lacks the column, or whose {@code
 *     derivation} fails; it never changes for an id
 * @param droppedVersion the first version that cannot write this id, because it drops or replaces
 *     it; {@link Catalog#NOT_DROPPED} for a live column
 * @param nullableVersion the version that removed its NOT NULL constraint, or 0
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
    int droppedVersion,
    int nullableVersion,
    @Nullable Derivation derivation) {
  public static final int MAX_ID = 65_535;

  /** Creates a column without a derivation. */
  public Column(
      int id,
      String name,
      Affinity affinity,
      Collation keyCollation,
      @Nullable StorageClass strictType,
      boolean isNotNull,
      Value defaultValue,
      int addedVersion,
      int droppedVersion) {
    this(
        id,
        name,
        affinity,
        keyCollation,
        strictType,
        isNotNull,
        defaultValue,
        addedVersion,
        droppedVersion,
        0,
        null);
  }

  public Column withName(String newName) {
    return copyColumn(newName, droppedVersion, nullableVersion, derivation);
  }

  public Column withDroppedVersion(int version) {
    return copyColumn(name, version, nullableVersion, derivation);
  }

  /** Returns this NOT NULL column without that constraint from {@code version} on. */
  public Column withNullableVersion(int version) {
    return copyColumn(name, droppedVersion, version, derivation);
  }

  public Column withDerivation(@Nullable Derivation newDerivation) {
    return copyColumn(name, droppedVersion, nullableVersion, newDerivation);
  }

  private Column copyColumn(
      String newName,
      int newDroppedVersion,
      int newNullableVersion,
      @Nullable Derivation newDerivation) {
    return new Column(
        id,
        newName,
        affinity,
        keyCollation,
        strictType,
        isNotNull && newNullableVersion == 0,
        defaultValue,
        addedVersion,
        newDroppedVersion,
        newNullableVersion,
        newDerivation);
  }

  /** Returns the sources of {@code derivation}, or none. */
  public List<Derivation.Source> getSources() {
    return derivation == null ? List.of() : derivation.sources();
  }

  /** Returns whether the column, as it was added, can store a value of {@code type}. */
  public boolean canStore(StorageClass type) {
    return type == StorageClass.NULL
        ? isNullableAt(addedVersion)
        : strictType == null || strictType == type;
  }

  /** Returns the default value, or if that is a forbidden NULL, zero or an empty value. */
  public Value getFallbackValue() {
    if (isNullableAt(addedVersion) || !defaultValue.equals(Value.NULL)) {
      return defaultValue;
    }
    return switch (affinity) {
      case TEXT -> Value.ofText("");
      case BLOB -> Value.ofBlob(new byte[0]);
      case REAL -> Value.ofReal(0);
      case INTEGER, NUMERIC -> Value.ofInteger(0);
    };
  }

  public boolean isNullableAt(int schemaVersion) {
    return !isNotNull && schemaVersion >= nullableVersion;
  }

  public boolean isDropped() {
    return droppedVersion != Catalog.NOT_DROPPED;
  }

  public boolean existsAt(int schemaVersion) {
    return addedVersion <= schemaVersion && schemaVersion < droppedVersion;
  }
}
