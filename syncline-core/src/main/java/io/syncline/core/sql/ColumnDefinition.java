package io.syncline.core.sql;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A column of CREATE TABLE or ADD COLUMN: all its tokens, and its constraints. */
public record ColumnDefinition(String name, List<Token> tokens, List<Constraint> constraints) {
  /** Parses the tokens of one column, starting at its name. */
  public static ColumnDefinition parse(List<Token> tokens) {
    TokenCursor cursor = new TokenCursor(tokens);
    String name = cursor.readToken().getName();
    while (cursor.hasNext() && !Constraint.isAtStart(cursor)) {
      cursor.skipTokenOrGroup();
    }
    List<Constraint> constraints = new ArrayList<>();
    while (cursor.hasNext()) {
      constraints.add(Constraint.parse(cursor));
    }
    return new ColumnDefinition(name, tokens, List.copyOf(constraints));
  }

  /** Returns the case-folded type, or an empty string if the column has none. */
  public String getDeclaredType() {
    int endIndex =
        constraints.isEmpty() ? tokens.size() : tokens.indexOf(constraints.get(0).tokens().get(0));
    return SqlText.foldCase(
        String.join(" ", tokens.subList(1, endIndex).stream().map(Token::getName).toList()));
  }

  /** Returns whether this is a generated column that is declared STORED. */
  public boolean isStoredGenerated() {
    return findConstraint(Constraint.Kind.GENERATED)
        .filter(
            generated -> generated.tokens().get(generated.tokens().size() - 1).matches("STORED"))
        .isPresent();
  }

  /** Returns the last constraint of the given kind, which is the one that SQLite uses. */
  public Optional<Constraint> findConstraint(Constraint.Kind kind) {
    return constraints.stream()
        .filter(constraint -> constraint.kind() == kind)
        .reduce((first, second) -> second);
  }

  /** Returns whether the column has a constraint of the given kind. */
  public boolean hasConstraint(Constraint.Kind kind) {
    return findConstraint(kind).isPresent();
  }
}
