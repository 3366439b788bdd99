package io.syncline.storage.schema.plan;

import static io.syncline.core.sql.SqlText.foldCase;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the DROP TABLE statements that are steps of a rebuild: the file has read the table into
 * another one, and ends with a table under one of its names.
 */
final class RebuildDrops {
  private final Map<String, TableState> tablesByName = new HashMap<>();
  private final Set<String> definedNames = new HashSet<>();
  private final Map<Integer, TableState> droppedTablesByIndex = new HashMap<>();
  private int statementIndex;

  private static final class TableState {
    final List<String> names = new ArrayList<>();
    boolean isCopied;
  }

  private RebuildDrops() {}

  /** Returns the indexes of those statements in {@code statements}. */
  static Set<Integer> findIndexes(Stream<SqlStatement> statements) {
    RebuildDrops drops = new RebuildDrops();
    statements.forEachOrdered(drops::addStatement);
    return drops.droppedTablesByIndex.entrySet().stream()
        .filter(drop -> drop.getValue().isCopied)
        .filter(drop -> drop.getValue().names.stream().anyMatch(drops.definedNames::contains))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }

  private void addStatement(SqlStatement statement) {
    if (statement.getKind() == StatementKind.DROP_TABLE) {
      droppedTablesByIndex.put(statementIndex, removeTable(statement.getObjectName()));
    } else if (statement.getKind() == StatementKind.CREATE_TABLE) {
      markSources(statement);
      defineTable(statement.getObjectName(), new TableState());
    } else if (statement.getKind() == StatementKind.CREATE_VIEW
        || (statement.getKind() == StatementKind.DATA_CHANGE
            && statement.containsSequence("INTO"))) {
      markSources(statement);
    }
    statement
        .findNewTableName()
        .ifPresent(name -> defineTable(name, removeTable(statement.getObjectName())));
    statementIndex++;
  }

  /** Every name after the first FROM counts as a table that {@code statement} reads. */
  private void markSources(SqlStatement statement) {
    statement.getTokens().stream()
        .dropWhile(token -> !token.matches("FROM"))
        .map(token -> foldCase(token.getName()))
        .map(name -> tablesByName.computeIfAbsent(name, unused -> new TableState()))
        .forEach(table -> table.isCopied = true);
  }

  private void defineTable(String name, TableState table) {
    tablesByName.put(foldCase(name), table);
    definedNames.add(foldCase(name));
  }

  private TableState removeTable(String name) {
    String foldedName = foldCase(name);
    TableState table = tablesByName.getOrDefault(foldedName, new TableState());
    tablesByName.remove(foldedName);
    definedNames.remove(foldedName);
    table.names.add(foldedName);
    return table;
  }
}
