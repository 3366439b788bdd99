package io.syncline.storage;

import io.syncline.core.SynclineException;
import io.syncline.core.partition.Subscription;
import io.syncline.core.schema.ValidationError;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.collection.CollectionCuts;
import io.syncline.storage.collection.Collector;
import io.syncline.storage.component.ComponentTable;
import io.syncline.storage.drift.SchemaRepair;
import io.syncline.storage.migration.RepairReport;
import io.syncline.storage.registry.ReplicaComponents;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.storage.sqlite.PartitionStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds and repairs everything in a replica's schema that Syncline needs or that can stop it. */
public final class ReplicaRepair {
  /** The internal tables whose rows are only reported, or are stored again by the next sync. */
  private static final List<String> RECREATABLE_TABLES =
      ReplicaComponents.listTableNames(
          ComponentTable.Policy.RECREATED_BY_REPAIR,
          "_syncline_clock_refusal",
          "_syncline_difference",
          "_syncline_fold",
          "_syncline_pending_update",
          "_syncline_refused_partition",
          "_syncline_rekeyed",
          "_syncline_restamping",
          "_syncline_skipped",
          "_syncline_verified_schema");

  private final Replica replica;
  private final Database database;

  private record InternalObject(String type, String name, String sql) {
    boolean isTable() {
      return type.equals("table");
    }
  }

  public ReplicaRepair(Replica replica) {
    this.replica = replica;
    database = replica.getDatabase();
  }

  /** Returns the missing objects of Syncline, and then the drift or the broken local objects. */
  public List<ValidationError> findObstacles() {
    List<ValidationError> obstacles = new ArrayList<>();
    for (InternalObject object : findMissingObjects()) {
      String fix =
          canRecreate(object)
              ? "run `syncline repair`"
              : "save the unsent edits with `syncline export`, then restore the site from a backup or join it again";
      obstacles.add(
          new ValidationError(
              object.type + " " + object.name, "Syncline needs it, and it was dropped", fix));
    }
    List<ValidationError> drift = replica.getSchema().findDrift();
    obstacles.addAll(drift.isEmpty() ? replica.getSchema().findBrokenLocalObjects() : drift);
    return obstacles;
  }

  /** Returns why received edits failed to apply, with the objects that can be the cause. */
  public Optional<String> findApplyFailure() {
    return replica
        .getQuarantine()
        .findApplyError()
        .map(
            error ->
                Text.format(
                    "received edits are held, because they cannot be applied (%s). %s",
                    error, describeCause()));
  }

  /** See {@link SchemaRepair#repairSchema}. */
  public RepairReport repairReplica(@Nullable Path referenceFile) {
    return runRepair(
        repair -> {
          if (referenceFile != null) {
            checkReference(referenceFile);
          }
          repair.repairSchema(referenceFile);
        });
  }

  /** Also compares the tables that show no drift. See {@link SchemaRepair#compareTables}. */
  public RepairReport repairAndCompare(Path referenceFile) {
    return runRepair(
        repair -> {
          checkReference(referenceFile);
          repair.repairSchema(referenceFile);
          repair.compareTables(referenceFile);
        });
  }

  /**
   * Like {@link #repairReplica}, with a depot's snapshot. That has the signed subscription, so it
   * is reduced in place to the partitions that the replica holds, and lacks those that it will
   * leave.
   */
  public RepairReport repairFromSnapshot(Path snapshotFile) {
    return runRepair(
        repair -> {
          SubscriptionCopier.restrictSnapshot(
              snapshotFile,
              SubscriptionCopier.readSubscription(snapshotFile)
                  .intersectWith(replica.getSubscription()),
              replica.getSchema().getClock());
          Collector.checkComparable(database, snapshotFile);
          repair.repairSchema(snapshotFile);
        });
  }

  private void checkReference(Path referenceFile) {
    Collector.checkComparable(database, referenceFile);
    Subscription subscription = SubscriptionCopier.readSubscription(referenceFile);
    if (!subscription.equals(replica.getSubscription())) {
      throw new SynclineException(
          Text.format(
              "%s holds %s, and this site %s; use a reference with the same subscription",
              referenceFile, subscription, replica.getSubscription()));
    }
  }

  /** See {@link SchemaRepair#repairFromLocalRows}. */
  public RepairReport repairFromLocalRows() {
    return runRepair(SchemaRepair::repairFromLocalRows);
  }

  private RepairReport runRepair(Consumer<SchemaRepair> steps) {
    SchemaRepair repair =
        new SchemaRepair(
            replica.getSchema(),
            reference -> new CollectionCuts(reference).isCutMergedBy(database));
    RepairReport report = repair.getReport();
    List<InternalObject> missingObjects = findMissingObjects();
    if (missingObjects.stream().allMatch(this::canRecreate)) {
      for (InternalObject object : missingObjects) {
        database.executeScript(object.sql);
        report
            .actions()
            .add(
                "restored "
                    + object.type
                    + " "
                    + object.name
                    + (object.isTable() ? " without rows" : ""));
      }
      if (missingObjects.stream().anyMatch(InternalObject::isTable)) {
        database.runInTransaction(
            () -> ReplicaComponents.finishRecovery(replica.getSchema().getSiteContext()));
      }
      steps.accept(repair);
      while (replica.replayBatches().hasProgress()) {
        // A batch that failed is tried again once the schema has changed.
      }
      findApplyFailure().ifPresent(report.problems()::add);
    }
    findObstacles().forEach(obstacle -> report.problems().add(obstacle.toString()));
    return report;
  }

  private boolean canRecreate(InternalObject object) {
    return !object.isTable()
        || RECREATABLE_TABLES.contains(object.name)
        || (object.name.equals("_syncline_held")
            && new Metadata(database).getLong("held_edit_count") == 0);
  }

  private String describeCause() {
    List<ValidationError> obstacles = replica.getSchema().findBrokenLocalObjects();
    return obstacles.isEmpty() ? "`syncline quarantine` lists them" : obstacles.get(0).toString();
  }

  private List<InternalObject> findMissingObjects() {
    Set<String> names =
        Set.copyOf(database.queryList("SELECT name FROM sqlite_schema", row -> row.getString(0)));
    try (Database expected = Database.createInMemory()) {
      Replica.createInternalObjects(expected);
      if (replica.getSchema().getCatalog().isPartitioned()) {
        new PartitionStore(expected).createObjects();
      }
      return expected
          .queryList(
              "SELECT type, name, sql FROM sqlite_schema WHERE sql NOT NULL ORDER BY rowid",
              row -> new InternalObject(row.getString(0), row.getString(1), row.getString(2)))
          .stream()
          .filter(object -> !names.contains(object.name))
          .toList();
    }
  }
}
