package io.syncline.sim.bench.workload;

/** A non-key column and the schema versions that add, rename and drop it. */
public record ColumnSpec(
    String initialName,
    ValueKind kind,
    boolean isUpdated,
    int addedVersion,
    int renamedVersion,
    int droppedVersion) {
  private static final int NEVER = Integer.MAX_VALUE;

  static ColumnSpec createConstant(String name, ValueKind kind) {
    return new ColumnSpec(name, kind, false, 1, NEVER, NEVER);
  }

  static ColumnSpec createUpdated(String name, ValueKind kind) {
    return createAdded(name, kind, 1);
  }

  static ColumnSpec createAdded(String name, ValueKind kind, int version) {
    return new ColumnSpec(name, kind, true, version, NEVER, NEVER);
  }

  ColumnSpec withRename(int version) {
    return new ColumnSpec(initialName, kind, isUpdated, addedVersion, version, droppedVersion);
  }

  ColumnSpec withDrop(int version) {
    return new ColumnSpec(initialName, kind, isUpdated, addedVersion, renamedVersion, version);
  }

  public String getName(int version) {
    return version < renamedVersion ? initialName : "field_" + initialName;
  }

  boolean existsAt(int version) {
    return addedVersion <= version && version < droppedVersion;
  }
}
