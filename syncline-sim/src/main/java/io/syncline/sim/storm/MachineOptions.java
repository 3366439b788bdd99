package io.syncline.sim.storm;

import io.syncline.core.SynclineException;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The options of a step that runs on a depot's or a laptop machine. */
final class MachineOptions {
  @Option(
      names = "--bundle",
      required = true,
      paramLabel = "DIR",
      description = "The output of 'plan'.")
  Path bundleDirectory;

  @Option(
      names = "--index",
      required = true,
      description = "Index of this depot or laptop machine, from 0.")
  int index;

  @Option(
      names = "--directory",
      required = true,
      paramLabel = "DIR",
      description = "Directory for the sites.")
  Path siteRoot;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIR",
      description = "Directory for the measurements.")
  Path outputDirectory;

  void checkIndex(int count) {
    if (index < 0 || index >= count) {
      throw new SynclineException("index=" + index + " is outside the plan's 0.." + (count - 1));
    }
  }

  Bundle getBundle() {
    return new Bundle(bundleDirectory);
  }

  Path getLaptopDirectory(int laptopIndex) {
    return siteRoot.resolve(Bundle.LAPTOP + laptopIndex);
  }

  void appendRecord(Record record) throws IOException {
    StormRecords.appendRecord(outputDirectory, record);
  }
}
