package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.ExpressionRewrites;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.ExpressionNode;
import io.syncline.core.sql.Expressions;
import io.syncline.core.sql.IndexDefinition;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.capture.KeyLayout;
import io.syncline.storage.schema.ComputedValueRules;
import io.syncline.storage.schema.Diagnostics;
import io.syncline.storage.schema.ReferenceRules;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import io.syncline.storage.schema.TableInfo.ColumnInfo;
import io.syncline.storage.schema.TableInfo.IndexColumn;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Checks the key, the columns and the indexes of one table of a draft. */
final class TableRules {
  static final int MAX_COLUMN_COUNT = 1024;

  private static final Set<String> ROWID_NAMES = Set.of("rowid", "_rowid_");

  private final Database database;
  private final TableInfo table;
  private final TableDefinition definition;
  private final ComputedValueRules computedValueRules;
  private final Diagnostics diagnostics;

  TableRules(Database database, TableInfo table, Diagnostics diagnostics) {
    this.database = database;
    this.table = table;
    this.diagnostics = diagnostics;
    definition =
        TableDefinition.parse(
            SchemaObject.find(database, "table", table.name()).orElseThrow().sql());
    computedValueRules = new ComputedValueRules(definition, table);
  }

  /** Checks the table, which is new if {@code olderDefinition} is null. */
  void checkTable(@Nullable TableDefinition olderDefinition) {
    if (table.key().stream().map(IndexColumn::name).distinct().count() < table.key().size()) {
      diagnostics.addObstacle("the primary key repeats a column", "list each column once");
    }
    for (ColumnInfo column : table.columns()) {
      checkColumn(column, olderDefinition);
    }
    if (table.hasRowidAlias()) {
      checkKeyBounds(olderDefinition);
    }
    if (olderDefinition != null) {
      checkRetainedIndexes(olderDefinition);
    }
  }

  /** An unchanged index can read a column whose type or generated expression has changed. */
  private void checkRetainedIndexes(TableDefinition olderDefinition) {
    for (SchemaObject object : SchemaObject.readApplicationObjects(database)) {
      if (object.isIndex() && object.belongsTo(table.name())) {
        IndexDefinition index = IndexDefinition.parse(object.parseSql());
        addNewObstacles(olderDefinition, rules -> rules.checkIndex(object.getKey(), index, true));
      }
    }
  }

  /** Adds the obstacles of {@code check} that it does not find in {@code olderDefinition}. */
  private void addNewObstacles(
      TableDefinition olderDefinition, Function<ComputedValueRules, List<ValidationError>> check) {
    List<ValidationError> obstacles = new ArrayList<>(check.apply(computedValueRules));
    if (!obstacles.isEmpty()) {
      obstacles.removeAll(check.apply(new ComputedValueRules(olderDefinition)));
      diagnostics.addObstacles(obstacles);
    }
  }

  /** Returns the parts of {@code declared} that decide which rows the generated column accepts. */
  private static List<Object> describeGeneratedColumn(TableDefinition declared, String columnName) {
    TableDefinition table =
        TableDefinition.parse(ExpressionRewrites.normalizeStoredZeros(declared.sql()));
    ColumnDefinition column = table.findColumn(columnName).orElse(null);
    if (column == null || !column.hasConstraint(Constraint.Kind.GENERATED)) {
      return List.of();
    }
    TokenCursor options = SqlStatement.parse(table.sql()).skipObjectName();
    options.readGroup();
    boolean isStrict =
        options.getRemainingTokens().stream().anyMatch(token -> token.matches("STRICT"));
    List<Object> parts =
        new ArrayList<>(List.of(isStrict, column.hasConstraint(Constraint.Kind.NOT_NULL)));
    Set<String> names =
        table.findInputColumns(
            column.findConstraint(Constraint.Kind.GENERATED).orElseThrow().operand());
    names.add(foldCase(columnName));
    for (String name : names) {
      ColumnDefinition input = table.findColumn(name).orElseThrow();
      parts.add(Affinity.ofDeclaredType(input.getDeclaredType(), isStrict));
      parts.add(
          input
              .findConstraint(Constraint.Kind.GENERATED)
              .map(generated -> ExpressionNode.parseTokens(generated.operand()).normalizeTokens()));
    }
    return parts;
  }

  /** Finds each CHECK on the rowid alias that rejects the keys that sites assign. */
  private void checkKeyBounds(@Nullable TableDefinition olderDefinition) {
    String keyName = table.key().get(0).name();
    if (olderDefinition == null) {
      diagnostics.addNote(
          "Keys that the database assigns to INTEGER PRIMARY KEY columns are large; read them as 64-bit integers.");
    }
    for (String condition : listKeyBounds(definition)) {
      String problem =
          Text.format(
              "CHECK (%s) rejects the keys that sites assign, so each INSERT into %s without %s fails",
              condition, table.name(), keyName);
      // A table for one row, as with CHECK (id = 1), gets its key from the application.
      if (isKeyAccepted(condition, 1)
          && isKeyAccepted(condition, 2)
          && (olderDefinition == null || listKeyBounds(olderDefinition).isEmpty())) {
        diagnostics.addObstacle(
            problem,
            "remove the upper bound; or, if the application gives every key, declare it INT PRIMARY KEY");
      } else {
        diagnostics.addWarning(problem + ".");
      }
    }
  }

  /** Returns the CHECK conditions of {@code source} that reject assigned keys. */
  private List<String> listKeyBounds(TableDefinition source) {
    Set<String> keyNames = Set.of(foldCase(table.key().get(0).name()));
    return source.getConstraints(Constraint.Kind.CHECK).stream()
        .filter(check -> source.findInputColumns(check.operand()).equals(keyNames))
        .map(check -> SqlText.getSource(source.sql(), check.operand()))
        .filter(
            condition ->
                !isKeyAccepted(condition, KeyLayout.MIN_ASSIGNED_KEY)
                    || !isKeyAccepted(condition, KeyLayout.MIN_LARGE_KEY - 1))
        .toList();
  }

  private boolean isKeyAccepted(String condition, long key) {
    return database.queryLong(
            Text.format(
                "SELECT (%s) IS NOT FALSE FROM (SELECT CAST(? AS INTEGER) AS %s) AS %s",
                condition,
                quoteIdentifier(table.key().get(0).name()),
                quoteIdentifier(table.name())),
            key)
        != 0;
  }

  private void checkColumn(ColumnInfo column, @Nullable TableDefinition olderDefinition) {
    if (table.columns().size() > MAX_COLUMN_COUNT) {
      diagnostics.addObstacle(
          Text.format(
              "table %s has %d columns, and the limit is %d",
              table.name(), table.columns().size(), MAX_COLUMN_COUNT),
          "split it into tables that share the key");
    }
    checkColumnName(column);
    checkDefaultFunctions(column);
    if (column.isGenerated()) {
      checkGeneratedColumn(column, olderDefinition);
    }
  }

  private void checkColumnName(ColumnInfo column) {
    boolean isRowidAlias = table.hasRowidAlias() && column.isKey();
    if (column.name().isEmpty()
        || (ROWID_NAMES.contains(SqlText.foldCase(column.name())) && !isRowidAlias)) {
      diagnostics.addObstacle(
          Text.format("the column name '%s' is reserved", column.name()), "rename the column");
    }
  }

  void checkIndex(IndexDefinition index, boolean hasOlderRows) {
    diagnostics.addObstacles(
        computedValueRules.checkIndex(diagnostics.getLocation(), index, hasOlderRows));
    if (Expressions.findColumnNames(index.predicate()).stream()
        .anyMatch(
            name ->
                (ROWID_NAMES.contains(name) || name.equals("oid"))
                    && table.findColumn(name).isEmpty())) {
      diagnostics.addObstacle(
          "the index reads the rowid, which can differ between sites", "use the key column");
    }
  }

  /** SQLite resolves the functions of a DEFAULT only when a row needs it. */
  private void checkDefaultFunctions(ColumnInfo column) {
    definition
        .findColumn(column.name())
        .flatMap(stored -> stored.findConstraint(Constraint.Kind.DEFAULT))
        .map(Constraint::operand)
        .filter(operand -> operand.get(0).matches("("))
        .flatMap(
            operand ->
                ReferenceRules.findCompileError(
                    database, "SELECT " + SqlText.getSource(definition.sql(), operand)))
        .ifPresent(
            error ->
                diagnostics.addObstacle(
                    Text.format("the default of %s fails: %s", column.name(), error),
                    "use SQLite's built-in functions, which every client has"));
  }

  /** An unchanged column passes, so that a table from an earlier release can still be altered. */
  private void checkGeneratedColumn(ColumnInfo column, @Nullable TableDefinition olderDefinition) {
    ReferenceRules.findCompileError(
            database,
            Text.format("INSERT INTO %s DEFAULT VALUES", SqlText.quoteIdentifier(table.name())))
        .ifPresent(error -> diagnostics.addObstacle(error, "correct the expression"));
    if (olderDefinition == null
        || !describeGeneratedColumn(olderDefinition, column.name())
            .equals(describeGeneratedColumn(definition, column.name()))) {
      diagnostics.addObstacles(
          computedValueRules.checkColumn(
              diagnostics.getLocation(), column, olderDefinition != null));
    } else {
      addNewObstacles(
          olderDefinition, rules -> rules.checkColumn(diagnostics.getLocation(), column, true));
    }
  }
}
