package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.sql.IndexDefinition;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Maintains the indexes whose entries a client's SQLite can compute differently. An earlier release
 * or the application has created them.
 */
public final class VersionDependentIndexes {
  private VersionDependentIndexes() {}

  /** Returns whether a client can disagree with the bundled SQLite on which rows an index has. */
  public static boolean hasPartialIndex(Database database) {
    return database
        .queryList(
            "SELECT tbl_name, name FROM main.sqlite_schema WHERE type = 'index' AND sql LIKE '%WHERE%' AND name NOT GLOB '_syncline_*'",
            row -> Map.entry(row.getString(0), row.getString(1)))
        .stream()
        .anyMatch(
            index ->
                ComputedValueRules.listVersionDependentIndexes(database, index.getKey())
                    .contains(index.getValue()));
  }

  /**
   * Calls {@code work} in the open transaction. If {@code hasPartialIndex}, a write succeeds
   * although the index entry that it would delete is missing: SQLite ignores that under
   * writable_schema.
   */
  public static <T> T callIgnoringMissingEntries(
      Database database, boolean hasPartialIndex, Supplier<T> work) {
    if (!hasPartialIndex) {
      return work.get();
    }
    database.executeScript("PRAGMA writable_schema = ON");
    try {
      return work.get();
    } finally {
      database.executeScript("PRAGMA writable_schema = OFF");
    }
  }

  /** Runs {@code work} as {@link #callIgnoringMissingEntries} does, and reads the schema for it. */
  public static void runIgnoringMissingEntries(Database database, Runnable work) {
    callIgnoringMissingEntries(
        database,
        hasPartialIndex(database),
        () -> {
          work.run();
          return true;
        });
  }

  /** Returns the indexes of {@code tableName} that a rebuild could make invalid for a client. */
  public static List<String> listExemptIndexes(Database database, String tableName) {
    Stream<String> valueDependentNames =
        SchemaObject.readAll(database).stream()
            .filter(
                object ->
                    object.isIndex() && object.belongsTo(tableName) && !object.sql().isEmpty())
            .filter(
                index ->
                    !MaskedIndexes.isMasked(index)
                        && MaskedIndexes.hasDependentRow(database, index))
            .map(SchemaObject::name);
    return Stream.concat(
            ComputedValueRules.listVersionDependentIndexes(database, tableName).stream(),
            valueDependentNames)
        .filter(indexName -> !hasStaleEntry(database, tableName, indexName))
        .toList();
  }

  /** Returns a partial index with an entry that matches no row; integrity_check misses those. */
  public static Optional<String> findIndexWithStaleEntry(Database database, String tableName) {
    if (database.queryLong(
            "SELECT count(*) FROM pragma_index_list(?, 'main') WHERE partial AND name NOT GLOB '_syncline_*'",
            tableName)
        == 0) {
      return Optional.empty();
    }
    return ComputedValueRules.listVersionDependentIndexes(database, tableName).stream()
        .filter(indexName -> hasStaleEntry(database, tableName, indexName))
        .findFirst();
  }

  /**
   * Returns whether a partial index has an entry that matches no row, which is invalid for every
   * version. A write leaves one if only the previous writer's SQLite included the row.
   */
  private static boolean hasStaleEntry(Database database, String tableName, String indexName) {
    SchemaObject index = SchemaObject.find(database, "index", indexName).orElseThrow();
    List<Token> predicate = IndexDefinition.parse(index.parseSql()).predicate();
    if (predicate.isEmpty()) {
      return false;
    }
    List<String> columns =
        database.queryList(
            "SELECT coalesce(name, '_rowid_') FROM pragma_index_xinfo(?, 'main') WHERE cid = -1 OR name IN (SELECT name FROM pragma_table_info(?, 'main'))",
            row -> quoteIdentifier(row.getString(0)),
            indexName,
            tableName);
    return database.queryLong(
            Text.format(
                "SELECT EXISTS (SELECT %1$s FROM main.%2$s INDEXED BY %3$s WHERE %4$s EXCEPT SELECT %1$s FROM main.%2$s NOT INDEXED)",
                String.join(", ", columns),
                quoteIdentifier(tableName),
                quoteIdentifier(indexName),
                SqlText.getSource(index.sql(), predicate)))
        != 0;
  }
}
