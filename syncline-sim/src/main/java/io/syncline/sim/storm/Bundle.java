package io.syncline.sim.storm;

import io.syncline.sync.control.CredentialsFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The files that {@code plan} writes besides the plan: headquarters with empty tables, a snapshot
 * of it from before the last two migrations, and every site's credentials.
 */
record Bundle(Path directory) {
  static final String DEPOT = "depot";
  static final String LAPTOP = "laptop";
  static final String UNCONTENDED_LAPTOP = "lone";

  /** Returns the second, equal fleet of the lone syncs. Its headquarters has logged the backlog. */
  Bundle getUncontendedBundle() {
    return new Bundle(directory.resolve(UNCONTENDED_LAPTOP));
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
