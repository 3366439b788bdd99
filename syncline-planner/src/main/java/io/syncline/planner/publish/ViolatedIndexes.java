package io.syncline.planner.publish;

import io.syncline.core.SynclineException;
import io.syncline.core.sql.IndexDefinition;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.planner.plan.MigrationScript;
import io.syncline.storage.schema.ObjectDependencies;
import io.syncline.storage.schema.SchemaObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The UNIQUE indexes of a {@link PlainScriptRun} that are plain because merges have left
 * duplicates. They are declared unique during the INSERT statements and upserts that need them to
 * check new rows, and for good once the file has resolved the duplicates. An UPDATE would reject or
 * replace the existing duplicates, and a REPLACE that rewrites one would delete the others. Those
 * statements run unchecked, and must not add duplicates.
 *
 * <p>No query may use such an index while it is unique, because it would stop at the first
 * duplicate. So the {@link InsertSource} runs before the index is declared unique. If a trigger or
 * an upsert clause reads the index, it stays plain, and a partial copy checks the new rows.
 */
final class ViolatedIndexes {
  private static final String COPY_PREFIX = "_syncline_check_";

  private final Database database;
  private final Consumer<Runnable> schemaEditor;
  private final List<String> indexNames = new ArrayList<>();

  /** Those of {@link #indexNames} and {@link #copyNames} that are declared unique. */
  private final List<String> uniqueNames = new ArrayList<>();

  /** The results of {@link #createCopy}, which exist until a sequence of INSERT statements ends. */
  private final Set<String> copyNames = new HashSet<>();

  /** Present during a sequence of INSERT statements, which cannot change the schema. */
  private @Nullable ObjectDependencies dependencies;

  /** Valid with {@link #dependencies}, also while {@link ConflictClauses} has renamed an index. */
  private final Map<String, String> tableNamesByIndex = new HashMap<>();

  /** Valid like {@link #tableNamesByIndex}. */
  private final Map<String, Long> rootPagesByIndex = new HashMap<>();

  /** The results of {@link #countDuplicates} before the unchecked statements, by index name. */
  private final Map<String, Long> duplicateCounts = new LinkedHashMap<>();

  /** By index name, the values of a group of duplicates, so that no scan has to find one. */
  private final Map<String, List<Value>> knownDuplicates = new HashMap<>();

  private boolean hasAddedIndex;

  /** {@code schemaEditor} runs its argument with a writable sqlite_schema. */
  ViolatedIndexes(Database database, Consumer<Runnable> schemaEditor) {
    this.database = database;
    this.schemaEditor = schemaEditor;
  }

  void addIndex(String name) {
    indexNames.add(name);
    hasAddedIndex = true;
  }

  boolean hasAddedIndex() {
    return hasAddedIndex;
  }

  boolean containsIndex(String name) {
    return indexNames.stream().anyMatch(indexName -> SqlText.isSameName(indexName, name));
  }

  /** Call before {@code entry} runs. Returns what to run instead. */
  MigrationScript.Entry prepareStatement(MigrationScript.Entry entry) {
    SqlStatement statement = entry.parsed();
    if (dependencies == null || !isInsert(statement)) {
      dependencies = null;
      tableNamesByIndex.clear();
      rootPagesByIndex.clear();
      setUniqueNames(List.of());
      dropCopies();
      // The previous statement may have dropped an index whose name this one reuses.
      indexNames.removeIf(name -> SchemaObject.find(database, "index", name).isEmpty());
      knownDuplicates.keySet().retainAll(indexNames);
      List<String> resolvedNames = indexNames.stream().filter(name -> !hasDuplicate(name)).toList();
      indexNames.removeAll(resolvedNames);
      resolvedNames.forEach(duplicateCounts::remove);
      declareIndexes(resolvedNames, true);
      indexNames.forEach(name -> rootPagesByIndex.put(name, readRootPage(name)));
    }
    String sql = isInsert(statement) && !indexNames.isEmpty() ? prepareInsert(entry) : entry.sql();
    if (statement.getKind().isDefinition() || statement.containsSequence("DELETE", "FROM")) {
      checkDuplicateCounts();
    } else if (!isInsert(statement) && canRewriteRows(statement)) {
      indexNames.forEach(name -> duplicateCounts.computeIfAbsent(name, this::countDuplicates));
    }
    return new MigrationScript.Entry(
        sql, entry.line(), statement, entry.isOutline(), entry.isRebuildDrop());
  }

  /** Declares the indexes of the tables that {@code insert} can write, and returns its SQL. */
  private String prepareInsert(MigrationScript.Entry insert) {
    if (dependencies == null) {
      dependencies = new ObjectDependencies(SchemaObject.readApplicationObjects(database));
    }
    Set<String> writtenNames = dependencies.findWrittenNames(insert.parsed());
    List<String> names =
        indexNames.stream().filter(name -> writtenNames.contains(getTableName(name))).toList();
    List<SqlStatement> statements = dependencies.listReachedStatements(insert.parsed());
    if (names.stream()
        .noneMatch(name -> insert.isOutline() || canReadTable(statements, getTableName(name)))) {
      setUniqueNames(names);
      return insert.sql();
    }
    setUniqueNames(List.of());
    InsertSource.dropRows(database);
    String sql =
        InsertSource.parse(insert.sql()).map(rows -> rows.storeRows(database)).orElse(insert.sql());
    // Only the plain index shows a join that SQLite omits for a unique one.
    Set<Long> rootPages = new HashSet<>(findReadRootPages(sql).orElse(Set.of()));
    setUniqueNames(names);
    findReadRootPages(sql).ifPresent(rootPages::addAll);
    List<String> readNames =
        names.stream().filter(name -> rootPages.contains(rootPagesByIndex.get(name))).toList();
    if (!readNames.isEmpty()) {
      setUniqueNames(List.of());
      setUniqueNames(
          names.stream().map(name -> readNames.contains(name) ? createCopy(name) : name).toList());
      if (findReadRootPages(sql).isEmpty()) {
        throw new SynclineException(
            Text.format(
                "a trigger or upsert clause reads rows that violate the UNIQUE index %s, which is also a conflict target; first resolve the duplicates that `syncline violations` lists",
                String.join(" or ", readNames)));
      }
    }
    return sql;
  }

  /** Returns false if {@code statements} name the table only as the target of an INSERT. */
  private static boolean canReadTable(List<SqlStatement> statements, String tableName) {
    return statements.stream()
        .map(SqlStatement::getTokens)
        .anyMatch(
            tokens ->
                IntStream.range(1, tokens.size())
                    .anyMatch(
                        index ->
                            SqlText.isSameName(tokens.get(index).getName(), tableName)
                                && !tokens.get(index - 1).matches("INTO")));
  }

  /** Returns a copy of the index {@code name} with a condition that no query implies. */
  private String createCopy(String name) {
    String copyName = COPY_PREFIX + name;
    if (copyNames.add(copyName)) {
      SchemaObject index = SchemaObject.find(database, "index", name).orElseThrow();
      database.executeScript(
          Text.format(
              "CREATE INDEX main.%s ON %s(%s) WHERE (%s) AND '%s' != ''",
              SqlText.quoteIdentifier(copyName),
              SqlText.quoteIdentifier(index.tableName()),
              String.join(", ", formatTerms(index)),
              formatPredicate(index),
              COPY_PREFIX));
    }
    return copyName;
  }

  private void dropCopies() {
    InsertSource.dropRows(database);
    copyNames.forEach(
        name -> database.executeScript("DROP INDEX main." + SqlText.quoteIdentifier(name)));
    copyNames.clear();
  }

  /** Call after the last statement. */
  void finishScript() {
    dropCopies();
    checkDuplicateCounts();
  }

  /**
   * Returns the b-trees that {@code insertSql} and its triggers read; empty if it does not compile.
   */
  private Optional<Set<Long>> findReadRootPages(String insertSql) {
    Set<Long> rootPages = new HashSet<>();
    try (Statement row = database.prepare("EXPLAIN " + insertSql)) {
      while (row.step()) {
        boolean isMainDatabase = row.getInt(4) == 0;
        if (isMainDatabase && Set.of("OpenRead", "ReopenIdx").contains(row.getString(1))) {
          rootPages.add(row.getLong(3));
        }
      }
      return Optional.of(rootPages);
    } catch (StorageException e) {
      if (!e.isStatementError()) {
        throw e;
      }
      return Optional.empty();
    }
  }

  private long readRootPage(String indexName) {
    return database.queryLong(
        "SELECT rootpage FROM sqlite_schema WHERE type = 'index' AND name = ? COLLATE NOCASE",
        indexName);
  }

  private String getTableName(String indexName) {
    return tableNamesByIndex.computeIfAbsent(indexName, this::readTableName);
  }

  private String readTableName(String indexName) {
    return SqlText.foldCase(
        SchemaObject.find(database, "index", indexName).orElseThrow().tableName());
  }

  private void setUniqueNames(List<String> names) {
    declareIndexes(uniqueNames.stream().filter(name -> !names.contains(name)).toList(), false);
    declareIndexes(names.stream().filter(name -> !uniqueNames.contains(name)).toList(), true);
    uniqueNames.clear();
    uniqueNames.addAll(names);
  }

  private void declareIndexes(List<String> names, boolean areUnique) {
    if (names.isEmpty()) {
      return;
    }
    schemaEditor.accept(
        () ->
            names.forEach(
                name ->
                    database.execute(
                        "UPDATE sqlite_schema SET sql = ? || substr(sql, instr(sql, 'INDEX')) WHERE type = 'index' AND name = ? COLLATE NOCASE",
                        areUnique ? "CREATE UNIQUE " : "CREATE ",
                        name)));
  }

  /** Refuses the file if unchecked statements added duplicates. */
  private void checkDuplicateCounts() {
    duplicateCounts.forEach(
        (name, previousCount) -> {
          if (countDuplicates(name) > previousCount) {
            throw new SynclineException(
                Text.format(
                    "a statement conflicts with the UNIQUE index %s, which SQLite cannot enforce while this site's rows violate it; first resolve the duplicates that `syncline violations` lists",
                    name));
          }
        });
    duplicateCounts.clear();
  }

  /** Returns how many rows must leave the index {@code name} to make it unique. */
  private long countDuplicates(String name) {
    return database.queryLong(
        "SELECT coalesce(sum(_syncline_excess), 0) FROM (" + formatGroupQuery(name, false) + ")");
  }

  List<List<Value>> listDuplicateValues(String name) {
    return database.queryList(formatGroupQuery(name, false), ViolatedIndexes::readTerms);
  }

  private boolean hasDuplicate(String name) {
    List<Value> known = knownDuplicates.get(name);
    if (known != null && database.queryLong(formatGroupQuery(name, true), known.toArray()) > 0) {
      return true;
    }
    Optional<List<Value>> values =
        database.queryFirst(formatGroupQuery(name, false), ViolatedIndexes::readTerms);
    values.ifPresent(terms -> knownDuplicates.put(name, terms));
    return values.isPresent();
  }

  private static List<Value> readTerms(Statement row) {
    return IntStream.range(1, row.getColumnCount()).mapToObj(row::getValue).toList();
  }

  /**
   * Selects the number of excess rows and the terms of each group of duplicates, or if {@code
   * hasParameters} of the group whose terms are bound.
   */
  private String formatGroupQuery(String name, boolean hasParameters) {
    String condition = hasParameters ? " = ?" : " NOTNULL";
    SchemaObject index = SchemaObject.find(database, "index", name).orElseThrow();
    List<String> terms = formatTerms(index);
    return Text.format(
        "SELECT count(*) - 1 AS _syncline_excess, %4$s FROM %s WHERE (%s) AND %s GROUP BY %4$s HAVING count(*) > 1",
        SqlText.quoteIdentifier(index.tableName()),
        formatPredicate(index),
        String.join(condition + " AND ", terms) + condition,
        String.join(", ", terms));
  }

  private List<String> formatTerms(SchemaObject index) {
    IndexDefinition definition = IndexDefinition.parse(index.parseSql());
    return database.queryList(
        "SELECT seqno, coll FROM pragma_index_xinfo(?) WHERE key",
        row ->
            Text.format(
                "(%s) COLLATE %s",
                SqlText.getSource(index.sql(), definition.terms().get(row.getInt(0))),
                SqlText.quoteIdentifier(row.getString(1))),
        index.name());
  }

  private static String formatPredicate(SchemaObject index) {
    IndexDefinition definition = IndexDefinition.parse(index.parseSql());
    return definition.predicate().isEmpty()
        ? "1"
        : SqlText.getSource(index.sql(), definition.predicate());
  }

  private static boolean isInsert(SqlStatement statement) {
    return statement.getKind() == StatementKind.DATA_CHANGE
        && statement.containsSequence("INTO")
        && !statement.containsSequence("REPLACE", "INTO");
  }

  private static boolean canRewriteRows(SqlStatement statement) {
    return statement.containsSequence("REPLACE", "INTO") || statement.containsSequence("SET");
  }
}
