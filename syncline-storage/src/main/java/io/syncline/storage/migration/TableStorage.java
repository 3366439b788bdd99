package io.syncline.storage.migration;

import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.EnforcingIndexSql;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.sql.Tokenizer;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.RecordLayout;
import io.syncline.storage.schema.SchemaBaseline;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The B-trees of a table: its record layout and its indexes, without capture's empty ones. */
record TableStorage(RecordLayout layout, List<Index> indexes) {
  private static final Set<Constraint.Kind> STORAGE_CONSTRAINTS =
      Set.of(Constraint.Kind.COLLATE, Constraint.Kind.DEFAULT, Constraint.Kind.GENERATED);

  /**
   * An index.
   *
   * @param terms the column list and the WHERE clause, which do not name the table
   * @param needsUniquenessCheck whether it stays unique during a migration and is not the index of
   *     the table's key
   */
  record Index(String name, String terms, boolean needsUniquenessCheck) {}

  static TableStorage readStorage(Database database, String tableName) {
    RecordLayout layout = RecordLayout.readLayout(database, tableName);
    List<Index> indexes = new ArrayList<>();
    database.forEachRow(
        "SELECT name, sql FROM sqlite_schema WHERE type = 'index' AND tbl_name = ? COLLATE NOCASE ORDER BY name",
        row -> {
          String name = row.getString(0);
          if (row.isNull(1)) {
            indexes.add(
                new Index(name, formatTerms(TableInfo.readIndexColumns(database, name)), false));
          } else if (EnforcingIndexSql.isEnforcingIndex(name)
              || !SchemaBaseline.isCaptureObject("index " + name)) {
            indexes.add(parseIndex(name, SqlStatement.parse(row.getString(1))));
          }
        },
        tableName);
    return new TableStorage(layout, indexes);
  }

  String getName() {
    return layout.table().name();
  }

  List<TableInfo.ColumnInfo> getColumns() {
    return layout.table().columns();
  }

  boolean isDefinedIn(Database database) {
    return SchemaObject.find(database, "table", getName())
            .filter(table -> table.sql().equals(layout.definition().sql()))
            .isPresent()
        && readStorage(database, getName()).indexes.equals(indexes);
  }

  /** Returns the columns without which {@code selected} would have other entries. */
  List<TableInfo.ColumnInfo> listInputColumns(List<Index> selected) {
    Set<String> names = new HashSet<>();
    selected.forEach(
        index ->
            names.addAll(layout.definition().findInputColumns(Tokenizer.tokenize(index.terms()))));
    return getColumns().stream()
        .filter(
            column ->
                names.contains(SqlText.foldCase(column.name()))
                    || (column.isKey() && (!layout.hasRowid() || names.isEmpty())))
        .toList();
  }

  /** Returns a table without constraints that stores {@code columns} and {@code selected} alike. */
  TableCopyDefinition defineCopy(
      String name, List<TableInfo.ColumnInfo> columns, List<Index> selected) {
    String ending =
        layout.hasRowid()
            ? ")"
            : ", PRIMARY KEY" + formatTerms(layout.table().key()) + ") WITHOUT ROWID";
    return new TableCopyDefinition(
        name,
        columns.stream().map(this::declareColumn).collect(Collectors.joining(", ", "(", ending)),
        selected);
  }

  private String declareColumn(TableInfo.ColumnInfo column) {
    TableDefinition table = layout.definition();
    // A WITHOUT ROWID table would ignore the collation of a key with the type INTEGER.
    String type =
        column.isKey() && layout.table().hasRowidAlias()
            ? "INTEGER PRIMARY KEY"
            : column.getAffinity() == Affinity.INTEGER ? "INT" : column.getAffinity().name();
    return table.findColumn(column.name()).orElseThrow().constraints().stream()
        .filter(constraint -> STORAGE_CONSTRAINTS.contains(constraint.kind()))
        .map(constraint -> " " + SqlText.getSource(table.sql(), constraint.tokens()))
        .collect(Collectors.joining("", SqlText.quoteIdentifier(column.name()) + " " + type, ""));
  }

  private static Index parseIndex(String name, SqlStatement statement) {
    TokenCursor cursor = statement.skipObjectName();
    cursor.skipPast("ON");
    cursor.readQualifiedName();
    List<String> words = new ArrayList<>();
    while (cursor.hasNext()) {
      Token token = cursor.readToken();
      if (!cursor.skipIfAt(".")) {
        words.add(token.text());
      }
    }
    return new Index(
        name,
        String.join(" ", words),
        statement.containsSequence("CREATE", "UNIQUE")
            && !EnforcingIndexSql.isEnforcingIndex(name));
  }

  private static String formatTerms(List<TableInfo.IndexColumn> columns) {
    return columns.stream()
        .map(
            column ->
                SqlText.quoteIdentifier(column.name())
                    + " COLLATE "
                    + column.collation()
                    + (column.isDescending() ? " DESC" : ""))
        .collect(Collectors.joining(", ", "(", ")"));
  }
}
