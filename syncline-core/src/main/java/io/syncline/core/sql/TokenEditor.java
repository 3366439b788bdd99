package io.syncline.core.sql;

import java.util.HashMap;
import java.util.Map;

/** Replaces tokens of a statement, and keeps the text between them. */
public final class TokenEditor {
  private final SqlStatement statement;
  private final Map<Token, String> replacements = new HashMap<>();

  public TokenEditor(SqlStatement statement) {
    this.statement = statement;
  }

  public void replaceToken(Token token, String text) {
    replacements.put(token, text);
  }

  /** Surrounds {@code first} to {@code last}, including their earlier replacements. */
  public void wrapTokens(String prefix, Token first, Token last, String suffix) {
    replaceToken(first, prefix + getText(first));
    replaceToken(last, getText(last) + suffix);
  }

  public String getSql() {
    StringBuilder result = new StringBuilder();
    int offset = 0;
    for (Token token : statement.getTokens()) {
      result.append(statement.getSql(), offset, token.start()).append(getText(token));
      offset = token.getEnd();
    }
    return result + statement.getSql().substring(offset);
  }

  private String getText(Token token) {
    return replacements.getOrDefault(token, token.text());
  }
}
