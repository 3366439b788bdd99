package io.syncline.storage.migration;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.schema.ExpressionRules;
import io.syncline.core.sql.IndexDefinition;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.Token;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value.StorageClass;
import io.syncline.pages.sqlite.Database;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Evaluates each random expression that the rules accept with the bundled SQLite and with the
 * system's, which is 3.40 on Debian 12. It must not fail, differ, or violate its inferred type.
 */
class ExpressionDifferentialTest {
  private static final String TABLE_SQL = "CREATE TABLE t(i INTEGER, r REAL, s TEXT, b BLOB)";
  private static final String ROWS_SQL =
      """
      INSERT INTO t SELECT i.column1, r.column1, s.column1, CAST(s.column1 AS BLOB) FROM
        (VALUES (NULL), (0), (3), (-7), (1700000000), (4294967297), (9223372036854775807), (-9223372036854775808)) i,
        (VALUES (NULL), (0), (-2.5), (1.5 * 88.13), (0.1 + 0.2), (1e300)) r,
        (VALUES (NULL), (''), (' Aé%'), ('-'), ('1.13374838'), ('2026-02-30'), ('24:00:00'), ('[1, 2]'),
          ('{a:1}'), ('{"a":"x"}'), ('{"a":{"b":1.50}}')) s
      """;
  private static final List<String> OPERANDS =
      List.of("i", "r", "s", "b", "s", "2", "0.1", "''", "'a%'", "NULL");
  private static final List<String> TEMPLATES =
      List.of(
          """
          ? + ?; ? - ?; ? * ?; ? / ?; ? % ?; - ?; + ?; ~ ?; (NOT ?); (?); ? || ?; ? & ?; ? << ?; ? < ?; ? = ?;
          ? AND ?; ? OR ?; ? IS NOT ?; ? NOT NULL; ? NOT IN (?, ?); ? BETWEEN (?) AND ?; ? LIKE ?; ? GLOB ?;
          ? COLLATE NOCASE; CASE ? WHEN ? THEN ? END; iif(?, ?, ?); coalesce(?, ?); nullif(?, ?); max(?, ?);
          CAST(? AS INTEGER); CAST(? AS REAL); CAST(? AS NUMERIC); CAST(? AS TEXT); CAST(? AS BLOB);
          abs(?); ceil(?); floor(?); trunc(?); sign(?); sqrt(?); mod(?, ?); degrees(?); radians(?); log(?);
          log2(?); round(?); round(?, 2); char(?); hex(?); instr(?, ?); length(?); lower(?); upper(?);
          quote(?); trim(?, ?); ltrim(?); rtrim(?); typeof(?); unicode(?); replace(?, ?, ?); substr(?, ?);
          substr(?, 1, ?); printf('%05d %s', ?, ?); printf('%.2f', ?); date(?); time(?); unixepoch(?);
          datetime(?, 'unixepoch'); strftime('%Y-%W %j', ?, 'unixepoch'); json_valid(?); json(?); ? ->> 'a';
          iif(json_valid(s), s ->> 'a', ?); iif(json_valid(s), s -> 'a' ->> 'b', ?); iif(json_valid(s), ?, 0);
          iif(json_valid(s), s ->> 'a' ->> 'b', 0); iif(json_valid(s), s ->> 'a.b', 0);
          iif(json_valid(s), s ->> '0', 0); iif(json_valid(s), s ->> -1, 0); iif(json_valid(s), json(s), 0);
          iif(json_valid(s), json_type(s, '$[#-1]'), 0); iif(json_valid(s), json_array_length(s), 0)\
          """
              .split(";\\s+", -1));

  /** The operations that docs/schema.md lists as accepted, on inputs for which they cannot fail. */
  private static final List<String> DOCUMENTED_EXPRESSIONS =
      List.of(
          """
          i < r; s = 'a'; s IS NOT b; i IN (1, 3); r BETWEEN 0 AND 1; i AND r OR NOT i; ~i & 6 | i << 1 >> 2;
          CASE s WHEN '' THEN r END; iif(i, r, s); coalesce(i, s); ifnull(r, b); nullif(s, ''); min(i, r);
          max(i, s); typeof(r); CAST(s AS INTEGER); i + r - i * r / 2 % 7; abs(r); sign(r); round(r); ceil(r);
          floor(r); trunc(r); mod(r, 2); sqrt(r); pi(); degrees(r); radians(r); s || i; s LIKE 'a%';
          s GLOB '*1*'; lower(s); upper(s); trim(s); ltrim(s); rtrim(s); length(s); instr(s, '-');
          replace(s, '-', ''); substr(s, 2, 3); hex(s); quote(s); char(65); unicode(s); printf('WO-%d', i);
          printf('%x', i); printf('%s', s); format('it''s %05d%%', i); printf('%,d %+.3d %X %5.3s', i, i, i, s);
          date(i, 'unixepoch'); time(i, 'unixepoch'); datetime(i, 'unixepoch');
          strftime('%Y-%m-%d %H:%M:%S %j %w %W %%', i, 'unixepoch'); iif(json_valid(s), json(s), 0);
          iif(json_valid(s), s -> 'a', 0); iif(json_valid(s), s ->> '$.a.b', 0);
          iif(json_valid(s), json_extract(s, '$[0]'), 0); iif(json_valid(s), json_type(s, '$.a'), 0);
          iif(json_valid(s), json_array_length(s, '$'), 0)\
          """
              .split(";\\s+", -1));

  private static final Pattern PLACEHOLDER = Pattern.compile("\\?");
  private static final String PYTHON_CLIENT =
      """
      import sqlite3, sys
      connection = sqlite3.connect(sys.argv[1])
      for query in sys.stdin:
          for (text,) in connection.execute(query):
              print(text)
      """;

  private final ExpressionRules rules =
      new ExpressionRules(
          TableDefinition.parse(TABLE_SQL),
          Map.of("i", "integer", "r", "real", "s", "text", "b", "blob"));
  private final Random random = new Random(1);

  @TempDir Path directory;

  @Test
  void acceptedExpressionsAgreeWithSystemSqlite() throws IOException {
    Set<String> expressions = new LinkedHashSet<>();
    while (expressions.size() < Integer.getInteger("expressions.count", 4000)) {
      expressions.add(generateExpression(1 + random.nextInt(3)));
    }
    Path file = directory.resolve("results.db");
    List<String> queries = new ArrayList<>();
    try (Database database = Database.createWithRollbackJournal(file)) {
      database.executeScript(
          TABLE_SQL
              + "; CREATE TABLE result(id, row_id, expected, PRIMARY KEY(id, row_id)) WITHOUT ROWID;"
              + ROWS_SQL);
      database.runInTransaction(
          () -> {
            for (String sql : DOCUMENTED_EXPRESSIONS) {
              assertThat(evaluateIfAccepted(database, sql, queries)).as("accepts %s", sql).isTrue();
            }
            expressions.forEach(sql -> evaluateIfAccepted(database, sql, queries));
          });
    }
    assertThat(queries).hasSizeGreaterThan(1000);
    queries.add("SELECT 'completed';");
    Path script = Files.write(directory.resolve("queries.sql"), queries);

    assertThat(runClient(script, "sqlite3", file.toString())).isEqualTo("completed");
    assertThat(runClient(script, "python3", "-c", PYTHON_CLIENT, file.toString()))
        .isEqualTo("completed");
  }

  private String generateExpression(int depth) {
    return depth == 0
        ? OPERANDS.get(random.nextInt(OPERANDS.size()))
        : PLACEHOLDER
            .matcher(TEMPLATES.get(random.nextInt(TEMPLATES.size())))
            .replaceAll(
                match -> Matcher.quoteReplacement(generateExpression(random.nextInt(depth))));
  }

  /**
   * Stores the results of {@code sql}, and adds a query that returns a row where they differ.
   * Returns whether the rules accept it.
   */
  private boolean evaluateIfAccepted(Database database, String sql, List<String> queries) {
    IndexDefinition index =
        IndexDefinition.parse(SqlStatement.parse("CREATE INDEX x ON t((" + sql + "))"));
    List<Token> term = index.terms().get(0);
    boolean hasOlderRows = !sql.matches("\\w+\\([^(>]*i, 'unixepoch'\\)");
    if (!rules.findVersionDependence("x", index).isEmpty()
        || !rules.findFallibleOperations("x", term, List.of(), hasOlderRows).isEmpty()) {
      return false;
    }
    int id = queries.size();
    database.executeScript(Text.format("INSERT INTO result SELECT %d, rowid, %s FROM t", id, sql));
    for (StorageClass type : List.of(StorageClass.INTEGER, StorageClass.BLOB)) {
      if (!rules.canViolateType(term, type, true)) {
        assertThat(
                database.queryList(
                    "SELECT DISTINCT upper(typeof(expected)) FROM result WHERE id = ?",
                    row -> row.getString(0),
                    id))
            .as("%s", sql)
            .isSubsetOf("NULL", type.name());
      }
    }
    queries.add(
        Text.format(
            "SELECT printf('%%s: %%s, expected %%s', '%1$s', quote(%2$s), quote(expected)) FROM result JOIN t ON t.rowid = row_id"
                + " WHERE id = %3$d AND (+expected COLLATE BINARY IS NOT +(%2$s) OR typeof(expected) <> typeof(%2$s)) LIMIT 1;",
            sql.replace("'", "''"), sql, id));
    return true;
  }

  private static String runClient(Path script, String... command) throws IOException {
    Process process =
        new ProcessBuilder(command)
            .redirectInput(script.toFile())
            .redirectErrorStream(true)
            .start();
    return new String(process.getInputStream().readAllBytes(), UTF_8).strip();
  }
}
