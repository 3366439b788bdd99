package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.migration.MigrationStep;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.EnforcingIndexSql;
import io.syncline.core.schema.Table;
import io.syncline.core.schema.UniqueComments;
import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.SqlScript;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.sql.Token;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.storage.schema.SchemaObject;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Creates the {@link EnforcingIndex}es, and carries them through migrations and repairs. {@link
 * DuplicateTracker} maintains them during merges.
 *
 * <p>At every commit, each is unique and has exactly the rows that its predicate selects. Within a
 * transaction it can be <i>suspended</i>: declared without UNIQUE, so that SQLite maintains its
 * entries and rejects no row. Installing capture activates it again.
 */
public final class UniqueEnforcement {
  /** Marks a suspended index that has no duplicates while its input columns stay the same. */
  private static final String VERIFIED_COMMENT = "/* _syncline_verified */";

  private final Database database;
  private final Map<String, List<String>> inputsByIndexName = new HashMap<>();

  UniqueEnforcement(Database database) {
    this.database = database;
  }

  /** Suspends the indexes for any writes. Their activation scans each for duplicates. */
  public static void suspendIndexes(Database database) {
    rewriteDefinitions(
        database, sql -> EnforcingIndex.removeUniqueness(sql).replace(VERIFIED_COMMENT, ""));
  }

  /**
   * Suspends the indexes of {@code catalog} for a migration's steps, which change a value only by
   * giving its column another id or type. {@link #activateIndexes} scans only the affected ones.
   */
  public static UniqueEnforcement suspendForSteps(Database database, Catalog catalog) {
    UniqueEnforcement enforcement = new UniqueEnforcement(database);
    for (EnforcingIndex index : loadIndexes(database, catalog.getLiveTables())) {
      enforcement.inputsByIndexName.put(index.getName(), describeInputs(index.getConstraint()));
    }
    rewriteDefinitions(
        database,
        sql ->
            sql.startsWith("CREATE UNIQUE")
                ? EnforcingIndex.removeUniqueness(sql)
                    .replace(EnforcingIndexSql.MARKER, EnforcingIndexSql.MARKER + VERIFIED_COMMENT)
                : sql);
    return enforcement;
  }

  /**
   * Returns {@code steps}, preceded by those that drop the enforcing indexes which could obstruct
   * them: that of each dropped index, and those that can name a key column which is replaced.
   */
  public static List<MigrationStep> prependDrops(
      Catalog previous, Catalog next, List<MigrationStep> steps) {
    List<String> indexNames = new ArrayList<>();
    for (MigrationStep step : steps) {
      if (step instanceof MigrationStep.RedefineTable redefinition) {
        Table table = previous.getTable(redefinition.tableId());
        if (!table.getKeyColumns().equals(next.getTable(table.getId()).getKeyColumns())) {
          table
              .getUniqueConstraints()
              .forEach(
                  unique -> indexNames.add(EnforcingIndexSql.NAME_PREFIX + unique.indexName()));
          indexNames.add(EnforcingIndexSql.KEY_NAME_PREFIX + table.getId());
        }
      } else if (step.sql().regionMatches(true, 0, "DROP", 0, "DROP".length())) {
        SqlScript.splitStatements(step.sql()).stream()
            .filter(statement -> statement.getKind() == StatementKind.DROP_INDEX)
            .forEach(
                statement ->
                    indexNames.add(EnforcingIndexSql.NAME_PREFIX + statement.getObjectName()));
      }
    }
    return Stream.concat(
            indexNames.stream().map(name -> new MigrationStep.ExecuteSql(formatDrop(name))),
            steps.stream())
        .toList();
  }

  /**
   * Creates, suspended, the missing indexes of the successors of {@code tables} in {@code next}.
   */
  public static void createIndexes(Database database, Catalog next, List<Table> tables) {
    List<Table> successors =
        tables.stream()
            .map(table -> next.getTable(table.getId()))
            .filter(table -> !table.isDropped())
            .toList();
    createMissingIndexes(database, loadIndexes(database, successors));
  }

  private static void createMissingIndexes(Database database, List<EnforcingIndex> indexes) {
    Map<String, String> definitions = EnforcingIndex.readDefinitions(database);
    for (EnforcingIndex index : indexes) {
      String storedSql = definitions.getOrDefault(index.getName(), "");
      String expectedSql = index.formatDefinition(KeyTokens.parseExemptTokens(storedSql));
      if (!SchemaObject.isSameDefinition(
          EnforcingIndex.removeUniqueness(storedSql),
          EnforcingIndex.removeUniqueness(expectedSql))) {
        database.executeScript(formatDrop(index.getName()));
        database.executeScript(EnforcingIndex.removeUniqueness(index.formatDefinition(List.of())));
      }
    }
    for (EnforcingIndex successor : listKeySuccessors(database, indexes)) {
      CapturedTable table = successor.getConstraint().table();
      String name = KeyCheckOrder.getKeyIndexName(table);
      String expectedSql = EnforcingIndex.removeUniqueness(KeyCheckOrder.formatKeyIndex(table));
      if (!SchemaObject.isSameDefinition(
          EnforcingIndex.removeUniqueness(definitions.getOrDefault(name, "")), expectedSql)) {
        database.executeScript(formatDrop(name));
        database.executeScript(expectedSql);
      }
    }
  }

  /** Returns, for each table with a second index on its key, the index that is checked next. */
  private static List<EnforcingIndex> listKeySuccessors(
      Database database, List<EnforcingIndex> indexes) {
    Map<Integer, EnforcingIndex> successorsByTableId = new LinkedHashMap<>();
    for (EnforcingIndex index : indexes) {
      if (KeyCheckOrder.findPosition(database, index.getConstraint())
          == KeyCheckOrder.Position.AFTER_KEY_INDEX) {
        successorsByTableId.putIfAbsent(index.getConstraint().table().getId(), index);
      }
    }
    return List.copyOf(successorsByTableId.values());
  }

  /** Makes exactly the indexes of {@code catalog} exist, exempts their duplicates, and enforces. */
  public void activateIndexes(Catalog catalog) {
    List<EnforcingIndex> indexes = loadIndexes(database, catalog.getLiveTables());
    createMissingIndexes(database, indexes);
    Map<String, String> definitions = EnforcingIndex.readDefinitions(database);
    // SQLite checks the index with the last row in sqlite_schema first.
    Deque<Runnable> edits = new ArrayDeque<>();
    List<EnforcingIndex> keySuccessors = listKeySuccessors(database, indexes);
    for (EnforcingIndex index : indexes) {
      if (keySuccessors.contains(index)) {
        CapturedTable table = index.getConstraint().table();
        String keyIndexName = KeyCheckOrder.getKeyIndexName(table);
        definitions.remove(keyIndexName);
        edits.addFirst(() -> moveToEnd(keyIndexName));
        edits.addFirst(
            () ->
                EnforcingIndex.storeDefinition(
                    database, keyIndexName, KeyCheckOrder.formatKeyIndex(table)));
      }
      String sql = Objects.requireNonNull(definitions.remove(index.getName()));
      Set<String> tokens = new HashSet<>(KeyTokens.parseExemptTokens(sql));
      edits.addFirst(() -> moveToEnd(index.getName()));
      edits.addFirst(
          ExemptionWriter.prepareEdit(
              database,
              index,
              tokens,
              isVerified(index, sql) && !index.getConstraint().isMasked()
                  ? tokens
                  : index.limitTokens(index.scanExemptTokens(database))));
    }
    definitions.keySet().forEach(name -> database.executeScript(formatDrop(name)));
    catalog.getLiveTables().forEach(table -> prepareCommentEdit(table).ifPresent(edits::add));
    if (!edits.isEmpty()) {
      SchemaTable.editRows(database, () -> edits.forEach(Runnable::run));
    }
  }

  /**
   * Empties the enforcing index of each constraint whose plain index has been masked, and refills
   * it once the mask is gone.
   */
  public static void applyMasks(Database database, Catalog catalog) {
    Map<String, String> definitions = EnforcingIndex.readDefinitions(database);

    List<Runnable> edits = new ArrayList<>();
    for (EnforcingIndex index : loadIndexes(database, catalog.getLiveTables())) {
      String sql = definitions.get(index.getName());
      Set<String> tokens =
          new HashSet<>(KeyTokens.parseExemptTokens(Objects.requireNonNullElse(sql, "")));
      if (sql != null
          && index.getConstraint().isMasked() != tokens.contains(KeyTokens.WILDCARD_TOKEN)) {
        Set<String> newTokens = index.limitTokens(index.scanExemptTokens(database));
        ExemptionWriter.updateExemptTable(database, index.getName(), tokens, newTokens);
        edits.add(ExemptionWriter.prepareEdit(database, index, tokens, newTokens));
      }
    }
    if (!edits.isEmpty()) {
      edits.add(ExemptionWriter.prepareTriggerEdit(database, /* hasExemptions= */ true));
      SchemaTable.editRows(database, () -> edits.forEach(Runnable::run));
    }
  }

  /** Returns the edit, for {@link SchemaTable#editRows}, that must follow storing the triggers. */
  public static Runnable prepareTriggerEdit(Database database) {
    return ExemptionWriter.prepareTriggerEdit(
        database,
        EnforcingIndex.readDefinitions(database).values().stream()
            .anyMatch(EnforcingIndexSql::hasExemptions));
  }

  /** Gives the table a comment for each constraint whose index was published without one. */
  private Optional<Runnable> prepareCommentEdit(Table table) {
    long count =
        table.getUniqueConstraints().stream()
            .map(unique -> CapturedTable.readSql(database, "index", unique.indexName()))
            .filter(sql -> !sql.contains(UniqueComments.COMMENT))
            .count();
    String storedSql = CapturedTable.readSql(database, "table", table.getName());
    String sql = UniqueComments.insertComments(storedSql, (int) count);
    return sql.equals(storedSql)
        ? Optional.empty()
        : Optional.of(
            () ->
                database.execute(
                    "UPDATE sqlite_schema SET sql = ? WHERE type = 'table' AND sql = ?",
                    sql,
                    storedSql));
  }

  private boolean isVerified(EnforcingIndex index, String sql) {
    return sql.startsWith("CREATE UNIQUE")
        || (sql.contains(VERIFIED_COMMENT)
            && describeInputs(index.getConstraint())
                .equals(inputsByIndexName.get(index.getName())));
  }

  private void moveToEnd(String indexName) {
    database.execute(
        "UPDATE sqlite_schema SET rowid = (SELECT max(rowid) + 1 FROM sqlite_schema)"
            + " WHERE type = 'index' AND name = ?",
        indexName);
  }

  /** Returns what decides the values and the collations of the columns that {@code index} reads. */
  private static List<String> describeInputs(UniqueIndex index) {
    List<String> description = new ArrayList<>();
    for (ColumnDefinition input : index.findInputColumns()) {
      index.table().table().getLiveColumns().stream()
          .filter(column -> SqlText.isSameName(column.name(), input.name()))
          .forEach(
              column ->
                  description.add(
                      column.id() + " " + column.affinity() + " " + column.keyFormat()));
      List<Token> tokens =
          input.hasConstraint(Constraint.Kind.GENERATED)
              ? input.tokens()
              : input
                  .findConstraint(Constraint.Kind.COLLATE)
                  .map(Constraint::operand)
                  .orElse(List.of());
      tokens.forEach(token -> description.add(token.text()));
    }
    return description;
  }

  private static List<EnforcingIndex> loadIndexes(Database database, List<Table> tables) {
    return tables.stream()
        .flatMap(table -> EnforcingIndex.loadAll(database, table).stream())
        .toList();
  }

  private static void rewriteDefinitions(Database database, UnaryOperator<String> rewriter) {
    Map<String, String> definitions = EnforcingIndex.readDefinitions(database);
    if (!definitions.isEmpty()) {
      SchemaTable.editRows(
          database,
          () ->
              definitions.forEach(
                  (name, sql) ->
                      EnforcingIndex.storeDefinition(database, name, rewriter.apply(sql))));
    }
  }

  private static String formatDrop(String indexName) {
    return "DROP INDEX IF EXISTS " + quoteIdentifier(indexName);
  }
}
