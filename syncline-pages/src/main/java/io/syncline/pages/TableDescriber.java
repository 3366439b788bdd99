package io.syncline.pages;

import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Collation;
import io.syncline.core.schema.ExpressionRules;
import io.syncline.core.schema.IndexMasks;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value.StorageClass;
import io.syncline.pages.btree.KeyOrder;
import io.syncline.pages.file.PageWriteAbortedException;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.SchemaTable;
import io.syncline.pages.sqlite.Statement;
import java.util.BitSet;
import java.util.List;
import java.util.Map;

/** Reads how one table is stored from SQLite's pragmas, and its expressions from its SQL. */
final class TableDescriber {
  /** Starts the names of capture's empty indexes. */
  private static final String GUARD_INDEX_PREFIX = "_syncline_blob_guard_";

  /** Values of table_xinfo's {@code hidden} and index_xinfo's {@code cid}. */
  private static final int VIRTUAL_COLUMN = 2;

  private static final int ROWID_FIELD = -1;

  private final Database database;
  private final Map<String, SchemaRow> schemaRows;
  private final SchemaRow table;
  private final TableDefinition definition;
  private final boolean isStrict;
  private final List<ColumnLayout> columns;
  private final TableExpressions expressions;
  private final List<IndexRow> indexRows;
  private final int rowidSlot;
  private int primaryKeyColumn = -1;

  /** A table or index in sqlite_schema. */
  record SchemaRow(String name, int rootPageNumber, String sql, String tableName) {}

  private record IndexRow(String name, boolean isUnique, boolean isPrimaryKey) {}

  private record IndexField(int columnIndex, KeyOrder.Field order, boolean isKey) {}

  /**
   * Describes a table from a private copy of its definition, so that no trigger is parsed. The keys
   * of {@code schemaRows} are case-folded names.
   */
  static TableLayout.Description describeTable(
      Map<String, SchemaRow> schemaRows, String tableName) {
    SchemaRow table = schemaRows.get(SqlText.foldCase(tableName));
    if (table == null || !SqlText.isSameName(table.name(), table.tableName())) {
      throw new PageWriteAbortedException("there is no ordinary table " + tableName);
    }
    try (Database emptyCopy = Database.createInMemory()) {
      SchemaTable.permitInternalNames(emptyCopy);
      emptyCopy.executeScript("BEGIN");
      emptyCopy.executeScript(table.sql());
      for (SchemaRow index : schemaRows.values()) {
        if (SqlText.isSameName(index.tableName(), table.name())
            && !index.name().equals(table.name())
            && !index.name().startsWith(GUARD_INDEX_PREFIX)) {
          emptyCopy.executeScript(index.sql());
        }
      }
      return new TableDescriber(emptyCopy, schemaRows, table).createDescription();
    }
  }

  private TableDescriber(Database database, Map<String, SchemaRow> schemaRows, SchemaRow table) {
    this.database = database;
    this.schemaRows = schemaRows;
    this.table = table;
    definition = TableDefinition.parse(table.sql());
    TokenCursor cursor = SqlStatement.parse(table.sql()).skipObjectName();
    cursor.readGroup();
    List<Token> options = cursor.getRemainingTokens();
    isStrict = containsKeyword(options, "STRICT");
    String quotedName = SqlText.quoteString(table.name());
    columns = database.queryList("PRAGMA table_xinfo(" + quotedName + ")", this::readColumn);
    expressions = new TableExpressions(table.name(), definition, columns);
    indexRows =
        database.queryList(
            "PRAGMA index_list(" + quotedName + ")",
            index ->
                new IndexRow(
                    index.getString(1), index.getBoolean(2), index.getString(3).equals("pk")));
    if (containsKeyword(options, "WITHOUT")) {
      rowidSlot = -1;
    } else if (primaryKeyColumn >= 0 && indexRows.stream().noneMatch(IndexRow::isPrimaryKey)) {
      rowidSlot = primaryKeyColumn;
    } else {
      rowidSlot = columns.size();
    }
  }

  private TableLayout.Description createDescription() {
    List<IndexLayout> indexes = indexRows.stream().map(this::describeIndex).toList();
    return new TableLayout.Description(
        table.name(),
        table.rootPageNumber(),
        columns,
        indexes,
        expressions,
        rowidSlot,
        definition.getConstraints(Constraint.Kind.PRIMARY_KEY).stream()
            .anyMatch(key -> containsKeyword(key.tokens(), "AUTOINCREMENT")));
  }

  /** Reads a row of table_xinfo: cid, name, type, notnull, dflt_value, pk, hidden. */
  private ColumnLayout readColumn(Statement row) {
    int index = row.getInt(0);
    String name = row.getString(1);
    int hiddenKind = row.getInt(6);
    if (index >= definition.columns().size()
        || !definition.columns().get(index).name().equals(name)
        || definition.columns().get(index).hasConstraint(Constraint.Kind.GENERATED)
            != (hiddenKind != 0)) {
      throw new PageWriteAbortedException(
          Text.format("cannot parse column %s of table %s", name, table.name()));
    }
    if (row.getBoolean(5)) {
      primaryKeyColumn = index;
    }
    String type = SqlText.foldCase(row.getString(2));
    boolean isAny = isStrict && type.equals("any");
    Affinity affinity = Affinity.ofDeclaredType(type, isStrict);
    return new ColumnLayout(
        name,
        affinity,
        row.getBoolean(3),
        isStrict && !isAny ? StorageClass.valueOf(affinity.name()) : null,
        hiddenKind != 0,
        hiddenKind != VIRTUAL_COLUMN,
        definition
            .columns()
            .get(index)
            .findConstraint(Constraint.Kind.DEFAULT)
            .map(constraint -> SqlText.getSource(table.sql(), constraint.operand()))
            .orElse("NULL"));
  }

  private IndexLayout describeIndex(IndexRow index) {
    // The primary key of a WITHOUT ROWID table has no row of its own.
    SchemaRow row =
        schemaRows.getOrDefault(
            SqlText.foldCase(index.name()), new SchemaRow(index.name(), 0, "", table.name()));
    List<List<Token>> terms = List.of();
    List<Token> predicate = List.of();
    if (!row.sql().isEmpty()) {
      TokenCursor cursor = SqlStatement.parse(row.sql()).skipObjectName();
      cursor.skipIfAt("ON");
      cursor.readQualifiedName();
      terms = cursor.readList();
      predicate = cursor.skipIfAt("WHERE") ? cursor.getRemainingTokens() : predicate;
    }
    BitSet inputs = new BitSet();
    rejectDependentRows(row, inputs);
    String condition = predicate.isEmpty() ? "1" : SqlText.getSource(row.sql(), predicate);
    int predicateSlot =
        predicate.isEmpty() ? -1 : addConditionalExpression(condition, "1", predicate, inputs);

    List<IndexField> fields =
        database.queryList(
            "PRAGMA index_xinfo(" + SqlText.quoteString(index.name()) + ")",
            TableDescriber::readIndexField);
    int[] slots = new int[fields.size()];
    for (int fieldIndex = 0; fieldIndex < slots.length; fieldIndex++) {
      int columnIndex = fields.get(fieldIndex).columnIndex();
      if (columnIndex >= 0) {
        slots[fieldIndex] = columnIndex;
        expressions.addColumnInputs(columnIndex, inputs);
      } else if (columnIndex == ROWID_FIELD) {
        slots[fieldIndex] = rowidSlot;
      } else {
        List<Token> term = terms.get(fieldIndex);
        boolean hasDirection = term.get(term.size() - 1).matchesAny("ASC", "DESC");
        term = term.subList(0, term.size() - (hasDirection ? 1 : 0));
        slots[fieldIndex] =
            addConditionalExpression(condition, SqlText.getSource(row.sql(), term), term, inputs);
      }
    }
    return new IndexLayout(
        index.name(),
        row.rootPageNumber(),
        new KeyOrder(fields.stream().map(IndexField::order).toList()),
        slots,
        index.isUnique() ? (int) fields.stream().filter(IndexField::isKey).count() : 0,
        predicateSlot,
        inputs,
        index.isPrimaryKey());
  }

  /**
   * A replica masks an index whose entry for a row depends on the SQLite version, which needs SQL.
   */
  private void rejectDependentRows(SchemaRow index, BitSet inputs) {
    if (index.sql().isEmpty()
        || SqlText.isReservedName(index.name())
        || !schemaRows.containsKey("_syncline_outbox")) {
      return;
    }
    ExpressionRules rules = new ExpressionRules(definition);
    List<String> conditions =
        rules.listDependentRowConditions(IndexMasks.parseDeclaration(index.sql()));
    if (!conditions.isEmpty()
        && !IndexMasks.applyMasks(index.sql(), rules, true).equals(index.sql())) {
      expressions.addVersionTest(String.join(" OR ", conditions), inputs);
    }
  }

  /** Like SQLite, does not evaluate {@code sql}, which could fail, for a row outside the index. */
  private int addConditionalExpression(
      String condition, String sql, List<Token> tokens, BitSet inputs) {
    return expressions.addExpression(
        Text.format("CASE WHEN (%s) THEN (%s) END", condition, sql), tokens, inputs);
  }

  /** Reads a row of index_xinfo: seqno, cid, name, desc, coll, key. */
  private static IndexField readIndexField(Statement row) {
    for (Collation collation : Collation.values()) {
      if (SqlText.isSameName(collation.name(), row.getString(4))) {
        return new IndexField(
            row.getInt(1), new KeyOrder.Field(collation, row.getBoolean(3)), row.getBoolean(5));
      }
    }
    throw new PageWriteAbortedException("an index uses the custom collation " + row.getString(4));
  }

  private static boolean containsKeyword(List<Token> tokens, String keyword) {
    return tokens.stream().anyMatch(token -> token.matches(keyword));
  }
}
