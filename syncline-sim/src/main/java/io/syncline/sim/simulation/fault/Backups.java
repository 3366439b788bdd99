package io.syncline.sim.simulation.fault;

import io.syncline.sim.simulation.check.DiskContents;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.site.Backup;
import io.syncline.sync.site.Site;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Copies of sites, made with {@code syncline backup} or as images of the file system. */
final class Backups {
  record Copy(
      SimulatedSite source,
      Path path,
      boolean isArchive,
      DiskContents contents,
      boolean hadClockFault,
      int schemaVersion,
      int revocationCount) {}

  private final FaultContext context;
  private final List<Copy> copies = new ArrayList<>();

  Backups(FaultContext context) {
    this.context = context;
  }

  /** Returns a random earlier copy of {@code site}, if there is one. */
  Optional<Copy> chooseCopy(SimulatedSite site) {
    List<Copy> candidates = copies.stream().filter(copy -> copy.source().equals(site)).toList();
    return candidates.isEmpty() ? Optional.empty() : Optional.of(context.chooseElement(candidates));
  }

  /** Copies a site that has a replica. */
  Copy createCopy(SimulatedSite site, boolean prefersArchive) {
    Path path = context.fleet.getRootDirectory().resolve("backup-" + copies.size());
    context.recordStep("copy " + site + " to " + path.getFileName());
    boolean hadClockFault =
        context.recorder.getHistory().clockFaultHosts().contains(site.getName());
    Optional<Site> openSite = site.findSite().filter(unused -> prefersArchive);
    Copy copy =
        new Copy(
            site,
            path,
            openSite.isPresent(),
            context.recorder.getDiskContents(site),
            hadClockFault,
            context.recorder.observeReplica(site).schemaVersion(),
            context.revokedSiteNames.size());
    if (openSite.isPresent()) {
      try (Site secondProcess = Site.open(site.getDirectory(), site.getApplicationClock())) {
        Backup.createBackup(secondProcess, path);
      }
    } else {
      site.writeImage(path);
    }
    copies.add(copy);
    return copy;
  }

  /** Replaces the disk of {@code target}, which is the copy's source or a new host. */
  void restoreCopy(Copy copy, SimulatedSite target) {
    context.recordStep("restore " + copy.path().getFileName() + " on " + target);
    context.powerOff(target);
    context.upgradeSite(target);
    context.recorder.recordVersionGap(
        target.equals(copy.source()) ? "restores" : "clones", copy.schemaVersion());
    if (copy.revocationCount() < context.revokedSiteNames.size()) {
      context
          .recorder
          .getHistory()
          .addToCounter(
              (target.isDepot() ? "depots" : "devices") + " restored from before a revocation", 1);
    }
    if (copy.isArchive()) {
      DurableFiles.deleteRecursively(target.getDirectory());
      target.clearUnsyncedWrites();
      Backup.restoreBackup(target.getDirectory(), copy.path(), target.getHost());
    } else {
      target.restoreImage(copy.path());
    }
    context.recorder.recordDiskReplacement(target, copy.contents());
    if (copy.hadClockFault()) {
      context.recorder.recordClockStep(target);
      context
          .recorder
          .getHistory()
          .clockErrors()
          .inheritErrors(target.getName(), copy.source().getName());
    }
  }

  /** Adds a host with the identity and the contents of {@code copy}. */
  SimulatedSite addClone(Copy copy) {
    String hostName = "clone" + context.fleet.getSites().size();
    SimulatedSite clone = context.fleet.addHost(hostName, copy.source().getCredentials());
    restoreCopy(copy, clone);
    return clone;
  }
}
