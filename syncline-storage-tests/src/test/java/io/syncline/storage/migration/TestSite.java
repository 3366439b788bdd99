package io.syncline.storage.migration;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.planner.plan.MigrationPlan;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.planner.publish.MigrationWorkflow;
import io.syncline.storage.Replica;
import io.syncline.storage.outbox.EditCursor;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.schema.SchemaObject;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A replica's schema and outbox. */
public final class TestSite implements AutoCloseable {
  final Database database;
  final ReplicaSchema schema;
  final MigrationWorkflow workflow;
  private final Outbox outbox;
  private final Replica replica;
  private final Map<Hash, byte[]> preparedBlocks = new HashMap<>();

  TestSite(Path file, int siteId) {
    replica =
        isReplica(file)
            ? Replica.open(file, Clock.SYSTEM)
            : Replica.create(file, siteId, Clock.SYSTEM);
    database = replica.getDatabase();
    database.executeScript("PRAGMA synchronous = OFF");
    schema = replica.getSchema();
    workflow = new MigrationWorkflow(schema);
    outbox = new Outbox(database, siteId, Clock.SYSTEM);
  }

  private static boolean isReplica(Path file) {
    try (Database database = Database.create(file, Clock.SYSTEM)) {
      return SchemaObject.find(database, "table", "_syncline_migration").isPresent();
    }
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
    Migration migration =
        workflow.prepareToPublish(List.of(plan), database.getFile().getParent()).get(0);
    preparedBlocks.putAll(readBlocks(database, migration));
    return migration;
  }

  static Map<Hash, byte[]> readBlocks(Database database, Migration migration) {
    Map<Hash, byte[]> blocks = new HashMap<>();
    for (Hash hash : migration.getResidualEffects().listBlockHashes()) {
      blocks.put(hash, new ResidualBlocks(database).findBlock(migration, hash).orElseThrow());
    }
    return blocks;
  }

  /** Applies {@code migration} with the residual blocks that {@code publisher} has prepared. */
  void receiveMigration(TestSite publisher, Migration migration) {
    new ResidualBlocks(database)
        .copyMissingBlocks(
            migration, hash -> Optional.ofNullable(publisher.preparedBlocks.get(hash)));
    applyMigrations(List.of(migration));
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
  public List<String> queryRows(String sql) {
    return queryRows(database, sql);
  }

  public static List<String> queryRows(Database database, String sql) {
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
    replica.close();
  }
}
