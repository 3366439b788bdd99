package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.foldCase;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.util.Text;
import io.syncline.planner.plan.TableLineage.ColumnState;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.SchemaObject;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Refuses a file that loses the values that it moves between local and replicated tables. */
final class LocalDataFlow {
  private final DraftObjects draft;
  private final Catalog previous;
  private final Diagnostics diagnostics;
  private final Set<String> copiedLocalTables = new HashSet<>();
  private final Map<ColumnRead, String> locationsByRead = new LinkedHashMap<>();

  private record ColumnRead(String tableName, String columnName, ValueLineage value) {}

  LocalDataFlow(DraftObjects draft, Catalog previous, Diagnostics diagnostics) {
    this.draft = draft;
    this.previous = previous;
    this.diagnostics = diagnostics;
  }

  /** Takes a statement that only headquarters runs as it is written. */
  void traceReplicatedStatement(SqlStatement statement) {
    if (!readsRows(statement)) {
      return;
    }
    List<SqlStatement> sources = listWithViews(statement);
    for (SchemaObject object : draft.getObjects()) {
      if (previous.hasLocalObject(object.name())
          && sources.stream().anyMatch(source -> source.containsName(object.name()))
          && object.parseSql().getKind() == StatementKind.CREATE_TABLE) {
        copiedLocalTables.add(foldCase(object.name()));
        diagnostics.addWarning(
            Text.format(
                "Statements on replicated tables read only headquarters' rows of %s.",
                object.name()));
      }
    }
  }

  /** {@code isTrailing} says that sites run {@code statement} after all transforms. */
  void traceLocalStatement(SqlStatement statement, boolean isTrailing) {
    listClearedTables(statement).stream()
        .filter(name -> copiedLocalTables.contains(foldCase(name)))
        .forEach(
            name ->
                diagnostics.addObstacle(
                    Text.format(
                        "every site removes its data from %s, but the file has read only headquarters' rows",
                        name),
                    "let the application on each site copy its rows, and remove them in a later migration"));
    if (isTrailing && readsRows(statement)) {
      for (SqlStatement source : listWithViews(statement)) {
        draft.getLineages().stream()
            .filter(table -> source.containsName(table.getName()))
            .forEach(table -> recordReads(table, source));
      }
    }
  }

  /** Call after the last statement. */
  void checkTrailingReads() {
    locationsByRead.forEach(
        (read, location) -> {
          TableLineage table = draft.findLineage(read.tableName());
          ColumnState state = table == null ? null : table.findState(read.columnName());
          if (state != null && !state.value().equals(read.value())) {
            diagnostics.addObstacles(
                List.of(
                    new ValidationError(
                        location,
                        Text.format(
                            "sites run this statement after the later one that changes %s.%s",
                            read.tableName(), read.columnName()),
                        "move the statements on local tables to the start or the end of the file, or split the file")));
          }
        });
  }

  private void recordReads(TableLineage table, SqlStatement source) {
    for (String name : ResidualFootprint.findReadColumns(table, source.getTokens())) {
      ColumnState state = table.findState(name);
      if (state != null && table.getOrigin() != null) {
        locationsByRead.putIfAbsent(
            new ColumnRead(table.getName(), name, state.value()), diagnostics.getLocation());
      }
    }
  }

  private static List<String> listClearedTables(SqlStatement statement) {
    return switch (statement.getKind()) {
      case DROP_TABLE, ALTER_TABLE ->
          statement.containsSequence("DROP") ? List.of(statement.getObjectName()) : List.of();
      case DATA_CHANGE ->
          statement.containsSequence("DELETE") ? statement.findWrittenTables() : List.of();
      default -> List.of();
    };
  }

  private static boolean readsRows(SqlStatement statement) {
    return (statement.getKind() == StatementKind.DATA_CHANGE
            || statement.getKind() == StatementKind.CREATE_TABLE)
        && statement.containsSequence("FROM");
  }

  private List<SqlStatement> listWithViews(SqlStatement statement) {
    List<SqlStatement> sources = new ArrayList<>(List.of(statement));
    StatementReach.findIndirectStatements(statement, draft, false).stream()
        .filter(indirect -> indirect.getKind() == StatementKind.CREATE_VIEW)
        .forEach(sources::add);
    return sources;
  }
}
