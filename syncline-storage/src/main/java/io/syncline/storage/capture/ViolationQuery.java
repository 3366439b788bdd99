package io.syncline.storage.capture;

import io.syncline.core.schema.Catalog;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/**
 * Stores the text of one query for the {@link Violations} of the replicated tables, which any
 * SQLite client reads from the view {@code syncline_violation_query}. A view over those tables
 * would instead make SQLite refuse every ALTER TABLE while one of them is missing.
 */
public final class ViolationQuery {
  /** Below SQLite's default limit of 500 terms in a compound SELECT. */
  private static final int MAX_TERM_COUNT = 400;

  private ViolationQuery() {}

  /** Call it in each transaction that changes the tables of {@code catalog}. It scans none. */
  public static void storeQuery(Database database, Catalog catalog) {
    List<String> terms =
        new Violations(database, catalog)
            .createReplicatedQueries().stream().map(ViolationQuery::formatTerm).toList();
    StringBuilder sql =
        new StringBuilder(
            "SELECT NULL AS kind, NULL AS table_name, NULL AS row_key, NULL AS definition WHERE 0");
    for (int start = 0; start < terms.size(); start += MAX_TERM_COUNT) {
      List<String> group = terms.subList(start, Math.min(terms.size(), start + MAX_TERM_COUNT));
      sql.append(" UNION ALL SELECT * FROM (")
          .append(String.join(" UNION ALL ", group))
          .append(')');
    }
    new Metadata(database).setValue("violation_query", sql.toString());
    database.executeScript(
        "CREATE VIEW IF NOT EXISTS syncline_violation_query AS SELECT value AS sql FROM _syncline_meta WHERE name = 'violation_query'");
  }

  /** Returns an expression for a key as the views show it: its one value, or a JSON array. */
  public static String formatRowKey(List<String> expressions) {
    return expressions.size() == 1
        ? expressions.get(0)
        : expressions.stream()
            .map(value -> Text.format("iif(typeof(%1$s) = 'blob', hex(%1$s), %1$s)", value))
            .collect(Collectors.joining(", ", "json_array(", ")"));
  }

  private static String formatTerm(Violations.Query query) {
    return Text.format(
        "SELECT '%s', %s, %s, %s %s",
        query.kind().name().toLowerCase(Locale.ROOT),
        SqlText.quoteString(query.tableName()),
        formatRowKey(query.key()),
        SqlText.quoteString(query.constraint()),
        query.guardedClauses());
  }
}
