package io.syncline.storage.capture;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.SynclineException;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.ColumnDefinition;
import io.syncline.core.sql.Constraint;
import io.syncline.core.sql.Expressions;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.TableDefinition;
import io.syncline.core.sql.Token;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A catalog table together with its stored definition, and the SQL fragments that name its row. */
public record CapturedTable(Table table, TableDefinition definition, RowidKind rowidKind) {
  private static final List<String> ROWID_NAMES = List.of("rowid", "_rowid_", "oid");

  /** How the rowid relates to the primary key. */
  enum RowidKind {
    /** An INTEGER PRIMARY KEY, which the database can assign. */
    KEY,
    /** A rowid beside the key. It differs between sites and does not replicate. */
    HIDDEN,
    /** WITHOUT ROWID. */
    NONE
  }

  static CapturedTable load(Database database, Table table) {
    String sql = readSql(database, "table", table.getName());
    RowidKind rowidKind =
        database
            .queryFirst(
                """
                SELECT CASE WHEN wr THEN 'NONE'
                  WHEN EXISTS (SELECT 1 FROM pragma_table_info(?1) WHERE pk)
                    AND NOT EXISTS (SELECT 1 FROM pragma_index_list(?1) WHERE origin = 'pk') THEN 'KEY'
                  ELSE 'HIDDEN' END
                FROM pragma_table_list(?1)
                """,
                row -> RowidKind.valueOf(row.getString(0)),
                table.getName())
            .orElseThrow();
    return new CapturedTable(table, TableDefinition.parse(sql), rowidKind);
  }

  static String readSql(Database database, String type, String name) {
    return database
        .queryFirst(
            "SELECT sql FROM sqlite_schema WHERE type = ? AND name = ? COLLATE NOCASE",
            row -> row.getString(0),
            type,
            name)
        .orElseThrow(
            () ->
                new SynclineException(
                    Text.format(
                        "%s %s was dropped or renamed outside a migration; run `syncline status` for the remedy",
                        type, name)));
  }

  /** Returns a query for a row's cells, with one parameter per key column. */
  public static String createSelectRowSql(Table table) {
    String tableName = quoteIdentifier(table.getName());
    List<String> cells = new ArrayList<>(qualifyColumns(tableName, table.getCellColumns()));
    cells.add("1"); // A table can consist of its key alone.
    return Text.format(
        "SELECT %s FROM %s WHERE %s",
        String.join(",", cells), tableName, matchKey(table, tableName, column -> "?"));
  }

  static String qualifyColumn(String qualifier, Column column) {
    return qualifier + "." + quoteIdentifier(column.name());
  }

  static List<String> qualifyColumns(String qualifier, List<Column> columns) {
    return columns.stream().map(column -> qualifyColumn(qualifier, column)).toList();
  }

  /** Joins {@code terms} as a balanced tree, because SQLite limits an expression's depth. */
  static String joinTerms(String operator, List<String> terms) {
    if (terms.size() <= 8) {
      return "(" + String.join(" " + operator + " ", terms) + ")";
    }
    int middle = terms.size() / 2;
    return joinTerms(
        operator,
        List.of(
            joinTerms(operator, terms.subList(0, middle)),
            joinTerms(operator, terms.subList(middle, terms.size()))));
  }

  private static String matchKey(Table table, String alias, Function<Column, String> value) {
    return joinTerms(
        "AND",
        table.getKeyColumns().stream()
            .map(
                column ->
                    Text.format(
                        "%s = %s COLLATE %s",
                        qualifyColumn(alias, column),
                        value.apply(column),
                        column.keyCollation().name()))
            .toList());
  }

  int getId() {
    return table.getId();
  }

  String getQuotedName() {
    return quoteIdentifier(table.getName());
  }

  List<String> getKeyValues(String qualifier) {
    return qualifyColumns(qualifier, table.getKeyColumns());
  }

  List<String> getQuotedKeyNames() {
    return table.getKeyColumns().stream().map(column -> quoteIdentifier(column.name())).toList();
  }

  /** Returns the columns in which a helper table stores a key. */
  String listHelperKeyNames() {
    return table.getKeyColumns().stream()
        .map(CapturedTable::getHelperKeyName)
        .collect(Collectors.joining(","));
  }

  List<String> getHelperKeyValues(String helperAlias) {
    return table.getKeyColumns().stream()
        .map(column -> helperAlias + "." + getHelperKeyName(column))
        .toList();
  }

  /** Returns the condition that the row {@code alias} has the key in a helper table's row. */
  String matchHelperKey(String alias, String helperAlias) {
    return matchKey(alias, column -> helperAlias + "." + getHelperKeyName(column));
  }

  /** It differs from the key's name, which a table named "old" would resolve to its own column. */
  private static String getHelperKeyName(Column keyColumn) {
    return "_syncline_key_" + keyColumn.id();
  }

  /** Returns the declared conflict action of the primary key, in lower case. */
  String getKeyConflictAction() {
    return definition.getConstraints(Constraint.Kind.PRIMARY_KEY).stream()
        .map(Constraint::conflictAction)
        .findFirst()
        .orElse("abort");
  }

  /** Returns the event of an update that can change a row's key or its entry in {@code indexes}. */
  String formatUpdateEvent(List<UniqueIndex> indexes) {
    return Stream.of(
            indexes.stream()
                .flatMap(index -> index.findInputColumns().stream())
                .map(ColumnDefinition::name),
            table.getKeyColumns().stream().map(Column::name),
            streamRowidNames())
        .flatMap(names -> names.map(SqlText::quoteIdentifier))
        .distinct()
        .collect(Collectors.joining(",", "UPDATE OF ", ""));
  }

  List<String> getCellValues(String qualifier) {
    return qualifyColumns(qualifier, table.getCellColumns());
  }

  /** Returns the condition that the rows {@code alias} and {@code otherAlias} have equal keys. */
  String matchKey(String alias, String otherAlias) {
    return matchKey(alias, column -> qualifyColumn(otherAlias, column));
  }

  String matchKey(String alias, Function<Column, String> value) {
    return matchKey(table, alias, value);
  }

  /** Returns {@code expression} as it applies to the row {@code alias}. */
  String qualifyExpression(List<Token> expression, String alias) {
    List<String> names = definition.columns().stream().map(ColumnDefinition::name).toList();
    List<Token> tokens =
        IntStream.range(0, expression.size())
            .mapToObj(index -> resolveDoubleQuotes(expression, index))
            .toList();
    return SqlText.qualifyColumns(SqlText.normalizeExpression(tokens, names), alias, names);
  }

  /** A client can reject in a trigger the double-quoted string that it accepts in an index. */
  private Token resolveDoubleQuotes(List<Token> expression, int index) {
    Token token = expression.get(index);
    boolean isString =
        token.text().startsWith("\"")
            && Expressions.isColumnReference(expression, index)
            && definition.findColumn(token.getName()).isEmpty()
            && !SqlText.foldCase(token.getName()).matches("rowid|_rowid_|oid");
    return isString
        ? new Token(
            Token.Type.STRING, SqlText.quoteString(token.getName()), token.start(), token.line())
        : token;
  }

  boolean hasConstraint(Column column, Constraint.Kind kind) {
    return definition.findColumn(column.name()).orElseThrow().hasConstraint(kind);
  }

  /** Returns the folded names of the columns that a CHECK or a generated column reads. */
  Set<String> findExpressionInputNames() {
    return Stream.of(Constraint.Kind.CHECK, Constraint.Kind.GENERATED)
        .flatMap(kind -> definition.getConstraints(kind).stream())
        .flatMap(constraint -> definition.findInputColumns(constraint.operand()).stream())
        .collect(Collectors.toSet());
  }

  /** Returns the names of the rowid that no column shadows. */
  Stream<String> streamRowidNames() {
    return rowidKind == RowidKind.NONE
        ? Stream.empty()
        : ROWID_NAMES.stream().filter(name -> definition.findColumn(name).isEmpty());
  }

  Optional<String> findHiddenRowidName() {
    return rowidKind == RowidKind.HIDDEN ? streamRowidNames().findFirst() : Optional.empty();
  }

  /**
   * Returns a CREATE TRIGGER statement on this table.
   *
   * @param event the timing and the event, such as {@code BEFORE DELETE}
   * @param condition the WHEN expression, or an empty string
   */
  String createTrigger(String purpose, String event, String condition, List<String> body) {
    return Text.format(
        "CREATE TRIGGER %s %s ON %s%s BEGIN %s; END",
        getObjectName(purpose),
        event,
        getQuotedName(),
        condition.isEmpty() ? "" : " WHEN " + condition,
        String.join("; ", body));
  }

  /** Like {@link #createTrigger}, on one of this table's helper tables. */
  String createHelperTrigger(String purpose, String event, String helperTable, List<String> body) {
    return Text.format(
        "CREATE TRIGGER %s %s ON %s BEGIN %s; END",
        getObjectName(purpose), event, helperTable, String.join("; ", body));
  }

  String getObjectName(String purpose) {
    return Capture.NAME_PREFIX + getId() + "_" + purpose;
  }
}
