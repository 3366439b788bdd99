package io.syncline.storage.conflict;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.sql.UpdateStatement;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.sqlite.Metadata;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * The columns, such as {@code updated_at}, that a trigger sets to the current time whenever a row
 * changes. A lost value of one is nobody's work.
 */
final class TimeColumns {
  /** Tests a row with the alias {@code entry}. */
  static final String IS_TIME_COLUMN_SQL =
      "EXISTS (SELECT 1 FROM _syncline_meta WHERE name = 'time_column:' || entry.table_id || ':' || entry.column_id)";

  private static final Pattern CURRENT_TIME =
      Pattern.compile(
          "(?i)current_(time|date)|['\"]now['\"]|(time|date|unixepoch|julianday)\\(('subsec')?\\)|strftime\\('[^']*'\\)");

  /** A modifier such as {@code '+30 days'} or {@code 'start of month'} gives another time. */
  private static final Pattern OFFSET_MODIFIER =
      Pattern.compile("(?i)'([+-]?\\d|start of|weekday).*");

  private TimeColumns() {}

  /**
   * Call it in the transaction of each migration, after its steps. A dropped or transformed column
   * keeps its mark, because conflicts keep its id.
   */
  static void storeColumns(Database database, Catalog catalog) {
    for (Table table : catalog.getLiveTables()) {
      for (Column column : table.getLiveColumns()) {
        database.execute("DELETE FROM _syncline_meta WHERE name = ?", formatName(table, column));
      }
    }
    for (SchemaObject object : SchemaObject.readApplicationObjects(database)) {
      if (object.isTrigger() && !object.isLocal() && object.hasTriggerEvent("UPDATE")) {
        catalog
            .findLiveTable(object.tableName())
            .ifPresent(
                table -> {
                  List<String> names = listTimeColumnNames(object, table);
                  table.getLiveColumns().stream()
                      .filter(column -> names.contains(SqlText.foldCase(column.name())))
                      .forEach(
                          column -> new Metadata(database).setValue(formatName(table, column), 1));
                });
      }
    }
  }

  private static String formatName(Table table, Column column) {
    return "time_column:" + table.getId() + ":" + column.id();
  }

  private static List<String> listTimeColumnNames(SchemaObject trigger, Table table) {
    TokenCursor cursor = trigger.parseSql().skipObjectName();
    cursor.readUntil("WHEN", "BEGIN");
    if (TimeTriggerRules.selectsEvent(cursor.readUntil("BEGIN"))) {
      return List.of();
    }
    List<String> names = new ArrayList<>();
    while (cursor.skipIfAt("BEGIN") || cursor.skipIfAt(";")) {
      UpdateStatement.parse(
              SqlStatement.parse(SqlText.getSource(trigger.sql(), cursor.readUntil(";"))))
          .filter(update -> SqlText.isSameName(update.tableName(), table.getName()))
          .filter(update -> !TimeTriggerRules.comparesWithLiteral(update.condition()))
          .ifPresent(
              update ->
                  update.assignments().entrySet().stream()
                      .filter(assignment -> isCurrentTime(assignment.getValue(), table))
                      .forEach(assignment -> names.add(assignment.getKey())));
    }
    return names;
  }

  private static boolean isCurrentTime(List<Token> expression, Table table) {
    return CURRENT_TIME
            .matcher(expression.stream().map(Token::text).collect(Collectors.joining()))
            .find()
        && expression.stream()
            .noneMatch(
                token ->
                    token.matchesAny(".", "FROM", "CASE", "IIF", "+", "||")
                        || OFFSET_MODIFIER.matcher(token.text()).matches()
                        || table.getLiveColumns().stream()
                            .anyMatch(
                                column -> SqlText.isSameName(column.name(), token.getName())));
  }
}
