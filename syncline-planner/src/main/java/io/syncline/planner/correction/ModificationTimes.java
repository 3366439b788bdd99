package io.syncline.planner.correction;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.isSameName;

import io.syncline.core.row.Cell;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.Token;
import io.syncline.core.sql.TokenCursor;
import io.syncline.core.sql.UpdateStatement;
import io.syncline.storage.batch.LateEditQueue.Row;
import io.syncline.storage.conflict.TimeTriggerRules;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.sqlite.FixedTimeFunctions;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The columns that an UPDATE trigger sets to the current time whenever a row changes, such as
 * {@code updated_at}. Their values are nobody's work, so their loss is not listed.
 */
final class ModificationTimes {
  private final List<TimeColumn> columns = new ArrayList<>();

  /** A change of one of {@code firingColumns} sets {@code column}; any change if there are none. */
  private record TimeColumn(Table table, Column column, List<Column> firingColumns) {
    /** Also matches the ids that {@code current} had in earlier versions. */
    boolean hasId(Column current, int columnId) {
      Column other = table.findColumn(columnId);
      return other != null
          && (isSameName(other.name(), current.name())
              || table.getLineage().replaces(current.id(), columnId));
    }
  }

  /** Reads the triggers of {@code shadow}. */
  ModificationTimes(RowReader shadow) {
    for (SchemaObject object : SchemaObject.readApplicationObjects(shadow.getDatabase())) {
      if (object.isTrigger() && !object.isLocal() && object.hasTriggerEvent("UPDATE")) {
        addTrigger(object, shadow.getCatalog());
      }
    }
  }

  private void addTrigger(SchemaObject trigger, Catalog catalog) {
    TokenCursor cursor = trigger.parseSql().skipObjectName();
    List<Token> firingTokens = new ArrayList<>(cursor.readUntil("ON"));
    cursor.readUntil("WHEN", "BEGIN");
    List<Token> condition = cursor.readUntil("BEGIN");
    firingTokens.addAll(condition);
    if (TimeTriggerRules.selectsEvent(condition)) {
      return;
    }
    while (cursor.skipIfAt("BEGIN") || cursor.skipIfAt(";")) {
      UpdateStatement.parse(
              SqlStatement.parse(SqlText.getSource(trigger.sql(), cursor.readUntil(";"))))
          .filter(update -> !TimeTriggerRules.comparesWithLiteral(update.condition()))
          .ifPresent(
              update ->
                  catalog
                      .findLiveTable(update.tableName())
                      .ifPresent(
                          table ->
                              addAssignments(
                                  table,
                                  update,
                                  trigger.belongsTo(table.getName()) ? firingTokens : List.of())));
    }
  }

  private void addAssignments(Table table, UpdateStatement update, List<Token> firingTokens) {
    for (Column column : table.getCellColumns()) {
      List<Token> value = update.assignments().getOrDefault(foldCase(column.name()), List.of());
      if (FixedTimeFunctions.canReadCurrentTime(
              value.stream().map(Token::text).collect(Collectors.joining(" ")))
          && listOtherColumns(table, column, value).isEmpty()) {
        columns.add(new TimeColumn(table, column, listOtherColumns(table, column, firingTokens)));
      }
    }
  }

  private static List<Column> listOtherColumns(Table table, Column excluded, List<Token> tokens) {
    return table.getLiveColumns().stream()
        .filter(column -> !column.equals(excluded))
        .filter(
            column ->
                tokens.stream()
                    .anyMatch(
                        token ->
                            token.isIdentifier() && isSameName(token.getName(), column.name())))
        .toList();
  }

  /** Returns whether a trigger sets {@code columnId} in an edit that writes {@code writtenIds}. */
  boolean isSetByTrigger(int tableId, int columnId, List<Integer> writtenIds) {
    return columns.stream()
        .filter(time -> time.table.getId() == tableId && time.hasId(time.column, columnId))
        .anyMatch(
            time ->
                time.firingColumns.isEmpty()
                    || time.firingColumns.stream()
                        .anyMatch(
                            column -> writtenIds.stream().anyMatch(id -> time.hasId(column, id))));
  }

  /** Returns {@code edit} without the cells that a trigger has set to the current time. */
  Row removeCells(Row edit) {
    List<Cell> cells = edit.state().cells();
    List<Integer> writtenIds = cells.stream().map(Cell::columnId).toList();
    return new Row(
        edit.tableId(),
        edit.state()
            .withCells(
                cells.stream()
                    .filter(cell -> !isSetByTrigger(edit.tableId(), cell.columnId(), writtenIds))
                    .toList()));
  }
}
