package io.syncline.storage.sqlite;

import static io.syncline.core.sql.SqlText.quoteString;

import io.syncline.core.schema.PortabilityRules;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.sqlite.Function;
import org.sqlite.core.Codes;

/**
 * Overrides a connection's date and time functions so that the current time is the one that the
 * migration's transforms use. The built-in functions of a second connection compute the results.
 */
public final class FixedTimeFunctions implements AutoCloseable {
  public static final Map<String, String> FUNCTIONS_BY_TIME_KEYWORD =
      Map.of("current_date", "date", "current_time", "time", "current_timestamp", "datetime");

  private static final Pattern CURRENT_TIME =
      Pattern.compile(
          "(?i)['\"](now|subsec)|current_(date|time)|(date|time|day|epoch)\\s*\\(\\s*('[^']*'\\s*)?\\)");

  private final Database evaluator = Database.createInMemory();
  private final String timeLiteral;

  public FixedTimeFunctions(long epochMillis) {
    timeLiteral = quoteString(Instant.ofEpochMilli(epochMillis).toString());
  }

  /** Returns a call of the date or time function {@code name} in which 'now' is a fixed time. */
  public static String formatCall(String name, List<String> arguments, String timeLiteral) {
    int timeIndex = getTimeArgumentIndex(name);
    List<String> fixed = new ArrayList<>(arguments);
    if (fixed.size() == timeIndex) {
      fixed.add(timeLiteral);
    } else if (fixed.size() > timeIndex) {
      String time = fixed.get(timeIndex);
      fixed.set(
          timeIndex,
          Text.format(
              "iif(lower(%1$s) IN ('now', 'subsec', 'subsecond'), %2$s, %1$s)", time, timeLiteral));
      fixed.add(Text.format("iif((%s) LIKE 'subsec%%', 'subsec', '+0 days')", time));
    }
    return name + "(" + String.join(", ", fixed) + ")";
  }

  public static int getTimeArgumentIndex(String functionName) {
    return functionName.equals("strftime") ? 1 : 0;
  }

  public static boolean canReadCurrentTime(String sql) {
    return CURRENT_TIME.matcher(sql).find();
  }

  /** Does nothing unless {@code script} can read the current time, since the overrides are slow. */
  public void installOn(Database database, String script) {
    if (!canReadCurrentTime(script)) {
      return;
    }
    Map<String, String> builtInNames = new HashMap<>(FUNCTIONS_BY_TIME_KEYWORD);
    PortabilityRules.TIME_FUNCTIONS.forEach(name -> builtInNames.put(name, name));
    try {
      for (Map.Entry<String, String> names : builtInNames.entrySet()) {
        Function.create(
            database.getConnection(),
            names.getKey(),
            new TimeFunction(names.getValue()),
            Function.FLAG_DETERMINISTIC);
      }
    } catch (SQLException e) {
      throw new StorageException(database.getFile(), e);
    }
  }

  @Override
  public void close() {
    evaluator.close();
  }

  private final class TimeFunction extends Function {
    private final String builtInName;
    private final Map<Integer, String> queriesByArgumentCount = new HashMap<>();

    private Object @Nullable [] lastArguments;
    private Value lastResult = Value.NULL;

    TimeFunction(String builtInName) {
      this.builtInName = builtInName;
    }

    @Override
    protected void xFunc() throws SQLException {
      Object[] arguments = new Object[args()];
      for (int index = 0; index < arguments.length; index++) {
        arguments[index] = readArgument(index);
      }
      if (!Arrays.equals(arguments, lastArguments)) {
        String query = queriesByArgumentCount.computeIfAbsent(arguments.length, this::createQuery);
        lastResult = evaluator.queryFirst(query, row -> row.getValue(0), arguments).orElseThrow();
        lastArguments = arguments;
      }
      Value value = lastResult;
      if (value instanceof Value.IntegerValue integer) {
        result(integer.value());
      } else if (value instanceof Value.RealValue real) {
        result(real.value());
      } else if (value instanceof Value.TextValue text) {
        result(new String(text.getBytes(), StandardCharsets.UTF_8));
      } else {
        result();
      }
    }

    private Value readArgument(int index) throws SQLException {
      return switch (value_type(index)) {
        case Codes.SQLITE_NULL -> Value.NULL;
        case Codes.SQLITE_INTEGER -> Value.ofInteger(value_long(index));
        case Codes.SQLITE_FLOAT -> Value.ofReal(value_double(index));
        default -> Value.ofText(value_text(index));
      };
    }

    private String createQuery(int argumentCount) {
      List<String> parameters =
          IntStream.rangeClosed(1, argumentCount).mapToObj(number -> "?" + number).toList();
      return "SELECT " + formatCall(builtInName, parameters, timeLiteral);
    }
  }
}
