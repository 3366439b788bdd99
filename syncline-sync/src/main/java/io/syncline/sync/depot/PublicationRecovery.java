package io.syncline.sync.depot;

import io.syncline.core.util.Text;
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
  private static final int RETRY_HEARTBEAT_COUNT = 5;

  private final NodeServices services;
  private CompletableFuture<Void> attempt = CompletableFuture.completedFuture(null);
  private long heartbeatCount;

  PublicationRecovery(NodeServices services) {
    this.services = services;
  }

  /** Completes with why devices cannot get this depot's schema version and its edits, or "". */
  CompletableFuture<String> findProblem() {
    int schemaVersion = services.getApplier().getSchemaVersion();
    if (schemaVersion <= services.getControl().getView().getSchemaVersion()) {
      return CompletableFuture.completedFuture("");
    }
    // Another process can have published the migration since the view was read.
    return services
        .getControl()
        .refreshView()
        .thenApply(
            view ->
                schemaVersion <= view.getSchemaVersion()
                    ? ""
                    : Text.format(
                        "%s is at schema version %d, but its restored control.db has the signed migrations only up to version %d; sync again later, and if this persists run 'syncline migrate' at headquarters",
                        services.getSite().getIdentity().name(),
                        schemaVersion,
                        view.getSchemaVersion()));
  }

  void runHeartbeat() {
    int nextVersion = services.getControl().getView().getSchemaVersion() + 1;
    if (services.getSite().getIdentity().role() == Role.HEADQUARTERS
        && services.getApplier().getSchemaVersion() >= nextVersion
        && attempt.isDone()
        && ++heartbeatCount % RETRY_HEARTBEAT_COUNT == 0) {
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
