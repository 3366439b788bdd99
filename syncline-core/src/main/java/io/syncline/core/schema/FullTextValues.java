package io.syncline.core.schema;

import io.syncline.core.sql.Expressions;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.sql.TokenEditor;
import io.syncline.core.util.Text;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Rewrites a trigger so that it gives a full-text table only numbers whose text is equal in every
 * SQLite version. Comments delimit the inserted SQL, so the declared trigger can be restored.
 * Column names are case-folded.
 */
public final class FullTextValues {
  private static final String START_MARKER = "/*_syncline_rounding*/";
  private static final String END_MARKER = "/*_syncline_rounding_end*/";
  private static final Pattern INSERTED_SQL =
      Pattern.compile(
          Pattern.quote(START_MARKER) + ".*?" + Pattern.quote(END_MARKER), Pattern.DOTALL);

  /** The power of ten that leaves 13 digits before the point. Those up to 1e22 are exact. */
  private static final String SCALE_SQL =
      "CAST('1e' || max(0, min(22, 12 - substr(printf('%%.14e', abs(%1$s)), 18))) AS REAL)";

  private static final String ROUNDING_PREFIX = "CASE WHEN typeof(";

  /** Outside 0.001 to 8e9, SQLite 3.52 and later can print even a rounded number with 17 digits. */
  private static final String ROUNDING_SUFFIX =
      ") <> 'real' OR %1$s = 0 THEN %1$s WHEN abs(%1$s) BETWEEN 0.001 AND 8e9 THEN %2$s"
          + " WHEN abs(%1$s) < 1e14 THEN printf('%%!.15g', %2$s)"
          + " WHEN abs(%1$s) < 9e18 THEN CAST(%1$s AS INTEGER) ELSE printf('%%.12e', %1$s) END";

  private FullTextValues() {}

  /** The expression that a trigger writes to {@code columnName}. It can be a whole query. */
  public record WrittenValue(String columnName, List<Token> expression) {}

  /** With {@code isQuery}, {@code tokens} is a query that returns {@code columnNames}. */
  private record Source(List<String> columnNames, List<Token> tokens, boolean isQuery) {}

  /** Returns {@code expression}, rounded to 13 significant digits if it is a real number. */
  public static String formatRounding(String expression) {
    return ROUNDING_PREFIX + expression + formatSuffix(expression);
  }

  /** Returns the trigger {@code sql} as it was declared. */
  public static String removeRounding(String sql) {
    return INSERTED_SQL.matcher(sql).replaceAll("");
  }

  /** Returns the trigger {@code sql}, with rounding of what it writes to {@code roundedNames}. */
  public static String addRounding(
      String sql, String tableName, List<String> columnNames, Set<String> roundedNames) {
    SqlStatement trigger = SqlStatement.parse(sql);
    TokenEditor editor = new TokenEditor(trigger);
    for (Source source : listSources(trigger, tableName, columnNames)) {
      List<Token> tokens = source.tokens;
      if (source.columnNames.stream().anyMatch(roundedNames::contains)) {
        editor.wrapTokens(
            addMarkers(source.isQuery ? formatQueryPrefix(source) : ROUNDING_PREFIX),
            tokens.get(0),
            tokens.get(tokens.size() - 1),
            addMarkers(
                source.isQuery
                    ? formatQuerySuffix(source, roundedNames)
                    : formatSuffix(
                        tokens.stream().map(Token::text).collect(Collectors.joining(" ")))));
      }
    }
    return editor.getSql();
  }

  /** Returns what {@code trigger} writes to {@code tableName}, which has {@code columnNames}. */
  public static List<WrittenValue> listWrittenValues(
      SqlStatement trigger, String tableName, List<String> columnNames) {
    List<WrittenValue> values = new ArrayList<>();
    for (Source source : listSources(trigger, tableName, columnNames)) {
      List<List<Token>> results = source.isQuery ? listResults(source.tokens) : List.of();
      for (int index = 0; index < source.columnNames.size(); index++) {
        values.add(
            new WrittenValue(
                source.columnNames.get(index),
                results.size() == source.columnNames.size() ? results.get(index) : source.tokens));
      }
    }
    return values;
  }

  /** Returns the result expressions of {@code query}, or none if it is not one plain SELECT. */
  private static List<List<Token>> listResults(List<Token> query) {
    List<List<Token>> results = new ArrayList<>();
    TokenCursor cursor = new TokenCursor(query);
    if (cursor.skipIfAt("SELECT") && query.stream().noneMatch(token -> token.matches("UNION"))) {
      do {
        results.add(Expressions.removeAlias(cursor.readUntil(",", "FROM", "WHERE")));
      } while (cursor.skipIfAt(","));
    }
    return results;
  }

  private static List<Source> listSources(
      SqlStatement trigger, String tableName, List<String> columnNames) {
    List<Source> sources = new ArrayList<>();
    TokenCursor body = trigger.skipObjectName();
    body.skipPast("BEGIN");
    while (body.hasNext()) {
      TokenCursor statement = new TokenCursor(body.readUntil(";"));
      body.skipIfAt(";");
      boolean isUpdate = statement.skipIfAt("UPDATE");
      if (!isUpdate) {
        statement.skipPast("INTO");
      } else if (statement.skipIfAt("OR")) {
        statement.readToken();
      }
      if (statement.hasNext() && SqlText.isSameName(statement.readQualifiedName(), tableName)) {
        sources.addAll(isUpdate ? readAssignments(statement) : readRows(statement, columnNames));
      }
    }
    return sources;
  }

  private static List<Source> readRows(TokenCursor insert, List<String> allColumnNames) {
    if (insert.skipIfAt("AS")) {
      insert.readToken();
    }
    List<String> names = insert.isAt("(") ? readNames(insert) : allColumnNames;
    List<Source> query = List.of(new Source(names, insert.getRemainingTokens(), true));
    if (!insert.skipIfAt("VALUES")) {
      return query;
    }
    List<Source> sources = new ArrayList<>();
    do {
      sources.addAll(pairValues(names, insert.readList()));
    } while (insert.skipIfAt(","));
    return insert.hasNext() ? query : sources;
  }

  private static List<Source> readAssignments(TokenCursor update) {
    List<Source> sources = new ArrayList<>();
    update.skipPast("SET");
    do {
      List<String> names =
          update.isAt("(")
              ? readNames(update)
              : List.of(SqlText.foldCase(update.readToken().getName()));
      update.readToken();
      List<Token> value = update.readUntil(",", "FROM", "WHERE");
      if (names.size() == 1) {
        sources.add(new Source(names, value, false));
      } else if (value.get(1).matchesAny("SELECT", "WITH", "VALUES")) {
        sources.add(new Source(names, new TokenCursor(value).readGroup(), true));
      } else {
        sources.addAll(pairValues(names, new TokenCursor(value).readList()));
      }
    } while (update.skipIfAt(","));
    return sources;
  }

  private static List<Source> pairValues(List<String> names, List<List<Token>> values) {
    return IntStream.range(0, Math.min(names.size(), values.size()))
        .mapToObj(index -> new Source(List.of(names.get(index)), values.get(index), false))
        .toList();
  }

  private static List<String> readNames(TokenCursor cursor) {
    return cursor.readList().stream().map(item -> SqlText.foldCase(item.get(0).getName())).toList();
  }

  private static String formatQueryPrefix(Source source) {
    return IntStream.range(0, source.columnNames.size())
        .mapToObj(index -> "c" + index)
        .collect(Collectors.joining(", ", "WITH _syncline_values(", ") AS ("));
  }

  private static String formatQuerySuffix(Source source, Set<String> roundedNames) {
    return IntStream.range(0, source.columnNames.size())
        .mapToObj(
            index ->
                roundedNames.contains(source.columnNames.get(index))
                    ? formatRounding("c" + index)
                    : "c" + index)
        .collect(Collectors.joining(", ", ") SELECT ", " FROM _syncline_values"));
  }

  private static String formatSuffix(String expression) {
    String operand = "(" + expression + ")";
    String scale = Text.format(SCALE_SQL, operand);
    return Text.format(
        ROUNDING_SUFFIX, operand, Text.format("round(%1$s * %2$s) / %2$s", operand, scale));
  }

  private static String addMarkers(String sql) {
    return START_MARKER + sql + END_MARKER;
  }
}
