package io.syncline.storage.localtrigger;

import io.syncline.pages.sqlite.Database;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableOrder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/**
 * Writes the net row changes of one transaction in the {@link ChangeOrder}, so that each local
 * trigger sees each change once, with the tables as they are at that point of the order. A trigger
 * that fails is skipped for that row and listed; it never prevents the change.
 */
public final class RowChangeQueue {
  /** FTS5 writes a segment after each statement, which costs ten times as much as a row. */
  private static final int MAX_ROWS_PER_STATEMENT = 512;

  private static final String ORDER_PROBLEM =
      "it ran for every row, but its result depends on the order of rows that have no timestamp, such as adopted ones";

  /** The changes that one SQL statement can write in any order. */
  private record Group(StagedChanges changes, long level, long rank, String shape, String sql) {}

  private final Database database;
  private final LocalTriggerSchema schema;
  private final TriggerMonitor monitor;
  private final List<StagedChanges> tables = new ArrayList<>();

  /** {@code monitor} has instrumented the triggers that {@code database} fires. */
  public RowChangeQueue(Database database, LocalTriggerSchema schema, TriggerMonitor monitor) {
    this.database = database;
    this.schema = schema;
    this.monitor = monitor;
  }

  /**
   * Returns the empty list of changes to {@code target}. Only one queue of a connection may have
   * any.
   */
  public StagedChanges addTable(StagedChanges.Target target) {
    StagedChanges changes = new StagedChanges(database, target, tables.size());
    tables.add(changes);
    return changes;
  }

  /**
   * Writes and removes all changes, in the open transaction.
   *
   * @throws RejectedChangeException if a table does not accept a change
   */
  public void applyChanges() {
    if (tables.isEmpty()) {
      return;
    }
    tables.sort(Comparator.comparing(table -> schema.hasTrigger(table.getTarget().tableName())));
    List<StagedChanges> sortedTables =
        TableOrder.sortParentsFirst(
            database, sortReadTablesFirst(), table -> table.getTarget().tableName());
    for (StagedChanges changes : tables) {
      String tableName = changes.getTarget().tableName();
      if (schema.readsTable(tableName, tableName)) {
        changes.sortByClock();
      }
    }
    List<StagedChanges> unorderedTables =
        tables.stream()
            .filter(table -> !listReadingTriggers(table).isEmpty() && table.hasUnorderedInserts())
            .toList();
    if (unorderedTables.isEmpty()) {
      writeChanges(sortedTables);
    } else {
      writeInBothOrders(sortedTables, unorderedTables);
    }
    tables.forEach(StagedChanges::clearChanges);
    tables.clear();
  }

  private List<SchemaObject> listReadingTriggers(StagedChanges table) {
    String name = table.getTarget().tableName();
    return schema.listQueries(name, name).stream()
        .map(TriggerQuery::trigger)
        .distinct()
        .filter(trigger -> monitor.isMonitored(trigger) && trigger.hasTriggerEvent("INSERT"))
        .toList();
  }

  /**
   * Writes INSERTs whose order is unknown after the rows that their triggers look up. Lists each
   * trigger whose tables get other rows if the remaining order is reversed.
   */
  private void writeInBothOrders(
      List<StagedChanges> sortedTables, List<StagedChanges> unorderedTables) {
    monitor
        .callAndRollBack(
            () -> {
              writeChanges(sortedTables);
              return unorderedTables.stream()
                  .map(table -> new RowLookups(database, schema, table, listReadingTriggers(table)))
                  .toList();
            })
        .forEach(RowLookups::storeLookups);
    List<SchemaObject> triggers =
        unorderedTables.stream().flatMap(table -> listReadingTriggers(table).stream()).toList();
    Supplier<OutputDigests> forwardWrite =
        () -> {
          writeChanges(sortedTables);
          return new OutputDigests(database, schema.getDependencies(), triggers);
        };
    if (monitor.hasFailedAlternative()) {
      writeChanges(sortedTables);
      triggers.forEach(trigger -> monitor.listTrigger(trigger, ORDER_PROBLEM));
      return;
    }
    // A value that differs between the two forward runs, such as the time, does not depend on the
    // order.
    OutputDigests first = monitor.callAndRollBack(forwardWrite);
    OutputDigests reversed =
        monitor.callAlternative(
            () -> {
              unorderedTables.forEach(StagedChanges::reverseUnorderedChanges);
              return forwardWrite.get();
            });
    OutputDigests last = forwardWrite.get();
    triggers.stream()
        .filter(trigger -> reversed.differsFromBoth(trigger, first, last))
        .forEach(trigger -> monitor.listTrigger(trigger, ORDER_PROBLEM));
  }

  private void writeChanges(List<StagedChanges> sortedTables) {
    if (sortedTables.size() == 1 && !sortedTables.get(0).hasSeveralChanges()) {
      writeInOrder(sortedTables);
    } else {
      monitor.runWithScopedActions(() -> writeInOrder(sortedTables));
    }
  }

  private void writeInOrder(List<StagedChanges> sortedTables) {
    ChangeOrder order = new ChangeOrder(database, sortedTables, monitor);
    long maxLevel = order.assignLevels(schema);
    monitor.runRowWrites(
        sortedTables.stream().map(table -> table.getTarget().tableName()).toList(),
        duplicates -> writeLevels(sortedTables, order, maxLevel, duplicates));
  }

  private void writeLevels(
      List<StagedChanges> sortedTables,
      ChangeOrder order,
      long maxLevel,
      TransientDuplicates duplicates) {
    for (long level = 0; level <= maxLevel; level++) {
      List<Group> groups = new ArrayList<>();
      for (int index = 0; index < sortedTables.size(); index++) {
        StagedChanges changes = sortedTables.get(index);
        for (String shape : changes.listShapes(level)) {
          groups.add(
              new Group(
                  changes,
                  level,
                  order.getRank(index, shape.charAt(0)),
                  shape,
                  changes.formatWrite(shape)));
        }
      }
      groups.sort(Comparator.comparingLong(Group::rank));
      groups.forEach(group -> writeGroup(group, duplicates));
    }
  }

  /** Puts each table after those that its triggers read, except within a cycle. */
  private List<StagedChanges> sortReadTablesFirst() {
    List<StagedChanges> unvisited = new ArrayList<>(tables);
    List<StagedChanges> sorted = new ArrayList<>();
    tables.forEach(table -> visitTable(table, unvisited, sorted));
    return sorted;
  }

  private void visitTable(
      StagedChanges table, List<StagedChanges> unvisited, List<StagedChanges> sorted) {
    if (unvisited.remove(table)) {
      tables.stream()
          .filter(
              other ->
                  schema.readsTable(table.getTarget().tableName(), other.getTarget().tableName()))
          .forEach(other -> visitTable(other, unvisited, sorted));
      sorted.add(table);
    }
  }

  private void writeGroup(Group group, TransientDuplicates duplicates) {
    long previousId = 0;
    while (true) {
      List<Long> ids =
          group.changes().listIds(group.level(), group.shape(), previousId, MAX_ROWS_PER_STATEMENT);
      if (ids.isEmpty()) {
        return;
      }
      if (ids.size() == 1 || monitor.tryStatement(() -> writeRows(group, ids)).isPresent()) {
        ids.forEach(id -> monitor.writeRow(() -> writeRows(group, List.of(id)), duplicates));
      }
      previousId = ids.get(ids.size() - 1);
    }
  }

  private void writeRows(Group group, List<Long> ids) {
    long rowCount =
        database.execute(
            group.sql(), group.level(), group.shape(), ids.get(0), ids.get(ids.size() - 1));
    if (rowCount != ids.size()) {
      throw new RejectedChangeException(group.changes().getTarget().tableName());
    }
  }
}
