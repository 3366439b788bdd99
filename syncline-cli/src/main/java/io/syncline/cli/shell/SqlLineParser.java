package io.syncline.cli.shell;

import io.syncline.core.sql.SqlScript;
import org.jline.reader.EOFError;
import org.jline.reader.ParsedLine;
import org.jline.reader.impl.DefaultParser;

/** Asks for another line until the statement is complete, and delimits words for completion. */
final class SqlLineParser extends DefaultParser {
  SqlLineParser() {
    setEscapeChars(new char[0]);
    setQuoteChars(new char[0]);
  }

  @Override
  public ParsedLine parse(String line, int cursor, ParseContext context) {
    if (context == ParseContext.ACCEPT_LINE
        && !SqlShell.isShellCommand(line)
        && !SqlScript.isComplete(line)) {
      throw new EOFError(-1, -1, "the statement is incomplete");
    }
    return super.parse(line, cursor, context);
  }

  @Override
  public boolean isDelimiterChar(CharSequence buffer, int index) {
    char character = buffer.charAt(index);
    boolean startsShellCommand = character == '.' && index == 0;
    return !(Character.isLetterOrDigit(character) || character == '_' || startsShellCommand);
  }
}
