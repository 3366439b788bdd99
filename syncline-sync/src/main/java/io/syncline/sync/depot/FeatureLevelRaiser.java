package io.syncline.sync.depot;

import io.syncline.core.util.FeatureLevel;
import io.syncline.sync.connection.ControlService;
import io.syncline.sync.control.ControlStore;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.security.SiteIdentity;
import java.util.concurrent.CompletableFuture;

/** Raises the fleet's feature level at a serving headquarters, once every site supports it. */
final class FeatureLevelRaiser {
  private static final int HEARTBEATS_PER_CHECK = 3;

  private final NodeServices services;
  private CompletableFuture<?> check = CompletableFuture.completedFuture(true);
  private long heartbeatCount;

  FeatureLevelRaiser(NodeServices services) {
    this.services = services;
  }

  /** Call it only while the depot has caught up, and so knows its neighbors' enrollments. */
  void runHeartbeat() {
    ControlService control = services.getControl();
    if (services.getSiteId() != SiteIdentity.HEADQUARTERS_SITE_ID
        || control.getView().getFeatureLevel() == FeatureLevel.HIGHEST
        || ++heartbeatCount % HEARTBEATS_PER_CHECK != 0
        || !check.isDone()) {
      return;
    }
    ControlStore store = services.getSite().getControlStore();
    check =
        services
            .getLog()
            .submitRead(log -> FleetStatus.findOutdatedSiteIds(store, log).isEmpty())
            .thenCompose(
                isSupported ->
                    isSupported
                        ? control.raiseFeatureLevel()
                        : CompletableFuture.completedFuture(false));
    Depot.runInBackground(check);
  }
}
