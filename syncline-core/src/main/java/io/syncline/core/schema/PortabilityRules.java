package io.syncline.core.schema;

import io.syncline.core.sql.Expressions;
import io.syncline.core.sql.Expressions.Call;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.sql.Token;
import io.syncline.core.util.Text;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Finds DDL that Syncline's own SQLite accepts and SQLite 3.40, the oldest supported client, does
 * not. One object with newer syntax makes the whole file unreadable for such a client.
 */
public final class PortabilityRules {
  private static final int MAX_ARGUMENT_COUNT = 127;

  private static final Set<String> PORTABLE_FUNCTIONS =
      Set.of(
          """
          abs acos acosh asin asinh atan atan2 atanh avg ceil ceiling changes char coalesce cos
          cosh count cume_dist current_date current_time current_timestamp date datetime degrees
          dense_rank exp first_value floor format glob group_concat hex ifnull iif instr json
          json_array json_array_length json_each json_extract json_group_array json_group_object
          json_insert json_object json_patch json_quote json_remove json_replace json_set json_tree
          json_type json_valid julianday lag last_insert_rowid last_value lead length like
          likelihood likely ln log log10 log2 lower ltrim max min mod nth_value ntile nullif
          percent_rank pi pow power printf quote radians random randomblob rank replace round
          row_number rtrim sign sin sinh sqlite_version sqrt strftime substr substring sum tan tanh
          time total total_changes trim trunc typeof unicode unixepoch unlikely upper zeroblob\
          """
              .split("\\s+", -1));
  public static final Set<String> TIME_FUNCTIONS =
      Set.of("date", "time", "datetime", "julianday", "unixepoch", "strftime");
  private static final Pattern NEWER_TIME_MODIFIER =
      Pattern.compile("(?i)subsec(ond)?|ceiling|floor|[+-]\\d{4}-\\d\\d-\\d\\d.*");
  private static final Pattern NEWER_TIME_FORMAT = Pattern.compile("%[^dfHjJmMsSwWY]");

  private PortabilityRules() {}

  /**
   * Returns the obstacles in one DDL statement.
   *
   * @param isFunction whether a case-folded name followed by a parenthesis is a function call
   */
  public static List<ValidationError> findObstacles(
      String object, SqlStatement statement, Predicate<String> isFunction) {
    List<ValidationError> obstacles =
        new ArrayList<>(VirtualTableRules.findObstacles(object, statement));
    List<Token> tokens = statement.getTokens();
    if (ParserDepth.exceedsOldParserStack(tokens)) {
      return List.of(
          new ValidationError(
              object,
              "the nesting is too deep for the parser of SQLite 3.40",
              "flatten the expression, or move its inner part into a view"));
    }
    for (Token token : tokens) {
      if (token.type() == Token.Type.NUMBER && token.text().contains("_")) {
        obstacles.add(createObstacle(object, token.text(), "remove the digit separators"));
      }
    }
    for (Call call : Expressions.findCalls(tokens)) {
      if (call.name().equals("raise") && statement.getKind() == StatementKind.CREATE_TRIGGER) {
        if (call.arguments().size() > 3 || hasComputedMessage(call)) {
          obstacles.add(createObstacle(object, "an expression in RAISE", "use a string literal"));
        }
      } else if (isFunction.test(call.name())) {
        checkCall(object, call, obstacles);
      }
    }
    return obstacles.stream().distinct().toList();
  }

  private static boolean hasComputedMessage(Call raise) {
    return raise.arguments().size() == 3 && raise.arguments().get(2).type() != Token.Type.STRING;
  }

  private static void checkCall(String object, Call call, List<ValidationError> obstacles) {
    String name = call.name();
    long argumentCount = call.getArgumentCount();
    if (!PORTABLE_FUNCTIONS.contains(name)) {
      obstacles.add(
          createObstacle(
              object, name + "()", "use the core, date, math or JSON functions of SQLite 3.40"));
    } else if (call.getTopLevelTokens().stream().anyMatch(token -> token.matches("ORDER"))) {
      obstacles.add(
          createObstacle(object, "ORDER BY inside " + name + "()", "order in a subquery"));
    } else if (argumentCount > MAX_ARGUMENT_COUNT
        || (name.equals("iif") && argumentCount != 3)
        || (name.equals("json_valid") && argumentCount != 1)) {
      obstacles.add(
          createObstacle(
              object,
              Text.format("%s() with %d arguments", name, argumentCount),
              "use CASE or the form that SQLite 3.40 documents"));
    } else if (TIME_FUNCTIONS.contains(name)) {
      call.getTopLevelTokens().stream()
          .filter(token -> isNewerTimeArgument(call, token))
          .map(token -> token.text() + " in " + name + "()")
          .forEach(
              feature ->
                  obstacles.add(
                      createObstacle(object, feature, "use julianday() or an older format")));
    }
  }

  private static boolean isNewerTimeArgument(Call call, Token argument) {
    if (argument.type() != Token.Type.STRING) {
      return false;
    }
    boolean isFormat = call.name().equals("strftime") && argument.equals(call.arguments().get(0));
    return isFormat
        ? NEWER_TIME_FORMAT.matcher(argument.getName().replace("%%", "")).find()
        : NEWER_TIME_MODIFIER.matcher(argument.getName()).matches();
  }

  static ValidationError createObstacle(String object, String feature, String fix) {
    return new ValidationError(object, feature + " does not work in every SQLite 3.40 client", fix);
  }
}
