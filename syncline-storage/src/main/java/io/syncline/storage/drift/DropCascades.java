package io.syncline.storage.drift;

import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.migration.SchemaInspection;
import io.syncline.storage.migration.step.StepRunner;
import io.syncline.storage.outbox.OutboxEditor;
import io.syncline.storage.outbox.OutboxEditor.Operation;
import io.syncline.storage.outbox.OutboxEditor.Write;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the unsealed edits that a DROP TABLE caused through a foreign key's ON DELETE action. A
 * tool that rebuilds a table with foreign keys enabled causes them, and nobody intends them.
 *
 * <p>DROP TABLE fires no trigger of the parent, so capture records its cascade as a statement on
 * the child table. That statement is recognized by its result: no row that had a parent refers to
 * it afterwards.
 */
final class DropCascades {
  private final ReplicaSchema schema;
  private final Database database;
  private final ReferenceReplica reference;
  private final SchemaInspection inspection;
  private final List<ForeignKey> foreignKeys = new ArrayList<>();
  private final CascadeTriggers.Definitions definitions;

  /**
   * The outbox records of one cascade, including the writes that it caused in turn.
   *
   * @param isAmbiguous whether it is either a DROP TABLE or an application's own statement
   */
  record Cascade(
      ForeignKey foreignKey,
      CascadeCandidate.Prefix prefix,
      long lastSequence,
      long rowCount,
      boolean isAmbiguous) {
    long afterSequence() {
      return prefix.afterSequence();
    }

    @Override
    public String toString() {
      return describeEffect("");
    }

    /** {@code modalVerb} is empty, or ends with a space. */
    String describeEffect(String modalVerb) {
      return Text.format(
          "dropping table %s %s%s %,d rows of %s",
          foreignKey.parent.getName(),
          modalVerb,
          foreignKey.deletesRows ? "deleted" : "changed",
          rowCount,
          foreignKey.child.getName());
    }
  }

  /** A published foreign key of {@code child} with an ON DELETE action. */
  record ForeignKey(
      Table child,
      Table parent,
      boolean deletesRows,
      List<Column> columns,
      List<Column> parentColumns) {}

  /** With an empty {@code reference}, more statements count as cascades. */
  DropCascades(ReplicaSchema schema, ReferenceReplica reference) {
    this.schema = schema;
    this.reference = reference;
    database = schema.getDatabase();
    inspection = schema.inspectSchema();
    List<Table> tables = schema.getCatalog().getLiveTables();
    if (tables.stream().anyMatch(inspection::mayBeDropped)) {
      try (Database published =
          StepRunner.createEmptyCopy(schema.getMigrations().subList(0, schema.getVersion()))) {
        tables.forEach(table -> foreignKeys.addAll(listForeignKeys(published, table)));
        definitions = CascadeTriggers.Definitions.readDefinitions(schema.getCatalog(), published);
      }
    } else {
      definitions = new CascadeTriggers.Definitions(schema.getCatalog(), List.of(), List.of());
    }
  }

  /** Returns the statements that a repair undoes. */
  List<Cascade> findCascades() {
    return findCascades(null);
  }

  /**
   * A child row that {@code otherFile} has too is no uncaptured INSERT, and can refute a cascade.
   */
  List<Cascade> findCascades(@Nullable Database otherFile) {
    return findCascades(/* trustsStoredParents= */ true, otherFile);
  }

  /** Without a reference, also returns the statements that only a reference can rule out. */
  List<Cascade> findPossibleCascades() {
    return findCascades(/* trustsStoredParents= */ false, null);
  }

  private List<Cascade> findCascades(boolean trustsStoredParents, @Nullable Database otherFile) {
    return foreignKeys.stream()
        .filter(foreignKey -> inspection.mayBeDropped(foreignKey.parent))
        .flatMap(
            foreignKey ->
                database
                    .callInSnapshot(
                        () -> findCascadesOfKey(foreignKey, trustsStoredParents, otherFile))
                    .stream())
        .toList();
  }

  /** Returns the columns through which a DROP TABLE can have reached {@code child}. */
  List<Column> listCascadeColumns(Table child) {
    return foreignKeys.stream()
        .filter(
            key -> key.child.getId() == child.getId() && mayBeEmptied(key.parent, new HashSet<>()))
        .flatMap(key -> key.columns.stream())
        .toList();
  }

  private boolean mayBeEmptied(Table table, Set<Integer> visitedIds) {
    return inspection.mayBeDropped(table)
        || (visitedIds.add(table.getId())
            && foreignKeys.stream()
                .anyMatch(
                    key ->
                        key.child.getId() == table.getId()
                            && key.deletesRows
                            && mayBeEmptied(key.parent, visitedIds)));
  }

  private List<ForeignKey> listForeignKeys(Database published, Table child) {
    Map<Long, ForeignKey> keysById = new LinkedHashMap<>();
    published.forEachRow(
        """
        SELECT id, "table", on_delete = 'CASCADE', "from",
          coalesce("to", (SELECT name FROM pragma_table_info("table") WHERE pk = seq + 1), '')
        FROM pragma_foreign_key_list(?) WHERE on_delete IN ('CASCADE', 'SET NULL', 'SET DEFAULT')""",
        row ->
            schema
                .getCatalog()
                .findLiveTable(row.getString(1))
                .ifPresent(
                    parent -> {
                      ForeignKey key =
                          keysById.computeIfAbsent(
                              row.getLong(0),
                              id ->
                                  new ForeignKey(
                                      child,
                                      parent,
                                      row.getBoolean(2),
                                      new ArrayList<>(),
                                      new ArrayList<>()));
                      findColumn(child, row.getString(3)).ifPresent(key.columns::add);
                      findColumn(parent, row.getString(4)).ifPresent(key.parentColumns::add);
                    }),
        child.getName());
    return keysById.values().stream().filter(key -> !key.columns.isEmpty()).toList();
  }

  private static Optional<Column> findColumn(Table table, String name) {
    return table.getLiveColumns().stream()
        .filter(column -> SqlText.isSameName(column.name(), name))
        .findFirst();
  }

  /**
   * Of several statements that left no referring row, each whose rows may have had a parent can be
   * the cascade. If there is none, it is the largest.
   */
  private List<Cascade> findCascadesOfKey(
      ForeignKey foreignKey, boolean trustsStoredParents, @Nullable Database otherFile) {
    List<CascadeCandidate> candidates =
        new ArrayList<>(findCandidates(foreignKey, trustsStoredParents, otherFile));
    candidates.sort(
        Comparator.comparing((CascadeCandidate candidate) -> candidate.minStartSequence < 0)
            .thenComparingLong(candidate -> candidate.rowCount)
            .reversed());
    List<CascadeCandidate> statements =
        candidates.stream()
            .filter(candidate -> candidate.equals(candidates.get(0)) || candidate.mayHaveParent)
            .toList();
    return statements.stream()
        .map(
            candidate ->
                new Cascade(
                    foreignKey,
                    candidate.inferPrefix(),
                    candidate.lastSequence,
                    candidate.rowCount,
                    statements.size() > 1))
        .toList();
  }

  /** Returns the statements that left no referring row, newest first. */
  private Deque<CascadeCandidate> findCandidates(
      ForeignKey foreignKey, boolean trustsStoredParents, @Nullable Database otherFile) {
    ReferringRows rows = new ReferringRows(database, reference, foreignKey, trustsStoredParents);
    CascadeTriggers beforeTriggers = new CascadeTriggers(definitions, foreignKey, false);
    CascadeTriggers afterTriggers = new CascadeTriggers(definitions, foreignKey, true);
    List<Long> prefixSequences = new ArrayList<>();
    long[] previousMillis = {0};
    Deque<CascadeCandidate> candidates = new ArrayDeque<>();
    new OutboxEditor(database, schema.getCatalog())
        .forEachWrite(
            0,
            Long.MAX_VALUE,
            write -> {
              ReferringRows.EndedReference ended = rows.trackWrite(write);
              CascadeCandidate current =
                  !candidates.isEmpty() && candidates.element().wallMillis == write.wallMillis()
                      ? candidates.pop()
                      : null;
              discardCandidates(candidates, ended.startSequence());
              Optional.ofNullable(current).ifPresent(candidates::push);
              if (write.wallMillis() != previousMillis[0]) {
                previousMillis[0] = write.wallMillis();
                prefixSequences.clear();
              }
              if (isAction(foreignKey, write)) {
                prefixSequences.removeIf(sequence -> sequence >= write.afterSequence());
                if (current == null) {
                  candidates.push(new CascadeCandidate(write, ended, prefixSequences));
                } else {
                  current.addAction(write, ended, prefixSequences.size());
                }
                prefixSequences.clear();
              } else if (write.parentTableId() == 0) {
                if (current != null && afterTriggers.canCauseWrite(write)) {
                  current.lastSequence = write.lastSequence();
                }
                if (beforeTriggers.canCauseWrite(write)) {
                  prefixSequences.add(write.afterSequence());
                } else {
                  prefixSequences.clear();
                }
              }
            });
    if (!candidates.isEmpty()) {
      discardCandidates(
          candidates, rows.findOldestStart(inspection.isIntact(foreignKey.child), otherFile));
    }
    return candidates;
  }

  /** Returns whether {@code write} can be the ON DELETE action of {@code foreignKey}. */
  static boolean isAction(ForeignKey foreignKey, Write write) {
    if (write.table().getId() != foreignKey.child.getId() || write.parentTableId() != 0) {
      return false;
    } else if (foreignKey.deletesRows) {
      return write.operation() == Operation.DELETE;
    }
    return write.operation() == Operation.UPDATE
        && write.values().size()
            == foreignKey.columns.stream()
                .filter(
                    column ->
                        Value.NULL.equals(write.values().get(column.id()))
                            || column.defaultValue().equals(write.values().get(column.id())))
                .count();
  }

  /** Discards the statements that a row outlasted, which referred from {@code startSequence} on. */
  private static void discardCandidates(Deque<CascadeCandidate> candidates, long startSequence) {
    while (!candidates.isEmpty() && candidates.element().afterSequence >= startSequence) {
      candidates.pop();
    }
  }
}
