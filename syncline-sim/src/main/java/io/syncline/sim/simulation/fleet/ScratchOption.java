package io.syncline.sim.simulation.fleet;

import io.syncline.sync.files.FileFailures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** Where a simulation keeps the sites' files. */
public final class ScratchOption {
  private static final Path RAM_DIRECTORY = Path.of("/dev/shm");

  @Option(
      names = "--scratch",
      paramLabel = "DIR",
      description =
          "Where to keep the sites' files. Default: /dev/shm, or else the temporary directory.")
  Path parentDirectory =
      Files.isWritable(RAM_DIRECTORY)
          ? RAM_DIRECTORY
          : Path.of(System.getProperty("java.io.tmpdir"));

  /** Creates a new directory, which the caller deletes. */
  public Path createDirectory() {
    try {
      return Files.createTempDirectory(parentDirectory, "syncline-simulation-");
    } catch (IOException e) {
      throw FileFailures.describeFailure("create a directory in", parentDirectory, e);
    }
  }
}
