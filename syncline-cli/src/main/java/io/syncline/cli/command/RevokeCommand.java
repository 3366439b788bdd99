package io.syncline.cli.command;

import io.syncline.cli.output.Report;
import io.syncline.cli.output.TextFormat;
import io.syncline.cli.process.ExitCode;
import io.syncline.cli.report.FleetMember;
import io.syncline.cli.report.PartitionCoverage;
import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import io.syncline.sync.control.EnrolledSite;
import io.syncline.sync.depot.SiteStatus;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.security.SiteIdentity;
import io.syncline.sync.site.Headquarters;
import io.syncline.sync.site.MigrationBases;
import io.syncline.sync.site.Site;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    description = "Revoke a site, at headquarters. Depots disconnect and refuse it.",
    footer = {"%nExample:", "  syncline revoke hq laptop-17"})
final class RevokeCommand extends SiteCommand {
  @Parameters(index = "1", paramLabel = "NAME", description = "The site to revoke, permanently.")
  String name;

  @Option(
      names = "--key-destroyed",
      description =
          "For a depot whose disk and backups nobody else can have: accept the edits that only devices got from it, and do not rebuild those devices.")
  boolean isKeyDestroyed;

  @Option(
      names = "--site-id",
      paramLabel = "ID",
      description = "Selects one of several sites that have had NAME.")
  @Nullable Integer siteId;

  @Mixin ReportOption reportOption;

  @Override
  int runOnSite(Site site) {
    int depotCount;
    try (NodeRuntime runtime = new NodeRuntime(getContext())) {
      Headquarters headquarters = new Headquarters(runtime.getEnvironment(), site);
      depotCount =
          Futures.awaitResult(
              headquarters.revokeSite(
                  name,
                  siteId == null ? OptionalInt.empty() : OptionalInt.of(siteId),
                  isKeyDestroyed));
    }
    reportOption.printOutcome(
        getContext(),
        new Report().addField("revoked_site", name).addField("notified_depot_count", depotCount),
        Text.format(
            "Revoked %s. %s confirmed it; the others receive it by gossip.",
            name, TextFormat.formatCount(depotCount, "depot")));
    if (depotCount == 0) {
      printWarning(
          "only headquarters has the revocation: no other depot confirmed it. Run 'serve' on headquarters so that they receive it, and back headquarters up");
    }
    if (site.getControlStore().listSites().stream()
        .map(EnrolledSite::identity)
        .anyMatch(this::isSelectedDepot)) {
      PartitionCoverage.findWarning(
              PartitionCoverage.listPartitions(site.getControlStore().getView()))
          .ifPresent(this::printWarning);
      if (!isKeyDestroyed) {
        warnOfMissingBases(site);
      }
    }
    return ExitCode.DONE;
  }

  /**
   * Names the devices whose rebuild would raise their pin. A failure does not undo the revocation.
   */
  private void warnOfMissingBases(Site site) {

    try (Replica replica = site.openReplica()) {
      MigrationBases bases = new MigrationBases(site);
      int fleetVersion = site.getControlStore().getView().getSchemaVersion();
      for (FleetMember member : FleetMember.readMembers(site)) {
        SiteIdentity identity = member.identity();
        SiteStatus.Sync sync = member.lastSync();
        Integer pin = sync == null ? null : sync.pinnedVersion();
        if (pin != null
            && pin < fleetVersion
            && !member.isRevoked()
            && !identity.role().isDepot()
            && !bases.isAvailable(replica, pin, identity.siteId())) {
          printWarning(
              Text.format(
                  "%s is pinned to version %d, for which headquarters has no base. If it has used %s, its next sync rebuilds it at version %d, and it rejects writes until 'pin' or 'unpin' confirms that. Update its application first",
                  identity.name(), pin, name, fleetVersion));
        }
      }
    } catch (SynclineException e) {
      printWarning("cannot check the bases of pinned devices: " + e.getMessage());
    }
  }

  private boolean isSelectedDepot(SiteIdentity identity) {
    return identity.role().isDepot()
        && identity.name().equals(name)
        && (siteId == null || siteId == identity.siteId());
  }
}
