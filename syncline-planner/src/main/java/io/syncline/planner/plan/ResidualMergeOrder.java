package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.isSameName;
import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import io.syncline.planner.plan.TransformTriggers.TriggerVersion;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.SchemaObject;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses where among a file's local statements sites merge its residual edits, and which local
 * triggers exist meanwhile. Each write must reach each local table as often as in plain SQLite,
 * through a trigger or through a statement that reads the written rows.
 */
final class ResidualMergeOrder {
  private final DraftObjects draft;
  private final TransformTriggers triggers;
  private final RebuiltTableObjects rebuiltObjects;
  private final Map<String, LocalTable> localTablesByName = new HashMap<>();
  private final List<LocalTable> localTables = new ArrayList<>();
  private final Set<Write> writes = new LinkedHashSet<>();
  private final Map<TableLineage, SqlStatement> copyStatements = new HashMap<>();

  private final Map<TableLineage, String> newTableKeys = new HashMap<>();

  /** A local table under all its names. */
  private static final class LocalTable {
    final List<Fill> fills = new ArrayList<>();
    String name;
    int lastDefinitionIndex = -1;

    LocalTable(String name) {
      this.name = name;
    }
  }

  private enum FillKind {
    /** Adds what it reads to the earlier rows. */
    APPEND,
    /** Overwrites what the table had of the rows that it reads. */
    RECOMPUTE,
    /** Updates or deletes the earlier rows, or reads them for the same table. */
    MODIFY,
    /** Reads the earlier rows for another table. */
    READ,
    CLEAR
  }

  /** A trailing entry, with the columns that it reads by {@link #identifyTable}. */
  private record Fill(int entryIndex, FillKind kind, Map<String, Set<String>> readColumns) {
    boolean readsWrite(Write write) {
      Set<String> columns = readColumns.get(write.tableKey());
      return columns != null
          && (!write.event().equals("update")
              || !Collections.disjoint(columns, write.assignedColumns()));
    }
  }

  /**
   * An {@code event} that follows {@code entryCount} trailing entries, with its table's triggers.
   */
  private record Write(
      int entryCount,
      String tableKey,
      String event,
      Set<String> assignedColumns,
      boolean isCopy,
      Map<LocalTable, Set<TriggerVersion>> triggers) {
    boolean firesAny(Set<TriggerVersion> versions) {
      return versions.stream().anyMatch(version -> version.isFiredBy(event, assignedColumns));
    }

    Set<TriggerVersion> getTriggers(LocalTable table) {
      return triggers.getOrDefault(table, Set.of());
    }
  }

  /** The {@code writes} of one replicated table, as they affect {@code localTable}. */
  private record Dependency(
      LocalTable localTable,
      List<Write> writes,
      Set<TriggerVersion> finalTriggers,
      List<SchemaObject> keptTriggers,
      boolean changesKey) {}

  ResidualMergeOrder(
      DraftObjects draft, TransformTriggers triggers, RebuiltTableObjects rebuiltObjects) {
    this.rebuiltObjects = rebuiltObjects;
    this.draft = draft;
    this.triggers = triggers;
  }

  /** Call for each statement that can cause residual edits, after the draft has traced it. */
  void traceResidualStatement(SqlStatement statement, int entryCount) {
    if (statement.getKind() == StatementKind.DROP_TABLE) {
      SqlStatement delete =
          SqlStatement.parse("DELETE FROM " + quoteIdentifier(statement.getObjectName()));
      listSources(delete).forEach(source -> traceWrites(source, entryCount));
    } else {
      listSources(statement).forEach(source -> traceWrites(source, entryCount));
    }
  }

  private void traceWrites(SqlStatement source, int entryCount) {
    boolean isCreation = source.getKind() == StatementKind.CREATE_TABLE;
    Set<String> assignedNames = StatementReach.findAssignedColumns(source, draft);
    List<String> events = new ArrayList<>();
    if (isCreation || source.containsSequence("INTO")) {
      events.add("insert");
    }
    if (!assignedNames.isEmpty()) {
      events.add("update");
    }
    if (StatementReach.canDelete(source, draft)) {
      events.add("delete");
    }
    for (String name : isCreation ? List.of(source.getObjectName()) : source.findWrittenTables()) {
      TableLineage table = draft.findLineage(name);
      if (table != null) {
        boolean isCopy =
            !table.isOriginal()
                && table.getOrigin() != null
                && copyStatements.computeIfAbsent(table, unused -> source).equals(source);
        Set<String> columns = TransformTriggers.identifyColumns(table, assignedNames);
        events.forEach(
            event ->
                writes.add(
                    new Write(
                        entryCount,
                        identifyTable(table),
                        event,
                        columns,
                        isCopy,
                        groupTriggers(name))));
      }
    }
  }

  /** Call for the trailing entry {@code entryIndex}, before the draft runs it. */
  void traceLocalStatement(SqlStatement statement, int entryIndex) {
    switch (statement.getKind()) {
      case DATA_CHANGE ->
          addFill(getLocalTable(statement.findWrittenTables().get(0)), statement, entryIndex);
      case CREATE_TABLE, CREATE_VIRTUAL_TABLE -> {
        if (draft.findObject("table", statement.getObjectName()).isEmpty()) {
          LocalTable table = getLocalTable(statement.getObjectName());
          table.lastDefinitionIndex = entryIndex;
          if (statement.skipObjectName().isAt("AS")) {
            addFill(table, statement, entryIndex);
          }
        }
      }
      case DROP_TABLE -> {
        getLocalTable(statement.getObjectName())
            .fills
            .add(new Fill(entryIndex, FillKind.CLEAR, Map.of()));
        localTablesByName.remove(foldCase(statement.getObjectName()));
      }
      case ALTER_TABLE -> {
        LocalTable table = getLocalTable(statement.getObjectName());
        table.lastDefinitionIndex = entryIndex;
        localTablesByName.remove(foldCase(table.name));
        table.name = statement.findNewTableName().orElse(table.name);
        localTablesByName.put(foldCase(table.name), table);
      }
      default -> {}
    }
  }

  private void addFill(LocalTable localTable, SqlStatement statement, int entryIndex) {
    List<SqlStatement> sources = listSources(statement);
    FillKind kind = FillKind.RECOMPUTE;
    if (containsCommand(statement, "rebuild")) {
      draft
          .findObject("table", localTable.name)
          .ifPresent(table -> sources.addAll(listSources(table.parseSql())));
    } else if (containsCommand(statement, "delete-all")
        || (statement.getTokens().get(0).matches("DELETE")
            && !statement.containsSequence("WHERE"))) {
      kind = FillKind.CLEAR;
    } else if (!statement.containsSequence("SET")
        && !statement.containsSequence("OR", "IGNORE")
        && !statement.containsSequence("ON", "CONFLICT")
        && !StatementReach.canDelete(statement, draft)) {
      kind = FillKind.APPEND;
    }
    Map<String, Set<String>> readColumns = new HashMap<>();
    for (SqlStatement source : sources) {
      source.getTokens().stream()
          .flatMap(token -> Stream.ofNullable(draft.findLineage(token.getName())))
          .distinct()
          .filter(
              table ->
                  source.getKind() == StatementKind.CREATE_VIRTUAL_TABLE
                      || (source.containsSequence("FROM") && source.containsName(table.getName())))
          .forEach(
              table ->
                  readColumns
                      .computeIfAbsent(identifyTable(table), unused -> new HashSet<>())
                      .addAll(
                          TransformTriggers.identifyColumns(
                              table,
                              ResidualFootprint.findReadColumns(table, source.getTokens()))));
    }
    if (kind == FillKind.CLEAR || !readColumns.isEmpty()) {
      localTable.fills.add(new Fill(entryIndex, kind, readColumns));
    } else if (statement.containsSequence("SET") || readsTable(statement, localTable.name)) {
      localTable.fills.add(new Fill(entryIndex, FillKind.MODIFY, Map.of()));
    }
    for (SchemaObject object : draft.getObjects()) {
      if (object.isTable()
          && draft.isLocal(object)
          && !isSameName(object.name(), localTable.name)
          && sources.stream().anyMatch(source -> readsTable(source, object.name()))) {
        getLocalTable(object.name()).fills.add(new Fill(entryIndex, FillKind.READ, Map.of()));
      }
    }
  }

  private static boolean readsTable(SqlStatement statement, String tableName) {
    return statement.getTokens().stream()
        .dropWhile(token -> !token.matches("FROM"))
        .anyMatch(token -> token.isIdentifier() && isSameName(token.getName(), tableName));
  }

  /**
   * Returns how many trailing entries precede the merge, and selects its triggers. Records an
   * obstacle if no choice gives the file's result.
   *
   * @param lastWriteIndex the number of entries before the last residual statement
   */
  int chooseMergeIndex(
      int lastWriteIndex, List<TableSuccession.Successor> successors, Diagnostics diagnostics) {
    List<Dependency> dependencies = listDependencies(successors);
    Set<Integer> indexes = new LinkedHashSet<>(List.of(lastWriteIndex));
    localTables.stream()
        .flatMap(table -> table.fills.stream())
        .flatMap(fill -> Stream.of(fill.entryIndex(), fill.entryIndex() + 1))
        .sorted(Comparator.comparingInt(index -> Math.abs(index - lastWriteIndex)))
        .forEachOrdered(indexes::add);
    for (int index : indexes) {
      boolean isMoved = index != lastWriteIndex;
      if (dependencies.stream()
          .allMatch(dependency -> findTriggers(dependency, index, isMoved).isPresent())) {
        dependencies.stream()
            .flatMap(dependency -> findTriggers(dependency, index, isMoved).orElseThrow().stream())
            .forEach(version -> version.seesResidualEdits = true);
        return index;
      }
    }
    dependencies.stream()
        .filter(dependency -> findTriggers(dependency, lastWriteIndex, false).isEmpty())
        .forEach(
            dependency -> {
              diagnostics.setLocation("table " + dependency.localTable().name);
              diagnostics.addObstacle(
                  "sites receive the combined result of the file's data statements, but this local table depends on only some of them",
                  "split the file between those data statements, or clear and refill the table at its end");
            });
    return lastWriteIndex;
  }

  private List<Dependency> listDependencies(List<TableSuccession.Successor> successors) {
    List<Dependency> dependencies = new ArrayList<>();
    for (TableSuccession.Successor successor : successors) {
      String tableKey = identifyTable(successor.lineage());
      boolean isContinued =
          successors.stream()
              .anyMatch(
                  other ->
                      other.previous() != null && identifyTable(other.lineage()).equals(tableKey));
      List<Write> tableWrites =
          writes.stream()
              .filter(
                  write -> write.tableKey().equals(tableKey) && !(write.isCopy() && isContinued))
              .toList();
      Map<LocalTable, Set<TriggerVersion>> finalTriggers =
          groupTriggers(successor.lineage().getName());
      localTables.stream()
          .filter(table -> !tableWrites.isEmpty())
          .filter(table -> isContinued || !hasExternalContent(table, successor.lineage()))
          .forEach(
              table ->
                  dependencies.add(
                      new Dependency(
                          table,
                          tableWrites,
                          finalTriggers.getOrDefault(table, Set.of()),
                          rebuiltObjects.listKeptTriggers(successor.previous(), table.name),
                          !isContinued && successor.lineage().getOrigin() != null)));
    }
    return dependencies;
  }

  /** Sites rebuild such a full-text index after a key change of {@code content}. */
  private boolean hasExternalContent(LocalTable table, TableLineage content) {
    Table origin = content.getOrigin();
    return origin != null
        && isSameName(origin.getName(), content.getName())
        && draft
            .findObject("table", table.name)
            .flatMap(SchemaObject::findContentTableName)
            .filter(name -> isSameName(name, content.getName()))
            .isPresent();
  }

  /** Returns triggers with which a merge at {@code mergeIndex} gives the file's result. */
  private static Optional<Set<TriggerVersion>> findTriggers(
      Dependency dependency, int mergeIndex, boolean isMoved) {
    if (readsEmptyTable(dependency, mergeIndex)) {
      return Optional.empty();
    }
    LocalTable table = dependency.localTable();
    List<Set<TriggerVersion>> candidates = new ArrayList<>();
    dependency.writes().forEach(write -> candidates.add(0, write.getTriggers(table)));
    if (table.fills.stream()
        .anyMatch(
            fill ->
                fill.entryIndex() < mergeIndex
                    && fill.entryIndex() >= dependency.writes().get(0).entryCount())) {
      candidates.add(0, dependency.finalTriggers());
    }
    Set<TriggerVersion> permanentTriggers =
        dependency.finalTriggers().stream()
            .filter(version -> !version.isCreatedByFile)
            .collect(Collectors.toSet());
    candidates.add(
        candidates.contains(permanentTriggers) ? 0 : candidates.size(), permanentTriggers);
    return candidates.stream()
        .distinct()
        .filter(
            candidate ->
                !isMoved
                    || mergeIndex > table.lastDefinitionIndex
                    || candidate.equals(permanentTriggers))
        .filter(
            candidate ->
                dependency.writes().stream()
                    .allMatch(write -> hasSameEffects(dependency, write, mergeIndex, candidate)))
        .findFirst();
  }

  /** After a key change the table is empty until the merge. */
  private static boolean readsEmptyTable(Dependency dependency, int mergeIndex) {
    String tableKey = dependency.writes().get(0).tableKey();
    return dependency.changesKey()
        && dependency.localTable().fills.stream()
            .anyMatch(
                fill -> fill.entryIndex() < mergeIndex && fill.readColumns().containsKey(tableKey));
  }

  /**
   * A kept trigger always fires on sites. The file relies on it unless a later fill reads the
   * write.
   */
  private static boolean hasSameEffects(
      Dependency dependency, Write write, int mergeIndex, Set<TriggerVersion> mergeTriggers) {
    LocalTable table = dependency.localTable();
    boolean firesKeptTrigger =
        dependency.keptTriggers().stream()
            .anyMatch(trigger -> trigger.hasTriggerEvent(write.event().toUpperCase(Locale.ROOT)));
    boolean isReadLater =
        table.fills.stream()
            .anyMatch(fill -> fill.entryIndex() >= write.entryCount() && fill.readsWrite(write));
    return countEffects(
            table,
            write,
            write.entryCount(),
            (firesKeptTrigger && !isReadLater) || write.firesAny(write.getTriggers(table)))
        .equals(
            countEffects(
                table, write, mergeIndex, firesKeptTrigger || write.firesAny(mergeTriggers)));
  }

  /**
   * Returns how often {@code table} includes {@code write}, if that follows {@code entryCount}
   * entries: for each statement whose result depends on the table's rows, and finally.
   */
  private static List<Integer> countEffects(
      LocalTable table, Write write, int entryCount, boolean firesTrigger) {
    int count = firesTrigger ? 1 : 0;
    List<Integer> counts = new ArrayList<>();
    List<Integer> modifiedCounts = new ArrayList<>();
    for (Fill fill : table.fills) {
      boolean followsWrite = fill.entryIndex() >= entryCount;
      if (fill.kind() == FillKind.READ || fill.kind() == FillKind.MODIFY) {
        (fill.kind() == FillKind.READ ? counts : modifiedCounts).add(followsWrite ? count : 0);
      } else if (fill.kind() == FillKind.CLEAR) {
        modifiedCounts.clear();
        count = followsWrite ? 0 : count;
      } else if (followsWrite && fill.readsWrite(write)) {
        count = fill.kind() == FillKind.APPEND ? count + 1 : 1;
      }
    }
    counts.addAll(modifiedCounts);
    counts.add(count);
    return counts;
  }

  /** Returns the present triggers on {@code tableName} by the tables that they write. */
  private Map<LocalTable, Set<TriggerVersion>> groupTriggers(String tableName) {
    Map<LocalTable, Set<TriggerVersion>> groups = new HashMap<>();
    triggers
        .streamLiveVersions()
        .filter(version -> version.trigger.belongsTo(tableName))
        .forEach(
            version ->
                version
                    .trigger
                    .parseSql()
                    .findWrittenTables()
                    .forEach(
                        name ->
                            groups
                                .computeIfAbsent(getLocalTable(name), unused -> new HashSet<>())
                                .add(version)));
    return groups;
  }

  private LocalTable getLocalTable(String name) {
    return localTablesByName.computeIfAbsent(
        foldCase(name),
        unused -> {
          LocalTable table = new LocalTable(name);
          localTables.add(table);
          return table;
        });
  }

  /** Returns a key that renames and rebuilds keep. */
  private String identifyTable(TableLineage table) {
    Table origin = table.getOrigin();
    return origin != null
        ? "previous " + origin.getId()
        : newTableKeys.computeIfAbsent(table, unused -> "new " + newTableKeys.size());
  }

  private static boolean containsCommand(SqlStatement statement, String command) {
    return !statement.containsSequence("FROM")
        && statement.getTokens().stream().anyMatch(token -> isSameName(token.getName(), command));
  }

  private List<SqlStatement> listSources(SqlStatement statement) {
    List<SqlStatement> sources = new ArrayList<>(List.of(statement));
    sources.addAll(StatementReach.findIndirectStatements(statement, draft, true));
    return sources;
  }
}
