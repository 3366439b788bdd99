package io.syncline.storage.migration;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.isSameName;
import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static io.syncline.core.sql.SqlText.quoteString;
import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.Tokenizer;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.Statement;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.schema.SchemaObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates edits that satisfy the constraints of any schema, by trying them on a database. */
final class RowGenerator {
  private static final int MAX_ATTEMPT_COUNT = 200;

  private final Database database;
  private final SplittableRandom random;
  private final List<Token> fileTokens;
  private final boolean hasJsonFile;
  private final Map<Table, List<Token>> definitionsByTable = new HashMap<>();

  /** One statement, and the row that it writes. */
  record GeneratedEdit(String sql, Table table, RowKey key) {}

  /**
   * Prefers the literals with which {@code fileSql} compares a column, so that its conditions hold.
   */
  RowGenerator(Database database, String fileSql, long seed) {
    this.database = database;
    this.random = new SplittableRandom(seed);
    this.fileTokens = Tokenizer.tokenize(fileSql);
    this.hasJsonFile = usesJson(fileTokens);
  }

  private static boolean usesJson(List<Token> tokens) {
    return tokens.stream()
        .anyMatch(
            token -> foldCase(token.text()).startsWith("json") || token.matchesAny("->", "->>"));
  }

  /** Inserts up to {@code rowCount} rows into each table. */
  List<GeneratedEdit> insertRows(List<Table> tables, int rowCount) {
    List<GeneratedEdit> edits = new ArrayList<>();
    List<Table> pending = new ArrayList<>(tables);
    while (!pending.isEmpty()) {
      Table table =
          pending.stream()
              .filter(child -> !hasParentAmong(child, pending))
              .findFirst()
              .orElse(pending.get(0));
      pending.remove(table);
      List<Column> columns =
          table.getColumns().stream().filter(column -> !column.isDropped()).toList();
      for (int index = 0; index < rowCount; index++) {
        tryEdit(
            table,
            edits,
            () ->
                Text.format(
                    "INSERT OR ABORT INTO %s(%s) VALUES (%s)",
                    quoteIdentifier(table.getName()),
                    columns.stream()
                        .map(column -> quoteIdentifier(column.name()))
                        .collect(Collectors.joining(", ")),
                    columns.stream()
                        .map(column -> generateLiteral(table, column))
                        .collect(Collectors.joining(", "))));
      }
    }
    return edits;
  }

  /** Updates each column of each table in a random row, and deletes a row that has no children. */
  List<GeneratedEdit> changeRows(List<Table> tables) {
    List<GeneratedEdit> edits = new ArrayList<>();
    for (Table table : tables) {
      String name = quoteIdentifier(table.getName());
      if (tables.stream().noneMatch(child -> hasParentAmong(child, List.of(table)))) {
        tryEdit(table, edits, () -> "DELETE FROM " + name + chooseRow(table));
      }
      for (Column column : table.getCellColumns()) {
        if (!table.getKeyColumns().contains(column)) {
          tryEdit(
              table,
              edits,
              () ->
                  Text.format(
                      "UPDATE OR ABORT %s SET %s = %s%s",
                      name,
                      quoteIdentifier(column.name()),
                      generateLiteral(table, column),
                      chooseRow(table)));
        }
      }
    }
    return edits;
  }

  private boolean hasParentAmong(Table child, List<Table> tables) {
    return tables.stream()
        .filter(table -> !table.equals(child))
        .anyMatch(
            table ->
                database.queryLong(
                        "SELECT 1 FROM pragma_foreign_key_list(?) WHERE \"table\" = ? COLLATE NOCASE",
                        child.getName(),
                        table.getName())
                    != 0);
  }

  private void tryEdit(Table table, List<GeneratedEdit> edits, Supplier<String> generator) {
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      String sql = generator.get();
      try {
        edits.addAll(
            database.queryList(
                sql + " RETURNING " + listKeyNames(table),
                row -> new GeneratedEdit(sql, table, readKey(table, row))));
        return;
      } catch (StorageException e) {
        assertThat(e.isStatementError()).as(e.getMessage()).isTrue();
      }
    }
  }

  static RowKey readKey(Table table, Statement row) {
    return RowKey.of(
        table, IntStream.range(0, table.getKeyColumns().size()).mapToObj(row::getValue).toList());
  }

  static String listKeyNames(Table table) {
    return table.getKeyColumns().stream()
        .map(column -> quoteIdentifier(column.name()))
        .collect(Collectors.joining(", "));
  }

  private String chooseRow(Table table) {
    List<String> keys =
        TestSite.queryRows(
            database,
            "SELECT " + listKeyNames(table) + " FROM " + quoteIdentifier(table.getName()));
    return keys.isEmpty()
        ? " WHERE 0"
        : " WHERE (" + listKeyNames(table) + ") = (" + chooseItem(keys) + ")";
  }

  private String generateLiteral(Table table, Column column) {
    boolean isKey = table.getKeyColumns().contains(column);
    if (!isKey && !column.isNotNull() && random.nextInt(8) == 0) {
      return "NULL";
    }
    List<String> parentKeys = listParentKeys(table, column);
    if (!parentKeys.isEmpty()) {
      return chooseItem(parentKeys);
    }
    List<String> literals = findLiteralsAfter(column, fileTokens);
    List<Token> definition =
        definitionsByTable.computeIfAbsent(
            table,
            unused ->
                SchemaObject.find(database, "table", table.getName())
                    .orElseThrow()
                    .parseSql()
                    .getTokens());
    literals.addAll(findLiteralsAfter(column, definition));
    if (!literals.isEmpty() && random.nextInt(3) > 0) {
      return chooseItem(literals);
    }
    int number = random.nextInt(1, 100_000);
    return switch (column.affinity()) {
      case INTEGER, NUMERIC -> String.valueOf(!isKey && random.nextBoolean() ? number % 2 : number);
      case REAL -> number + ".25";
      case BLOB -> Text.format("x'%08x'", number);
      case TEXT ->
          hasJsonFile || usesJson(definition)
              ? "'{\"n\":" + number + "}'"
              : "'Text " + number + "'";
    };
  }

  private List<String> listParentKeys(Table table, Column column) {
    return database
        .queryFirst(
            """
            SELECT format('SELECT "%w" FROM "%w"', parent.name, reference."table")
            FROM pragma_foreign_key_list(?) AS reference, pragma_table_info(reference."table") AS parent
            WHERE "from" = ? AND coalesce(parent.name = "to" COLLATE NOCASE, parent.pk)
            """,
            row -> row.getString(0), table.getName(), column.name())
        .map(sql -> TestSite.queryRows(database, sql))
        .orElse(List.of());
  }

  private static List<String> findLiteralsAfter(Column column, List<Token> tokens) {
    List<String> literals = new ArrayList<>();
    boolean isAfterColumn = false;
    boolean isAfterEquals = false;
    for (Token token : tokens) {
      boolean isText =
          token.type() == Token.Type.STRING || (isAfterEquals && token.text().startsWith("\""));
      isAfterEquals = token.matches("=");
      if (isText || token.type() == Token.Type.NUMBER) {
        if (isAfterColumn && !token.getName().startsWith("$")) { // A JSON path is no value.
          literals.add(isText ? quoteString(token.getName()) : token.text());
        }
      } else if (!token.matchesAny("=", "==", "IN", "(", ",", "LIKE", "WHEN")) {
        isAfterColumn = isSameName(token.getName(), column.name());
      }
    }
    return literals;
  }

  private String chooseItem(List<String> items) {
    return items.get(random.nextInt(items.size()));
  }
}
