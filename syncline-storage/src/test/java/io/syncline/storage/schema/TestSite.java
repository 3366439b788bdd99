package io.syncline.storage.schema;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.migration.Migration;
import io.syncline.core.time.Clock;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.DroppedValues;
import io.syncline.storage.batch.SealedBatches;
import io.syncline.storage.conflict.Conflicts;
import io.syncline.storage.merge.Merger;
import io.syncline.storage.outbox.EditCursor;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.schema.definition.SchemaObject;
import io.syncline.storage.schema.plan.MigrationPlan;
import io.syncline.storage.schema.plan.MigrationPlanner;
import io.syncline.storage.schema.publish.MigrationWorkflow;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A replica's schema and outbox, without the merge. */
final class TestSite implements AutoCloseable {
  final Database database;
  final ReplicaSchema schema;
  final MigrationWorkflow workflow;
  private final Outbox outbox;

  TestSite(Path file, int siteId) {
    database = Database.create(file, Clock.SYSTEM);
    database.executeScript("PRAGMA synchronous = OFF");
    if (SchemaObject.find(database, "table", "_syncline_migration").isEmpty()) {
      database.runInTransaction(
          () -> {
            Metadata.createTables(database);
            ReplicaSchema.createTables(database);
            Outbox.createTables(database);
            Conflicts.createTables(database);
            AppliedBatches.createTables(database);
            SealedBatches.createTables(database);
            DroppedValues.createTables(database);
            Merger.createTables(database);
          });
    }
    schema = new ReplicaSchema(database, siteId, Clock.SYSTEM);
    workflow = new MigrationWorkflow(schema);
    outbox = new Outbox(database, siteId, Clock.SYSTEM);
  }

  /** Plans {@code sql} as the version after the newest known one. */
  MigrationPlan planSql(String name, String sql) {
    try (MigrationPlanner planner = new MigrationPlanner(schema.getMigrations(), Clock.SYSTEM)) {
      return planner.planMigration(name, sql);
    }
  }

  /** Plans, publishes and applies {@code sql} as headquarters does. */
  Migration publishSql(String sql) {
    return publishPlan(planSql("test", sql));
  }

  Migration publishPlan(MigrationPlan plan) {
    Migration migration = preparePlan(plan);
    applyMigrations(List.of(migration));
    return migration;
  }

  Migration preparePlan(MigrationPlan plan) {
    return workflow.prepareToPublish(List.of(plan), database.getFile().getParent()).get(0);
  }

  void applyMigrations(List<Migration> migrations) {
    migrations.forEach(schema::addMigration);
    schema.applyPendingMigrations();
    assertThat(schema.getMigrationFailure()).isEmpty();
    assertThat(schema.findDrift()).isEmpty();
  }

  void executeSql(String sql) {
    database.executeScript(sql);
  }

  /** Returns each row as its comma-separated SQL literals. */
  List<String> queryRows(String sql) {
    return queryRows(database, sql);
  }

  static List<String> queryRows(Database database, String sql) {
    return database.queryList(
        sql,
        row ->
            IntStream.range(0, row.getColumnCount())
                .mapToObj(index -> row.getValue(index).toString())
                .collect(Collectors.joining(",")));
  }

  /** Returns the schema version of each unsealed edit. */
  List<Integer> readEditVersions() {
    List<Integer> versions = new ArrayList<>();
    database.runInTransaction(
        () -> {
          outbox.reconcileRows(schema.getCatalog());
          try (EditCursor cursor = outbox.readEdits(schema.getCatalog())) {
            cursor.forEachRemaining(edit -> versions.add(edit.schemaVersion()));
          }
        });
    return versions;
  }

  @Override
  public void close() {
    database.close();
  }
}
