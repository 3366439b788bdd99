package io.syncline.storage.schema;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.SynclineException;
import io.syncline.core.Text;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.storage.capture.Capture;
import io.syncline.storage.sqlite.Database;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Ends schema drift in one transaction. It restores the published objects and capture, keeps added
 * data in local_* tables, and records the writes that capture missed as edits. Each method returns
 * one line per action. An instance performs one repair.
 */
public final class SchemaRepair {
  private final ReplicaSchema schema;
  private final Database database;
  private final List<String> report = new ArrayList<>();

  public SchemaRepair(ReplicaSchema schema) {
    this.schema = schema;
    this.database = schema.getDatabase();
  }

  /** Returns the tables that lost capture, whose repair needs a reference. */
  public List<String> findTablesNeedingReference() {
    return schema.getCatalog().getLiveTables().stream()
        .map(Table::getName)
        .filter(schema.inspectSchema()::hasCaptureGap)
        .toList();
  }

  /**
   * Repairs the replica.
   *
   * @param referenceFile an uncompressed snapshot or another site's data.db, at best one that has
   *     everything this site has; may be null if {@link #findTablesNeedingReference} is empty
   */
  public List<String> repairSchema(@Nullable Path referenceFile) {
    try (ReferenceReplica reference =
        referenceFile == null
            ? ReferenceReplica.createEmpty()
            : ReferenceReplica.open(referenceFile, schema)) {
      return runRepair(reference, referenceFile != null);
    }
  }

  /**
   * Repairs a replica for which no reference exists: every row of a table that lost capture is
   * recorded as an edit, and so overrides the edits of other sites that have not arrived yet.
   */
  public List<String> repairFromLocalRows() {
    try (ReferenceReplica reference = ReferenceReplica.createEmpty()) {
      return runRepair(reference, true);
    }
  }

  private List<String> runRepair(ReferenceReplica reference, boolean canRecoverRows) {
    try (Database emptyCopy =
        MigrationPlanner.createEmptyCopy(schema.getMigrations().subList(0, schema.getVersion()))) {
      schema
          .getRunner()
          .runInTransaction(
              false,
              () -> {
                List<String> gapTables = findTablesNeedingReference();
                if (!gapTables.isEmpty() && !canRecoverRows) {
                  throw new SynclineException(
                      Text.format(
                          "writes to %s may not have been captured; sync, then pass another site's data.db with --reference",
                          String.join(", ", gapTables)));
                }
                if (!schema.findDrift().isEmpty()) {
                  repairObjects(emptyCopy, gapTables, reference);
                }
              });
      return List.copyOf(report);
    } finally {
      schema.discardInspection();
    }
  }

  private void repairObjects(
      Database emptyCopy, List<String> gapTables, ReferenceReplica reference) {
    Catalog catalog = schema.getCatalog();
    database.executeScript("PRAGMA ignore_check_constraints = ON");
    undoRenames(emptyCopy, catalog, gapTables);
    SchemaInspection inspection = new SchemaInspection(database, catalog);
    List<SchemaObject> publishedObjects = SchemaObject.readApplicationObjects(emptyCopy);
    inspection.getUnexpectedObjects().forEach(this::removeUnexpectedObject);
    List<SchemaObject> localObjects = detachObjects(inspection, catalog, publishedObjects);
    for (Table table : catalog.getLiveTables()) {
      TableRestoration.Loss loss =
          inspection.isUnchanged("table " + table.getName())
              ? TableRestoration.Loss.NONE
              : new TableRestoration(database, emptyCopy, table, report).rebuildTable();
      if (gapTables.contains(table.getName()) || !loss.equals(TableRestoration.Loss.NONE)) {
        report.addAll(new RowRecovery(schema, table, loss, reference).recoverRows());
      }
    }
    publishedObjects.forEach(object -> restoreObject(object, inspection));
    localObjects.forEach(object -> database.executeScript(object.sql()));
    schema.getRunner().installCapture(catalog);
    schema.getRunner().checkLocalTriggers(catalog);
    recordBaseline(publishedObjects);
    report.add("reinstalled capture");
  }

  /** Uses ALTER TABLE, so that local objects follow the names back. */
  private void undoRenames(Database emptyCopy, Catalog catalog, List<String> gapTables) {
    SchemaInspection inspection = schema.inspectSchema();
    List<Table> renamedTables = new ArrayList<>();
    List<Table> tables =
        catalog.getLiveTables().stream()
            .filter(table -> !gapTables.contains(table.getName()))
            .toList();
    for (Table table : tables) {
      if (inspection.isRenamed(table.getName())) {
        renameTable(inspection.findPresentName(table.getName()), "_syncline_" + table.getId());
        renamedTables.add(table);
      }
    }
    for (Table table : renamedTables) {
      renameTable("_syncline_" + table.getId(), table.getName());
      report.add(
          Text.format(
              "renamed table %s back to %s",
              inspection.findPresentName(table.getName()), table.getName()));
    }
    tables.stream()
        .filter(table -> inspection.hasChangedCapture(table.getName()))
        .forEach(
            table -> new TableRestoration(database, emptyCopy, table, report).undoColumnRenames());
  }

  private void removeUnexpectedObject(SchemaObject object) {
    object.drop(database);
    report.add(Text.format("dropped %s, which was: %s", object.getKey(), object.sql()));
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
        if (SqlText.isLocalName(object.name())) {
          localObjects.add(object);
        }
      }
    }
    return localObjects;
  }

  private void restoreObject(SchemaObject object, SchemaInspection inspection) {
    if (SchemaObject.find(database, object.type(), object.name()).isEmpty()) {
      database.executeScript(object.sql());
      if (!inspection.isUnchanged(object.getKey())) {
        report.add("restored " + object.getKey());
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

  private void renameTable(String name, String newName) {
    database.executeScript(
        Text.format(
            "ALTER TABLE %s RENAME TO %s", quoteIdentifier(name), quoteIdentifier(newName)));
  }
}
