package io.syncline.cli.command;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.sync.control.FleetView;
import io.syncline.sync.security.Role;
import io.syncline.sync.site.CorruptDatabase;
import io.syncline.sync.site.Site;
import java.nio.file.Path;
import picocli.CommandLine.Parameters;

/** A command on an existing site, whose directory is the first parameter. */
abstract class SiteCommand extends BaseCommand {
  @Parameters(index = "0", paramLabel = "DIR", description = "The site's directory.")
  Path directory;

  @Override
  public final Integer call() throws Exception {
    validateArguments();
    try (Site site = Site.open(directory, getContext().clock())) {
      try {
        return runOnSite(site);
      } catch (StorageException e) {
        if (e.isCorruptionOf(site.getDatabaseFile())) {
          // The next sync may not read the damaged page.
          new CorruptDatabase(site).confirmCorruption();
        }
        throw e;
      }
    }
  }

  /** Reports usage errors before the site is opened. */
  void validateArguments() {}

  /** Refuses a device, which has neither the fleet's log nor its status. */
  final void checkDepot(Site site) {
    if (!site.getIdentity().role().isDepot()) {
      throw new SynclineException(
          Text.format(
              "%s is a device; run '%s' on a depot or headquarters",
              directory, specification.name()));
    }
  }

  /** Keeps the report of a regional depot from passing for that of the whole fleet. */
  final void warnIfRegional(Site site, String subject) {
    if (site.getIdentity().role().isDepot() && !site.getSubscription().isAll()) {
      printWarning(
          Text.format(
              "this depot knows only the %s of the shared tables and the partitions %s; headquarters has the others",
              subject, site.getSubscription()));
    }
  }

  /** Returns whether {@code site} is a headquarters whose other depots are all regional. */
  static boolean isOnlyFullCopy(Site site) {
    FleetView view = site.getControlStore().getView();
    return view.getHolders().hasRegionalDepot()
        && site.getIdentity().role() == Role.HEADQUARTERS
        && view.listCoveringDepots().size() == 1;
  }

  /** Returns an {@code ExitCode}. */
  abstract int runOnSite(Site site) throws Exception;
}
