package io.syncline.planner.publish;

import io.syncline.core.sql.SqlScript;
import io.syncline.core.sql.Token;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The SELECT or VALUES of an INSERT, which can run before the INSERT and under another schema.
 * SQLite also stores all rows of a source that reads the written table before it inserts any.
 *
 * @param withClause the text before the keyword INSERT
 * @param target the text from that keyword to the source
 * @param trailingClauses the upsert and RETURNING clauses
 */
record InsertSource(String withClause, String target, String source, String trailingClauses) {
  /** Returns empty for DEFAULT VALUES. It keeps no tokens, so {@code sql} can have any length. */
  static Optional<InsertSource> parse(String sql) {
    OffsetScanner offsets = new OffsetScanner();
    SqlScript.scanStatements(sql, offsets::scanToken, offsets::endStatement);
    return offsets.sourceStart < 0
        ? Optional.empty()
        : Optional.of(
            new InsertSource(
                sql.substring(0, offsets.insertStart),
                sql.substring(offsets.insertStart, offsets.sourceStart),
                sql.substring(offsets.sourceStart, offsets.sourceEnd),
                sql.substring(offsets.sourceEnd)));
  }

  /** Runs the source, and returns the INSERT that reads its rows from a temporary table. */
  String storeRows(Database database) {
    int columnCount;
    try (Statement query = database.prepare(withClause + "SELECT * FROM (" + source + "\n)")) {
      columnCount = query.getColumnCount();
    }
    // An INSERT into a view converts no value, and leaves last_insert_rowid() as it is.
    database.executeScript(
        Text.format(
            """
            CREATE TEMP TABLE _syncline_source(%1$s);
            CREATE TEMP VIEW _syncline_source_input AS SELECT * FROM _syncline_source;
            CREATE TEMP TRIGGER _syncline_store_source INSTEAD OF INSERT ON _syncline_source_input BEGIN
              INSERT INTO _syncline_source VALUES (%2$s);
            END""",
            formatColumns("", columnCount), formatColumns("NEW.", columnCount)));
    database.executeScript(withClause + "INSERT INTO _syncline_source_input " + source);
    database.executeScript("DROP VIEW temp._syncline_source_input");
    return withClause + target + "SELECT * FROM _syncline_source ORDER BY rowid " + trailingClauses;
  }

  static void dropRows(Database database) {
    database.executeScript("DROP TABLE IF EXISTS temp._syncline_source");
  }

  private static String formatColumns(String qualifier, int columnCount) {
    return IntStream.range(0, columnCount)
        .mapToObj(index -> qualifier + "c" + index)
        .collect(Collectors.joining(", "));
  }

  private static final class OffsetScanner {
    private int depth;
    private int insertStart = -1;
    private int sourceStart = -1;
    private int sourceEnd = -1;
    private int conflictStart = -1;
    private @Nullable Token previous;

    void scanToken(Token token) {
      if (depth == 0 && sourceEnd < 0) {
        scanOuterToken(token);
      }
      depth += token.matches("(") ? 1 : token.matches(")") ? -1 : 0;
      previous = token;
    }

    private void scanOuterToken(Token token) {
      if (insertStart < 0 || previous == null) {
        insertStart = token.matches("INSERT") ? token.start() : -1;
      } else if (sourceStart < 0) {
        if (token.matchesAny("SELECT", "VALUES", "WITH")
            && !previous.matchesAny("INTO", ".", "AS", "DEFAULT")) {
          sourceStart = token.start();
        }
      } else if (token.matches("RETURNING")) {
        sourceEnd = token.start();
      } else if (conflictStart >= 0 && token.matchesAny("(", "DO")) {
        sourceEnd = conflictStart;
      } else {
        conflictStart = previous.matches("ON") && token.matches("CONFLICT") ? previous.start() : -1;
      }
    }

    void endStatement(SqlScript.Span span) {
      sourceEnd = sourceEnd < 0 ? span.end() : sourceEnd;
    }
  }
}
