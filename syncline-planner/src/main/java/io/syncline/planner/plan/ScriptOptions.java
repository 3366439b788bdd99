package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.foldCase;

import io.syncline.core.schema.SchemaRefusedException;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.util.Text;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * What a migration file declares with {@code PRAGMA syncline_*}. Each pragma holds for the whole
 * file.
 *
 * @param allowsCorrections false after {@code PRAGMA syncline_corrections = OFF}
 * @param keyPolicies those of {@code PRAGMA syncline_keys}, by case-folded table name
 * @param compatibleVersion that of {@code PRAGMA syncline_compatible_from}, or 0
 */
public record ScriptOptions(
    boolean allowsCorrections, Map<String, KeyPolicy> keyPolicies, int compatibleVersion) {
  public static final ScriptOptions DEFAULT = new ScriptOptions(true, Map.of(), 0);

  private static final String PREFIX = "syncline_";
  private static final Pattern KEY_POLICY =
      Pattern.compile("(?is)\\s*(REUSE|CONTINUE)\\s+ON\\s+[\"`\\[]?(.+?)[\"`\\]]?\\s*");

  /** What to do where SQLite would assign a key that the table has had before. */
  public enum KeyPolicy {
    REUSE,
    CONTINUE
  }

  /** Reads the pragmas of {@code script}, or throws {@link SchemaRefusedException}. */
  public static ScriptOptions parse(MigrationScript script) {
    boolean allowsCorrections = true;
    int compatibleVersion = 0;
    Map<String, KeyPolicy> keyPolicies = new TreeMap<>();
    for (SqlStatement pragma :
        script.streamStatements("PRAGMA").filter(ScriptOptions::isOption).toList()) {
      TokenCursor cursor = new TokenCursor(pragma.getTokens());
      String name = readName(cursor);
      String value =
          cursor.getRemainingTokens().stream()
              .filter(token -> !token.matchesAny("=", "(", ")"))
              .map(Token::getName)
              .collect(Collectors.joining(" "));
      Matcher policy = KEY_POLICY.matcher(value);
      if (name.equals("syncline_corrections")
          && value.matches("(?i)on|true|yes|1|off|false|no|0")) {
        allowsCorrections = value.matches("(?i)on|true|yes|1");
      } else if (name.equals("syncline_keys") && policy.matches()) {
        keyPolicies.put(
            foldCase(policy.group(2)), KeyPolicy.valueOf(policy.group(1).toUpperCase(Locale.ROOT)));
      } else if (name.equals("syncline_compatible_from") && value.matches("[1-9][0-9]{0,8}")) {
        compatibleVersion = Integer.parseInt(value);
      } else {
        throw new SchemaRefusedException(
            "the pragma",
            List.of(
                new ValidationError(
                    "line " + pragma.getLine(),
                    Text.format("PRAGMA %s is unknown or cannot have the value '%s'", name, value),
                    "write PRAGMA syncline_corrections = OFF, PRAGMA syncline_compatible_from = VERSION, or PRAGMA syncline_keys = 'REUSE ON table' or 'CONTINUE ON table'")));
      }
    }
    return new ScriptOptions(allowsCorrections, keyPolicies, compatibleVersion);
  }

  public Optional<KeyPolicy> findKeyPolicy(String tableName) {
    return Optional.ofNullable(keyPolicies.get(foldCase(tableName)));
  }

  static boolean isOption(SqlStatement statement) {
    return statement.getKind() == StatementKind.PRAGMA
        && readName(new TokenCursor(statement.getTokens())).startsWith(PREFIX);
  }

  private static String readName(TokenCursor pragma) {
    pragma.readToken();
    return foldCase(pragma.readQualifiedName());
  }
}
