package io.syncline.sync.site;

import io.syncline.pages.file.LockMonitor;
import io.syncline.storage.Replica;
import io.syncline.storage.integrity.FileWarnings;
import io.syncline.storage.localtrigger.TriggerFailureLog;
import io.syncline.storage.migration.PinOverride;
import io.syncline.storage.report.ViolationReview;
import io.syncline.storage.salvage.DeferredEditMarker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** What the user of a site should know, although sync continues. */
public final class SiteWarnings {
  private SiteWarnings() {}

  /** Returns the most urgent warning first. */
  public static List<String> listWarnings(Site site, Replica replica) {
    List<String> warnings = new ArrayList<>();
    DiskSpace.findWarning(site).ifPresent(warnings::add);
    PinOverride.findWarning(replica.getDatabase()).ifPresent(warnings::add);
    warnings.addAll(LockMonitor.listWarnings(replica.getDatabase().getFile()));
    try {
      DeferredEditMarker.listMarked(site.getDirectory())
          .forEach(edits -> warnings.add(edits.formatWarning(replica.getSchema())));
    } catch (IOException e) {
      warnings.add("cannot check for the unsent edits that a restore has deferred: " + e);
    }
    ReplacedLog.listPending(site.getDirectory()).forEach(log -> warnings.add(log.formatWarning()));
    warnings.addAll(listFileWarnings(site, replica));
    warnings.addAll(TriggerFailureLog.listWarnings(replica.getDatabase()));
    createViolationReview(replica).findWarning().ifPresent(warnings::add);
    return warnings;
  }

  /** Returns the warnings about differing or repaired rows, and about a second copy of the site. */
  public static List<String> listFileWarnings(Site site, Replica replica) {
    return FileWarnings.listWarnings(
        replica.getDatabase(), replica.getSchema().getCatalog(), site.getClock().getEpochMillis());
  }

  public static ViolationReview createViolationReview(Replica replica) {
    return new ViolationReview(
        replica.getDatabase(), replica.getSchema().getCatalog(), replica.getSiteId());
  }
}
