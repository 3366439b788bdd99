package io.syncline.sync.depot;

import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.Headquarters;
import java.util.concurrent.CompletableFuture;

/**
 * At headquarters: publishes again a migration that {@code data.db} has and that a restored {@code
 * control.db} has lost. Like any publication, it waits until the other sites have confirmed the
 * chain.
 */
final class PublicationRecovery {
  private static final int RETRY_TICK_COUNT = 5;

  private final NodeServices services;
  private CompletableFuture<Void> attempt = CompletableFuture.completedFuture(null);
  private long tickCount;

  PublicationRecovery(NodeServices services) {
    this.services = services;
  }

  void runHeartbeat() {
    int nextVersion = services.getControl().getView().getSchemaVersion() + 1;
    if (services.getSite().getIdentity().role() == Role.HEADQUARTERS
        && services.getApplier().getSchemaVersion() >= nextVersion
        && attempt.isDone()
        && ++tickCount % RETRY_TICK_COUNT == 0) {
      attempt =
          services
              .getReplica()
              .submit(replica -> replica.getSchema().findMigration(nextVersion).orElseThrow())
              .thenCompose(
                  new Headquarters(services.getEnvironment(), services.getSite())
                      ::publishMigration);
      Depot.runInBackground(attempt);
    }
  }
}
