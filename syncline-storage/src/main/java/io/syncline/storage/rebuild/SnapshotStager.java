package io.syncline.storage.rebuild;

import io.syncline.core.migration.Migration;
import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.collection.StaleSnapshotException;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.rebuild.load.SnapshotLoader;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Opens a snapshot as a private replica, so that ordinary migrations and merges can advance it. */
public final class SnapshotStager {
  private final Replica live;
  private final Consumer<Replica> migrationInstaller;

  /** {@code migrationInstaller} gives a replica the published migrations, without applying them. */
  public SnapshotStager(Replica live, Consumer<Replica> migrationInstaller) {
    this.live = live;
    this.migrationInstaller = migrationInstaller;
  }

  /**
   * Migrates {@code snapshotFile} in place to {@code schemaVersion}, which it must not have passed,
   * and runs {@code work} on it as the replica of {@code siteId}. After a failure the file is
   * unusable.
   */
  public void advanceSnapshot(
      Path snapshotFile, int siteId, int schemaVersion, Consumer<Replica> work) {
    Clock clock = live.getSchema().getClock();
    try (Replica staged =
        Replica.createFromSnapshot(snapshotFile, siteId, clock).copySettings(live)) {
      ReplicaSchema schema = staged.getSchema();
      if (schema.getVersion() > schemaVersion) {
        throw SnapshotLoader.createVersionError(schema.getVersion(), schemaVersion);
      }
      schema.setPin(schemaVersion);
      migrationInstaller.accept(staged);
      if (siteId == Migration.AUTHOR_SITE_ID) {
        omitShadows(staged, schemaVersion);
      }
      schema.applyPendingMigrations(/* awaitsClocks= */ true);
      if (schema.getVersion() < schemaVersion) {
        throw new StaleSnapshotException(schema.getVersion(), schemaVersion);
      }
      staged.runWithoutFsync(
          () ->
              live.getDatabase()
                  .forEachRow(
                      "SELECT site_id, hash FROM _syncline_skipped",
                      row -> staged.skipPredecessor(row.getInt(0), row.getHash(1))));
      work.accept(staged);
    }
    try (Database snapshot = Database.open(snapshotFile, clock)) {
      snapshot.executeScript("PRAGMA journal_mode = DELETE");
    }
  }

  /**
   * The live headquarters corrects or lists the late edits of the snapshot when it loads it. A
   * recorded shadow keeps {@code staged} from copying its own, and from listing those edits.
   */
  private static void omitShadows(Replica staged, int schemaVersion) {
    ReplicaSchema schema = staged.getSchema();
    for (int version = schema.getVersion() + 1; version <= schemaVersion; version++) {
      if (schema
          .findMigration(version)
          .filter(migration -> migration.getResidualEffects().isCorrectable())
          .isPresent()) {
        new LateEditQueue(staged.getDatabase()).setGeneration(version, 0);
      }
    }
  }
}
