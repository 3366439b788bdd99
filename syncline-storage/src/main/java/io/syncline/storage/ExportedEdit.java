package io.syncline.storage;

import io.syncline.core.SynclineException;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.sql.Tokenizer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A statement of {@link ExportStatements} with its timestamps. These are in a comment after its
 * first word: the statement's clock, and {@code ID=CLOCK} for each column that has another.
 *
 * @param values by column name, the SQL of each value that it inserts or assigns
 * @param keyValues by column name, the SQL of each value of its WHERE clause
 * @param updatedNames the columns that an INSERT assigns in an existing row
 */
record ExportedEdit(
    Kind kind,
    String tableName,
    Map<String, String> values,
    Map<String, String> keyValues,
    List<String> updatedNames,
    long clock,
    Map<Integer, Long> clocksByColumnId) {
  /** The first word of the statement. */
  enum Kind {
    INSERT,
    UPDATE,
    DELETE
  }

  private static final Pattern HEAD =
      Pattern.compile("(INSERT|UPDATE|DELETE) /\\* clock (\\d{1,19})([ =\\d]*) \\*/");

  private static final Pattern COLUMN_CLOCK = Pattern.compile("(\\d+)=(\\d+)");

  /** Returns the statement {@code sql} with the timestamps of {@code change}. */
  static String addClocks(String sql, RowState change) {
    Timestamp time = change.deleteTime() != null ? change.deleteTime() : change.insertTime();
    long clock = time != null ? time.clock() : change.getMaxClock();
    StringBuilder comment = new StringBuilder(" /* clock " + clock);
    change.cells().stream()
        .filter(cell -> cell.timestamp().clock() != clock)
        .forEach(cell -> comment.append(" " + cell.columnId() + "=" + cell.timestamp().clock()));
    int index = sql.indexOf(' ');
    return sql.substring(0, index) + comment + " */" + sql.substring(index);
  }

  /**
   * Returns empty if {@code sql} has no timestamps.
   *
   * @throws SynclineException if it has them, and another form than an exported statement
   */
  static Optional<ExportedEdit> parseStatement(String sql) {
    Matcher head = HEAD.matcher(sql);
    if (!head.lookingAt()) {
      return Optional.empty();
    }
    Map<Integer, Long> clocks = parseColumnClocks(head);
    Kind kind = Kind.valueOf(head.group(1));
    TokenCursor cursor = new TokenCursor(Tokenizer.tokenize(sql));
    cursor.readToken();
    Map<String, String> values = new LinkedHashMap<>();
    Map<String, String> keyValues = new LinkedHashMap<>();
    Map<String, String> updatedValues = new LinkedHashMap<>();
    checkForm(kind == Kind.UPDATE || cursor.skipIfAt("INTO") || cursor.skipIfAt("FROM"));
    String tableName = cursor.readToken().getName();
    if (kind == Kind.INSERT) {
      List<List<Token>> names = cursor.readList();
      checkForm(cursor.skipIfAt("VALUES"));
      List<List<Token>> expressions = cursor.readList();
      checkForm(names.size() == expressions.size() && cursor.skipIfAt("ON", "CONFLICT"));
      for (int index = 0; index < names.size(); index++) {
        values.put(
            names.get(index).get(0).getName(), SqlText.getSource(sql, expressions.get(index)));
      }
      cursor.readGroup();
      if (!cursor.skipIfAt("DO", "NOTHING")) {
        checkForm(cursor.skipIfAt("DO", "UPDATE", "SET"));
        readEqualities(sql, cursor, ",", updatedValues);
      }
    } else {
      if (kind == Kind.UPDATE) {
        checkForm(cursor.skipIfAt("SET"));
        readEqualities(sql, cursor, ",", values);
      }
      checkForm(cursor.skipIfAt("WHERE"));
      readEqualities(sql, cursor, "AND", keyValues);
    }
    checkForm(!cursor.hasNext());
    return Optional.of(
        new ExportedEdit(
            kind,
            tableName,
            values,
            keyValues,
            List.copyOf(updatedValues.keySet()),
            Long.parseLong(head.group(2)),
            clocks));
  }

  private static void readEqualities(
      String sql, TokenCursor cursor, String separator, Map<String, String> values) {
    do {
      String name = cursor.readToken().getName();
      checkForm(cursor.skipIfAt("="));
      List<Token> expression = cursor.readUntil(separator, "WHERE", "OR");
      checkForm(!expression.isEmpty());
      values.put(name, SqlText.getSource(sql, expression));
    } while (cursor.skipIfAt(separator));
  }

  private static void checkForm(boolean isExpected) {
    if (!isExpected) {
      throw new SynclineException(
          "the statement no longer has the form that export wrote; remove its comment \"clock\" to run it as written");
    }
  }

  /** Returns whether {@code sql} has a timestamp before {@code clock}. Parses only its comment. */
  static boolean hasClockBefore(String sql, long clock) {
    Matcher head = HEAD.matcher(sql);
    return head.lookingAt()
        && (Long.parseLong(head.group(2)) < clock
            || parseColumnClocks(head).values().stream().anyMatch(other -> other < clock));
  }

  private static Map<Integer, Long> parseColumnClocks(Matcher head) {
    Map<Integer, Long> clocks = new HashMap<>();
    COLUMN_CLOCK
        .matcher(head.group(3))
        .results()
        .forEach(pair -> clocks.put(Integer.valueOf(pair.group(1)), Long.valueOf(pair.group(2))));
    return clocks;
  }

  long getClock(int columnId) {
    return clocksByColumnId.getOrDefault(columnId, clock);
  }
}
