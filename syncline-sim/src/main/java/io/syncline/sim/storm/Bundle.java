package io.syncline.sim.storm;

import io.syncline.sim.bench.FleetBuilder;
import io.syncline.sync.bootstrap.BootstrapOptions;
import io.syncline.sync.bootstrap.SiteBootstrapper;
import io.syncline.sync.control.CredentialsFile;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.site.Site;
import io.syncline.sync.snapshot.TransferProgress;
import io.syncline.sync.transport.NettyRuntime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The files that {@code plan} writes besides the plan: headquarters with empty tables, a snapshot
 * of it from before the last two migrations, and every site's credentials.
 */
record Bundle(Path directory) {
  static String getDepotName(int depotIndex) {
    return depotIndex == 0 ? "headquarters" : "depot" + depotIndex;
  }

  static String getLaptopName(int laptopIndex) {
    return "laptop" + laptopIndex;
  }

  /** Creates the site {@code name} with empty tables. */
  Site joinSite(NettyRuntime runtime, String name, Path siteDirectory) {
    DurableFiles.deleteRecursively(siteDirectory);
    return Futures.awaitResult(
        SiteBootstrapper.bootstrapSite(
            runtime.createEnvironment(FleetBuilder.SETUP_CLOCK),
            siteDirectory,
            readCredentials(name),
            new BootstrapOptions(null, getSnapshotFile(), TransferProgress.NONE)));
  }

  Path getHeadquartersDirectory() {
    return directory.resolve("headquarters");
  }

  Path getSnapshotFile() {
    return directory.resolve("snapshot");
  }

  CredentialsFile readCredentials(String siteName) {
    return CredentialsFile.read(directory.resolve("credentials").resolve(siteName));
  }

  void writeCredentials(List<CredentialsFile> files) throws IOException {
    Path credentialsDirectory = Files.createDirectories(directory.resolve("credentials"));
    files.parallelStream()
        .forEach(file -> file.write(credentialsDirectory.resolve(file.getIdentity().name())));
  }
}
