package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.isSameName;

import io.syncline.core.sql.Expressions;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.planner.plan.RowIdentities.Source;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The functional dependencies among the sources of one SELECT. Other sources determine a source if
 * the equalities of ON, USING and WHERE give a value to each column of one of its keys.
 */
final class JoinDependencies {
  private static final String[] JOIN_TYPE_WORDS = {
    "NATURAL", "LEFT", "RIGHT", "FULL", "OUTER", "INNER", "CROSS"
  };

  /** Equates a column of source {@code sourceIndex} with an expression of {@code inputIndexes}. */
  private record Equality(int sourceIndex, String columnName, Set<Integer> inputIndexes) {}

  private final List<Source> sources;
  private final List<Equality> equalities = new ArrayList<>();

  /** {@code sources} are those of {@code branch}, in order. */
  JoinDependencies(InsertStatement.Branch branch, List<Source> sources) {
    this.sources = sources;
    List<Token> joinType = List.of();
    List<List<Token>> terms = branch.listFromTerms();
    for (int index = 0; index < terms.size(); index++) {
      if (containsWord(joinType, "RIGHT", "FULL")) {
        equalities.clear(); // The rows to its left can be absent.
      } else {
        addJoin(index, joinType, new TokenCursor(terms.get(index)));
      }
      TokenCursor cursor = new TokenCursor(terms.get(index));
      cursor.readUntil(JOIN_TYPE_WORDS);
      joinType = cursor.getRemainingTokens();
    }
    addCondition(branch.where());
  }

  /** Returns sources that determine all others. Of two that determine each other, the first. */
  List<Source> listDeterminingSources() {
    List<Integer> indexes = new ArrayList<>(IntStream.range(0, sources.size()).boxed().toList());
    for (int index = sources.size() - 1; index >= 0; index--) {
      Set<Integer> otherIndexes = new HashSet<>(indexes);
      otherIndexes.remove(index);
      if (!otherIndexes.isEmpty() && computeClosure(otherIndexes).contains(index)) {
        indexes.remove(Integer.valueOf(index));
      }
    }
    return indexes.stream().map(sources::get).toList();
  }

  private Set<Integer> computeClosure(Set<Integer> indexes) {
    Set<Integer> closure = new HashSet<>(indexes);
    for (int previousSize = -1; closure.size() != previousSize; ) {
      previousSize = closure.size();
      for (int index = 0; index < sources.size(); index++) {
        if (isDetermined(index, closure)) {
          closure.add(index);
        }
      }
    }
    return closure;
  }

  private boolean isDetermined(int index, Set<Integer> inputIndexes) {
    Set<String> columnNames =
        equalities.stream()
            .filter(equality -> equality.sourceIndex == index)
            .filter(equality -> inputIndexes.containsAll(equality.inputIndexes))
            .map(Equality::columnName)
            .collect(Collectors.toSet());
    return sources.get(index).keys().stream().anyMatch(columnNames::containsAll);
  }

  private void addJoin(int index, List<Token> joinType, TokenCursor term) {
    int previousCount = equalities.size();
    term.readUntil("ON", "USING");
    if (term.skipIfAt("ON")) {
      addCondition(term.readUntil(JOIN_TYPE_WORDS));
    } else if (term.skipIfAt("USING")) {
      term.readList().forEach(name -> addSharedColumn(index, foldCase(name.get(0).getName())));
    } else if (containsWord(joinType, "NATURAL")) {
      sources.get(index).columnNames().forEach(name -> addSharedColumn(index, name));
    }
    if (containsWord(joinType, "LEFT")) { // Its condition does not restrict the other sources.
      equalities
          .subList(previousCount, equalities.size())
          .removeIf(equality -> equality.sourceIndex != index);
    }
  }

  private void addSharedColumn(int index, String columnName) {
    IntStream.range(0, index)
        .filter(otherIndex -> sources.get(otherIndex).columnNames().contains(columnName))
        .findFirst()
        .ifPresent(
            otherIndex -> {
              equalities.add(new Equality(index, columnName, Set.of(otherIndex)));
              equalities.add(new Equality(otherIndex, columnName, Set.of(index)));
            });
  }

  private void addCondition(List<Token> condition) {
    if (new TokenCursor(condition).readUntil("OR").size() < condition.size()) {
      return;
    }
    for (TokenCursor cursor = new TokenCursor(condition);
        cursor.hasNext();
        cursor.skipIfAt("AND")) {
      TokenCursor conjunct = new TokenCursor(cursor.readUntil("AND"));
      List<Token> left = conjunct.readUntil("=", "==", "IS");
      if (conjunct.hasNext()) {
        conjunct.readToken();
        if (!conjunct.isAt("NOT") && !conjunct.isAt("DISTINCT")) {
          addEquality(left, conjunct.getRemainingTokens());
          addEquality(conjunct.getRemainingTokens(), left);
        }
      } else {
        TokenCursor group = new TokenCursor(left);
        if (group.isAt("(") && !RowIdentities.isAtSubquery(group)) {
          List<Token> inner = group.readGroup();
          addCondition(group.hasNext() ? List.of() : inner);
        }
      }
    }
  }

  private void addEquality(List<Token> operand, List<Token> expression) {
    List<Token> column = new TokenCursor(operand).readUntil("COLLATE");
    if (!RowIdentities.isColumnName(column)) {
      return;
    }
    Set<Integer> inputIndexes = new HashSet<>();
    IntStream.range(0, expression.size())
        .filter(index -> Expressions.isColumnReference(expression, index))
        .forEach(index -> inputIndexes.addAll(findSources(expression, index)));
    for (int index : findSources(column, column.size() - 1)) {
      Set<Integer> otherIndexes = new HashSet<>(inputIndexes);
      if (containsWord(expression, "SELECT")) {
        otherIndexes.remove(index); // A subquery's own table hides a source with its columns.
      }
      equalities.add(
          new Equality(index, foldCase(column.get(column.size() - 1).getName()), otherIndexes));
    }
  }

  /** Returns the indexes of the sources that the column name at {@code tokenIndex} can read. */
  private List<Integer> findSources(List<Token> tokens, int tokenIndex) {
    return IntStream.range(0, sources.size())
        .filter(
            index ->
                (tokenIndex > 1 && tokens.get(tokenIndex - 1).matches("."))
                    ? isSameName(sources.get(index).alias(), tokens.get(tokenIndex - 2).getName())
                    : sources
                        .get(index)
                        .columnNames()
                        .contains(foldCase(tokens.get(tokenIndex).getName())))
        .boxed()
        .toList();
  }

  private static boolean containsWord(List<Token> tokens, String... words) {
    return tokens.stream().anyMatch(token -> token.matchesAny(words));
  }
}
