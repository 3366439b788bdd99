package io.syncline.storage.migration;

import static io.syncline.core.sql.SqlText.foldCase;
import static io.syncline.core.sql.SqlText.isSameName;

import io.syncline.core.batch.BatchHeader;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualEffects;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlStatement;
import io.syncline.core.sql.StatementKind;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.localtrigger.DerivedTableProbe;
import io.syncline.storage.localtrigger.DetachedTable;
import io.syncline.storage.migration.step.CopiedColumn;
import io.syncline.storage.outbox.OutboxEditor;
import io.syncline.storage.outbox.OutboxEditor.Operation;
import io.syncline.storage.row.RowClocks;
import io.syncline.storage.schema.ObjectDependencies;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.sqlite.Metadata;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Fires the local triggers of a table that a key change replaces.
 *
 * <p>If the file copies the key, they see the difference between the site's rows and the new ones.
 * Otherwise, and if the file also converts their tables, they see a DELETE of each old row before
 * the migration and an INSERT of each new row after it. A DELETE that no site made fires only
 * triggers that pass the {@link DerivedTableProbe}; the others are reported.
 */
final class ReplacedTableTriggers {
  private final Database database;
  private final String tableName;
  private final List<SchemaObject> previousTriggers;

  private final List<SqlStatement> statements;

  /** The steps from the creation of the new table on. */
  private final List<SqlStatement> laterStatements;

  /** The INSERT triggers that the migration itself fires for every new row. */
  private final List<SqlStatement> mergeTriggers;

  private final @Nullable ReplacedRows rows;

  /** The tables that the triggers can recreate. Computed only where it matters. */
  private final Set<String> derivedNames = new HashSet<>();

  /** The case-folded names of the triggers that have seen a DELETE of each old row. */
  private final Set<String> clearedTriggerNames = new HashSet<>();

  private final Migration migration;

  /** The kinds of edit that the old table has had, and that headquarters lacked. */
  private final Set<Operation> lateEvents;

  /** Whether the new table can lack an old row that no site deleted. */
  private final boolean hasLateRows;

  /** Call before {@code migration} replaces {@code tableName}. */
  ReplacedTableTriggers(
      Database database, Catalog previous, Migration migration, String tableName) {
    this.database = database;
    this.tableName = tableName;
    this.migration = migration;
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
    rows =
        previousTriggers.isEmpty()
            ? null
            : new ReplacedRows(
                database,
                previous.findLiveTable(tableName).orElseThrow(),
                migration.getCatalog().findLiveTable(tableName).orElseThrow(),
                CopiedColumn.readColumns(database, migration, tableName));
    lateEvents =
        rows == null
            ? Set.of()
            : findLateEvents(
                previous,
                previous.findLiveTable(tableName).orElseThrow(),
                migration.getResidualEffects());
    hasLateRows =
        rows != null
            && (lateEvents.contains(Operation.INSERT)
                || (!rows.matchesOldKey() && lateEvents.contains(Operation.UPDATE)));
    if (rows != null) {
      for (List<SchemaObject> group : readDependencies().groupBySharedTables(previousTriggers)) {
        if (group.stream()
            .allMatch(
                trigger ->
                    !previous.hasLocalObject(trigger.name())
                        || migration.getCatalog().hasLocalObject(trigger.name()))) {
          prepareGroup(group, rows.matchesOldKey());
        }
      }
    }
  }

  /** Fires the DELETEs of {@code triggers} if they cannot be given the difference of the rows. */
  private void prepareGroup(List<SchemaObject> triggers, boolean matchesOldKey) {
    Set<String> outputNames = findOutputNames(triggers.stream());
    boolean needsAllRows =
        !matchesOldKey
            || triggers.stream().anyMatch(ReplacedTableTriggers::readsRowid)
            || outputNames.stream()
                .anyMatch(name -> !listWritingStatements(statements, name).isEmpty());
    boolean isDerived =
        (needsAllRows || !lateEvents.isEmpty())
            && Stream.of("INSERT", "DELETE")
                .allMatch(
                    event ->
                        findOutputNames(
                                triggers.stream().filter(trigger -> trigger.hasTriggerEvent(event)))
                            .equals(outputNames))
            && DerivedTableProbe.recreatesRows(
                database, tableName, triggers, List.copyOf(outputNames));
    if (isDerived) {
      derivedNames.addAll(outputNames);
      if (needsAllRows
          && outputNames.stream().noneMatch(name -> isRefilled(name) || isUsedWithQuery(name))) {
        new DetachedTable(database, tableName).fireDeletes(triggers);
        triggers.forEach(trigger -> clearedTriggerNames.add(foldCase(trigger.name())));
      }
    }
  }

  /** Such a statement can copy the table's rows, or compute them itself. */
  private boolean isUsedWithQuery(String name) {
    return statements.stream()
        .filter(
            statement ->
                statement.getKind() == StatementKind.DATA_CHANGE
                    || statement.getKind() == StatementKind.CREATE_TABLE)
        .anyMatch(
            statement ->
                statement.containsName(name)
                    && (statement.containsSequence("SELECT")
                        || statement.getTokens().stream()
                            .anyMatch(token -> isSameName(token.getName(), "rebuild"))
                        || (statement.containsSequence("SET")
                            && statement.containsSequence("FROM"))));
  }

  private Set<String> findOutputNames(Stream<SchemaObject> triggers) {
    ObjectDependencies dependencies = readDependencies();
    return triggers
        .flatMap(trigger -> dependencies.findWrittenNames(trigger.parseSql()).stream())
        .filter(
            name -> !isSearchIndex(name) && SchemaObject.find(database, "table", name).isPresent())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  private ObjectDependencies readDependencies() {
    return new ObjectDependencies(SchemaObject.readApplicationObjects(database));
  }

  private static boolean readsRowid(SchemaObject trigger) {
    return Stream.of("ROWID", "_ROWID_", "OID")
        .anyMatch(name -> trigger.parseSql().containsSequence(".", name));
  }

  private Set<Operation> findLateEvents(Catalog catalog, Table table, ResidualEffects effects) {
    Predicate<@Nullable Timestamp> isLate =
        time -> time != null && effects.isLate(time.siteId(), time.clock());
    Set<Operation> events = EnumSet.noneOf(Operation.class);
    new RowClocks(database)
        .forEachClock(
            table,
            row -> {
              if (isLate.test(row.isVisible() ? row.insertTime() : row.deleteTime())) {
                events.add(row.isVisible() ? Operation.INSERT : Operation.DELETE);
              }
              if (row.isVisible()
                  && row.cells().stream()
                      .anyMatch(
                          cell ->
                              isLate.test(cell.timestamp())
                                  && !cell.timestamp().equals(row.insertTime()))) {
                events.add(Operation.UPDATE);
              }
            });
    // Headquarters runs a file on its own unsealed edits too.
    int siteId = (int) new Metadata(database).getLong("site_id");
    LongPredicate isIncluded =
        wallMillis ->
            siteId == BatchHeader.HEADQUARTERS_SITE_ID
                && !effects.isLate(siteId, Timestamp.toClock(wallMillis));
    new OutboxEditor(database, catalog)
        .forEachWrite(
            0,
            Long.MAX_VALUE,
            write -> {
              if (write.table().getId() == table.getId() && !isIncluded.test(write.wallMillis())) {
                events.add(write.operation());
              }
            });
    return events;
  }

  /**
   * Refuses the migration if a correction would fire a trigger again for a late edit whose effect
   * is still in that trigger's tables. {@code firedTriggers} have seen the difference of the rows,
   * which undoes a late UPDATE.
   */
  private void checkLateEdits(
      List<SchemaObject> firedTriggers, List<SchemaObject> skippedTriggers) {
    List<String> names =
        Stream.concat(
                skippedTriggers.stream(),
                firedTriggers.stream()
                    .filter(
                        trigger ->
                            !trigger.hasTriggerEvent("UPDATE")
                                && !derivedNames.containsAll(findOutputNames(Stream.of(trigger)))))
            .filter(
                trigger ->
                    lateEvents.stream().anyMatch(event -> trigger.hasTriggerEvent(event.name())))
            .filter(this::addsOrUpdatesRows)
            .map(SchemaObject::name)
            .distinct()
            .toList();
    if (!names.isEmpty() && migration.getResidualEffects().isCorrectable()) {
      throw new RepeatedFiringException(migration, tableName, names);
    }
  }

  /** A trigger that only deletes rows has no further effect if it fires again. */
  private boolean addsOrUpdatesRows(SchemaObject trigger) {
    return readDependencies().listReachedStatements(trigger.parseSql()).stream()
        .anyMatch(
            statement -> statement.containsSequence("INTO") || statement.containsSequence("SET"));
  }

  /** Call after the migration. Returns the triggers that could not fire. */
  List<SchemaObject> fireTriggers() {
    if (rows == null) {
      return List.of();
    }

    List<SchemaObject> refillingTriggers =
        readDependencies().groupBySharedTables(listTriggers()).stream()
            .filter(
                group ->
                    group.stream()
                        .anyMatch(
                            trigger -> clearedTriggerNames.contains(foldCase(trigger.name()))))
            .flatMap(List::stream)
            .toList();
    List<SchemaObject> selectedTriggers = new ArrayList<>();
    List<SchemaObject> skippedTriggers = new ArrayList<>();
    for (SchemaObject trigger : listTriggers()) {
      List<String> outputNames = trigger.parseSql().findWrittenTables();
      if (!refillingTriggers.contains(trigger)
          && previousTriggers.stream()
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
        boolean canDeleteLocalData =
            hasLateRows
                && trigger.hasTriggerEvent("DELETE")
                && !derivedNames.containsAll(findOutputNames(Stream.of(trigger)));
        (isRecomputed || canDeleteLocalData ? skippedTriggers : selectedTriggers).add(trigger);
      }
    }
    boolean arePaired = rows.tryPairRows();
    if (arePaired) {
      rows.fireChanges(selectedTriggers);
    } else {
      skippedTriggers.addAll(selectedTriggers);
    }
    if (rows.hasChanges(arePaired)) {
      checkLateEdits(selectedTriggers, skippedTriggers);
    } else {
      skippedTriggers.clear();
    }
    if (arePaired && !rows.keepsRowids()) {
      selectedTriggers.stream()
          .filter(ReplacedTableTriggers::readsRowid)
          .forEach(skippedTriggers::add);
    }
    rows.dropCopies();
    new DetachedTable(database, tableName).fireInserts(refillingTriggers);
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
