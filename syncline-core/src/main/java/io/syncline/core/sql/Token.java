package io.syncline.core.sql;

/**
 * One SQL token.
 *
 * @param text the token as written, quotes included
 * @param start the offset of its first character in the tokenized text
 * @param line the 1-based line of its first character
 */
public record Token(Type type, String text, int start, int line) {
  /** The lexical classes. Keywords are words, because SQLite accepts most of them as names. */
  public enum Type {
    WORD,
    QUOTED_NAME,
    STRING,
    BLOB,
    NUMBER,
    PARAMETER,
    SYMBOL
  }

  /** Returns the offset after the token's last character. */
  public int getEnd() {
    return start + text.length();
  }

  /** Returns whether this is the given keyword, in any letter case, or the given symbol. */
  public boolean matches(String keywordOrSymbol) {
    return (type == Type.WORD || type == Type.SYMBOL) && SqlText.isSameName(text, keywordOrSymbol);
  }

  /** Returns whether {@link #matches} holds for one of the arguments. */
  public boolean matchesAny(String... keywordsOrSymbols) {
    for (String candidate : keywordsOrSymbols) {
      if (matches(candidate)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether the token can name a column inside an expression. */
  public boolean isIdentifier() {
    return type == Type.WORD || type == Type.QUOTED_NAME;
  }

  /** Returns whether this is a number with a fraction or an exponent. */
  public boolean isRealLiteral() {
    return type == Type.NUMBER && text.matches("[0-9_]*[.eE].*");
  }

  /** Returns the text without its quotes and escapes. */
  public String getName() {
    if (type != Type.QUOTED_NAME && type != Type.STRING) {
      return text;
    }
    String quote = text.substring(0, 1);
    String content = text.substring(1, text.length() - 1);
    return quote.equals("[") ? content : content.replace(quote + quote, quote);
  }
}
