package io.syncline.sim.bench.workload;

import io.syncline.core.value.Value;

/** A non-key column and the schema versions that add, rename, convert and drop it. */
public record ColumnSpec(
    String initialName,
    ValueKind kind,
    boolean isUpdated,
    int addedVersion,
    int renamedVersion,
    int droppedVersion,
    int convertedVersion) {
  private static final int NEVER = Integer.MAX_VALUE;

  static ColumnSpec createConstant(String name, ValueKind kind) {
    return new ColumnSpec(name, kind, false, 1, NEVER, NEVER, NEVER);
  }

  static ColumnSpec createUpdated(String name, ValueKind kind) {
    return createAdded(name, kind, 1);
  }

  static ColumnSpec createAdded(String name, ValueKind kind, int version) {
    return new ColumnSpec(name, kind, true, version, NEVER, NEVER, NEVER);
  }

  ColumnSpec withRename(int version) {
    return new ColumnSpec(
        initialName, kind, isUpdated, addedVersion, version, droppedVersion, convertedVersion);
  }

  ColumnSpec withDrop(int version) {
    return new ColumnSpec(
        initialName, kind, isUpdated, addedVersion, renamedVersion, version, convertedVersion);
  }

  /** Returns this amount column with a conversion to integer cents in {@code version}. */
  ColumnSpec withConversion(int version) {
    return new ColumnSpec(
        initialName, kind, isUpdated, addedVersion, renamedVersion, droppedVersion, version);
  }

  boolean isConvertedAt(int version) {
    return version >= convertedVersion;
  }

  /** Returns {@code value}, which has the type of version 1, as {@code version} stores it. */
  Value convertValue(Value value, int version) {
    return isConvertedAt(version)
        ? Value.ofInteger(Math.round(((Value.RealValue) value).value() * 100))
        : value;
  }

  String formatDefinition(int version) {
    return getName(version)
        + " "
        + (isConvertedAt(version) ? ValueKind.QUANTITY : kind).getDeclaration();
  }

  public String getName(int version) {
    return version < renamedVersion ? initialName : "field_" + initialName;
  }

  boolean existsAt(int version) {
    return addedVersion <= version && version < droppedVersion;
  }
}
