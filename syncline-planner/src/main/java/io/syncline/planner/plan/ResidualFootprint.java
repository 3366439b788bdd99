package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.isSameName;

import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.Token;
import io.syncline.planner.plan.TableLineage.ColumnState;
import io.syncline.storage.schema.TableInfo.ColumnInfo;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * The tables and columns of the previous version that residual statements use. A residual statement
 * runs only at headquarters, so it misses the late edits of these.
 */
final class ResidualFootprint {
  private final DraftObjects draft;
  private final Map<Integer, Set<Integer>> columnIdsByTableId = new TreeMap<>();
  private final Set<String> recentTableNames = new TreeSet<>();

  ResidualFootprint(DraftObjects draft) {
    this.draft = draft;
  }

  Map<Integer, Set<Integer>> getColumnIdsByTableId() {
    return columnIdsByTableId;
  }

  /** Returns the previous version's names of the tables that were added since the last call. */
  List<String> drainTableNames() {
    List<String> names = List.copyOf(recentTableNames);
    recentTableNames.clear();
    return names;
  }

  /** Adds what {@code statement} reads, and marks what it writes. */
  void addStatement(SqlStatement statement) {
    addAccesses(statement, false);
    for (String tableName : statement.findWrittenTables()) {
      TableLineage table = draft.findLineage(tableName);
      if (table != null) {
        for (String name : StatementReach.findAssignedColumns(statement, draft)) {
          table.markResidual(
              name, true, table.findInputIds(findReadColumns(table, statement.getTokens())));
        }
      }
    }
  }

  /** Adds a view, a trigger, or the data statement that stands for a foreign-key action. */
  void addIndirectStatement(SqlStatement statement) {
    // ON UPDATE CASCADE changes what the values of its column mean. The other actions do not.
    addAccesses(
        statement, !statement.getKind().isDefinition() && statement.containsSequence("=", "NULL"));
  }

  private void addAccesses(SqlStatement statement, boolean keepsColumnIds) {
    addReads(statement.getTokens());
    for (String name : statement.findWrittenTables()) {
      TableLineage table = draft.findLineage(name);
      if (table != null) {
        addWrites(statement, table, keepsColumnIds);
      }
    }
  }

  /** Adds each table that {@code tokens} name. SQLite accepts a string as a table name. */
  void addReads(List<Token> tokens) {
    tokens.stream()
        .map(token -> draft.findLineage(token.getName()))
        .filter(Objects::nonNull)
        .distinct()
        .filter(table -> isNamedAsTable(table.getName(), tokens))
        .forEach(table -> addReads(table, tokens));
  }

  /** Adds {@code table} with those of its columns that {@code tokens} name. */
  void addReads(TableLineage table, List<Token> tokens) {
    addColumns(table, findReadColumns(table, tokens));
  }

  static Collection<String> findReadColumns(TableLineage table, List<Token> tokens) {
    return readsAllColumns(tokens)
        ? listColumns(table)
        : table.getDefinition().findInputColumns(tokens);
  }

  void addAllColumns(TableLineage table) {
    addColumns(table, listColumns(table));
  }

  void addColumns(TableLineage table, Collection<String> columnNames) {
    Table origin = table.getOrigin();
    if (origin == null) {
      return;
    }
    recentTableNames.add(origin.getName());
    Set<Integer> columnIds =
        columnIdsByTableId.computeIfAbsent(origin.getId(), id -> new TreeSet<>());
    for (String name : columnNames) {
      ColumnState state = table.findState(name);
      if (state != null) {
        columnIds.addAll(state.value().getStoredColumnIds());
      }
    }
  }

  private void addWrites(SqlStatement statement, TableLineage table, boolean keepsColumnIds) {
    boolean canInsert = statement.containsSequence("INTO");
    boolean canDelete = StatementReach.canDelete(statement, draft);
    table.markWritten();
    Set<String> assignedNames = StatementReach.findAssignedColumns(statement, draft);
    addColumns(table, assignedNames);
    assignedNames.forEach(name -> table.markResidual(name, !keepsColumnIds, Set.of()));
    // An assigned key can be the former key of another row, whose late edits then reach this one.
    boolean assignsKey = assignedNames.stream().anyMatch(name -> isKeyColumn(table, name));
    // A later file can refill an emptied table.
    if (assignsKey
        || (statement.containsSequence("DELETE", "FROM") && !statement.containsSequence("WHERE"))) {
      table.markKeyReuse();
    }
    if (assignsKey || resolvesConflicts(statement, table)) {
      addAllColumns(table);
    }
    if (statement.containsSequence("DELETE", "FROM")) {
      table.markDeletedRows();
    } else if (canDelete) {
      table.markReplacedRows();
    }
    if (canInsert) {
      table.markResidualRows();
      if (table.hasDeletedRows()) {
        addAllColumns(table); // An inserted row can replace one with the same key.
        if (statement.containsSequence("SELECT")) {
          listColumns(table).stream()
              .filter(name -> !isKeyColumn(table, name))
              .forEach(name -> table.markResidual(name, true, Set.of()));
        }
      }
    }
  }

  /**
   * Makes each column of a table whose rows the file can replace an assignment of that column. A
   * late write then wins neither over the new row, nor over a write on the new schema.
   */
  void assignReplacedRows() {
    for (TableLineage table : draft.getLineages()) {
      if (table.hasDeletedRows() && table.hasResidualRows()) {
        listColumns(table).stream()
            .filter(name -> !isKeyColumn(table, name))
            .forEach(name -> table.markResidual(name, true, table.findInputIds(List.of(name))));
        addAllColumns(table);
      }
    }
    recentTableNames.clear();
  }

  static boolean isKeyColumn(TableLineage table, String name) {
    Table origin = table.getOrigin();
    ColumnState state = table.findState(name);
    return table.getInfo().findColumn(name).filter(ColumnInfo::isKey).isPresent()
        || (origin != null
            && state != null
            && origin.getKeyColumns().stream().anyMatch(key -> key.equals(state.predecessor())));
  }

  /**
   * Returns whether a constraint on columns that {@code statement} does not name can decide which
   * rows it writes.
   */
  private boolean resolvesConflicts(SqlStatement statement, TableLineage table) {
    return statement.containsSequence("UPDATE", "OR", "IGNORE")
        || ((statement.containsSequence("OR", "IGNORE")
                || statement.containsSequence("OR", "REPLACE")
                || statement.containsSequence("REPLACE", "INTO")
                || statement.containsSequence("CONFLICT")
                || table.hasConflictAction("ignore")
                || table.hasConflictAction("replace"))
            && draft
                    .getDatabase()
                    .queryLong(
                        "SELECT count(*) FROM pragma_index_list(?) WHERE \"unique\" AND origin <> 'pk'",
                        table.getName())
                > 0);
  }

  private static boolean isNamedAsTable(String name, List<Token> tokens) {
    return IntStream.range(1, tokens.size())
        .filter(index -> isSameName(tokens.get(index).getName(), name))
        .anyMatch(
            index ->
                tokens.get(index).isIdentifier()
                    ? !tokens.get(index - 1).matchesAny("SET", "SELECT", "WHERE", "=", "AND")
                    : tokens
                        .get(index - 1)
                        .matchesAny("FROM", "JOIN", "INTO", "UPDATE", "IGNORE", "REPLACE", "."));
  }

  private static List<String> listColumns(TableLineage table) {
    return table.getInfo().columns().stream().map(ColumnInfo::name).toList();
  }

  private static boolean readsAllColumns(List<Token> tokens) {
    return tokens.stream().anyMatch(token -> token.matches("NATURAL"))
        || IntStream.range(1, tokens.size())
            .anyMatch(index -> readsUnnamedColumn(tokens.get(index - 1), tokens.get(index)));
  }

  /** Matches {@code SELECT *}, {@code IN table} and {@code table.'column'}. */
  private static boolean readsUnnamedColumn(Token previous, Token token) {
    return (token.matches("*") && previous.matchesAny("SELECT", "DISTINCT", "ALL", ",", "."))
        || (previous.matches("IN") && !token.matches("("))
        || (previous.matches(".") && token.type() == Token.Type.STRING);
  }
}
