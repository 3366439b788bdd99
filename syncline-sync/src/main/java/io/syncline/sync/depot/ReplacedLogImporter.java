package io.syncline.sync.depot;

import io.syncline.storage.log.LogImport;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.ReplacedLog;
import io.syncline.sync.site.Site;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Continues the import of each pending {@link ReplacedLog} when a schema version arrives. */
final class ReplacedLogImporter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplacedLogImporter.class);

  private final NodeServices services;

  /** It is read once, because a restore needs a stopped site. */
  private final List<ReplacedLog> pendingLogs;

  private int importedSchemaVersion;

  ReplacedLogImporter(NodeServices services) {
    this.services = services;
    pendingLogs = ReplacedLog.listPending(services.getSite().getDirectory());
  }

  /** After a failure, the next call tries again. */
  void importDueEntries() {
    int schemaVersion = services.getControl().getView().getSchemaVersion();
    if (schemaVersion == importedSchemaVersion) {
      return;
    }
    importedSchemaVersion = schemaVersion;
    for (ReplacedLog replaced : pendingLogs) {
      Futures.handleOutcome(
          importEntries(replaced),
          result -> {
            if (result.hasLostEntries()) {
              LOGGER.warn("the log in {} lacks some of its entries", replaced.directory());
            }
          },
          failure -> {
            importedSchemaVersion = 0;
            LOGGER.warn("cannot import {}: {}", replaced.directory(), failure.getMessage());
          });
    }
  }

  /** The marker changes only after the commit, which a write can share with later writes. */
  private CompletableFuture<LogImport.Result> importEntries(ReplacedLog replaced) {
    Site site = services.getSite();
    return services
        .getLog()
        .submitWrite(log -> replaced.importEntries(log, site.getControlStore(), site.getClock()))
        .thenCompose(
            result ->
                services
                    .getLog()
                    .submitRead(
                        unused -> {
                          replaced.updateMarker(result);
                          return result;
                        }));
  }
}
