package io.syncline.core.sql;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Splits SQL into tokens by SQLite's lexical rules, omitting whitespace and comments. */
public final class Tokenizer {
  private static final char BYTE_ORDER_MARK = 0xFEFF;
  private static final List<String> LONG_SYMBOLS =
      List.of("->>", "->", "||", "<=", ">=", "<>", "!=", "==", "<<", ">>");

  private final String text;
  private int position;
  private int line = 1;
  private boolean isCommentUnterminated;

  Tokenizer(String text) {
    this.text = text;
  }

  /**
   * Returns the tokens of {@code text}.
   *
   * @throws SqlSyntaxException if a quote is not closed, or the text contains NUL
   */
  public static List<Token> tokenize(String text) {
    return new Tokenizer(text).readTokens();
  }

  private List<Token> readTokens() {
    List<Token> tokens = new ArrayList<>();
    for (Token token = findNextToken(); token != null; token = findNextToken()) {
      tokens.add(token);
    }
    return tokens;
  }

  /** Consumes the next token, or returns null at the end of the text. */
  @Nullable Token findNextToken() {
    Token token = null;
    while (token == null && position < text.length()) {
      int start = position;
      if (!skipWhitespaceOrComment()) {
        Token.Type type = readToken();
        token = new Token(type, text.substring(start, position), start, line);
      }
      countLines(start);
    }
    return token;
  }

  /** Returns whether the text ended inside a block comment, which SQLite accepts. */
  boolean isCommentUnterminated() {
    return isCommentUnterminated;
  }

  private void countLines(int start) {
    for (int index = start; index < position; index++) {
      if (text.charAt(index) == '\n') {
        line++;
      } else if (text.charAt(index) == 0) {
        // SQLite stops reading at NUL, so the rest of the statement would be silently ignored.
        throw new SqlSyntaxException(line, "NUL character; save the text as UTF-8");
      }
    }
  }

  private boolean skipWhitespaceOrComment() {
    char first = text.charAt(position);
    if (first == BYTE_ORDER_MARK || " \t\n\f\r".indexOf(first) >= 0) {
      position++;
    } else if (text.startsWith("--", position)) {
      skipPast("\n");
    } else if (text.startsWith("/*", position)) {
      isCommentUnterminated = !skipPast("*/");
    } else {
      return false;
    }
    return true;
  }

  private boolean skipPast(String terminator) {
    int index = text.indexOf(terminator, position + 2);
    position = index < 0 ? text.length() : index + terminator.length();
    return index >= 0;
  }

  private Token.Type readToken() {
    char first = text.charAt(position);
    if (first == '\'' || first == '"' || first == '`' || first == '[') {
      readQuoted(first);
      return first == '\'' ? Token.Type.STRING : Token.Type.QUOTED_NAME;
    }
    if ((first == 'x' || first == 'X') && peekCharacter(1) == '\'') {
      position++;
      readQuoted('\'');
      return Token.Type.BLOB;
    }
    if (isDigit(first) || (first == '.' && isDigit(peekCharacter(1)))) {
      readNumber();
      return Token.Type.NUMBER;
    }
    if ("?:@$#".indexOf(first) >= 0) {
      position++;
      readWord();
      return Token.Type.PARAMETER;
    }
    if (isWordCharacter(first)) {
      readWord();
      return Token.Type.WORD;
    }
    position += getSymbolLength();
    return Token.Type.SYMBOL;
  }

  private int getSymbolLength() {
    for (String symbol : LONG_SYMBOLS) {
      if (text.startsWith(symbol, position)) {
        return symbol.length();
      }
    }
    return 1;
  }

  private void readQuoted(char opening) {
    char closing = opening == '[' ? ']' : opening;
    do {
      int closingIndex = text.indexOf(closing, position + 1);
      if (closingIndex < 0) {
        throw new SqlSyntaxException(line, "the quote " + opening + " is never closed");
      }
      position = closingIndex + 1;
    } while (opening != '[' && peekCharacter(0) == closing);
  }

  private void readNumber() {
    boolean isHexadecimal = text.regionMatches(true, position, "0x", 0, 2);
    readWord();
    if (isHexadecimal) {
      return;
    }
    if (peekCharacter(0) == '.') {
      position++;
      readWord();
    }
    boolean endsWithExponent = "eE".indexOf(text.charAt(position - 1)) >= 0;
    if (endsWithExponent && "+-".indexOf(peekCharacter(0)) >= 0 && isDigit(peekCharacter(1))) {
      position++;
      readWord();
    }
  }

  private void readWord() {
    while (isWordCharacter(peekCharacter(0))) {
      position++;
    }
  }

  private char peekCharacter(int distance) {
    return position + distance < text.length() ? text.charAt(position + distance) : 0;
  }

  private static boolean isDigit(char character) {
    return character >= '0' && character <= '9';
  }

  private static boolean isWordCharacter(char character) {
    return character >= 0x80
        || character == '_'
        || character == '$'
        || Character.isLetterOrDigit(character);
  }
}
