package io.syncline.planner.plan;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.isSameName;

import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.sql.Tokenizer;
import io.syncline.core.sql.UpdateStatement;
import io.syncline.storage.schema.TableInfo;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * An AFTER UPDATE trigger whose only statement sets columns of the row that fired it, such as
 * {@code updated_at}.
 *
 * @param condition the WHEN expression, or no tokens
 */
record OwnRowTrigger(UpdateStatement update, List<Token> condition, TableInfo table) {
  /** Returns empty unless {@code definition} creates such a trigger on {@code table}. */
  static Optional<OwnRowTrigger> parse(SqlStatement definition, TableLineage table) {
    if (definition.getKind() != StatementKind.CREATE_TRIGGER
        || !isSameName(definition.getTableName(), table.getName())) {
      return Optional.empty();
    }
    TokenCursor cursor = definition.skipObjectName();
    boolean isAfterUpdate = cursor.isAt("AFTER", "UPDATE");
    cursor.readUntil("WHEN", "BEGIN");
    List<Token> condition = cursor.skipIfAt("WHEN") ? cursor.readUntil("BEGIN") : List.of();
    cursor.readToken();
    SqlStatement body = SqlStatement.parse(RowIdentities.joinTokens(cursor.readUntil(";")));
    return UpdateStatement.parse(body)
        .filter(
            update ->
                isAfterUpdate
                    && cursor.isAt(";", "END")
                    && isSameName(update.tableName(), table.getName())
                    && selectsOwnRow(update.condition(), table))
        .map(update -> new OwnRowTrigger(update, condition, table.getInfo()));
  }

  /**
   * Returns the trigger's effect as an UPDATE of the whole table.
   *
   * @param firingCondition SQL that is true for the rows that fire the trigger; empty for all rows
   * @param oldValueFormatter returns SQL for the value that a column had before the firing
   *     statement
   */
  UpdateStatement toUpdate(String firingCondition, UnaryOperator<String> oldValueFormatter) {
    Map<String, List<Token>> assignments = new LinkedHashMap<>();
    update
        .assignments()
        .forEach(
            (name, value) ->
                assignments.put(
                    name, Tokenizer.tokenize(replaceRowNames(value, oldValueFormatter))));
    String where =
        Stream.of(firingCondition, replaceRowNames(condition, oldValueFormatter))
            .filter(term -> !term.isEmpty())
            .map(term -> "(" + term + ")")
            .collect(Collectors.joining(" AND "));
    return new UpdateStatement(
        update.tableName(), update.alias(), assignments, Tokenizer.tokenize(where));
  }

  /**
   * Unlike a column, {@code new.x} has no affinity unless it is the rowid. Unary plus removes it.
   */
  private String replaceRowNames(List<Token> expression, UnaryOperator<String> oldValueFormatter) {
    List<String> words = new ArrayList<>();
    for (TokenCursor cursor = new TokenCursor(expression); cursor.hasNext(); ) {
      Token token = cursor.readToken();
      boolean isOld = isSameName(token.getName(), "old");
      if ((isOld || isSameName(token.getName(), "new")) && cursor.skipIfAt(".")) {
        Token column = cursor.readToken();
        String value = isOld ? oldValueFormatter.apply(column.getName()) : column.text();
        boolean keepsAffinity = isRowValue(expression) || isRowid(column.getName());
        words.add(keepsAffinity ? value : "(+ " + value + ")");
      } else if (!(isSameName(token.getName(), update.alias()) && cursor.skipIfAt("."))) {
        words.add(token.text());
      }
    }
    return String.join(" ", words);
  }

  private boolean isRowid(String columnName) {
    return table.findColumn(columnName).isEmpty()
        || (table.hasRowidAlias() && isSameName(table.key().get(0).name(), columnName));
  }

  /**
   * Returns whether {@code where} is {@code key = new.key} for each key column, and nothing else.
   */
  private static boolean selectsOwnRow(List<Token> where, TableLineage table) {
    Set<String> names = new HashSet<>();
    for (TokenCursor cursor = new TokenCursor(where); cursor.hasNext(); cursor.skipIfAt("AND")) {
      TokenCursor term = new TokenCursor(cursor.readUntil("AND"));
      List<Token> left = term.readUntil("=", "==", "IS");
      List<Token> right = term.getRemainingTokens().stream().skip(1).toList();
      Optional<String> name =
          findComparedColumn(left, right).or(() -> findComparedColumn(right, left));
      if (name.isEmpty()) {
        return false;
      }
      names.add(name.get());
    }
    return names.equals(
            table.getInfo().key().stream()
                .map(column -> foldCase(column.name()))
                .collect(Collectors.toSet()))
        ? !names.isEmpty()
        : names.equals(Set.of("rowid"));
  }

  private static Optional<String> findComparedColumn(List<Token> column, List<Token> rowValue) {
    boolean isColumn =
        column.size() == 1
            || (column.size() == 3 && column.get(1).matches(".") && !isRowValue(column));
    return isColumn
            && isRowValue(rowValue)
            && isSameName(column.get(column.size() - 1).getName(), rowValue.get(2).getName())
        ? Optional.of(foldCase(rowValue.get(2).getName()))
        : Optional.empty();
  }

  private static boolean isRowValue(List<Token> tokens) {
    return tokens.size() == 3
        && foldCase(tokens.get(0).getName()).matches("new|old")
        && tokens.get(1).matches(".");
  }
}
