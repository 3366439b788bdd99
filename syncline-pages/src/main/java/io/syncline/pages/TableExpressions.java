package io.syncline.pages;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.Tokenizer;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/**
 * A table's generated columns, index expressions and index predicates. SQLite evaluates them on a
 * private copy of the table with one row. Thread-safe once all expressions are added.
 */
final class TableExpressions implements AutoCloseable {
  static final Set<String> ROWID_NAMES = Set.of("rowid", "_rowid_", "oid");

  private final String tableName;
  private final TableDefinition definition;
  private final List<ColumnLayout> columns;
  private final Map<Integer, String> sqlBySlot = new LinkedHashMap<>();
  private final BitSet inputColumns = new BitSet();
  private final BitSet generatorColumns = new BitSet();
  private final Queue<Evaluator> idleEvaluators = new ConcurrentLinkedQueue<>();
  private final Queue<Database> databases = new ConcurrentLinkedQueue<>();
  private final BitSet versionTestSlots = new BitSet();
  private int slotCount;

  private record Evaluator(Statement update, Statement select) {}

  TableExpressions(String tableName, TableDefinition definition, List<ColumnLayout> columns) {
    this.tableName = tableName;
    this.definition = definition;
    this.columns = columns;
    slotCount = columns.size() + 1;
    BitSet visitedColumns = new BitSet();
    for (int index = 0; index < columns.size(); index++) {
      if (columns.get(index).isGenerated()) {
        sqlBySlot.put(index, quoteIdentifier(columns.get(index).name()));
        addColumnInputs(index, visitedColumns);
      }
    }
    generatorColumns.or(removeGeneratedColumns(visitedColumns));
    inputColumns.or(generatorColumns);
  }

  int getSlotCount() {
    return slotCount;
  }

  /** Returns the ordinary columns that generated columns read. Callers must not modify it. */
  BitSet getGeneratorColumns() {
    return generatorColumns;
  }

  /** Returns the slot of {@code sql}, and adds the columns in {@code tokens} to {@code inputs}. */
  int addExpression(String sql, List<Token> tokens, BitSet inputs) {
    BitSet expressionInputs = new BitSet();
    addTokenInputs(tokens, expressionInputs);
    inputs.or(expressionInputs);
    inputColumns.or(removeGeneratedColumns(expressionInputs));
    sqlBySlot.put(slotCount, sql);
    return slotCount++;
  }

  /** Makes {@link #evaluateRow} abort the write if {@code condition} is true. */
  void addVersionTest(String condition, BitSet inputs) {
    versionTestSlots.set(
        addExpression(
            "CASE WHEN " + condition + " THEN 1 END", Tokenizer.tokenize(condition), inputs));
  }

  /** Adds a column to {@code inputs}, and those that it is generated from. */
  void addColumnInputs(int columnIndex, BitSet inputs) {
    if (!inputs.get(columnIndex)) {
      inputs.set(columnIndex);
      definition
          .columns()
          .get(columnIndex)
          .findConstraint(Constraint.Kind.GENERATED)
          .ifPresent(generated -> addTokenInputs(generated.operand(), inputs));
    }
  }

  /** Returns an array by slot that has the value of every generated column and expression. */
  Value[] evaluateRow(IntFunction<Value> columnValues) {
    Evaluator evaluator = idleEvaluators.poll();
    if (evaluator == null) {
      evaluator = createEvaluator();
    }
    try {
      int parameterIndex = 1;
      for (int column = inputColumns.nextSetBit(0);
          column >= 0;
          column = inputColumns.nextSetBit(column + 1)) {
        evaluator.update().bindValue(parameterIndex++, columnValues.apply(column));
      }
      evaluator.update().execute();
      evaluator.select().step();
      Value[] values = new Value[slotCount];
      int resultIndex = 0;
      for (int slot : sqlBySlot.keySet()) {
        values[slot] = evaluator.select().getValue(resultIndex++);
        if (versionTestSlots.get(slot) && !values[slot].equals(Value.NULL)) {
          throw new PageWriteAbortedException(
              "an index entry of table " + tableName + " depends on the SQLite version");
        }
      }
      return values;
    } finally {
      evaluator.select().reset();
      idleEvaluators.add(evaluator);
    }
  }

  /** Counts every token that is spelled like a column, since a surplus input only costs time. */
  private void addTokenInputs(List<Token> tokens, BitSet inputs) {
    for (Token token : tokens) {
      boolean isColumn = false;
      for (int index = 0; index < columns.size(); index++) {
        if (SqlText.isSameName(token.getName(), columns.get(index).name())) {
          isColumn = true;
          addColumnInputs(index, inputs);
        }
      }
      if (!isColumn
          && token.isIdentifier()
          && ROWID_NAMES.contains(SqlText.foldCase(token.getName()))) {
        throw new PageWriteAbortedException("an index reads the rowid of table " + tableName);
      }
    }
  }

  private BitSet removeGeneratedColumns(BitSet columnIndexes) {
    for (int index = 0; index < columns.size(); index++) {
      if (columns.get(index).isGenerated()) {
        columnIndexes.clear(index);
      }
    }
    return columnIndexes;
  }

  private Evaluator createEvaluator() {
    List<String> declarations = new ArrayList<>();
    for (int index = 0; index < columns.size(); index++) {
      ColumnDefinition column = definition.columns().get(index);
      declarations.add(
          quoteIdentifier(column.name())
              + " "
              + columns.get(index).affinity()
              + formatConstraint(column, Constraint.Kind.COLLATE, " COLLATE %s")
              + formatConstraint(
                  column,
                  Constraint.Kind.GENERATED,
                  columns.get(index).isStored() ? " AS (%s) STORED" : " AS (%s)"));
    }
    String table = quoteIdentifier(tableName);
    String assignments =
        inputColumns.stream()
            .mapToObj(index -> quoteIdentifier(columns.get(index).name()) + " = ?")
            .collect(Collectors.joining(", "));
    Database database = Database.createInMemory();
    databases.add(database);
    database.executeScript(
        Text.format(
            "BEGIN; CREATE TABLE %1$s(%2$s); INSERT INTO %1$s DEFAULT VALUES",
            table, String.join(", ", declarations)));
    return new Evaluator(
        database.prepare(
            assignments.isEmpty() ? "SELECT 0" : "UPDATE " + table + " SET " + assignments),
        database.prepare("SELECT " + String.join(", ", sqlBySlot.values()) + " FROM " + table));
  }

  private String formatConstraint(ColumnDefinition column, Constraint.Kind kind, String template) {
    return column
        .findConstraint(kind)
        .map(found -> Text.format(template, SqlText.getSource(definition.sql(), found.operand())))
        .orElse("");
  }

  @Override
  public void close() {
    databases.forEach(Database::close);
  }
}
