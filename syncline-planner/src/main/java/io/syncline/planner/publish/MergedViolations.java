package io.syncline.planner.publish;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.SynclineException;
import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.planner.plan.DeclaredSchema;
import io.syncline.planner.plan.MigrationScript;
import io.syncline.planner.plan.TableRewriter;
import io.syncline.storage.capture.Violations;
import io.syncline.storage.inspect.Violation;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Lets a rebuild copy the rows with which merges have already violated a UNIQUE or CHECK
 * constraint, or a NOT NULL that is stored as a CHECK. Plain SQLite never has such rows, so its
 * failure on them says nothing about the file.
 */
final class MergedViolations {
  private final ReplicaSchema source;
  private final Database database;
  private final ViolatedIndexes violatedIndexes;
  private final Consumer<Runnable> schemaEditor;

  /** {@code database} is the copy of {@code source} on which the file runs. */
  MergedViolations(
      ReplicaSchema source,
      Database database,
      ViolatedIndexes violatedIndexes,
      Consumer<Runnable> schemaEditor) {
    this.source = source;
    this.database = database;
    this.violatedIndexes = violatedIndexes;
    this.schemaEditor = schemaEditor;
  }

  /**
   * Runs the {@code execution} of an ADD COLUMN with a CHECK, which verifies all CHECKs of its
   * table. It may leave only the violations that the table had.
   */
  void addCheckedColumn(MigrationScript.Entry entry, Runnable execution) {
    String name = entry.parsed().getObjectName();
    Set<String> mergedValues =
        Set.copyOf(
            SchemaObject.find(database, "table", name)
                .filter(table -> table.parseSql().getKind() == StatementKind.CREATE_TABLE)
                .map(this::describeCheckViolations)
                .orElse(List.of()));
    if (mergedValues.isEmpty() || database.queryLong("PRAGMA ignore_check_constraints") != 0) {
      execution.run();
      return;
    }
    database.executeScript("PRAGMA ignore_check_constraints = ON");
    execution.run();
    database.executeScript("PRAGMA ignore_check_constraints = OFF");
    SchemaObject table = SchemaObject.find(database, "table", name).orElseThrow();
    checkViolations(entry, table, describeCheckViolations(table), mergedValues);
  }

  /**
   * Repeats the {@code execution} of an INSERT into an empty table without these constraints.
   * Throws {@code failure} for any other statement, and if the table gets a violation that the
   * source lacks.
   */
  void retryCopy(MigrationScript.Entry entry, Runnable execution, StorageException failure) {
    SqlStatement statement = entry.parsed();
    List<String> names = List.copyOf(statement.findWrittenTables());
    if (!Diagnostics.describeError(failure)
            .matches("(?s)(UNIQUE|CHECK|NOT NULL) constraint failed.*")
        || names.size() != 1
        || !statement.containsSequence("FROM")) {
      throw failure;
    }
    SchemaObject table =
        SchemaObject.find(database, "table", names.get(0)).orElseThrow(() -> failure);
    if (database.queryLong("SELECT 1 FROM " + quoteIdentifier(table.name())) != 0) {
      throw failure;
    }
    Map<String, Long> nullCounts = countMergedNulls(statement, table);
    if (nullCounts.isEmpty() && Diagnostics.describeError(failure).startsWith("NOT NULL")) {
      throw failure;
    }
    Set<String> mergedValues = describeMergedViolations();
    if (mergedValues.isEmpty()) {
      throw failure;
    }
    List<String> indexNames =
        relaxUniqueIndexes(relaxNotNull(table, List.copyOf(nullCounts.keySet())));
    long ignoresChecks = database.queryLong("PRAGMA ignore_check_constraints");
    boolean hasCheckViolation =
        mergedValues.stream().anyMatch(text -> text.startsWith(Violation.Kind.CHECK.name()));
    database.executeScript(
        "PRAGMA ignore_check_constraints = " + (hasCheckViolation ? 1 : ignoresChecks));
    execution.run();
    database.executeScript("PRAGMA ignore_check_constraints = " + ignoresChecks);
    nullCounts.forEach(
        (name, nullCount) -> {
          if (countNulls(table.name(), name) > nullCount) {
            throw failure;
          }
        });
    List<String> copiedValues =
        ignoresChecks == 0 ? describeCheckViolations(table) : new ArrayList<>();
    for (String name : indexNames) {
      if (!DeclaredSchema.restoreUniqueIndex(database, name)) {
        violatedIndexes.addIndex(name);
        violatedIndexes
            .listDuplicateValues(name)
            .forEach(values -> copiedValues.add(describeValues(Violation.Kind.UNIQUE, values)));
      }
    }
    checkViolations(entry, table, copiedValues, mergedValues);
  }

  /**
   * Returns the NOT NULL columns of {@code table} for which a table that {@code statement} names
   * has a column of that name whose NULLs violate a constraint, with the number of those NULLs.
   */
  private Map<String, Long> countMergedNulls(SqlStatement statement, SchemaObject table) {
    Map<String, Long> nullCounts = new LinkedHashMap<>();
    List<Violations.ConstraintCount> violations =
        new Violations(source.getDatabase(), source.getCatalog()).countViolationsByConstraint();
    for (ColumnDefinition column : TableDefinition.parse(table.sql()).columns()) {
      violations.stream()
          .filter(
              count ->
                  column.constraints().stream()
                      .anyMatch(
                          constraint ->
                              constraint.kind() == Constraint.Kind.NOT_NULL
                                  && constraint.conflictAction().matches("abort|fail|rollback")))
          .filter(
              count ->
                  SqlText.isSameName(
                      count.constraint(), quoteIdentifier(column.name()) + " IS NOT NULL"))
          .filter(
              count ->
                  statement.getTokens().stream()
                      .anyMatch(token -> SqlText.isSameName(token.getName(), count.tableName())))
          .forEach(count -> nullCounts.merge(column.name(), count.rowCount(), Long::sum));
    }
    return nullCounts;
  }

  private long countNulls(String tableName, String columnName) {
    return database.queryLong(
        Text.format(
            "SELECT count(*) FROM %s WHERE %s ISNULL",
            quoteIdentifier(tableName), quoteIdentifier(columnName)));
  }

  /** Returns {@code table} after the NOT NULL of {@code columnNames} has become a CHECK. */
  private SchemaObject relaxNotNull(SchemaObject table, List<String> columnNames) {
    if (columnNames.isEmpty()) {
      return table;
    }
    String sql =
        TableRewriter.replaceNotNullByChecks(
            TableDefinition.parse(table.sql()), table.name(), columnNames);
    schemaEditor.accept(
        () ->
            database.execute(
                "UPDATE sqlite_schema SET sql = ? WHERE type = 'table' AND name = ?",
                sql,
                table.name()));
    return table.withSql(sql);
  }

  private Set<String> describeMergedViolations() {
    Set<String> mergedValues = new HashSet<>();
    for (Violation violation :
        new Violations(source.getDatabase(), source.getCatalog())
            .listViolations(Integer.MAX_VALUE)) {
      mergedValues.add(describeValues(violation.kind(), violation.values()));
    }
    return mergedValues;
  }

  private static void checkViolations(
      MigrationScript.Entry entry,
      SchemaObject table,
      List<String> copiedValues,
      Set<String> mergedValues) {
    if (!mergedValues.containsAll(copiedValues)) {
      copiedValues.removeAll(mergedValues);
      throw new SynclineException(
          Text.format(
              "the statement at line %d fails on this site's rows in table %s: %s",
              entry.line(), table.name(), copiedValues.get(0)));
    }
  }

  /** A rebuild can reorder the columns of a constraint, and change their types or letter case. */
  private static String describeValues(Violation.Kind kind, List<Value> values) {
    return kind.name()
        + " constraint failed for "
        + values.stream()
            .map(value -> foldCase(value.toString().replace("'", "")))
            .sorted()
            .toList();
  }

  /**
   * Makes plain indexes of the UNIQUE constraints of the empty {@code table}, and returns their
   * names.
   */
  private List<String> relaxUniqueIndexes(SchemaObject table) {
    TableDefinition definition = TableDefinition.parse(table.sql());
    List<String> names = new ArrayList<>();
    // Without a primary key, a UNIQUE constraint identifies the rows.
    if (definition.getConstraints(Constraint.Kind.PRIMARY_KEY).isEmpty()
        || definition.getConstraints(Constraint.Kind.UNIQUE).stream()
            .anyMatch(unique -> unique.conflictAction().matches("ignore|replace"))) {
      return names;
    }
    List<Object[]> updates = new ArrayList<>();
    for (String name : TableInfo.readIndexNames(database, table.name(), "u")) {
      String plainName = SchemaObject.findUnusedName(database, "relaxed_" + name);
      String terms =
          TableInfo.readIndexColumns(database, name).stream()
              .map(TableInfo.IndexColumn::formatTerm)
              .collect(Collectors.joining(", "));
      names.add(plainName);
      updates.add(
          new Object[] {
            plainName,
            Text.format(
                "CREATE INDEX %s ON %s(%s)",
                quoteIdentifier(plainName), quoteIdentifier(table.name()), terms),
            name
          });
    }
    for (String name : TableInfo.readIndexNames(database, table.name(), "c")) {
      String sql = SchemaObject.find(database, "index", name).orElseThrow().sql();
      if (sql.startsWith("CREATE UNIQUE ")) {
        names.add(name);
        updates.add(new Object[] {name, sql.replaceFirst("UNIQUE ", ""), name});
      }
    }
    // SQLite numbers the automatic indexes in the order of the constraints.
    TableInfo.readIndexNames(database, table.name(), "pk")
        .forEach(
            name ->
                updates.add(new Object[] {"sqlite_autoindex_" + table.name() + "_1", "", name}));
    schemaEditor.accept(
        () -> {
          database.execute(
              "UPDATE sqlite_schema SET sql = ? WHERE type = 'table' AND name = ?",
              TableRewriter.removeUniqueConstraints(definition),
              table.name());
          updates.forEach(
              update ->
                  database.execute(
                      "UPDATE sqlite_schema SET name = ?, sql = nullif(?, '') WHERE type = 'index' AND name = ?",
                      update));
        });
    return names;
  }

  private List<String> describeCheckViolations(SchemaObject table) {
    TableDefinition definition = TableDefinition.parse(table.sql());
    List<String> descriptions = new ArrayList<>();
    for (Constraint check : definition.getConstraints(Constraint.Kind.CHECK)) {
      Collection<String> inputNames = definition.findInputColumns(check.operand());
      String columns =
          definition.columns().stream()
              .filter(column -> inputNames.contains(foldCase(column.name())))
              .map(column -> ", " + quoteIdentifier(column.name()))
              .collect(Collectors.joining());
      database.forEachRow(
          Text.format(
              "SELECT 0%s FROM %s WHERE NOT (%s)",
              columns,
              quoteIdentifier(table.name()),
              SqlText.getSource(table.sql(), check.operand())),
          row ->
              descriptions.add(
                  describeValues(
                      Violation.Kind.CHECK,
                      IntStream.range(1, row.getColumnCount()).mapToObj(row::getValue).toList())));
    }
    return descriptions;
  }
}
