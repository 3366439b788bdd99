package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.foldCase;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the DROP TABLE statements that are steps of a rebuild: the file copies the table, directly
 * or through others, into the table that finally has one of its names.
 */
final class RebuildDrops {
  private final Map<String, TableState> tablesByName = new HashMap<>();
  private final Map<Integer, TableState> droppedTablesByIndex = new HashMap<>();
  private int statementIndex;

  private static final class TableState {
    final List<String> names = new ArrayList<>();

    /** The tables and views that the file fills from this one. */
    final Set<TableState> copies = new HashSet<>();
  }

  private RebuildDrops() {}

  /** Returns the indexes of those statements in {@code statements}. */
  static Set<Integer> findIndexes(Stream<SqlStatement> statements) {
    RebuildDrops drops = new RebuildDrops();
    statements.forEachOrdered(drops::addStatement);
    return drops.droppedTablesByIndex.entrySet().stream()
        .filter(drop -> drops.isRebuilt(drop.getValue()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  private boolean isRebuilt(TableState table) {
    Set<TableState> copies = new HashSet<>();
    Deque<TableState> pendingTables = new ArrayDeque<>(List.of(table));
    while (!pendingTables.isEmpty()) {
      pendingTables.remove().copies.stream().filter(copies::add).forEach(pendingTables::add);
    }
    return table.names.stream().map(tablesByName::get).anyMatch(copies::contains);
  }

  private void addStatement(SqlStatement statement) {
    if (statement.getKind() == StatementKind.DROP_TABLE) {
      droppedTablesByIndex.put(statementIndex, removeTable(statement.getObjectName()));
    } else if (statement.getKind() == StatementKind.CREATE_TABLE
        || statement.getKind() == StatementKind.CREATE_VIEW) {
      markSources(statement, statement.getObjectName());
    } else if (statement.getKind() == StatementKind.DATA_CHANGE
        && statement.containsSequence("INTO")) {
      statement.findWrittenTables().forEach(name -> markSources(statement, name));
    }
    statement
        .findNewTableName()
        .ifPresent(
            name -> tablesByName.put(foldCase(name), removeTable(statement.getObjectName())));
    statementIndex++;
  }

  /** Every name after the first FROM counts as a table that {@code statement} reads. */
  private void markSources(SqlStatement statement, String targetName) {
    TableState target = getTable(targetName);
    statement.getTokens().stream()
        .dropWhile(token -> !token.matches("FROM"))
        .forEach(token -> getTable(token.getName()).copies.add(target));
  }

  private TableState getTable(String name) {
    return tablesByName.computeIfAbsent(foldCase(name), unused -> new TableState());
  }

  private TableState removeTable(String name) {
    String foldedName = foldCase(name);
    TableState table = tablesByName.getOrDefault(foldedName, new TableState());
    tablesByName.remove(foldedName);
    table.names.add(foldedName);
    return table;
  }
}
