package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.foldCase;

import io.syncline.core.codec.Hash;
import io.syncline.core.schema.SchemaRefusedException;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.sql.SqlScript;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.sql.Token;
import io.syncline.core.util.Text;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The statements of a migration's SQL text. They are parsed one at a time, so that memory stays
 * proportional to the text.
 */
public final class MigrationScript {
  /** SQLite's limit on the depth of an expression. */
  private static final int MAX_NESTING_DEPTH = 1_000;

  private static final int MAX_TOKEN_COUNT = 100_000;

  private final String text;
  private final List<SqlScript.Span> spans = new ArrayList<>();
  private final MessageDigest digest = Hash.createDigest();
  private final Hash hash;
  private @Nullable ValidationError lexicalObstacle;
  private String separator = "";
  private int nestingDepth;

  /**
   * One statement.
   *
   * @param parsed {@code sql}; or, if {@code isOutline}, only its first tokens and distinct names
   * @param isRebuildDrop whether it drops a table only to rebuild it
   */
  public record Entry(
      String sql, int line, SqlStatement parsed, boolean isOutline, boolean isRebuildDrop) {
    Entry(String sql, int line, SqlStatement parsed, boolean isOutline) {
      this(sql, line, parsed, isOutline, false);
    }

    public static Entry of(SqlStatement statement) {
      return new Entry(statement.getSql(), statement.getLine(), statement, false);
    }

    public StatementKind getKind() {
      return parsed.getKind();
    }
  }

  /** Scans {@code text}, or throws {@code SqlSyntaxException}. */
  public MigrationScript(String text) {
    this.text = text;
    SqlScript.scanStatements(text, this::scanToken, this::endStatement);
    hash = Hash.fromBytes(digest.digest());
  }

  String getText() {
    return text;
  }

  /** Returns a hash that comments and whitespace do not affect. */
  public Hash getHash() {
    return hash;
  }

  /** Returns the first problem that the tokens show without their context. */
  Optional<ValidationError> findLexicalObstacle() {
    return Optional.ofNullable(lexicalObstacle);
  }

  public Stream<Entry> streamEntries() {
    Set<Integer> dropIndexes =
        canRebuildTable()
            ? RebuildDrops.findIndexes(spans.stream().map(span -> parseEntry(span).parsed()))
            : Set.of();
    return IntStream.range(0, spans.size())
        .mapToObj(
            index -> {
              Entry entry = parseEntry(spans.get(index));
              return new Entry(
                  entry.sql(),
                  entry.line(),
                  entry.parsed(),
                  entry.isOutline(),
                  dropIndexes.contains(index));
            });
  }

  /** Returns whether the script creates one table and drops or renames one. */
  public boolean canRebuildTable() {
    return streamStatements("CREATE")
            .anyMatch(statement -> statement.getKind() == StatementKind.CREATE_TABLE)
        && (streamStatements("DROP")
                .anyMatch(statement -> statement.getKind() == StatementKind.DROP_TABLE)
            || streamStatements("ALTER")
                .anyMatch(statement -> statement.containsSequence("RENAME", "TO")));
  }

  /** Returns the other names that the tables {@code names} have while the script rebuilds them. */
  Set<String> findAliases(Predicate<String> names) {
    Set<String> aliases = new HashSet<>();
    Set<String> droppedNames = new HashSet<>();
    streamStatements("DROP")
        .filter(statement -> statement.getKind() == StatementKind.DROP_TABLE)
        .forEach(statement -> droppedNames.add(foldCase(statement.getObjectName())));
    for (SqlStatement statement : streamStatements("ALTER").toList()) {
      statement
          .findNewTableName()
          .ifPresent(
              newName -> {
                if (names.test(newName)) {
                  aliases.add(statement.getObjectName());
                } else if (names.test(statement.getObjectName())
                    && droppedNames.contains(foldCase(newName))) {
                  aliases.add(newName);
                }
              });
    }
    return aliases;
  }

  /** Returns this script with the result of {@code rewriter} for each CREATE, ALTER and DROP. */
  MigrationScript rewriteDefinitions(Function<SqlStatement, String> rewriter) {
    StringBuilder result = new StringBuilder();
    int offset = 0;
    for (SqlScript.Span span : spans) {
      if (startsWith(span, "CREATE") || startsWith(span, "ALTER") || startsWith(span, "DROP")) {
        SqlStatement statement = parseEntry(span).parsed();
        String sql = rewriter.apply(statement);
        if (!sql.equals(statement.getSql())) {
          result.append(text, offset, span.start()).append(sql);
          offset = span.end();
        }
      }
    }
    return offset == 0 ? this : new MigrationScript(result + text.substring(offset));
  }

  /** Returns the statements that start with {@code keyword}. */
  Stream<SqlStatement> streamStatements(String keyword) {
    return spans.stream()
        .filter(span -> startsWith(span, keyword))
        .map(span -> parseEntry(span).parsed());
  }

  private boolean startsWith(SqlScript.Span span, String keyword) {
    return text.regionMatches(true, span.start(), keyword, 0, keyword.length());
  }

  private Entry parseEntry(SqlScript.Span span) {
    if (span.tokenCount() <= MAX_TOKEN_COUNT) {
      return Entry.of(span.parseStatement(text));
    }
    String sql = text.substring(span.start(), span.end());
    StatementOutline builder = new StatementOutline(MAX_TOKEN_COUNT);
    SqlScript.scanStatements(sql, builder::addToken, unused -> {});
    SqlStatement outline = builder.toStatement();
    if (outline.getKind() != StatementKind.DATA_CHANGE || builder.isTruncated()) {
      throw new SchemaRefusedException(
          "the statement",
          List.of(
              new ValidationError(
                  "line " + span.line(),
                  Text.format(
                      "the statement has %,d tokens; the limit is %,d, apart from the literals of a data statement",
                      span.tokenCount(), MAX_TOKEN_COUNT),
                  "split it into several statements")));
    }
    return new Entry(sql, span.line(), outline, true);
  }

  private void scanToken(Token token) {
    digest.update((separator + token.text()).getBytes(StandardCharsets.UTF_8));
    separator = " ";
    if (token.matches("(") && ++nestingDepth > MAX_NESTING_DEPTH) {
      recordObstacle(
          token,
          "parentheses are nested more than " + MAX_NESTING_DEPTH + " deep",
          "flatten the expression");
    } else if (token.matches(")")) {
      nestingDepth--;
    } else if (token.type() == Token.Type.PARAMETER) {
      recordObstacle(token, "the statement has a parameter", "replace it with a literal");
    } else if (token.type() == Token.Type.WORD
        && token.text().chars().anyMatch(MigrationScript::isInvisible)) {
      recordObstacle(
          token,
          "the statement has a non-breaking or zero-width space, which SQLite reads as part of a name",
          "replace it with an ordinary space");
    }
  }

  private void endStatement(SqlScript.Span span) {
    spans.add(span);
    separator = ";";
    nestingDepth = 0;
  }

  private void recordObstacle(Token token, String problem, String fix) {
    if (lexicalObstacle == null) {
      lexicalObstacle = new ValidationError("line " + token.line(), problem, fix);
    }
  }

  private static boolean isInvisible(int character) {
    return Character.isSpaceChar(character) || Character.getType(character) == Character.FORMAT;
  }
}
