package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.codec.Hash;
import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.FullTextValues;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** An FTS3, FTS4 or FTS5 table with the arguments of its module. Column names are case-folded. */
record FullTextTable(SchemaObject object, List<String> columnNames, List<List<Token>> arguments) {
  /** Returns empty for another object, and for a table that needs an application's tokenizer. */
  static Optional<FullTextTable> load(Database database, SchemaObject object) {
    if (!object.sql().startsWith("CREATE VIRTUAL")) {
      return Optional.empty();
    }
    TokenCursor cursor = object.parseSql().skipObjectName();
    cursor.skipPast("USING");
    if (!foldCase(cursor.readToken().getName()).matches("fts[345]")
        || !canRead(database, "SELECT * FROM main." + quoteIdentifier(object.name()))) {
      return Optional.empty();
    }
    List<List<Token>> arguments = new ArrayList<>();
    TokenCursor list = new TokenCursor(cursor.hasNext() ? cursor.readGroup() : List.of());
    do {
      arguments.add(list.readUntil(","));
    } while (list.skipIfAt(","));
    List<String> names =
        database.queryList(
            "SELECT name FROM pragma_table_info(?, 'main')",
            row -> foldCase(row.getString(0)),
            object.name());
    return Optional.of(new FullTextTable(object, names, arguments));
  }

  /**
   * Returns the indexed columns that get real numbers, by the declared types of their sources. It
   * is empty if the table has no content, or a view as its content.
   */
  Set<String> findRealColumns(Database database, List<SchemaObject> triggers) {
    Set<String> names = new HashSet<>();
    if (listOptionValues("content").isEmpty()) {
      triggers.forEach(trigger -> names.addAll(findRealTargets(database, trigger)));
    } else if (formatContentQuery(Set.of()).filter(sql -> canRead(database, sql)).isPresent()) {
      names.addAll(listRealColumns(database, object.findContentTableName().orElseThrow()));
    }
    names.retainAll(columnNames);
    listOptionValues("notindexed").forEach(names::remove);
    arguments.stream()
        .filter(argument -> argument.size() == 2 && argument.get(1).matches("UNINDEXED"))
        .forEach(argument -> names.remove(foldCase(argument.get(0).getName())));
    return names;
  }

  /**
   * Returns the view of the external content, if any, in which {@code roundedNames} are rounded.
   */
  Optional<SchemaObject> createContentView(Set<String> roundedNames) {
    return formatContentQuery(roundedNames)
        .map(
            query -> {
              String name =
                  Text.format(
                      "%s%08x_%s",
                      SchemaObject.ROUNDING_VIEW_PREFIX,
                      (int) Hash.compute(object.name().getBytes(StandardCharsets.UTF_8)).high(),
                      object.findContentTableName().orElseThrow());
              return new SchemaObject(
                  "view", name, name, "CREATE VIEW " + quoteIdentifier(name) + " AS " + query);
            });
  }

  private Optional<String> formatContentQuery(Set<String> roundedNames) {
    List<String> keyOption = listOptionValues("content_rowid");
    String results =
        Stream.of(
                keyOption.isEmpty() ? List.of("rowid") : keyOption,
                listOptionValues("languageid"),
                columnNames)
            .flatMap(List::stream)
            .distinct()
            .map(name -> formatResult(name, roundedNames.contains(name)))
            .collect(Collectors.joining(", "));
    return object
        .findContentTableName()
        .map(name -> Text.format("SELECT %s FROM %s AS t", results, quoteIdentifier(name)));
  }

  private static String formatResult(String name, boolean isRounded) {
    String column = "t." + quoteIdentifier(name);
    return (isRounded ? FullTextValues.formatRounding(column) : column)
        + " AS "
        + quoteIdentifier(name);
  }

  /** Returns the columns to which {@code trigger} writes an expression with a real input. */
  private Set<String> findRealTargets(Database database, SchemaObject trigger) {
    Set<String> realNames =
        trigger.parseSql().getTokens().stream()
            .filter(Token::isIdentifier)
            .map(Token::getName)
            .distinct()
            .flatMap(name -> listRealColumns(database, name).stream())
            .collect(Collectors.toSet());
    return FullTextValues.listWrittenValues(trigger.parseSql(), object.name(), columnNames).stream()
        .filter(
            value ->
                value.expression().stream()
                    .anyMatch(
                        token ->
                            token.isRealLiteral()
                                || (token.matches("*") && !realNames.isEmpty())
                                || realNames.contains(foldCase(token.getName()))))
        .map(FullTextValues.WrittenValue::columnName)
        .collect(Collectors.toSet());
  }

  private static List<String> listRealColumns(Database database, String tableName) {
    if (SchemaObject.find(database, "table", tableName)
        .filter(table -> !table.sql().startsWith("CREATE VIRTUAL"))
        .isEmpty()) {
      return List.of();
    }
    return TableInfo.readTable(database, tableName).columns().stream()
        .filter(
            column ->
                column.getAffinity() != Affinity.TEXT && column.getAffinity() != Affinity.INTEGER)
        .map(column -> foldCase(column.name()))
        .toList();
  }

  private List<String> listOptionValues(String option) {
    return arguments.stream()
        .filter(
            argument ->
                argument.size() >= 2
                    && SqlText.isSameName(argument.get(0).getName(), option)
                    && argument.get(1).matches("="))
        .map(argument -> argument.size() == 2 ? "" : foldCase(argument.get(2).getName()))
        .toList();
  }

  private static boolean canRead(Database database, String query) {
    return ReferenceRules.findCompileError(database, query).isEmpty();
  }
}
