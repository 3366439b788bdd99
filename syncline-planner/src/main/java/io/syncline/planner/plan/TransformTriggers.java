package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.isSameName;

import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.util.Text;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.UpdateTrigger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Traces which local triggers exist while a file writes their table. A site needs those during the
 * table's transforms and residual edits, also if the file creates, changes or drops them.
 */
final class TransformTriggers {
  private final DraftObjects draft;
  private final List<MigrationScript.Entry> trailingEntries;

  /** In the creation order of each name's last version. */
  private final Map<String, List<TriggerVersion>> versionsByName = new LinkedHashMap<>();

  private final Set<TableWrite> writes = new HashSet<>();
  private int definitionCount;
  private int refreshedDefinitionCount = -1;

  /**
   * The statements that write a table between two definitions.
   *
   * @param originId the table's id in the previous version, or 0
   * @param assignedColumns results of {@link #identifyColumns}; empty without a SET clause
   */
  private record TableWrite(
      int definitionCount, int originId, boolean isCopy, Set<String> assignedColumns) {}

  /** A trigger from its CREATE, or the start of the file, to its DROP. */
  static final class TriggerVersion {
    /** The last definition, since renames change the text. */
    SchemaObject trigger;

    int originId;
    boolean isDropped;
    final boolean isCreatedByFile;
    private final Set<TableWrite> firingWrites = new HashSet<>();
    boolean seesResidualEdits;

    /** The columns of the OF clause, or null unless it is an UPDATE trigger. */
    private @Nullable Set<String> updateColumns;

    private TriggerVersion(SchemaObject trigger, boolean isCreatedByFile) {
      this.trigger = trigger;
      this.isCreatedByFile = isCreatedByFile;
    }

    /** Returns whether {@code other} has this trigger's event and writes one of its tables. */
    boolean isReplacedBy(SchemaObject other) {
      return readEvent(trigger).equals(readEvent(other))
          && other.parseSql().findWrittenTables().stream().anyMatch(this::writesTable);
    }

    private boolean writesTable(String tableName) {
      return trigger.parseSql().findWrittenTables().stream()
          .anyMatch(name -> isSameName(name, tableName));
    }

    boolean isFiredBy(String event, Set<String> assignedColumns) {
      return readEvent(trigger).equals(event)
          && (updateColumns == null
              || updateColumns.isEmpty()
              || !Collections.disjoint(updateColumns, assignedColumns));
    }

    private static String readEvent(SchemaObject trigger) {
      TokenCursor cursor = trigger.parseSql().skipObjectName();
      cursor.readUntil("INSERT", "UPDATE", "DELETE");
      return foldCase(cursor.readToken().text());
    }

    private boolean matchesWrite(TableWrite write) {
      return originId != 0
          && write.originId() == originId
          && (updateColumns == null
              || (updateColumns.isEmpty()
                  ? !write.assignedColumns().isEmpty()
                  : !Collections.disjoint(updateColumns, write.assignedColumns())));
    }
  }

  /** The caller appends to {@code trailingEntries} as the file proceeds. */
  TransformTriggers(DraftObjects draft, List<MigrationScript.Entry> trailingEntries) {
    this.draft = draft;
    this.trailingEntries = trailingEntries;
  }

  /** Call for each statement that is not on a local table, before the draft runs it. */
  void traceStatement(SqlStatement statement) {
    refreshDefinitions();
    if (statement.getKind().isDefinition()) {
      definitionCount++;
      return;
    }
    for (String name : statement.findWrittenTables()) {
      TableLineage table = draft.findLineage(name);
      if (table != null) {
        TableWrite write =
            new TableWrite(
                definitionCount,
                getOriginId(table),
                !table.isOriginal(),
                identifyColumns(table, StatementReach.findAssignedColumns(statement, draft)));
        writes.add(write);
        streamLiveVersions()
            .filter(version -> version.trigger.belongsTo(name) && version.matchesWrite(write))
            .filter(version -> version.updateColumns == null || !needsTrailingEntry(version))
            .forEach(version -> version.firingWrites.add(write));
      }
    }
  }

  /**
   * Returns whether {@code other} has the event of {@code trigger} and writes one of its tables.
   */
  static boolean isReplacement(SchemaObject trigger, SchemaObject other) {
    return new TriggerVersion(trigger, false).isReplacedBy(other);
  }

  /** Call for each definition of a local table, which can rename what a trigger uses. */
  void invalidateDefinitions() {
    refreshedDefinitionCount = -1;
  }

  /**
   * Refuses a trigger that exists for only some of the UPDATEs that a site combines into one. Call
   * after the last statement, and before the methods that return results.
   */
  void checkUpdateCoverage(Diagnostics diagnostics) {
    refreshDefinitions();
    for (SchemaObject trigger : listTriggers()) {
      List<TableWrite> missedWrites = listMissedWrites(trigger);
      if (!missedWrites.isEmpty()
          && writes.stream()
              .noneMatch(
                  write -> write.isCopy() && write.originId() == missedWrites.get(0).originId())
          && trigger.parseSql().findWrittenTables().stream().anyMatch(this::keepsLocalRows)) {
        diagnostics.setLocation(trigger.getKey());
        diagnostics.addObstacle(
            Text.format(
                "sites run the file's UPDATEs of %s as one, and the trigger exists for only some of them",
                trigger.tableName()),
            "split the file where it creates or drops the trigger");
      }
    }
  }

  /**
   * Refuses a trigger that the file fires before a key change and does not keep. Sites apply those
   * writes together with the key change, and fire only the new table's triggers.
   */
  void checkKeyChange(TableSuccession.Successor successor, Diagnostics diagnostics) {
    for (TriggerVersion version :
        listLastVersions(
            candidate ->
                candidate.originId == getOriginId(successor.lineage())
                    && candidate.firingWrites.stream().anyMatch(write -> !write.isCopy()))) {
      if (version.trigger.parseSql().findWrittenTables().stream().anyMatch(this::keepsLocalRows)
          && draft.getObjects().stream()
              .noneMatch(
                  other ->
                      other.isTrigger()
                          && other.belongsTo(successor.info().name())
                          && version.isReplacedBy(other))) {
        diagnostics.setLocation(version.trigger.getKey());
        diagnostics.addObstacle(
            Text.format(
                "the file fires it and removes it, and sites apply those writes only with the key change of %s",
                successor.info().name()),
            "split the file between the data statements and the rebuild");
      }
    }
  }

  /** Returns the triggers that the file's UPDATE statements fire. */
  Collection<SchemaObject> listTriggers() {
    return listLastVersions(
            version -> version.updateColumns != null && !version.firingWrites.isEmpty())
        .stream()
        .map(version -> version.trigger)
        .toList();
  }

  /** Returns the triggers that exist while a residual statement writes their table. */
  List<TriggerVersion> listResidualTriggers() {
    return listLastVersions(version -> version.seesResidualEdits);
  }

  /** Returns whether a site must drop {@code object} even if the file restores its definition. */
  boolean isSuspended(SchemaObject object) {
    List<TriggerVersion> versions = getVersions(object);
    return object.isTrigger()
        && versions.size() > 1
        && (versions.size() > 2
            || !listMissedWrites(object).isEmpty()
            || usesTrailingTable(object));
  }

  /** Returns the traced triggers that exist while a site transforms the table {@code originId}. */
  Stream<SchemaObject> streamActiveTriggers(int originId) {
    Collection<SchemaObject> firedTriggers = listTriggers();
    return versionsByName.values().stream()
        .flatMap(List::stream)
        .filter(version -> version.originId == originId)
        .filter(
            version ->
                firedTriggers.contains(version.trigger)
                    || (!version.isDropped && isRetained(version.trigger)))
        .map(version -> version.trigger);
  }

  /**
   * Returns whether a data statement on {@code originId}, other than a copy, can write {@code
   * localName} by a trigger.
   */
  boolean canWriteThroughTrigger(int originId, String localName) {
    return versionsByName.values().stream()
        .flatMap(List::stream)
        .filter(version -> version.originId == originId && version.writesTable(localName))
        .anyMatch(
            version ->
                writes.stream()
                    .anyMatch(
                        write ->
                            version.matchesWrite(write)
                                && (!write.isCopy() || !write.assignedColumns().isEmpty())));
  }

  private boolean isRetained(SchemaObject trigger) {
    TriggerVersion first = getVersions(trigger).get(0);
    return !first.isCreatedByFile && !isSuspended(trigger);
  }

  private List<TableWrite> listMissedWrites(SchemaObject trigger) {
    List<TriggerVersion> versions = getVersions(trigger);
    return writes.stream()
        .filter(write -> versions.stream().anyMatch(version -> version.matchesWrite(write)))
        .filter(
            write -> versions.stream().noneMatch(version -> version.firingWrites.contains(write)))
        .toList();
  }

  /** Returns whether {@code tableName} is a local table that the file neither drops nor refills. */
  private boolean keepsLocalRows(String tableName) {
    return draft.isLocal(tableName)
        && draft.findObject("table", tableName).isPresent()
        && trailingEntries.stream()
            .map(MigrationScript.Entry::parsed)
            .filter(statement -> statement.containsName(tableName))
            .flatMap(statement -> statement.getTokens().stream())
            .noneMatch(token -> token.matches("FROM") || token.text().equals("'rebuild'"));
  }

  /** Sites fill the table of such a new trigger after the transforms, from their results. */
  private boolean needsTrailingEntry(TriggerVersion version) {
    TriggerVersion first = getVersions(version.trigger).get(0);
    return (first.isCreatedByFile || !first.trigger.hasSameDefinition(version.trigger.sql()))
        && usesTrailingTable(version.trigger);
  }

  private boolean usesTrailingTable(SchemaObject trigger) {
    return trailingEntries.stream()
        .flatMap(entry -> entry.parsed().findWrittenTables().stream())
        .anyMatch(trigger.parseSql()::containsName);
  }

  private List<TriggerVersion> getVersions(SchemaObject trigger) {
    return versionsByName.getOrDefault(foldCase(trigger.name()), List.of());
  }

  private List<TriggerVersion> listLastVersions(Predicate<TriggerVersion> filter) {
    return versionsByName.values().stream()
        .flatMap(
            versions -> versions.stream().filter(filter).reduce((first, second) -> second).stream())
        .toList();
  }

  Stream<TriggerVersion> streamLiveVersions() {
    return versionsByName.values().stream()
        .flatMap(List::stream)
        .filter(version -> !version.isDropped);
  }

  private void refreshDefinitions() {
    if (refreshedDefinitionCount == definitionCount) {
      return;
    }
    refreshedDefinitionCount = definitionCount;
    Set<TriggerVersion> droppedVersions =
        streamLiveVersions().collect(Collectors.toCollection(HashSet::new));
    for (SchemaObject object : SchemaObject.readApplicationObjects(draft.getDatabase())) {
      TableLineage table = draft.findLineage(object.tableName());
      if (object.isTrigger() && object.isLocal() && table != null) {
        TriggerVersion version =
            getVersions(object).stream()
                .filter(known -> !known.isDropped)
                .findFirst()
                .orElseGet(() -> addVersion(object));
        droppedVersions.remove(version);
        version.trigger = object;
        version.originId = getOriginId(table);
        version.updateColumns =
            UpdateTrigger.parseTrigger(object)
                .map(trigger -> identifyColumns(table, trigger.columnNames()))
                .orElse(null);
      }
    }
    droppedVersions.forEach(version -> version.isDropped = true);
  }

  private TriggerVersion addVersion(SchemaObject trigger) {
    TriggerVersion version = new TriggerVersion(trigger, definitionCount > 0);
    List<TriggerVersion> versions = new ArrayList<>(getVersions(trigger));
    versions.add(version);
    versionsByName.remove(foldCase(trigger.name()));
    versionsByName.put(foldCase(trigger.name()), versions);
    return version;
  }

  private static int getOriginId(TableLineage table) {
    Table origin = table.getOrigin();
    return origin == null ? 0 : origin.getId();
  }

  /** Returns the case-folded names that {@code columnNames} had before the file renamed them. */
  static Set<String> identifyColumns(TableLineage table, Collection<String> columnNames) {
    Set<String> originalNames = new HashSet<>();
    for (String name : columnNames) {
      TableLineage.ColumnState state = table.findState(name);
      Column predecessor = state == null ? null : state.predecessor();
      originalNames.add(foldCase(predecessor == null ? name : predecessor.name()));
    }
    return originalNames;
  }
}
