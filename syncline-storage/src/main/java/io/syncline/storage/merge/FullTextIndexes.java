package io.syncline.storage.merge;

import io.syncline.core.schema.Catalog;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.Tokenizer;
import io.syncline.storage.sqlite.Database;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Recognizes the local full-text indexes that hold nothing but what their triggers derive. */
final class FullTextIndexes {
  private static final List<String> SHADOW_SUFFIXES =
      List.of("_content", "_data", "_idx", "_docsize", "_segments", "_segdir", "_stat");

  private FullTextIndexes() {}

  /**
   * Returns the possible shadow tables of each FTS table whose documents are the rows of replicated
   * tables: only their triggers name it, and one inserts under a rowid from the new row.
   */
  static List<String> listDerivedTables(Database database, Catalog catalog) {
    return database
        .queryList(
            "SELECT name FROM main.sqlite_schema WHERE type = 'table' AND rootpage = 0 AND sql LIKE '%USING%fts%'",
            row -> row.getString(0))
        .stream()
        .filter(name -> isDerived(database, catalog, name))
        .flatMap(name -> SHADOW_SUFFIXES.stream().map(suffix -> name + suffix))
        .toList();
  }

  private static boolean isDerived(Database database, Catalog catalog, String indexName) {
    Pattern insert =
        Pattern.compile(
            " INTO "
                + Pattern.quote(indexName)
                + " \\( (rowid|docid) ,[^)]*\\) (VALUES \\(|SELECT) NEW \\. \\S+ ,",
            Pattern.CASE_INSENSITIVE);
    List<Map.Entry<String, String>> triggersByTable =
        database.queryList(
            "SELECT tbl_name, sql FROM main.sqlite_schema WHERE type = 'trigger' AND instr(lower(sql), lower(?))",
            row ->
                Map.entry(
                    row.getString(0),
                    Tokenizer.tokenize(row.getString(1)).stream()
                        .map(Token::getName)
                        .collect(Collectors.joining(" "))),
            indexName);
    return triggersByTable.stream()
            .allMatch(trigger -> catalog.findLiveTable(trigger.getKey()).isPresent())
        && triggersByTable.stream().anyMatch(trigger -> insert.matcher(trigger.getValue()).find());
  }
}
