package io.syncline.core.sql;

import java.util.ArrayList;
import java.util.List;

/** A forward-only position in a token list, with the steps that the parsers share. */
public final class TokenCursor {
  private final List<Token> tokens;
  private int index;

  public TokenCursor(List<Token> tokens) {
    this.tokens = tokens;
  }

  /** Returns whether a token remains. */
  public boolean hasNext() {
    return index < tokens.size();
  }

  /** Returns whether the next tokens are the given keywords or symbols. */
  public boolean isAt(String... sequence) {
    for (int offset = 0; offset < sequence.length; offset++) {
      if (index + offset >= tokens.size()
          || !tokens.get(index + offset).matches(sequence[offset])) {
        return false;
      }
    }
    return true;
  }

  /** Consumes the given keywords or symbols if all of them are next. */
  public boolean skipIfAt(String... sequence) {
    boolean isMatch = isAt(sequence);
    index += isMatch ? sequence.length : 0;
    return isMatch;
  }

  /** Consumes one token. */
  public Token readToken() {
    if (!hasNext()) {
      throw createError("the statement is incomplete");
    }
    return tokens.get(index++);
  }

  /** Consumes {@code name} or {@code schema.name} and returns the unquoted name. */
  public String readQualifiedName() {
    String name = readToken().getName();
    return skipIfAt(".") ? readToken().getName() : name;
  }

  /** Consumes a parenthesized group and returns the tokens between its parentheses. */
  public List<Token> readGroup() {
    if (!isAt("(")) {
      throw createError("expected an opening parenthesis");
    }
    int start = index;
    int depth = 0;
    do {
      depth += getDepthChange(readToken());
    } while (depth > 0);
    return tokens.subList(start + 1, index - 1);
  }

  /** Consumes a parenthesized list and returns its comma-separated items, none of them empty. */
  public List<List<Token>> readList() {
    TokenCursor group = new TokenCursor(readGroup());
    List<List<Token>> items = new ArrayList<>();
    do {
      int start = group.index;
      while (group.hasNext() && !group.isAt(",")) {
        group.skipTokenOrGroup();
      }
      if (start == group.index) {
        throw createError("a list has an empty item");
      }
      items.add(group.getTokensSince(start));
    } while (group.skipIfAt(","));
    return items;
  }

  /** Consumes a whole group if one is next, and otherwise one token. */
  public void skipTokenOrGroup() {
    if (isAt("(")) {
      readGroup();
    } else {
      readToken();
    }
  }

  /** Consumes tokens and whole groups through the next {@code keywordOrSymbol}, or to the end. */
  public void skipPast(String keywordOrSymbol) {
    while (hasNext() && !skipIfAt(keywordOrSymbol)) {
      skipTokenOrGroup();
    }
  }

  /** Consumes and returns the tokens before the first of {@code terminators} outside a group. */
  public List<Token> readUntil(String... terminators) {
    int start = index;
    while (hasNext() && !tokens.get(index).matchesAny(terminators)) {
      if (!skipIfAt("DISTINCT", "FROM")) { // This FROM is part of an operator.
        skipTokenOrGroup();
      }
    }
    return getTokensSince(start);
  }

  /** Consumes a parenthesized list of names. */
  List<String> readNames() {
    return readList().stream().map(item -> item.get(0).getName()).toList();
  }

  /** Returns the tokens that have not been consumed. */
  public List<Token> getRemainingTokens() {
    return tokens.subList(index, tokens.size());
  }

  int getIndex() {
    return index;
  }

  List<Token> getTokensSince(int startIndex) {
    return tokens.subList(startIndex, index);
  }

  SqlSyntaxException createError(String problem) {
    int line = tokens.isEmpty() ? 1 : tokens.get(Math.min(index, tokens.size() - 1)).line();
    return new SqlSyntaxException(line, problem);
  }

  private static int getDepthChange(Token token) {
    if (token.matches("(")) {
      return 1;
    }
    return token.matches(")") ? -1 : 0;
  }
}
