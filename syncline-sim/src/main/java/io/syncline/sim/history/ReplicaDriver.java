package io.syncline.sim.history;

import io.syncline.core.batch.Batch;
import io.syncline.core.schema.Migration;
import io.syncline.storage.Replica;
import io.syncline.storage.sqlite.Database;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/** One replica with an application's connection to it, driven directly instead of by a network. */
final class ReplicaDriver implements AutoCloseable {
  private final Replica replica;
  private final Database applicationConnection;
  private final SiteClock clock;

  ReplicaDriver(Replica replica, SiteClock clock) {
    this.replica = replica;
    this.clock = clock;
    applicationConnection = Database.open(getFile(), clock);
  }

  static ReplicaDriver openReplica(Path file, SiteClock clock) {
    return new ReplicaDriver(Replica.open(file, clock), clock);
  }

  /** Creates the site {@code siteId} in {@code file} from a copy of {@code snapshotFile}. */
  static ReplicaDriver joinFromSnapshot(Path snapshotFile, Path file, int siteId, SiteClock clock) {
    Directories.copyFile(snapshotFile, file);
    return new ReplicaDriver(Replica.createFromSnapshot(file, siteId, clock), clock);
  }

  Replica getReplica() {
    return replica;
  }

  Database getApplicationConnection() {
    return applicationConnection;
  }

  SiteClock getClock() {
    return clock;
  }

  Path getFile() {
    return replica.getDatabase().getFile();
  }

  /** Seals the outbox and returns the new batches with bodies in memory. */
  List<Batch> sealEdits() {
    long previousSequence = replica.getSealedBatches().getChainHead().sequence();
    replica.sealEdits();
    return replica.getSealedBatches().listBatches(previousSequence, Integer.MAX_VALUE).stream()
        .map(Batch::getEncoded)
        .map(encoded -> Batch.decode(encoded.read(0, Math.toIntExact(encoded.getSize()))))
        .toList();
  }

  void mergeBatches(List<Batch> batches) {
    replica.mergeBatches(batches, Map.of());
  }

  void replayQuarantine() {
    boolean hasProgress = true;
    while (hasProgress) {
      hasProgress = replica.replayBatches().hasProgress();
    }
  }

  /** Stores the unknown ones of {@code migrations}, which start at version 1, and migrates. */
  void applyMigrations(List<Migration> migrations) {
    int latestVersion = replica.getSchema().getLatestVersion();
    migrations.stream().skip(latestVersion).forEach(replica.getSchema()::addMigration);
    replica.getSchema().applyPendingMigrations();
  }

  @Override
  public void close() {
    applicationConnection.close();
    replica.close();
  }
}
