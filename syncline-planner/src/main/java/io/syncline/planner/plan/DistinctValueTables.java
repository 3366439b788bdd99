package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.foldCase;

import io.syncline.core.sql.Expressions;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Decides whether a file fills a table only with the values that identify its rows. */
public final class DistinctValueTables {
  private final List<String> columnNames;
  private final Set<String> uniqueNames;

  private DistinctValueTables(List<String> columnNames, Set<String> uniqueNames) {
    this.columnNames = columnNames;
    this.uniqueNames = uniqueNames;
  }

  /**
   * Returns false if {@code script} stores an aggregate in the table, or another value of its
   * source rows by which it does not deduplicate them.
   *
   * @param tableName its name after {@code script}
   * @param columnNames case-folded, in the order of their declaration
   * @param uniqueNames those of {@code columnNames} in its key or in a UNIQUE constraint
   */
  public static boolean hasOnlyIdentifyingValues(
      MigrationScript script, String tableName, List<String> columnNames, Set<String> uniqueNames) {
    DistinctValueTables analysis = new DistinctValueTables(columnNames, uniqueNames);
    List<MigrationScript.Entry> entries = script.streamEntries().toList();
    String name = foldCase(tableName);
    for (int index = entries.size() - 1; index >= 0; index--) {
      MigrationScript.Entry entry = entries.get(index);
      SqlStatement statement = entry.parsed();
      if (statement.findNewTableName().map(SqlText::foldCase).orElse("").equals(name)) {
        name = foldCase(statement.getObjectName());
      } else if (entry.getKind() == StatementKind.DATA_CHANGE
          && !entry.isOutline()
          && statement.findWrittenTables().stream().map(SqlText::foldCase).anyMatch(name::equals)
          && !analysis.writesOnlyIdentifyingValues(statement)) {
        return false;
      }
    }
    return true;
  }

  private boolean writesOnlyIdentifyingValues(SqlStatement statement) {
    if (!statement.containsSequence("INTO")) {
      return !statement.containsSequence("UPDATE") || !statement.containsSequence("FROM");
    } else if (statement.containsSequence("DO", "UPDATE")
        && !uniqueNames.containsAll(statement.findAssignedNames())) {
      return false;
    }
    InsertStatement insert = InsertStatement.parse(statement.getTokens());
    List<String> names =
        insert.columnList().isEmpty()
            ? columnNames
            : insert.columnList().stream()
                .filter(token -> !token.matches(","))
                .map(token -> foldCase(token.getName()))
                .toList();
    return uniqueNames.containsAll(names)
        || insert.branches().stream()
            .allMatch(branch -> selectsOnlyIdentifyingValues(statement, insert, branch, names));
  }

  private boolean selectsOnlyIdentifyingValues(
      SqlStatement statement,
      InsertStatement insert,
      InsertStatement.Branch branch,
      List<String> names) {
    List<Token> source =
        Stream.concat(
                new TokenCursor(statement.getTokens()).readUntil("INTO").stream(),
                branch.from().stream())
            .toList();
    boolean isSingleSource =
        new TokenCursor(branch.from()).readUntil(",", "JOIN").size() == branch.from().size();
    boolean isDeduplicated =
        !containsAggregate(source)
            && (insert.hasSetOperator()
                || branch.isDistinct()
                || !branch.groupTerms().isEmpty()
                || (isSingleSource
                    && source.stream()
                        .anyMatch(
                            token -> token.matchesAny("DISTINCT", "GROUP", "UNION", "EXCEPT"))));
    List<List<Token>> results = branch.results();
    Set<String> identifyingNames = new HashSet<>();
    if (results.size() == names.size()) {
      IntStream.range(0, names.size())
          .filter(index -> isSingleSource && uniqueNames.contains(names.get(index)))
          .mapToObj(index -> Expressions.removeAlias(branch.results().get(index)))
          .filter(RowIdentities::isColumnName)
          .forEach(result -> identifyingNames.addAll(Expressions.findColumnNames(result)));
      results =
          IntStream.range(0, names.size())
              .filter(index -> !uniqueNames.contains(names.get(index)))
              .mapToObj(branch.results()::get)
              .toList();
    }
    return results.stream()
        .allMatch(
            result ->
                !containsAggregate(result)
                    && (isDeduplicated
                        || branch.from().isEmpty()
                        || !readsColumn(result)
                        || readsOnlyColumns(result, identifyingNames)));
  }

  private static boolean readsOnlyColumns(List<Token> result, Set<String> names) {
    return result.stream().noneMatch(token -> token.matchesAny("SELECT", "*"))
        && names.containsAll(Expressions.findColumnNames(Expressions.removeAlias(result)));
  }

  /** Unlike {@link RowIdentities#hasAggregate}, it also searches subqueries. */
  private static boolean containsAggregate(List<Token> tokens) {
    return RowIdentities.hasAggregate(
        tokens.stream().filter(token -> !token.matchesAny("SELECT", "WITH", "VALUES")).toList());
  }

  private static boolean readsColumn(List<Token> result) {
    for (TokenCursor cursor = new TokenCursor(result); cursor.hasNext(); ) {
      Token token = cursor.readToken();
      if (token.matches("AS")) {
        cursor.readToken();
      } else if (token.matches("*")
          || (token.isIdentifier()
              && !cursor.isAt("(")
              && !token.matchesAny(
                  "NULL", "TRUE", "FALSE", "CURRENT_DATE", "CURRENT_TIME", "CURRENT_TIMESTAMP"))) {
        return true;
      }
    }
    return false;
  }
}
