package io.syncline.sim.simulation.fault;

import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.sim.simulation.check.DiskContents;
import io.syncline.sim.simulation.fleet.ReferenceRow;
import io.syncline.sim.simulation.fleet.SimulatedSite;
import io.syncline.sync.files.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/** Damage to single files of a site that is powered off. */
final class FileFaults implements FaultGroup {
  private static final List<String> FILE_NAMES = List.of("data.db", "log.db", "control.db");

  private final FaultContext context;
  private final Backups backups;
  private final LeakTracker leaks;

  FileFaults(FaultContext context, Backups backups, LeakTracker leaks) {
    this.leaks = leaks;
    this.context = context;
    this.backups = backups;
  }

  @Override
  public Map<Fault, BooleanSupplier> getInjectors() {
    return Map.of(
        Fault.FLIPPED_BIT, () -> context.applyToSite(SimulatedSite::hasReplica, this::flipBit),
        Fault.SINGLE_FILE_RESTORE,
            () -> context.chooseSite(this::canLoseFile).map(this::restoreOneFile).orElse(false));
  }

  @Override
  public void endFaults(double probability) {}

  private void flipBit(SimulatedSite site) {
    context.recordStep("flip a bit in the data.db of " + site);
    context.powerOff(site);
    ReferenceRow.flipBit(site.getDirectory().resolve(SimulatedSite.DATABASE_FILE_NAME));
    site.clearUnsyncedWrites();
  }

  private boolean canLoseFile(SimulatedSite site) {
    return site.hasReplica()
        && context.isMember(site)
        && (!site.isDepot() || context.canLoseDepot());
  }

  /** Without an earlier image, it makes one for later. */
  private boolean restoreOneFile(SimulatedSite site) {
    Backups.Copy image = backups.chooseCopy(site).filter(copy -> !copy.isArchive()).orElse(null);
    if (image == null) {
      backups.createCopy(site, false);
      return false;
    }
    String fileName = context.chooseElement(FILE_NAMES);
    context.recordStep("restore " + fileName + " of " + image.path().getFileName() + " on " + site);
    context.powerOff(site);
    Path current = site.getDirectory().resolveSibling(site.getName() + ".current");
    DiskContents contents = context.recorder.getDiskContents(site);
    if (fileName.equals(SimulatedSite.DATABASE_FILE_NAME)) {
      site.writeImage(current);
      backups.restoreCopy(image, site);
      FILE_NAMES.stream()
          .filter(name -> !name.equals(fileName))
          .forEach(name -> copyDatabase(current, site, name));
      DurableFiles.deleteRecursively(current);
    } else {
      copyDatabase(image.path(), site, fileName);
      context.recorder.recordDiskReplacement(
          site, new DiskContents(contents.ownEditIds(), new BitSet(), new BitSet()));
    }
    if (fileName.equals("control.db")) {
      leaks.recordControlLoss(site);
    }
    if (site.isDepot()) {
      context.recordDepotLoss(site);
    }
    return true;
  }

  private static void copyDatabase(Path sourceDirectory, SimulatedSite site, String fileName) {
    DatabaseFiles.deleteDatabase(site.getDirectory().resolve(fileName));
    try {
      for (String name : List.of(fileName, fileName + "-wal")) {
        if (Files.exists(sourceDirectory.resolve(name))) {
          Files.copy(sourceDirectory.resolve(name), site.getDirectory().resolve(name));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    site.clearUnsyncedWrites();
  }
}
