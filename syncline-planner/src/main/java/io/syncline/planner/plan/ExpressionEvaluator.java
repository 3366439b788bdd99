package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static io.syncline.core.sql.SqlText.quoteString;

import io.syncline.core.schema.PortabilityRules;
import io.syncline.core.sql.Expressions;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.sql.Tokenizer;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.sqlite.FixedTimeFunctions;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Decides which function calls give every site the same result, and evaluates constants. The
 * current time is the time at which the migration was planned.
 */
final class ExpressionEvaluator implements AutoCloseable {
  /** Their results depend on the platform's math library or on the SQLite build. */
  private static final Pattern PLATFORM_FUNCTION =
      Pattern.compile("a?(sin|cos|tan)h?|atan2|exp|ln|log(2|10)?|pow(er)?|sqlite_.*|timediff");

  private static final Set<String> TIME_FUNCTIONS = PortabilityRules.TIME_FUNCTIONS;

  private static final int SQLITE_DETERMINISTIC = 0x800;
  private static final int MAX_TIME_ARGUMENT_LENGTH = 4_096;

  private final Database database = Database.createInMemory();
  private final String timeLiteral;

  ExpressionEvaluator(long epochMillis) {
    timeLiteral = quoteString(Instant.ofEpochMilli(epochMillis).toString());
    database.executeScript(
        "CREATE TABLE probe(\"INTEGER\" INTEGER, \"REAL\" REAL, \"NUMERIC\" NUMERIC, \"TEXT\" TEXT, \"BLOB\" BLOB)");
  }

  /**
   * Returns the value that a column stores for {@code constant}, or null if evaluating it fails.
   */
  @Nullable Value evaluateConstant(ValueLineage constant) {
    String column = quoteIdentifier(constant.getAffinity().name());
    try {
      database.executeScript(
          Text.format(
              "REPLACE INTO probe(rowid, %s) VALUES (1, %s)",
              column, constant.getExpression().sql()));
    } catch (StorageException failure) {
      return null;
    }
    return database
        .queryFirst("SELECT " + column + " FROM probe", row -> row.getValue(0))
        .orElseThrow();
  }

  /**
   * Returns {@code expression} with a literal for the current time, or empty if it can depend on
   * anything besides the columns of one row.
   */
  Optional<List<Token>> makeDeterministic(List<Token> expression) {
    return readsOtherRows(expression)
            || !Expressions.findCalls(expression).stream().allMatch(this::isDeterministic)
        ? Optional.empty()
        : replaceCurrentTime(expression).map(Tokenizer::tokenize);
  }

  /**
   * Returns {@code result} for {@code inputValue} as the value of {@code input}, its only
   * dependency, or null if evaluating it fails. Affinities are not applied.
   */
  @Nullable Value evaluateWithInput(ValueLineage result, ValueLineage input, Value inputValue) {
    try {
      return database
          .queryFirst(
              "SELECT " + formatSubquery(result, input) + ", ?1",
              row -> row.getValue(0),
              inputValue)
          .orElseThrow();
    } catch (StorageException failure) {
      return null;
    }
  }

  private static String formatSubquery(ValueLineage value, ValueLineage parameter) {
    if (value.equals(parameter)) {
      return "?1";
    }
    StringBuilder columnsSql = new StringBuilder("NULL");
    for (ValueLineage.Input input : value.getExpression().inputs()) {
      columnsSql.append(
          Text.format(
              ", %s AS %s",
              formatSubquery(input.source(), parameter), quoteIdentifier(input.name())));
    }
    return Text.format("(SELECT %s FROM (SELECT %s))", value.getExpression().sql(), columnsSql);
  }

  boolean isValidJson(Value value) {
    return database.queryLong("SELECT json_valid(?)", value) != 0;
  }

  @Override
  public void close() {
    database.close();
  }

  private static boolean readsOtherRows(List<Token> expression) {
    for (TokenCursor cursor = new TokenCursor(expression); cursor.hasNext(); ) {
      Token token = cursor.readToken();
      if (token.matches("SELECT") || (token.matches("IN") && !cursor.isAt("("))) {
        return true;
      }
    }
    return false;
  }

  /** A name that is no function, such as CAST or IN, counts as deterministic. */
  private boolean isDeterministic(Expressions.Call call) {
    if (TIME_FUNCTIONS.contains(call.name())) {
      return call.arguments().stream()
          .noneMatch(token -> foldCase(token.getName()).matches("localtime|utc"));
    }
    if (call.name().equals("min") || call.name().equals("max")) {
      return call.getArgumentCount() > 1;
    }
    return !PLATFORM_FUNCTION.matcher(call.name()).matches()
        && database.queryLong(
                "SELECT count(*) FROM pragma_function_list WHERE name = ? AND NOT (type = 's' AND flags & ?)",
                call.name(),
                SQLITE_DETERMINISTIC)
            == 0;
  }

  private Optional<String> replaceCurrentTime(List<Token> expression) {
    List<String> words = new ArrayList<>();
    for (TokenCursor cursor = new TokenCursor(expression); cursor.hasNext(); ) {
      Token token = cursor.readToken();
      String name = foldCase(token.getName());
      String keywordFunction =
          FixedTimeFunctions.FUNCTIONS_BY_TIME_KEYWORD.get(foldCase(token.text()));
      if (keywordFunction != null) {
        words.add(keywordFunction + "(" + timeLiteral + ")");
      } else if (TIME_FUNCTIONS.contains(name) && cursor.isAt("(")) {
        Optional<String> call =
            rewriteTimeCall(name, cursor.skipIfAt("(", ")") ? List.of() : cursor.readList());
        if (call.isEmpty()) {
          return call;
        }
        words.add(call.get());
      } else {
        words.add(token.text());
      }
    }
    return Optional.of(String.join(" ", words));
  }

  /** A stored value can be 'now' too, and a modifier that is only a column can be 'localtime'. */
  private Optional<String> rewriteTimeCall(String name, List<List<Token>> argumentTokens) {
    int timeIndex = FixedTimeFunctions.getTimeArgumentIndex(name);
    List<String> arguments = new ArrayList<>();
    for (List<Token> tokens : argumentTokens) {
      Optional<String> argument =
          replaceCurrentTime(tokens).filter(sql -> sql.length() <= MAX_TIME_ARGUMENT_LENGTH);
      boolean isUnknownModifier =
          arguments.size() > timeIndex
              && tokens.stream().noneMatch(token -> token.type() == Token.Type.STRING);
      if (argument.isEmpty() || isUnknownModifier) {
        return Optional.empty();
      }
      arguments.add(argument.get());
    }
    return Optional.of(FixedTimeFunctions.formatCall(name, arguments, timeLiteral));
  }
}
