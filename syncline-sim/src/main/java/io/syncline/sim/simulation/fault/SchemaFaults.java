package io.syncline.sim.simulation.fault;

import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sim.simulation.workload.ItemColumn;
import io.syncline.sim.simulation.workload.MigrationGenerator;
import io.syncline.sim.simulation.workload.VersionRows;
import io.syncline.sim.simulation.workload.WorkloadPartitions;
import io.syncline.storage.Replica;
import io.syncline.storage.migration.ReplicaSchema;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** Migrations, also from a stale clone of headquarters, and pins. */
final class SchemaFaults implements FaultGroup {
  private final FaultContext context;
  private final Backups backups;
  private final MigrationGenerator generator;

  private boolean isHeadquartersCloned;

  SchemaFaults(FaultContext context, Backups backups) {
    this.context = context;
    this.backups = backups;
    generator = new MigrationGenerator(context.random);
  }

  @Override
  public Map<Fault, BooleanSupplier> getInjectors() {
    return Map.of(
        Fault.MIGRATION, this::publishFromHeadquarters,
        Fault.HEADQUARTERS_CLONE, this::publishFromClone,
        Fault.PIN,
            () ->
                context.applyToSite(site -> !site.isDepot() && site.hasReplica(), this::pinDevice));
  }

  @Override
  public void endFaults(double probability) {
    for (SimulatedSite device : context.fleet.getSites()) {
      if (!device.isDepot()
          && context.drawOutcome(probability)
          && device.hasReplica()
          && device.getReplica().getSchema().getPin().isPresent()) {
        context.recordStep("unpin " + device);
        Replica replica = device.getReplica();
        context.recorder.recordVersionGap("pins", replica.getSchema().getPin().orElseThrow());
        replica.getDatabase().runInTransaction(replica.getSchema()::clearPin);
        context.recorder.recordDisturbance(device);
      }
    }
  }

  private void pinDevice(SimulatedSite device) {
    ReplicaSchema schema = device.getReplica().getSchema();
    int version = schema.getVersion() + context.random.nextInt(2);
    context.recordStep("pin " + device + " to version " + version);
    schema.setPin(version);
    context.recorder.recordDisturbance(device);
  }

  private boolean publishFromHeadquarters() {
    SimulatedSite headquarters = context.fleet.getHeadquarters();
    if (!context.canPublish() || !headquarters.isRunning()) {
      return false;
    }
    context.observeOperation(
        "publish a migration",
        context.fleet.publishMigration(headquarters, this::generateMigration));
    return true;
  }

  /** The clone does not serve; it only runs the command, concurrently with the original. */
  private boolean publishFromClone() {
    SimulatedSite headquarters = context.fleet.getHeadquarters();
    if (isHeadquartersCloned
        || context.getDepotLossCount() > 0
        || context.fleet.getDepots().size() < 2
        || !headquarters.hasReplica()) {
      return false;
    }
    Optional<Backups.Copy> copy = backups.chooseCopy(headquarters);
    if (copy.isEmpty()) {
      backups.createCopy(headquarters, context.random.nextBoolean());
      return false;
    }
    isHeadquartersCloned = true;
    context.recordDepotLoss(headquarters);
    SimulatedSite clone = backups.addClone(copy.get());
    context.destroyedSites.add(clone);
    clone.startWithoutServing();
    context.observeOperation(
        "publish a migration from " + clone,
        context.fleet.publishMigration(clone, this::generateMigration));
    return publishFromHeadquarters();
  }

  private String generateMigration(Replica replica) {
    boolean isPartitioned = replica.getSchema().getCatalog().isPartitioned();
    String definitions = generator.generateMigration(ItemColumn.readColumns(replica.getDatabase()));
    String sql =
        (isPartitioned ? WorkloadPartitions.convertDefinitions(definitions) : definitions)
            + VersionRows.formatStatements(replica.getSchema().getVersion() + 1, isPartitioned);
    context.recordStep("plan version " + (replica.getSchema().getVersion() + 1) + ": " + sql);
    return sql;
  }
}
