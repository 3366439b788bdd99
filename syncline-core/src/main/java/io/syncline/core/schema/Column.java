package io.syncline.core.schema;

import io.syncline.core.value.Value;
import io.syncline.core.value.Value.StorageClass;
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
 * @param relaxedVersion the version that removed its NOT NULL constraint or widened its key type,
 *     or 0
 * @param keyFormat the text of an integer in a key that was widened to text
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
    int relaxedVersion,
    @Nullable Derivation derivation,
    KeyFormat keyFormat) {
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
        null,
        KeyFormat.PLAIN);
  }

  public Column withName(String newName) {
    return copyColumn(newName, droppedVersion, derivation);
  }

  public Column withDroppedVersion(int version) {
    return copyColumn(name, version, derivation);
  }

  public Column withDerivation(@Nullable Derivation newDerivation) {
    return copyColumn(name, droppedVersion, newDerivation);
  }

  /** Returns this NOT NULL column without that constraint from {@code version} on. */
  public Column withNullableVersion(int version) {
    return relaxColumn(version, affinity, strictType, false, keyFormat);
  }

  /**
   * Returns this key column, which holds only integers, with another type from {@code version} on.
   */
  public Column withKeyType(
      int version, Affinity newAffinity, @Nullable StorageClass newStrictType) {
    return relaxColumn(version, newAffinity, newStrictType, true, keyFormat);
  }

  public Column withKeyFormat(KeyFormat format) {
    return relaxColumn(relaxedVersion, affinity, strictType, isNotNull, format);
  }

  private Column copyColumn(
      String newName, int newDroppedVersion, @Nullable Derivation newDerivation) {
    return new Column(
        id,
        newName,
        affinity,
        keyCollation,
        strictType,
        isNotNull,
        defaultValue,
        addedVersion,
        newDroppedVersion,
        relaxedVersion,
        newDerivation,
        keyFormat);
  }

  private Column relaxColumn(
      int version,
      Affinity newAffinity,
      @Nullable StorageClass newStrictType,
      boolean staysNotNull,
      KeyFormat format) {
    return new Column(
        id,
        name,
        newAffinity,
        keyCollation,
        newStrictType,
        staysNotNull,
        defaultValue,
        addedVersion,
        droppedVersion,
        version,
        derivation,
        format);
  }

  /** Returns whether this is a key column that held only integers before {@code relaxedVersion}. */
  public boolean isWidenedKey() {
    return isNotNull && relaxedVersion > 0;
  }

  /** Returns whether the table stores as text what a {@code RowKey} holds as an integer. */
  public boolean isKeyWidenedToText() {
    return isWidenedKey() && affinity == Affinity.TEXT;
  }

  /**
   * Returns what the table stores at {@code schemaVersion} for {@code value} of a {@code RowKey}.
   */
  public Value formatKeyAt(int schemaVersion, Value value) {
    return isKeyWidenedToText()
            && schemaVersion >= relaxedVersion
            && value instanceof Value.IntegerValue integer
        ? keyFormat.formatKey(integer.value())
        : value;
  }

  public Affinity getAffinityAt(int schemaVersion) {
    return isWidenedKey() && schemaVersion < relaxedVersion ? Affinity.INTEGER : affinity;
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
    return !isNotNull && schemaVersion >= relaxedVersion;
  }

  public boolean isDropped() {
    return droppedVersion != Catalog.NOT_DROPPED;
  }

  public boolean existsAt(int schemaVersion) {
    return addedVersion <= schemaVersion && schemaVersion < droppedVersion;
  }
}
