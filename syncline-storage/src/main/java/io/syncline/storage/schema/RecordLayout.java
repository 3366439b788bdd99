package io.syncline.storage.schema;

import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.Token;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.TableInfo.ColumnInfo;
import io.syncline.storage.schema.TableInfo.IndexColumn;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The parts of a table's definition that determine its stored records and index entries. */
public record RecordLayout(
    TableInfo table,
    TableDefinition definition,
    boolean hasRowid,
    List<List<IndexColumn>> automaticIndexes) {
  public static RecordLayout readLayout(Database database, String tableName) {
    List<String> indexNames =
        database.queryList(
            "SELECT name FROM pragma_index_list(?) WHERE origin <> 'c' ORDER BY name",
            row -> row.getString(0),
            tableName);
    return new RecordLayout(
        TableInfo.readTable(database, tableName),
        TableDefinition.parse(SchemaObject.find(database, "table", tableName).orElseThrow().sql()),
        database.queryLong("SELECT wr FROM pragma_table_list(?) WHERE schema = 'main'", tableName)
            == 0,
        indexNames.stream().map(name -> TableInfo.readIndexColumns(database, name)).toList());
  }

  public static RecordLayout parseLayout(String createSql, String tableName) {
    try (Database scratch = Database.createInMemory()) {
      scratch.executeScript(createSql);
      return readLayout(scratch, tableName);
    }
  }

  /** Returns whether this definition can use the b-trees of {@code stored} as they are. */
  public boolean canReadRecordsOf(RecordLayout stored) {
    int storedCount = stored.table.columns().size();
    return hasRowid == stored.hasRowid
        && table.hasRowidAlias() == stored.table.hasRowidAlias()
        && table.key().equals(stored.table.key())
        && automaticIndexes.equals(stored.automaticIndexes)
        && table.columns().size() >= storedCount
        && IntStream.range(0, storedCount).allMatch(index -> hasSameColumn(stored, index))
        && table.columns().stream().skip(storedCount).noneMatch(ColumnInfo::isGenerated);
  }

  /** Returns a name of the rowid that no column hides. */
  public Optional<String> findRowidName() {
    return Stream.of("rowid", "_rowid_", "oid")
        .filter(name -> hasRowid && table.findColumn(name).isEmpty())
        .findFirst();
  }

  /** Returns the text of the column's DEFAULT clause, which also fills records that end early. */
  public String getDefaultSql(String columnName) {
    return findClause(columnName, Constraint.Kind.DEFAULT)
        .map(constraint -> SqlText.getSource(definition.sql(), constraint.operand()))
        .orElse("NULL");
  }

  /** Returns the text of the column's clause, or an empty string if either is missing. */
  public String getClauseSql(String columnName, Constraint.Kind kind) {
    return findClause(columnName, kind)
        .map(constraint -> SqlText.getSource(definition.sql(), constraint.tokens()))
        .orElse("");
  }

  private Optional<Constraint> findClause(String columnName, Constraint.Kind kind) {
    return definition.findColumn(columnName).flatMap(column -> column.findConstraint(kind));
  }

  /** Returns whether the column is generated and has a field in the records. */
  public boolean isStoredGenerated(String columnName) {
    return findClause(columnName, Constraint.Kind.GENERATED)
        .map(Constraint::tokens)
        .filter(tokens -> tokens.get(tokens.size() - 1).matches("STORED"))
        .isPresent();
  }

  /** Returns whether both definitions generate the column alike, or neither generates it. */
  public boolean hasSameExpression(String columnName, RecordLayout other) {
    return listExpressionWords(columnName).equals(other.listExpressionWords(columnName));
  }

  private List<String> listExpressionWords(String columnName) {
    return findClause(columnName, Constraint.Kind.GENERATED).stream()
        .flatMap(constraint -> constraint.operand().stream())
        .map(Token::text)
        .toList();
  }

  private boolean hasSameColumn(RecordLayout other, int index) {
    ColumnInfo column = table.columns().get(index);
    ColumnInfo otherColumn = other.table.columns().get(index);
    return SqlText.isSameName(column.name(), otherColumn.name())
        && column.getAffinity() == otherColumn.getAffinity()
        && column.findStrictType() == otherColumn.findStrictType()
        && getStorageClauses(index).equals(other.getStorageClauses(index));
  }

  private List<String> getStorageClauses(int index) {
    ColumnDefinition column = definition.columns().get(index);
    return Stream.of(Constraint.Kind.COLLATE, Constraint.Kind.GENERATED)
        .flatMap(kind -> column.findConstraint(kind).stream())
        .flatMap(constraint -> constraint.tokens().stream())
        .map(Token::text)
        .toList();
  }
}
