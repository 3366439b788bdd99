package io.syncline.storage.drift;

import static org.assertj.core.api.Assertions.assertThat;

import io.syncline.core.migration.Migration;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.planner.plan.MigrationPlan;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.planner.publish.Adoption;
import io.syncline.planner.publish.MigrationWorkflow;
import io.syncline.storage.Replica;
import io.syncline.storage.ReplicaRepair;
import io.syncline.storage.migration.RepairReport;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.migration.TestSite;
import java.nio.file.Path;
import java.util.List;

/** A depot, the device that is to be repaired, and another device, without a network. */
final class RepairFleet implements AutoCloseable {
  final Replica depot;
  final Replica device;
  final Replica otherDevice;
  private final Path directory;

  /** The rows that {@code schemaSql} inserts are adopted. */
  RepairFleet(Path directory, String schemaSql) {
    this.directory = directory;
    Path source = directory.resolve("source.db");
    try (Database database = Database.create(source, Clock.SYSTEM)) {
      database.executeScript(schemaSql);
    }
    Path depotFile = directory.resolve("depot.db");
    List<Migration> migrations = Adoption.adoptDatabase(source, depotFile, 1, Clock.SYSTEM);
    depot = Replica.create(depotFile, 1, Clock.SYSTEM);
    migrations.forEach(depot.getSchema()::addMigration);
    depot.applyPendingMigrations();
    device = joinDevice(2);
    otherDevice = joinDevice(3);
  }

  private Replica joinDevice(int siteId) {
    Path file = directory.resolve("device" + siteId + ".db");
    depot.writeSnapshot(file);
    return Replica.createFromSnapshot(file, siteId, Clock.SYSTEM);
  }

  /** Applies {@code sql} at the depot. The devices store the migration without applying it. */
  void publishMigration(String sql) {
    ReplicaSchema schema = depot.getSchema();
    MigrationPlan plan = MigrationPlanner.planNext(schema.getMigrations(), sql, Clock.SYSTEM);
    Migration migration =
        new MigrationWorkflow(schema).prepareToPublish(List.of(plan), directory).get(0);
    listReplicas().forEach(replica -> replica.getSchema().addMigration(migration));
    depot.applyPendingMigrations();
  }

  Path writeReference() {
    Path file = directory.resolve("reference.db");
    depot.writeSnapshot(file);
    return file;
  }

  RepairReport repairDevice(Path referenceFile) {
    return new ReplicaRepair(device).repairReplica(referenceFile);
  }

  /**
   * Exchanges all edits, checks that the replicas are equal, and returns the rows of {@code sql}.
   */
  List<String> queryConvergedRows(String sql) {
    listReplicas().forEach(Replica::applyPendingMigrations);
    for (Replica source : listReplicas()) {
      listReplicas().forEach(target -> SchemaRepairTest.sendEdits(source, target));
    }
    List<String> rows = TestSite.queryRows(depot.getDatabase(), sql);
    for (Replica replica : listReplicas()) {
      assertThat(replica.getSchema().findDrift()).isEmpty();
      assertThat(TestSite.queryRows(replica.getDatabase(), sql)).isEqualTo(rows);
      assertThat(replica.computeDigest().tables()).isEqualTo(depot.computeDigest().tables());
    }
    return rows;
  }

  private List<Replica> listReplicas() {
    return List.of(depot, device, otherDevice);
  }

  @Override
  public void close() {
    listReplicas().forEach(Replica::close);
  }
}
