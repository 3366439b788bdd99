package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.isSameName;

import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualEffects;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import io.syncline.storage.outbox.OutboxEditor;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.schema.definition.SchemaObject;
import io.syncline.storage.schema.step.CopiedColumn;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Selects the local triggers of a table for a {@link KeyChangeReplay}, and runs it. */
final class ReplacedTableTriggers {
  private final Database database;
  private final String tableName;
  private final List<SchemaObject> previousTriggers;

  private final List<SqlStatement> statements;

  /** The steps from the creation of the new table on. */
  private final List<SqlStatement> laterStatements;

  /** The INSERT triggers that the migration itself fires for every new row. */
  private final List<SqlStatement> mergeTriggers;

  private final @Nullable KeyChangeReplay replay;

  /** Whether the new table can lack an old row that no site deleted. */
  private final boolean hasLateRows;

  /** Call before {@code migration} replaces {@code tableName}. */
  ReplacedTableTriggers(
      Database database, Catalog previous, Migration migration, String tableName) {
    this.database = database;
    this.tableName = tableName;
    statements = migration.getSteps().stream().map(step -> SqlStatement.parse(step.sql())).toList();
    laterStatements =
        statements.stream().dropWhile(statement -> !createsTable(statement, tableName)).toList();
    mergeTriggers =
        migration.getResidualEffects().batches().isEmpty()
            ? List.of()
            : migration.getLeadingSteps().stream()
                .map(step -> SqlStatement.parse(step.sql()))
                .filter(
                    statement ->
                        statement.getKind() == StatementKind.CREATE_TRIGGER
                            && isSameName(statement.getTableName(), tableName)
                            && statement.containsSequence("INSERT", "ON"))
                .toList();
    previousTriggers = listTriggers();
    replay =
        previousTriggers.isEmpty()
            ? null
            : new KeyChangeReplay(
                database,
                previous.findLiveTable(tableName).orElseThrow(),
                migration.getCatalog().findLiveTable(tableName).orElseThrow(),
                CopiedColumn.readColumns(database, migration, tableName));
    hasLateRows =
        replay != null
            && containsLateRow(
                previous,
                previous.findLiveTable(tableName).orElseThrow(),
                migration.getResidualEffects(),
                !replay.matchesOldKey());
  }

  private boolean containsLateRow(
      Catalog catalog, Table table, ResidualEffects effects, boolean includesUpdates) {
    Predicate<@Nullable Timestamp> isLate =
        time -> time != null && effects.isLate(time.siteId(), time.clock());
    boolean[] isFound = new boolean[1];
    new RowClocks(database)
        .forEachClock(
            table,
            row ->
                isFound[0] |=
                    row.isVisible()
                        && (isLate.test(row.insertTime())
                            || (includesUpdates
                                && row.cells().stream()
                                    .anyMatch(cell -> isLate.test(cell.timestamp())))));
    new OutboxEditor(database, catalog)
        .forEachWrite(
            0,
            Long.MAX_VALUE,
            write ->
                isFound[0] |=
                    write.table().getId() == table.getId()
                        && (write.operation() == OutboxEditor.Operation.INSERT
                            || (includesUpdates
                                && write.operation() == OutboxEditor.Operation.UPDATE)));
    return isFound[0];
  }

  /** Call after the migration. Returns the triggers that could not fire. */
  List<SchemaObject> fireTriggers() {
    if (replay == null) {
      return List.of();
    }
    List<SchemaObject> selectedTriggers = new ArrayList<>();
    List<SchemaObject> skippedTriggers = new ArrayList<>();
    for (SchemaObject trigger : listTriggers()) {
      List<String> outputNames = trigger.parseSql().findWrittenTables();
      if (previousTriggers.stream()
          .anyMatch(
              previous ->
                  isSameName(previous.name(), trigger.name())
                      || outputNames.stream()
                          .anyMatch(name -> writesTable(previous.parseSql(), name)))) {
        // Such a step may have applied the difference already.
        boolean isRecomputed =
            outputNames.stream()
                .anyMatch(
                    name ->
                        !isSearchIndex(name)
                            && (isRefilled(name)
                                || !listWritingStatements(statements, name).isEmpty()));
        boolean canDeleteLocalData = hasLateRows && trigger.hasTriggerEvent("DELETE");
        (isRecomputed || canDeleteLocalData ? skippedTriggers : selectedTriggers).add(trigger);
      }
    }
    boolean hasFired = replay.tryFireTriggers(selectedTriggers);
    if (hasFired && !replay.hasChangedRows()) {
      skippedTriggers.clear();
    }
    selectedTriggers.stream()
        .filter(
            trigger ->
                !hasFired
                    || (trigger.parseSql().containsSequence(".", "ROWID") && !replay.keepsRowids()))
        .forEach(skippedTriggers::add);
    replay.dropOldRows();
    return skippedTriggers;
  }

  /** Returns the local triggers that write a table which the migration does not refill. */
  private List<SchemaObject> listTriggers() {
    return SchemaObject.readApplicationObjects(database).stream()
        .filter(object -> object.isTrigger() && object.isLocal() && object.belongsTo(tableName))
        .filter(
            trigger -> !trigger.parseSql().findWrittenTables().stream().allMatch(this::isRefilled))
        .toList();
  }

  private boolean isRefilled(String name) {
    return isSearchIndex(name)
        || mergeTriggers.stream().anyMatch(trigger -> writesTable(trigger, name))
        || listWritingStatements(laterStatements, name).stream()
            .anyMatch(
                statement ->
                    statement.containsName(tableName)
                        && (statement.containsSequence("INTO") || createsTable(statement, name)));
  }

  private boolean isSearchIndex(String name) {
    return SchemaObject.find(database, "table", name)
        .flatMap(SchemaObject::findContentTableName)
        .filter(contentName -> isSameName(contentName, tableName))
        .isPresent();
  }

  /** Returns the {@code steps} that create or write the table {@code name}. */
  private static List<SqlStatement> listWritingStatements(List<SqlStatement> steps, String name) {
    return steps.stream()
        .filter(
            statement ->
                createsTable(statement, name)
                    || (statement.getKind() == StatementKind.DATA_CHANGE
                        && writesTable(statement, name)))
        .toList();
  }

  private static boolean createsTable(SqlStatement statement, String name) {
    return statement.getKind() == StatementKind.CREATE_TABLE
        && isSameName(statement.getObjectName(), name);
  }

  private static boolean writesTable(SqlStatement statement, String name) {
    return statement.findWrittenTables().stream().anyMatch(written -> isSameName(written, name));
  }
}
