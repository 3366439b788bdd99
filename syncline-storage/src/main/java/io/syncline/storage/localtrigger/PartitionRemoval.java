package io.syncline.storage.localtrigger;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.partition.Subscription;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.sql.StatementKind;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.localtrigger.RemovedRowArchive.LostRow;
import io.syncline.storage.row.SubscribedRows;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.schema.TableInfo;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Deletes the rows of the partitions that a site leaves from the tables that local triggers
 * observe. No user has deleted them, so the triggers must erase no row that only the application
 * can write again.
 *
 * <p>Each local table that an INSERT trigger writes follows the DELETEs, because the INSERTs of a
 * regained partition require that. Its rows that those would not recreate are archived. Any other
 * local table that would lose a row stays unchanged.
 */
final class PartitionRemoval {
  private static final String PROBLEM =
      "the site has left a partition, and the trigger could not change %s for its rows, because inserting them again would not undo that";
  private static final String ARCHIVE_PROBLEM =
      "the site has left a partition, and the trigger deleted local rows that inserting the partition's rows again would not recreate; %s has them until they are restored";
  private static final List<String> EVENTS = List.of("INSERT", "UPDATE", "DELETE");

  private final Database database;
  private final LocalTriggerSchema schema;
  private final TriggerMonitor monitor;
  private final Subscription subscription;
  private final Function<Table, StagedChanges.Target> targetFactory;
  private final RowChangeQueue queue;

  PartitionRemoval(
      Database database,
      LocalTriggerSchema schema,
      TriggerMonitor monitor,
      Subscription subscription,
      Function<Table, StagedChanges.Target> targetFactory) {
    this.database = database;
    this.schema = schema;
    this.monitor = monitor;
    this.subscription = subscription;
    this.targetFactory = targetFactory;
    queue = new RowChangeQueue(database, schema, monitor);
  }

  void removeRows(List<Table> liveTables) {
    List<Table> tables =
        liveTables.stream()
            .filter(table -> schema.isObserved(table.getName()))
            .filter(table -> database.queryLong("SELECT 1 FROM " + formatRemovedRows(table)) != 0)
            .toList();
    List<SchemaObject> triggers =
        tables.stream().flatMap(table -> schema.streamDeleteTriggers(table.getName())).toList();
    List<SchemaObject> outputs =
        triggers.stream()
            .flatMap(trigger -> findOutputNames(trigger).stream())
            .distinct()
            .flatMap(name -> SchemaObject.find(database, "table", name).stream())
            .filter(this::tryCopyRows)
            .toList();
    Set<String> derivedNames =
        schema
            .streamInsertTriggers()
            .flatMap(trigger -> findOutputNames(trigger).stream())
            .collect(Collectors.toSet());
    Predicate<SchemaObject> isDerived =
        output -> derivedNames.contains(SqlText.foldCase(output.name()));
    Map<SchemaObject, List<LostRow>> lostRowsByOutput =
        outputs.isEmpty() ? Map.of() : findLostRows(tables, outputs, isDerived);
    List<SchemaObject> keptOutputs = new ArrayList<>();
    Map<SchemaObject, String> archiveNamesByOutput = new LinkedHashMap<>();
    lostRowsByOutput.forEach(
        (output, rows) -> {
          if (isDerived.test(output)) {
            archiveNamesByOutput.put(
                output, createArchive(output).saveRows(getCopyName(output.name()), rows));
          } else {
            keptOutputs.add(output);
          }
        });
    keptOutputs.stream().filter(output -> !isVirtual(output)).forEach(this::createGuards);
    deleteRows(tables);
    for (SchemaObject output : keptOutputs) {
      if (isVirtual(output)) {
        restoreRows(output);
      } else {
        EVENTS.forEach(
            event -> database.executeScript("DROP TRIGGER temp." + getGuardName(output, event)));
      }
    }
    outputs.forEach(output -> database.executeScript("DROP TABLE " + getCopyName(output.name())));
    triggers.forEach(trigger -> listTrigger(trigger, keptOutputs, archiveNamesByOutput));
  }

  private Set<String> findOutputNames(SchemaObject trigger) {
    return schema.getDependencies().findWrittenNames(trigger.parseSql());
  }

  /** Returns false if {@code output} needs a module or a function of the application. */
  private boolean tryCopyRows(SchemaObject output) {
    try {
      database.executeScript(
          Text.format(
              "CREATE TABLE %s AS SELECT %s%s FROM main.%s",
              getCopyName(output.name()),
              isVirtual(output) ? "rowid AS _syncline_rowid, " : "",
              joinColumnNames(output),
              quoteIdentifier(output.name())));
      return true;
    } catch (StorageException e) {
      if (!e.isStatementError()) {
        throw e;
      }
      return false; // Each firing that writes it fails too.
    }
  }

  /**
   * Deletes and inserts the removed rows, and undoes that. Omits the outputs that lose no row, and
   * the derived ones whose rows are only updated, such as totals and counters.
   */
  private Map<SchemaObject, List<LostRow>> findLostRows(
      List<Table> tables, List<SchemaObject> outputs, Predicate<SchemaObject> isDerived) {
    return monitor.callAndRollBack(
        () -> {
          List<StagedChanges.Target> targets = tables.stream().map(this::copyRemovedRows).toList();
          deleteRows(tables);
          List<SchemaObject> comparedOutputs =
              outputs.stream().filter(isDerived.negate().or(this::hasFewerRows)).toList();
          targets.forEach(
              target -> queue.addTable(target).addInserts(getCopyName(target.tableName())));
          queue.applyChanges();
          Map<SchemaObject, List<LostRow>> rowsByOutput = new LinkedHashMap<>();
          for (SchemaObject output : comparedOutputs) {
            rowsByOutput.put(
                output, createArchive(output).findLostRows(getCopyName(output.name())));
          }
          rowsByOutput.values().removeIf(List::isEmpty);
          return rowsByOutput;
        });
  }

  private boolean hasFewerRows(SchemaObject output) {
    return database.queryLong("SELECT count(*) FROM main." + quoteIdentifier(output.name()))
        < database.queryLong("SELECT count(*) FROM " + getCopyName(output.name()));
  }

  private RemovedRowArchive createArchive(SchemaObject output) {
    return new RemovedRowArchive(database, output.name());
  }

  /**
   * Returns the target that inserts the copied rows with their rowids, which a trigger can store.
   */
  private StagedChanges.Target copyRemovedRows(Table table) {
    StagedChanges.Target target = targetFactory.apply(table);
    List<String> names = new ArrayList<>(target.columnNames());
    TableInfo.readTable(database, table.getName()).findRowidName(database).ifPresent(names::add);
    database.executeScript(
        Text.format(
            "CREATE TABLE %s AS SELECT %s FROM %s",
            getCopyName(table.getName()),
            names.stream()
                .map(name -> Text.format("%1$s AS %1$s", quoteIdentifier(name)))
                .collect(Collectors.joining(", ")),
            formatRemovedRows(table)));
    return new StagedChanges.Target(
        target.schemaName(), target.tableName(), names, target.key(), target.uniqueKeys());
  }

  private void deleteRows(List<Table> tables) {
    tables.forEach(
        table -> queue.addTable(targetFactory.apply(table)).addDeletes(formatRemovedRows(table)));
    queue.applyChanges();
  }

  private String formatRemovedRows(Table table) {
    return Text.format(
        "main.%s AS t WHERE NOT (%s)",
        quoteIdentifier(table.getName()),
        new SubscribedRows(table, subscription).formatCondition());
  }

  /** {@code RAISE(IGNORE)} omits one write, and the trigger that made it continues. */
  private void createGuards(SchemaObject output) {
    for (String event : EVENTS) {
      database.executeScript(
          Text.format(
              "CREATE TEMP TRIGGER %s BEFORE %s ON main.%s BEGIN SELECT RAISE(IGNORE); END",
              getGuardName(output, event), event, quoteIdentifier(output.name())));
    }
  }

  /** A virtual table cannot have a trigger. */
  private void restoreRows(SchemaObject output) {
    database.executeScript(
        Text.format(
            "INSERT OR REPLACE INTO main.%1$s(rowid, %2$s) SELECT * FROM %3$s EXCEPT SELECT rowid, %2$s FROM main.%1$s",
            quoteIdentifier(output.name()), joinColumnNames(output), getCopyName(output.name())));
  }

  private void listTrigger(
      SchemaObject trigger,
      List<SchemaObject> keptOutputs,
      Map<SchemaObject, String> archiveNamesByOutput) {
    Set<String> outputNames = findOutputNames(trigger);
    Predicate<SchemaObject> isWritten =
        output -> outputNames.contains(SqlText.foldCase(output.name()));
    List<String> keptNames =
        keptOutputs.stream().filter(isWritten).map(SchemaObject::name).toList();
    List<String> archiveNames =
        archiveNamesByOutput.keySet().stream()
            .filter(isWritten)
            .map(archiveNamesByOutput::get)
            .toList();
    List<String> problems = new ArrayList<>();
    if (!keptNames.isEmpty()) {
      problems.add(Text.format(PROBLEM, String.join(", ", keptNames)));
    }
    if (!archiveNames.isEmpty()) {
      problems.add(Text.format(ARCHIVE_PROBLEM, String.join(", ", archiveNames)));
    }
    if (!problems.isEmpty()) {
      monitor.listTrigger(trigger, String.join("; ", problems));
    }
  }

  private String joinColumnNames(SchemaObject output) {
    return String.join(
        ", ",
        database.queryList(
            "SELECT name FROM pragma_table_info(?, 'main')",
            row -> quoteIdentifier(row.getString(0)),
            output.name()));
  }

  private static boolean isVirtual(SchemaObject table) {
    return table.parseSql().getKind() == StatementKind.CREATE_VIRTUAL_TABLE;
  }

  private static String getCopyName(String tableName) {
    return "temp." + quoteIdentifier("_syncline_before_removal_" + tableName);
  }

  private static String getGuardName(SchemaObject output, String event) {
    return quoteIdentifier("_syncline_ignore_" + event + "_" + output.name());
  }
}
