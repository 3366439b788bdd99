package io.syncline.sync.protocol;

import io.syncline.core.migration.Migration;
import io.syncline.core.time.Clock;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.ShadowInputs;
import io.syncline.storage.migration.ReplicaSchema;
import java.util.Map;

/**
 * Makes a restored headquarters repeat a migration only after the edits that preceded it, so that
 * its archive gets their values. Control records arrive before those edits. The delay ends when
 * none has arrived for a while, because they can be lost.
 */
final class MigrationDelay {
  private static final long TIMEOUT_MILLIS = 15_000;

  private final Clock clock;
  private Map<Integer, Long> awaitedClocks = Map.of();
  private long progressUptimeMillis;

  MigrationDelay(Clock clock) {
    this.clock = clock;
  }

  /** Like {@link Replica#applyPendingMigrations}, but stops before a migration that must wait. */
  void applyDueMigrations(Replica replica) {
    ReplicaSchema schema = replica.getSchema();
    schema
        .getPendingMigrations()
        .runWithVersionLimit(
            replica.getSiteId() == Migration.AUTHOR_SITE_ID
                ? findVersionLimit(schema)
                : Integer.MAX_VALUE,
            replica::applyPendingMigrations);
  }

  private int findVersionLimit(ReplicaSchema schema) {
    for (int version = schema.getVersion() + 1; version <= schema.getLatestVersion(); version++) {
      Map<Integer, Long> clocks =
          new ShadowInputs(schema.getDatabase())
              .findIncompleteAuthors(schema.findMigration(version).orElseThrow());
      if (!clocks.isEmpty()) {
        long uptimeMillis = clock.getUptime().millis();
        if (!clocks.equals(awaitedClocks)) {
          awaitedClocks = clocks;
          progressUptimeMillis = uptimeMillis;
        }
        return uptimeMillis - progressUptimeMillis < TIMEOUT_MILLIS
            ? version - 1
            : Integer.MAX_VALUE;
      }
    }
    return Integer.MAX_VALUE;
  }
}
