package io.syncline.sim.history;

import io.syncline.core.migration.Migration;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.planner.plan.MigrationPlanner;
import io.syncline.planner.publish.Adoption;
import io.syncline.storage.Replica;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Schema version 1 of a fleet, and the snapshot from which its first sites join. */
record FleetOrigin(Migration migration, Path snapshotFile) {
  static final int HEADQUARTERS_SITE_ID = 1;
  static final Clock CLOCK = new SiteClock(() -> 0, 0);

  /** Adopts the plain database that {@code populator} fills. */
  static FleetOrigin adoptDatabase(Path directory, Consumer<Database> populator) {
    Path plainFile = directory.resolve("plain.db");
    try (Database plain = Database.create(plainFile, CLOCK)) {
      populator.accept(plain);
    }
    Migration migration =
        Adoption.adoptDatabase(plainFile, getReplicaFile(directory), 1, CLOCK).get(0);
    return writeSnapshot(directory, migration);
  }

  /** Starts from an empty database and the migration {@code sql}. */
  static FleetOrigin createDatabase(Path directory, String sql) {
    return writeSnapshot(directory, MigrationPlanner.planNext(List.of(), sql, CLOCK).migration());
  }

  private static FleetOrigin writeSnapshot(Path directory, Migration migration) {
    Path snapshotFile = directory.resolve("initial-snapshot.db");
    try (Replica replica = Replica.create(getReplicaFile(directory), HEADQUARTERS_SITE_ID, CLOCK)) {
      replica.getSchema().addMigration(migration);
      if (replica.getSchema().applyPendingMigrations() != 1) {
        throw new PropertyViolationException(
            "version 1 did not apply: " + replica.getSchema().getMigrationFailure());
      }
      replica.writeSnapshot(snapshotFile);
    }
    return new FleetOrigin(migration, snapshotFile);
  }

  private static Path getReplicaFile(Path directory) {
    return directory.resolve("headquarters.db");
  }
}
