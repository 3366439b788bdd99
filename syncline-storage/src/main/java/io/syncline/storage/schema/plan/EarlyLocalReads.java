package io.syncline.storage.schema.plan;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.isSameName;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.util.Text;
import io.syncline.storage.schema.definition.Diagnostics;
import io.syncline.storage.schema.definition.SchemaObject;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the local statements that read the rows of an earlier residual statement, but would run
 * before sites merge the residual edits.
 */
final class EarlyLocalReads {
  private final DraftObjects draft;
  private final Set<Write> writes = new LinkedHashSet<>();
  private final List<Read> reads = new ArrayList<>();

  /** An {@code event} on {@code table} that follows {@code entryCount} trailing entries. */
  private record Write(
      int entryCount,
      TableLineage table,
      String event,
      Set<String> assignedColumns,
      boolean isCopy) {}

  /**
   * The trailing entry {@code entryIndex} fills {@code localTable} from the result of {@code
   * write}.
   */
  private record Read(int entryIndex, int line, String localTable, Write write) {}

  EarlyLocalReads(DraftObjects draft) {
    this.draft = draft;
  }

  /** {@code isCopy} says that {@code statement} is residual only if its table gets another key. */
  void traceResidualStatement(SqlStatement statement, int entryCount, boolean isCopy) {
    for (SqlStatement source : listSources(statement)) {
      Set<String> assignedColumns = StatementReach.findAssignedColumns(source, draft);
      List<String> events = new ArrayList<>();
      if (source.containsSequence("INTO")) {
        events.add("insert");
      }
      if (!assignedColumns.isEmpty()) {
        events.add("update");
      }
      if (StatementReach.canDelete(source, draft)) {
        events.add("delete");
      }
      source.findWrittenTables().stream()
          .flatMap(name -> Stream.ofNullable(draft.findLineage(name)))
          .forEach(
              table ->
                  events.forEach(
                      event ->
                          writes.add(
                              new Write(entryCount, table, event, assignedColumns, isCopy))));
    }
  }

  void traceLocalEntry(MigrationScript.Entry entry, int entryIndex) {
    SqlStatement statement = entry.parsed();
    boolean isTableCopy =
        entry.getKind() == StatementKind.CREATE_TABLE && statement.skipObjectName().isAt("AS");
    if (writes.isEmpty() || !(isTableCopy || entry.getKind() == StatementKind.DATA_CHANGE)) {
      return;
    }
    String localTable =
        isTableCopy ? statement.getObjectName() : statement.findWrittenTables().get(0);
    List<SqlStatement> sources = listSources(statement);
    if (statement.getTokens().stream().anyMatch(token -> isSameName(token.getName(), "rebuild"))) {
      draft.findObject("table", localTable).map(SchemaObject::parseSql).ifPresent(sources::add);
    }
    Set<String> names =
        sources.stream()
            .flatMap(source -> source.getTokens().stream())
            .map(token -> foldCase(token.getName()))
            .collect(Collectors.toSet());
    writes.stream()
        .filter(write -> names.contains(foldCase(write.table().getName())))
        .filter(
            write ->
                !write.event().equals("update")
                    || sources.stream().anyMatch(source -> readsAssignedColumn(source, write)))
        .forEach(write -> reads.add(new Read(entryIndex, entry.line(), localTable, write)));
  }

  /**
   * Returns {@code mergeIndex}, or the index of the first entry whose read no trigger makes up for.
   * Records an obstacle if the merge would then precede an entry that must not see its edits.
   */
  int chooseMergeIndex(
      int mergeIndex,
      List<MigrationScript.Entry> entries,
      List<TableSuccession.Successor> successors,
      Diagnostics diagnostics) {
    writes.removeIf(
        write ->
            successors.stream()
                .noneMatch(
                    successor ->
                        successor.lineage().equals(write.table())
                            && (!write.isCopy() || successor.previous() == null)));
    Read read =
        reads.stream()
            .filter(
                candidate ->
                    candidate.entryIndex() < mergeIndex
                        && writes.contains(candidate.write())
                        && !hasMaintainingTrigger(candidate))
            .findFirst()
            .orElse(null);
    if (read == null) {
      return mergeIndex;
    }
    List<SqlStatement> movedSources =
        entries.subList(read.entryIndex(), mergeIndex).stream()
            .flatMap(entry -> listSources(entry.parsed()).stream())
            .toList();
    if (writes.stream()
        .filter(write -> write.entryCount() > read.entryIndex())
        .map(Write::table)
        .anyMatch(
            table ->
                table.equals(read.write().table())
                    || streamLocalTriggers(table).findAny().isPresent()
                    || movedSources.stream()
                        .anyMatch(source -> source.containsName(table.getName())))) {
      diagnostics.setLocation("line " + read.line());
      diagnostics.addObstacle(
          Text.format(
              "sites apply the data statements before and after this one together, and it reads the rows of %s between them",
              read.write().table().getName()),
          "move the statement to the end of the file, or split the file");
    }
    return read.entryIndex();
  }

  private static boolean readsAssignedColumn(SqlStatement source, Write write) {
    return ResidualFootprint.findReadColumns(write.table(), source.getTokens()).stream()
        .map(SqlText::foldCase)
        .anyMatch(write.assignedColumns()::contains);
  }

  private boolean hasMaintainingTrigger(Read read) {
    return streamLocalTriggers(read.write().table())
        .filter(
            trigger ->
                TransformTriggers.TriggerVersion.readEvent(trigger).equals(read.write().event()))
        .flatMap(trigger -> trigger.parseSql().findWrittenTables().stream())
        .anyMatch(name -> isSameName(name, read.localTable()));
  }

  private Stream<SchemaObject> streamLocalTriggers(TableLineage table) {
    return draft.getObjects().stream()
        .filter(
            object -> object.isTrigger() && object.isLocal() && object.belongsTo(table.getName()));
  }

  private List<SqlStatement> listSources(SqlStatement statement) {
    List<SqlStatement> sources = new ArrayList<>(List.of(statement));
    sources.addAll(StatementReach.findIndirectStatements(statement, draft, true));
    return sources;
  }
}
