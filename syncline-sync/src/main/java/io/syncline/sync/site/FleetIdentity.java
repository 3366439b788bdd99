package io.syncline.sync.site;

import io.syncline.core.SynclineException;
import io.syncline.core.codec.Hash;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.sync.control.ControlStore;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Marks {@code data.db} and {@code log.db} with a digest of the fleet's authority key, and refuses
 * the files of another fleet. A file without a mark gets one when it is first opened.
 */
final class FleetIdentity {
  private static final String FLEET_ID = "fleet_id";

  private final ControlStore store;
  private final Hash fleetId;

  FleetIdentity(ControlStore store) {
    this.store = store;
    fleetId = Hash.compute(store.getView().getCredentials().authorityKey().encoded().toByteArray());
  }

  /** Fails unless {@code replica} is this site's, and its migrations are the signed ones. */
  void checkReplica(Replica replica) {
    Database database = replica.getDatabase();
    Metadata metadata = new Metadata(database);
    Optional<Hash> storedId = metadata.findHash(FLEET_ID);
    if (storedId.isPresent() && !storedId.get().equals(fleetId)) {
      throw createForeignFileError(database.getFile(), "belongs to another fleet");
    }
    if (replica.getSiteId() != store.getIdentity().siteId()) {
      throw createForeignFileError(
          database.getFile(),
          Text.format(
              "belongs to siteId=%d, and this directory to %s",
              replica.getSiteId(), store.getIdentity()));
    }
    checkMigrations(replica);
    if (storedId.isEmpty()) {
      database.runInTransaction(() -> metadata.setValue(FLEET_ID, fleetId));
    }
  }

  /** The mark of {@code log.db} is its {@code application_id}: 31 bits of the digest, and a 1. */
  void checkLog(Path file, Clock clock) {
    if (!isOwnLog(file, clock)) {
      throw createForeignFileError(file, "belongs to another fleet");
    }
  }

  /** A log without a fleet id gets this fleet's. */
  boolean isOwnLog(Path file, Clock clock) {
    int expectedId = (int) fleetId.low() | 1;
    try (Database database = Database.open(file, clock)) {
      long storedId = database.queryLong("PRAGMA application_id");
      if (storedId == 0) {
        database.runInTransaction(
            () -> database.executeScript("PRAGMA application_id = " + expectedId));
      }
      return storedId == 0 || storedId == expectedId;
    }
  }

  /** A migration's hash covers all earlier ones, so the newest common version decides. */
  private void checkMigrations(Replica replica) {
    ReplicaSchema schema = replica.getSchema();
    int version = Math.min(schema.getLatestVersion(), store.refreshView().getSchemaVersion());
    if (version > 0
        && store.listMigrations(version - 1).get(0).getHash().high()
            != schema.getSchemaHash(version)) {
      throw createForeignFileError(
          replica.getDatabase().getFile(),
          Text.format(
              "has a schema version %d that this fleet's headquarters never signed, so it belongs to another fleet or to a copy of this one",
              version));
    }
  }

  private static SynclineException createForeignFileError(Path file, String cause) {
    return new SynclineException(
        Text.format(
            "%s %s; move the file and its -wal file back to their site, and run 'syncline sync' to fetch its contents from a depot",
            file, cause));
  }
}
