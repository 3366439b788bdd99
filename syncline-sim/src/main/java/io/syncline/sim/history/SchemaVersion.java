package io.syncline.sim.history;

import io.syncline.sim.model.DerivedColumn;
import io.syncline.sim.model.Edit;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A generated migration file and the tables that exist after it.
 *
 * @param hasIndirectWrites whether this or an earlier version has a trigger or a foreign key
 * @param derivedColumns by column id, the transforms of this and all earlier versions
 */
record SchemaVersion(
    int version,
    String migrationSql,
    List<TableDefinition> tables,
    boolean hasIndirectWrites,
    Map<Integer, DerivedColumn> derivedColumns) {
  /** Returns {@code columnId} and the ids that it replaces, directly or indirectly. */
  Stream<Integer> streamContinuedIds(int columnId) {
    return Stream.concat(
        Stream.of(columnId),
        Stream.ofNullable(derivedColumns.get(columnId))
            .flatMap(column -> column.replacedIds().stream())
            .flatMap(this::streamContinuedIds));
  }

  /** Returns whether a transform reads a value that {@code edit} updates. */
  boolean transformsUpdate(Edit edit) {
    return edit.kind() == Edit.Kind.UPDATE
        && derivedColumns.values().stream()
            .flatMap(column -> column.sourceDefaults().keySet().stream())
            .anyMatch(edit.values()::containsKey);
  }
}
