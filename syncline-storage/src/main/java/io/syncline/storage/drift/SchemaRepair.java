package io.syncline.storage.drift;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.SynclineException;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.capture.Capture;
import io.syncline.storage.capture.CapturedNames;
import io.syncline.storage.capture.UniqueEnforcement;
import io.syncline.storage.component.ResetCause;
import io.syncline.storage.drift.TableRestoration.Loss;
import io.syncline.storage.migration.BrokenLocalObjects;
import io.syncline.storage.migration.RepairReport;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.migration.SchemaInspection;
import io.syncline.storage.migration.step.StepRunner;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.outbox.OutboxEditor;
import io.syncline.storage.registry.ReplicaComponents;
import io.syncline.storage.row.UnsealedRows;
import io.syncline.storage.schema.MaskedIndexes;
import io.syncline.storage.schema.SchemaBaseline;
import io.syncline.storage.schema.SchemaObject;
import io.syncline.storage.sqlite.PartitionStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Ends schema drift in one transaction. It restores the published objects and capture, keeps added
 * data in local_* tables, and records the writes that capture missed as edits. An instance performs
 * one repair.
 */
public final class SchemaRepair {
  /**
   * The triggers do not count small cells, so a captured edit can exceed the limit by this much.
   */
  private static final int MAX_UNCOUNTED_BYTES = 2 << 20;

  private final ReplicaSchema schema;
  private final Database database;
  private final Outbox outbox;
  private final RepairReport report = new RepairReport();
  private final DeferredValues deferredValues = new DeferredValues();
  private final Predicate<Database> hasOldEditsOf;

  public SchemaRepair(ReplicaSchema schema) {
    this(schema, reference -> false);
  }

  /**
   * Prepares a repair.
   *
   * @param hasOldEditsOf whether the site has merged all edits of a reference that precede the
   *     site's horizon
   */
  public SchemaRepair(ReplicaSchema schema, Predicate<Database> hasOldEditsOf) {
    this.hasOldEditsOf = hasOldEditsOf;
    this.schema = schema;
    this.database = schema.getDatabase();
    outbox = new Outbox(database, schema.getSiteId(), schema.getClock());
  }

  public RepairReport getReport() {
    return report;
  }

  /**
   * Repairs the replica, and returns the report's actions.
   *
   * @param referenceFile an uncompressed snapshot or another site's data.db, at best one that has
   *     everything this site has; or null
   * @throws ReferenceNeededException if {@code referenceFile} is null and rows must be compared
   */
  public List<String> repairSchema(@Nullable Path referenceFile) {
    try (ReferenceReplica reference =
        referenceFile == null
            ? ReferenceReplica.createEmpty()
            : ReferenceReplica.open(referenceFile, schema, hasOldEditsOf)) {
      runRepair(reference, referenceFile != null);
      return report.actions();
    }
  }

  /**
   * Repairs a replica for which no reference exists: every row of a table that lost capture is
   * recorded as an edit, and so overrides the edits of other sites that have not arrived yet.
   */
  public void repairFromLocalRows() {
    try (ReferenceReplica reference = ReferenceReplica.createEmpty()) {
      runRepair(reference, true);
    }
  }

  /**
   * Records the writes that left no trace in the schema, such as those of a connection with
   * triggers disabled. It takes the write lock only for the rows that differ from the reference.
   */
  public void compareTables(Path referenceFile) {
    try (ReferenceReplica reference = ReferenceReplica.open(referenceFile, schema, hasOldEditsOf)) {
      DifferingRows differingRows = new DifferingRows(database, reference);
      Catalog catalog = schema.getCatalog();
      for (Table table : catalog.getLiveTables()) {
        if (Objects.requireNonNull(reference.findTable(table.getId())).isDropped()) {
          report
              .problems()
              .add(
                  Text.format(
                      "table %s was not compared, because a later migration drops it or changes its key; before the next sync, pass a site at schema version %d with --reference",
                      table.getName(), catalog.getVersion()));
        }
      }
      List<Table> tables =
          catalog.getLiveTables().stream().filter(differingRows::collectRows).toList();
      if (tables.isEmpty()) {
        return;
      }
      runInTransaction(
          () -> {
            if (!schema.findDrift().isEmpty() || schema.getVersion() != catalog.getVersion()) {
              throw new SynclineException("the schema changed during the comparison; repair again");
            }
            outbox.reconcileRows(catalog);
            writeWithoutTriggers(
                reference,
                tables,
                (context, table) ->
                    new RowRecovery(context, table, Loss.NONE)
                        .recoverRows(consumer -> differingRows.forEachKey(table, consumer)));
            restoreDeferredValues(reference);
          });
    }
  }

  private void writeWithoutTriggers(
      ReferenceReplica reference,
      List<Table> tables,
      BiConsumer<RowRecovery.Context, Table> writer) {
    Catalog catalog = schema.getCatalog();
    RowRecovery.Context context =
        createContext(reference, new OutboxWriteRemover(database, catalog));
    List<SchemaObject> triggers = dropTriggers(catalog);
    tables.forEach(table -> writer.accept(context, table));
    ReplicaComponents.recordReset(schema.getSiteContext(), tables, ResetCause.REPAIR);
    new PartitionStore(database).checkRows(tables);
    triggers.forEach(trigger -> database.executeScript(trigger.sql()));
    schema.getRunner().reinstallCapture(catalog);
  }

  private void restoreDeferredValues(ReferenceReplica reference) {
    if (!deferredValues.isEmpty() && schema.getVersion() < reference.getSchemaVersion()) {
      deferredValues.applyMigrations(schema, reference.getSchemaVersion());
      List<Table> tables = deferredValues.listLiveTables(schema.getCatalog());
      writeWithoutTriggers(reference, tables, deferredValues::restoreValues);
      tables.forEach(
          table -> new BrokenLocalObjects(schema).rebuildSearchIndexes(table.getName(), report));
      report.actions().add("migrated to the reference's schema version " + schema.getVersion());
    }
  }

  private void runRepair(ReferenceReplica reference, boolean canRecoverRows) {
    try (Database emptyCopy =
        StepRunner.createEmptyCopy(schema.getMigrations().subList(0, schema.getVersion()))) {
      runInTransaction(
          () -> {
            Set<String> gapTables = removeOversizedEdits();
            if (!gapTables.isEmpty() || !schema.findDrift().isEmpty()) {
              repairObjects(emptyCopy, gapTables, reference, canRecoverRows);
            } else if (schema.restoreCaptureObjects()) {
              report.actions().add("reinstalled capture");
            }
            dropBrokenIndexes();
            for (SchemaObject index : MaskedIndexes.restoreFailed(database, schema.getCatalog())) {
              UniqueEnforcement.applyMasks(database, schema.getCatalog());
              report.actions().add("unmasked " + index.getKey());
            }
            restoreDeferredValues(reference);
          });
    }
  }

  private void runInTransaction(Runnable work) {
    UnsealedRows.createTemporaryTable(database);
    try {
      schema.getRunner().runInTransaction(work);
    } finally {
      schema.discardInspection();
    }
  }

  /** The repair of an earlier release could record an edit that no batch can hold. */
  private Set<String> removeOversizedEdits() {
    OutboxEditor editor = new OutboxEditor(database, schema.getCatalog());
    Map<Long, Long> lastSequencesByStart = new TreeMap<>();
    Set<String> tableNames = new TreeSet<>();
    editor.forEachWrite(
        0,
        Long.MAX_VALUE,
        write -> {
          if (RowRecovery.countBytes(write.values().values())
              > Capture.MAX_EDIT_BYTES + MAX_UNCOUNTED_BYTES) {
            lastSequencesByStart.put(write.afterSequence(), write.lastSequence());
            tableNames.add(write.table().getName());
          }
        });
    lastSequencesByStart.forEach(editor::removeWrites);
    return tableNames;
  }

  /** Adds the tables whose writes capture may have missed to {@code gapTables}. */
  private void repairObjects(
      Database emptyCopy,
      Set<String> gapTables,
      ReferenceReplica reference,
      boolean canRecoverRows) {
    Catalog catalog = schema.getCatalog();
    database.executeScript("PRAGMA ignore_check_constraints = ON");
    DropCascades cascades = new DropCascades(schema, reference);
    OutboxWriteRemover removedWrites = removeCascades(cascades, reference, canRecoverRows);
    catalog.getLiveTables().forEach(this::dropEmptySubstitute);
    catalog.getLiveTables().stream()
        .map(Table::getName)
        .filter(schema.inspectSchema()::hasCaptureGap)
        .forEach(gapTables::add);
    dropBrokenIndexes();
    // ALTER TABLE otherwise fails on each trigger or view that names a dropped table.
    database.executeScript("PRAGMA writable_schema = ON");
    try {
      undoRenames(emptyCopy, catalog, gapTables);
    } finally {
      database.executeScript("PRAGMA writable_schema = OFF");
    }
    SchemaInspection inspection = schema.inspectSchema();
    Map<Table, TableRestoration> restorations = new LinkedHashMap<>();
    for (Table table : catalog.getLiveTables()) {
      if (!inspection.isUnchanged("table " + table.getName())) {
        TableRestoration restoration =
            new TableRestoration(database, emptyCopy, table, report.actions());
        restorations.put(table, restoration);
        if (!restoration.hasOnlyAddedColumns()) {
          gapTables.add(table.getName());
        }
      }
    }
    if (!gapTables.isEmpty() && !canRecoverRows) {
      throw new ReferenceNeededException(
          String.join(", ", gapTables), "writes may not have been captured");
    }
    List<SchemaObject> publishedObjects = SchemaObject.readApplicationObjects(emptyCopy);
    inspection.getUnexpectedObjects().forEach(this::removeUnexpectedObject);
    List<SchemaObject> localObjects = detachObjects(inspection, catalog, publishedObjects);
    Map<Table, Loss> losses = new HashMap<>();
    restorations.forEach((table, restoration) -> losses.put(table, restoration.rebuildTable()));
    restorations.keySet().stream()
        .filter(table -> !Loss.NONE.equals(losses.get(table)))
        .forEach(new OutboxEditor(database, catalog)::convertValues);
    RowRecovery.Context context = createContext(reference, removedWrites);
    catalog.getLiveTables().stream()
        .filter(table -> gapTables.contains(table.getName()))
        .forEach(
            table ->
                new RowRecovery(context, table, losses.getOrDefault(table, Loss.NONE))
                    .recoverAllRows(
                        new SuspectedLoss.Cause(
                            restorations.containsKey(table),
                            restorations.containsKey(table)
                                && (inspection.mayBeDropped(table)
                                    || inspection.isRenamed(table.getName())),
                            inspection.isRenamed(table.getName()),
                            cascades.listCascadeColumns(table),
                            Optional.ofNullable(restorations.get(table))
                                .map(TableRestoration::getDriftedDefaults)
                                .orElse(Map.of()))));
    restorations.forEach(
        (table, restoration) ->
            restoration
                .findUnrecordedRows(Objects.requireNonNull(losses.get(table)))
                .ifPresent(report.problems()::add));
    publishedObjects.stream()
        .filter(object -> !object.isTrigger())
        .forEach(object -> restoreObject(object, inspection));
    // The local triggers saw the removed writes, so they must see their reversal.
    localObjects.forEach(object -> database.executeScript(object.sql()));
    catalog.getLiveTables().stream()
        .filter(table -> removedWrites.containsTable(table) && !gapTables.contains(table.getName()))
        .forEach(
            table ->
                new RowRecovery(context, table, Loss.NONE)
                    .recoverRows(consumer -> removedWrites.forEachKey(table, consumer)));
    new PartitionStore(database)
        .checkRows(
            catalog.getLiveTables().stream()
                .filter(table -> gapTables.contains(table.getName()))
                .toList());
    List<SchemaObject> localTriggers = dropTriggers(catalog);
    publishedObjects.forEach(object -> restoreObject(object, inspection));
    localTriggers.forEach(trigger -> database.executeScript(trigger.sql()));
    schema.getRunner().installCapture(catalog);
    recordBaseline(publishedObjects);
    ReplicaComponents.recordReset(
        schema.getSiteContext(), catalog.getLiveTables(), ResetCause.REPAIR);
    gapTables.forEach(name -> new BrokenLocalObjects(schema).rebuildSearchIndexes(name, report));
    report.actions().add("reinstalled capture");
  }

  /** A repair from the local rows takes them as they are, and so keeps the cascades. */
  private OutboxWriteRemover removeCascades(
      DropCascades cascades, ReferenceReplica reference, boolean canRecoverRows) {
    OutboxWriteRemover removedWrites = new OutboxWriteRemover(database, schema.getCatalog());
    List<DropCascades.Cascade> foundCascades = cascades.findCascades();
    for (DropCascades.Cascade cascade : foundCascades) {
      if (!canRecoverRows) {
        throw new ReferenceNeededException(
            cascade.foreignKey().child().getName(), cascade.toString());
      }
      report
          .actions()
          .add(cascade + (reference.isEmpty() ? "; that replicates" : "; restored them"));
    }
    if (!reference.isEmpty()) {
      removedWrites.removeCascades(foundCascades);
    }
    removedWrites.removeWrites(0, 0); // Makes a running sync examine the outbox again.
    return removedWrites;
  }

  private RowRecovery.Context createContext(
      ReferenceReplica reference, OutboxWriteRemover removedWrites) {
    UnsealedRows unsealedRows = new UnsealedRows(database, outbox);
    unsealedRows.updateIndex(schema.getCatalog());
    return new RowRecovery.Context(
        database,
        schema.getSiteId(),
        outbox,
        unsealedRows,
        removedWrites,
        deferredValues,
        reference,
        new ReferenceDivergence(schema, reference),
        report);
  }

  private void dropBrokenIndexes() {
    new BrokenLocalObjects(schema)
        .findBrokenIndexes()
        .keySet()
        .forEach(this::removeUnexpectedObject);
  }

  /** Drops every trigger on replicated tables, and returns those of the application. */
  private List<SchemaObject> dropTriggers(Catalog catalog) {
    Capture.removeTriggers(database);
    List<SchemaObject> triggers =
        SchemaObject.readApplicationObjects(database).stream()
            .filter(
                object ->
                    object.isTrigger() && catalog.findLiveTable(object.tableName()).isPresent())
            .toList();
    triggers.forEach(trigger -> trigger.drop(database));
    return triggers;
  }

  /** Frees the name of a renamed {@code table} from a view or an empty table. */
  private void dropEmptySubstitute(Table table) {
    SchemaInspection inspection = schema.inspectSchema();
    String name = table.getName();
    if (inspection.isRenamed(name)
        && schema.getCatalog().getLiveTables().stream()
            .noneMatch(
                other -> SqlText.isSameName(inspection.findPresentName(other.getName()), name))) {
      SchemaObject.find(database, "table", name)
          .filter(object -> database.queryLong("SELECT 1 FROM " + quoteIdentifier(name)) == 0)
          .or(() -> SchemaObject.find(database, "view", name))
          .ifPresent(this::removeUnexpectedObject);
    }
  }

  /** Uses ALTER TABLE, so that local objects follow the names back. */
  private void undoRenames(Database emptyCopy, Catalog catalog, Set<String> gapTables) {
    SchemaInspection inspection = schema.inspectSchema();
    List<Table> renamedTables = new ArrayList<>();
    List<Table> legacyTables =
        catalog.getLiveTables().stream()
            .filter(table -> CapturedNames.hasLegacyRename(database, table))
            .toList();
    List<Table> tables =
        catalog.getLiveTables().stream()
            .filter(table -> !gapTables.contains(table.getName()))
            .toList();
    for (Table table : tables) {
      if (inspection.isRenamed(table.getName())) {
        renameTable(
            inspection.findPresentName(table.getName()),
            "_syncline_" + table.getId(),
            legacyTables.contains(table));
        renamedTables.add(table);
      }
    }
    for (Table table : renamedTables) {
      renameTable("_syncline_" + table.getId(), table.getName(), legacyTables.contains(table));
      report
          .actions()
          .add(
              Text.format(
                  "renamed table %s back to %s",
                  inspection.findPresentName(table.getName()), table.getName()));
    }
    tables.stream()
        .filter(table -> inspection.hasChangedCapture(table.getName()))
        .filter(table -> !tryUndoColumnRenames(emptyCopy, table))
        .forEach(table -> gapTables.add(table.getName()));
    schema.discardInspection();
  }

  /** ALTER TABLE also rewrites the capture triggers, so a correct reversal restores their text. */
  private boolean tryUndoColumnRenames(Database emptyCopy, Table table) {
    List<String> actions = new ArrayList<>();
    database.executeScript("SAVEPOINT rename_columns");
    boolean isRestored;
    try {
      new TableRestoration(database, emptyCopy, table, actions).undoColumnRenames();
      isRestored =
          !new SchemaInspection(database, schema.getCatalog()).hasChangedCapture(table.getName());
    } catch (StorageException e) {
      if (!e.isStatementError()) {
        throw e;
      }
      isRestored = false; // A trigger names a column that the table no longer has.
    }
    database.executeScript(
        (isRestored ? "" : "ROLLBACK TO rename_columns; ") + "RELEASE rename_columns");
    report.actions().addAll(isRestored ? actions : List.of());
    return isRestored;
  }

  private void removeUnexpectedObject(SchemaObject object) {
    object.drop(database);
    report.actions().add(Text.format("dropped %s, which was: %s", object.getKey(), object.sql()));
  }

  /**
   * Drops every trigger on replicated tables, so that restored rows fire none, the changed views
   * and indexes, and the indexes of changed tables. Returns the local ones among them.
   */
  private List<SchemaObject> detachObjects(
      SchemaInspection inspection, Catalog catalog, List<SchemaObject> publishedObjects) {
    Capture.removeTriggers(database);
    List<String> publishedKeys = publishedObjects.stream().map(SchemaObject::getKey).toList();
    List<SchemaObject> localObjects = new ArrayList<>();
    for (SchemaObject object : SchemaObject.readAll(database)) {
      boolean isAttached = catalog.findLiveTable(object.tableName()).isPresent();
      boolean isChanged =
          (publishedKeys.contains(object.getKey())
                  || SchemaBaseline.isCaptureObject(object.getKey()))
              && !inspection.isUnchanged(object.getKey());
      boolean isObstructing =
          isAttached
              && (object.isTrigger() || !inspection.isUnchanged("table " + object.tableName()));
      if (!object.isTable() && (isChanged || isObstructing)) {
        object.drop(database);
        if (!publishedKeys.contains(object.getKey()) && !SqlText.isReservedName(object.name())) {
          localObjects.add(object);
        }
      }
    }
    return localObjects;
  }

  private void restoreObject(SchemaObject object, SchemaInspection inspection) {
    if (SchemaObject.find(database, object.type(), object.name()).isEmpty()) {
      StepRunner.executeSql(database, object.sql());
      if (!inspection.isUnchanged(object.getKey())) {
        report.actions().add("restored " + object.getKey());
      }
    }
  }

  private void recordBaseline(List<SchemaObject> publishedObjects) {
    List<String> publishedKeys = publishedObjects.stream().map(SchemaObject::getKey).toList();
    new SchemaBaseline(database)
        .replaceEntries(
            SchemaObject.readAll(database).stream()
                .filter(
                    object ->
                        publishedKeys.contains(object.getKey())
                            || SchemaBaseline.isCaptureObject(object.getKey()))
                .toList());
  }

  private void renameTable(String name, String newName, boolean isLegacy) {
    long previousSetting = database.queryLong("SELECT * FROM pragma_legacy_alter_table");
    database.executeScript("PRAGMA legacy_alter_table = " + isLegacy);
    try {
      database.executeScript(
          Text.format(
              "ALTER TABLE %s RENAME TO %s", quoteIdentifier(name), quoteIdentifier(newName)));
    } finally {
      database.executeScript("PRAGMA legacy_alter_table = " + previousSetting);
    }
  }
}
