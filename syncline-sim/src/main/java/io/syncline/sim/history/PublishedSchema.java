package io.syncline.sim.history;

import io.syncline.core.migration.Migration;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.sim.model.DerivedColumn;
import io.syncline.sim.model.Edit;
import io.syncline.sim.model.EditTime;
import io.syncline.sim.model.ReferenceModel;
import io.syncline.sim.model.SqlValue;
import io.syncline.storage.Replica;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Generated schema versions, planned as headquarters would plan them, and the adopted rows. */
final class PublishedSchema {
  private final List<SchemaVersion> versions;
  private final List<Migration> migrations = new ArrayList<>();
  private final List<Edit> adoptedEdits = new ArrayList<>();
  private final Map<Integer, DerivedColumn> derivedColumns = new HashMap<>();
  private final FleetOrigin origin;

  /** Replaces all files in {@code directory}. Throws if a generated migration is refused. */
  PublishedSchema(List<SchemaVersion> versions, RandomSource random, Path directory) {
    this.versions = versions;
    getVersion(versions.size())
        .derivedColumns()
        .forEach((id, column) -> derivedColumns.put(id, cacheResults(column)));
    Directories.createEmptyDirectory(directory);
    origin =
        random.nextBoolean(65)
            ? FleetOrigin.adoptDatabase(directory, plain -> populateDatabase(plain, random))
            : FleetOrigin.createDatabase(directory, getVersion(1).migrationSql());
    migrations.add(origin.migration());
    try (MigrationPlanner planner =
        new MigrationPlanner(List.copyOf(migrations), FleetOrigin.CLOCK)) {
      for (SchemaVersion version : versions.subList(1, versions.size())) {
        migrations.add(planner.planMigration("generated", version.migrationSql()).migration());
      }
    }
  }

  ReferenceModel createModel() {
    return new ReferenceModel(derivedColumns);
  }

  int getLatestVersion() {
    return versions.size();
  }

  SchemaVersion getVersion(int version) {
    return versions.get(version - 1);
  }

  Migration getMigration(int version) {
    return migrations.get(version - 1);
  }

  List<Migration> getMigrations() {
    return migrations;
  }

  List<Edit> getAdoptedEdits() {
    return adoptedEdits;
  }

  /** Returns the closed database of the newly joined site {@code siteId}, for copying. */
  Path getInitialDatabase(int siteId) {
    Path file = origin.snapshotFile().resolveSibling("site" + siteId + ".db");
    if (!Files.exists(file)) {
      Directories.copyFile(origin.snapshotFile(), file);
      Replica.createFromSnapshot(file, siteId, FleetOrigin.CLOCK).close();
    }
    return file;
  }

  private static DerivedColumn cacheResults(DerivedColumn column) {
    Map<Map<Integer, SqlValue>, SqlValue> results = new HashMap<>();
    return new DerivedColumn(
        column.sourceDefaults(),
        column.replacedIds(),
        values -> results.computeIfAbsent(values, column.expression()));
  }

  private void populateDatabase(Database plain, RandomSource random) {
    SchemaVersion schema = getVersion(1);
    plain.executeScript(schema.migrationSql());
    for (TableDefinition table : schema.tables()) {
      try {
        plain.executeScript(StatementGenerator.generateInitialInsert(random, table));
      } catch (StorageException e) {
        if (!TransactionRunner.isRejection(e)) {
          throw e;
        }
      }
    }
    TableContents.readTables(plain, schema)
        .rows()
        .forEach((rowId, row) -> adoptedEdits.add(Edit.createInsert(rowId, EditTime.ZERO, row)));
  }
}
