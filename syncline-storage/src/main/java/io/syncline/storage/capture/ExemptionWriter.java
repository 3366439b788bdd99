package io.syncline.storage.capture;

import io.syncline.core.schema.EnforcingIndexSql;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Changes the exempt keys of an {@link EnforcingIndex} in time proportional to their number.
 *
 * <p>SQL cannot write an index entry, so the B-tree is briefly declared as a WITHOUT ROWID table,
 * which SQLite calls an imposter table.
 */
final class ExemptionWriter {
  /** A copy of the exempt tokens for triggers. The predicates are authoritative. */
  static final String EXEMPT_TABLE = Capture.NAME_PREFIX + "exempt";

  private static final String INSERT_TOKEN_SQL =
      "INSERT OR IGNORE INTO main." + EXEMPT_TABLE + " VALUES (?, ?)";
  private static final String IMPOSTER_TABLE = "_syncline_imposter";

  private record Field(String columnName, boolean isDescending, String collation, boolean isTerm) {}

  private ExemptionWriter() {}

  /** Creates and fills {@link #EXEMPT_TABLE}. */
  static void createExemptTable(Database database) {
    database.executeScript(
        "CREATE TABLE "
            + EXEMPT_TABLE
            + "(index_name, token, PRIMARY KEY(index_name, token)) WITHOUT ROWID");
    EnforcingIndex.readDefinitions(database)
        .forEach(
            (name, sql) ->
                KeyTokens.parseExemptTokens(sql)
                    .forEach(token -> database.execute(INSERT_TOKEN_SQL, name, token)));
  }

  static void updateExemptTable(
      Database database, String indexName, Set<String> oldTokens, Set<String> newTokens) {
    String deleteSql = "DELETE FROM main." + EXEMPT_TABLE + " WHERE index_name = ? AND token = ?";
    subtractSets(oldTokens, newTokens)
        .forEach(token -> database.execute(deleteSql, indexName, token));
    subtractSets(newTokens, oldTokens)
        .forEach(token -> database.execute(INSERT_TOKEN_SQL, indexName, token));
  }

  /**
   * Reads the entries that change, and returns the edit that stores them and the new definition. It
   * must run in {@link SchemaTable#editRows}, before any row changes.
   */
  static Runnable prepareEdit(
      Database database, EnforcingIndex index, Set<String> oldTokens, Set<String> newTokens) {
    String sql = index.formatDefinition(newTokens);
    if (oldTokens.equals(newTokens)) {
      return () -> EnforcingIndex.storeDefinition(database, index.getName(), sql);
    }
    if (oldTokens.contains(KeyTokens.WILDCARD_TOKEN)
        || newTokens.contains(KeyTokens.WILDCARD_TOKEN)) {
      return () -> {
        EnforcingIndex.storeDefinition(database, index.getName(), sql);
        SchemaTable.reloadSchema(database);
        database.executeScript(
            "REINDEX main."
                + SqlText.quoteIdentifier(index.getName())
                + "; PRAGMA writable_schema = ON");
      };
    }
    List<Field> fields =
        database.queryList(
            "SELECT name, \"desc\", coll, key FROM pragma_index_xinfo(?, 'main') ORDER BY seqno",
            row ->
                new Field(row.getString(0), row.getBoolean(1), row.getString(2), row.getBoolean(3)),
            index.getName());
    List<String> locatorNames =
        fields.stream().filter(field -> !field.isTerm).map(Field::columnName).toList();
    List<Object[]> removedEntries =
        index.readEntries(database, subtractSets(newTokens, oldTokens), locatorNames);
    List<Object[]> addedEntries =
        index.readEntries(database, subtractSets(oldTokens, newTokens), locatorNames);
    String parameters = formatFields(fields, position -> "?");
    String deleteSql =
        Text.format(
            "DELETE FROM main.%s WHERE (%s) = (%s)",
            IMPOSTER_TABLE, formatFields(fields, position -> "c" + position), parameters);
    String insertSql = Text.format("INSERT INTO main.%s VALUES (%s)", IMPOSTER_TABLE, parameters);
    return () -> {
      declareImposter(database, index.getName(), fields);
      removedEntries.forEach(entry -> database.execute(deleteSql, entry));
      addedEntries.forEach(entry -> database.execute(insertSql, entry));
      database.execute("DELETE FROM main.sqlite_schema WHERE name = ?", IMPOSTER_TABLE);
      EnforcingIndex.storeDefinition(database, index.getName(), sql);
    };
  }

  private static void declareImposter(Database database, String indexName, List<Field> fields) {
    String sql =
        Text.format(
            "CREATE TABLE %s(%s, PRIMARY KEY(%s)) WITHOUT ROWID",
            IMPOSTER_TABLE,
            formatFields(fields, index -> "c" + index + " COLLATE " + fields.get(index).collation),
            formatFields(
                fields, index -> "c" + index + (fields.get(index).isDescending ? " DESC" : "")));
    database.execute(
        "INSERT INTO main.sqlite_schema SELECT 'table', ?1, ?1, rootpage, ?2"
            + " FROM main.sqlite_schema WHERE type = 'index' AND name = ?3",
        IMPOSTER_TABLE,
        sql,
        indexName);
    database.loadShortDefinitions(Math.max(sql.length(), Database.STUB_SQL_LENGTH_LIMIT));
  }

  /**
   * Returns the edit, for {@link SchemaTable#editRows}, that enables the triggers with which
   * REPLACE deletes exempt rows. SQLite compiles their DELETE and its cascades into every INSERT,
   * which fails if a foreign key lacks its parent table. So they are enabled only if {@code
   * hasExemptions} and no parent is missing.
   */
  static Runnable prepareTriggerEdit(Database database, boolean hasExemptions) {
    boolean isEnabled = hasExemptions && !hasMissingParentTable(database);
    return () ->
        database
            .queryList(
                "SELECT rowid, sql FROM main.sqlite_schema WHERE type = 'trigger' AND name GLOB ?",
                row -> Map.entry(row.getLong(0), row.getString(1)),
                Capture.NAME_PREFIX + "*_" + EnforcingIndexSql.REPLACE_TRIGGER_SUFFIX)
            .forEach(
                trigger ->
                    database.execute(
                        "UPDATE main.sqlite_schema SET sql = ?1 WHERE rowid = ?2 AND sql <> ?1",
                        EnforcingIndexSql.setReplaceTriggerEnabled(trigger.getValue(), isEnabled),
                        trigger.getKey()));
  }

  private static boolean hasMissingParentTable(Database database) {
    return database.queryLong(
            """
            SELECT 1 FROM main.sqlite_schema AS child, pragma_foreign_key_list(child.name, 'main')
            WHERE child.type = 'table' AND child.rootpage > 0 AND "table" COLLATE NOCASE NOT IN (
              SELECT name FROM main.sqlite_schema WHERE type = 'table')""")
        != 0;
  }

  private static String formatFields(List<Field> fields, IntFunction<String> formatter) {
    return IntStream.range(0, fields.size()).mapToObj(formatter).collect(Collectors.joining(","));
  }

  private static Set<String> subtractSets(Set<String> tokens, Set<String> excludedTokens) {
    return tokens.stream()
        .filter(token -> !excludedTokens.contains(token))
        .collect(Collectors.toCollection(TreeSet::new));
  }
}
