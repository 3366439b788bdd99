package io.syncline.cli.shell;

import io.syncline.core.util.Text;
import java.util.List;
import java.util.stream.Stream;
import org.jline.reader.Candidate;
import org.jline.reader.Completer;
import org.jline.reader.LineReader;
import org.jline.reader.ParsedLine;

/** Completes shell commands, keywords, and the current names of tables, views and columns. */
final class SqlCompleter implements Completer {
  private static final String WORDS =
      """
      .exit .help .mode .quit .schema .tables AND AS ASC BEGIN BETWEEN BY CASE COMMIT CONFLICT
      CREATE DELETE DESC DISTINCT DROP ELSE END EXISTS EXPLAIN FROM GROUP HAVING IN INDEX INSERT
      INTO IS JOIN LEFT LIKE LIMIT NOT NULL OFFSET ON OR ORDER PRAGMA RETURNING ROLLBACK SAVEPOINT
      SELECT SET TABLE THEN UNION UPDATE VALUES VIEW WHEN WHERE WITH""";
  private static final String NAME_QUERY =
      Text.format(
          """
      WITH object AS (SELECT name, type FROM sqlite_schema WHERE type IN ('table', 'view') AND %s)
      SELECT name FROM object
      UNION SELECT info.name FROM object, pragma_table_xinfo(object.name) AS info
      WHERE object.type = 'table'""",
          SqlShell.VISIBLE_OBJECT_CONDITION);

  private final SqlExecutor executor;

  SqlCompleter(SqlExecutor executor) {
    this.executor = executor;
  }

  @Override
  public void complete(LineReader reader, ParsedLine line, List<Candidate> candidates) {
    Stream.concat(Stream.of(WORDS.split("\\s+")), executor.queryStrings(NAME_QUERY).stream())
        .map(Candidate::new)
        .forEach(candidates::add);
  }
}
