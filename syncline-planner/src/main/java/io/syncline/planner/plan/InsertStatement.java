package io.syncline.planner.plan;

import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import java.util.ArrayList;
import java.util.List;

/**
 * The parts of an INSERT or REPLACE that SQLite has compiled.
 *
 * @param columnList the tokens between the parentheses after the table's name; empty if it has none
 * @param source the SELECT or VALUES, without the upsert and RETURNING clauses
 * @param branches each simple SELECT of {@code source}, and each row of VALUES
 * @param hasSetOperator whether UNION, EXCEPT or INTERSECT removes duplicate rows
 * @param resolvesConflicts whether it has OR IGNORE, OR REPLACE or an upsert clause
 */
record InsertStatement(
    String tableName,
    List<Token> columnList,
    List<Token> source,
    List<Branch> branches,
    boolean hasSetOperator,
    boolean resolvesConflicts) {
  private static final String[] CLAUSES = {"FROM", "WHERE", "GROUP", "HAVING", "ORDER", "LIMIT"};

  /** A simple SELECT, or a row of VALUES if {@code isValues}. */
  record Branch(
      List<List<Token>> results,
      List<Token> from,
      List<Token> where,
      List<List<Token>> groupTerms,
      boolean isDistinct,
      boolean isValues) {
    boolean hasWildcard() {
      return results.stream().anyMatch(result -> result.get(result.size() - 1).matches("*"));
    }

    /** Returns each source with its join constraint, and with the type of the following join. */
    List<List<Token>> listFromTerms() {
      List<List<Token>> terms = new ArrayList<>();
      for (TokenCursor cursor = new TokenCursor(from); cursor.hasNext(); ) {
        terms.add(cursor.readUntil(",", "JOIN"));
        if (cursor.hasNext()) {
          cursor.readToken();
        }
      }
      return terms;
    }

    Token getLastResultToken() {
      List<Token> result = results.get(results.size() - 1);
      return result.get(result.size() - 1);
    }
  }

  static InsertStatement parse(List<Token> tokens) {
    TokenCursor cursor = new TokenCursor(tokens);
    List<Token> prefix = cursor.readUntil("INTO");
    cursor.readToken();
    String tableName = cursor.readQualifiedName();
    if (cursor.skipIfAt("AS")) {
      cursor.readToken();
    }
    List<Token> columnList = cursor.isAt("(") ? cursor.readGroup() : List.of();
    List<Token> remaining = cursor.getRemainingTokens();
    boolean hasSetOperator = false;
    while (cursor.hasNext() && !cursor.isAt("ON", "CONFLICT") && !cursor.isAt("RETURNING")) {
      hasSetOperator |= isAtSetOperator(cursor);
      cursor.skipTokenOrGroup();
    }
    List<Token> source =
        remaining.subList(0, remaining.size() - cursor.getRemainingTokens().size());
    return new InsertStatement(
        tableName,
        columnList,
        source,
        parseBranches(source),
        hasSetOperator,
        cursor.isAt("ON") || prefix.get(prefix.size() - 1).matchesAny("IGNORE", "REPLACE"));
  }

  /** Returns whether the rows of {@code select} are literals or have no duplicates. */
  static boolean selectsDistinctValues(List<Token> select) {
    List<Branch> branches = parseBranches(select);
    boolean isDistinct = branches.size() == 1 && branches.get(0).isDistinct;
    for (TokenCursor cursor = new TokenCursor(select);
        cursor.hasNext();
        cursor.skipTokenOrGroup()) {
      isDistinct = isAtSetOperator(cursor) || (isDistinct && !cursor.isAt("UNION"));
    }
    return isDistinct || branches.stream().allMatch(branch -> branch.from.isEmpty());
  }

  private static boolean isAtSetOperator(TokenCursor cursor) {
    return (cursor.isAt("UNION") && !cursor.isAt("UNION", "ALL"))
        || cursor.isAt("EXCEPT")
        || cursor.isAt("INTERSECT");
  }

  static List<Branch> parseBranches(List<Token> select) {
    List<Branch> branches = new ArrayList<>();
    TokenCursor cursor = new TokenCursor(select);
    for (cursor.readUntil("SELECT", "VALUES");
        cursor.hasNext();
        cursor.readUntil("SELECT", "VALUES")) {
      if (cursor.readToken().matches("SELECT")) {
        branches.add(
            parseSelect(new TokenCursor(cursor.readUntil("UNION", "EXCEPT", "INTERSECT"))));
      }
      for (; cursor.isAt("("); cursor.skipIfAt(",")) {
        branches.add(new Branch(cursor.readList(), List.of(), List.of(), List.of(), false, true));
      }
    }
    return branches;
  }

  private static Branch parseSelect(TokenCursor cursor) {
    boolean isDistinct = cursor.skipIfAt("DISTINCT");
    cursor.skipIfAt("ALL");
    List<List<Token>> results = readClauseItems(cursor);
    List<Token> from = cursor.skipIfAt("FROM") ? cursor.readUntil(CLAUSES) : List.of();
    List<Token> where = cursor.skipIfAt("WHERE") ? cursor.readUntil(CLAUSES) : List.of();
    cursor.readUntil("GROUP");
    return new Branch(
        results,
        from,
        where,
        cursor.skipIfAt("GROUP", "BY") ? readClauseItems(cursor) : List.of(),
        isDistinct,
        false);
  }

  private static List<List<Token>> readClauseItems(TokenCursor cursor) {
    List<List<Token>> items = new ArrayList<>();
    TokenCursor clause = new TokenCursor(cursor.readUntil(CLAUSES));
    do {
      items.add(clause.readUntil(","));
    } while (clause.skipIfAt(","));
    return items;
  }
}
