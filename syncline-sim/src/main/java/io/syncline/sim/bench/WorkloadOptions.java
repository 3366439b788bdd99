package io.syncline.sim.bench;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.sim.bench.workload.BaseDatabase;
import io.syncline.sim.bench.workload.Profile;
import io.syncline.sim.bench.workload.Workload;
import io.syncline.sync.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that select a workload and the directory for its files. */
final class WorkloadOptions implements AutoCloseable {
  @Option(
      names = "--scale",
      description = "Fraction of the 2 GB base and of the edits per site (default: 1).")
  double scale = 1;

  @Option(names = "--seed", description = "Seed of the workload (default: 1).")
  long seed = 1;

  @Option(
      names = "--profile",
      description = "Schema and edit distribution: ${COMPLETION-CANDIDATES}.")
  Profile profile = Profile.REFERENCE;

  @Option(names = "--page-size", description = "SQLite page size in bytes (default: 4096).")
  int pageSize = BaseDatabase.DEFAULT_PAGE_SIZE;

  @Option(names = "--repeats", description = "Timed runs, after one warm-up run (default: 3).")
  int repeatCount = 3;

  @Option(
      names = "--work-directory",
      paramLabel = "DIR",
      description =
          "Keeps the generated base for later runs (default: a temporary directory). Scale 1 needs 15 GB.")
  private @Nullable Path workDirectory;

  private @Nullable Path temporaryDirectory;

  /** Returns the edits that a site makes in an offline week. */
  int getEditCount() {
    return Workload.scaleWeeklyEditCount(scale);
  }

  void checkValues() {
    if (!(scale > 0 && scale <= 100) || repeatCount < 1) {
      throw new SynclineException(
          Text.format(
              "scale=%s must be above 0 and at most 100, and repeats=%d at least 1",
              scale, repeatCount));
    }
    if (Integer.bitCount(pageSize) != 1 || pageSize < 512 || pageSize > 65_536) {
      throw new SynclineException(
          "pageSize=" + pageSize + " must be a power of two from 512 to 65536");
    }
  }

  Workload createWorkload(long weekStartMillis) {
    return Workload.create(profile, scale, seed, weekStartMillis);
  }

  /** Returns the directory of this workload, which holds only files of the benchmarks. */
  Path getDirectory() throws IOException {
    return getDirectory(profile);
  }

  private Path getDirectory(Profile owner) throws IOException {
    if (workDirectory == null) {
      temporaryDirectory = Files.createTempDirectory("syncline-bench");
      workDirectory = temporaryDirectory;
    }
    String name = Text.format("%s-scale%s-seed%d-page%d", owner, scale, seed, pageSize);
    return Files.createDirectories(workDirectory.resolve(name.toLowerCase(Locale.ROOT)));
  }

  /** Returns an empty subdirectory. */
  Path recreateDirectory(String name) throws IOException {
    DurableFiles.deleteRecursively(getDirectory().resolve(name));
    return Files.createDirectories(getDirectory().resolve(name));
  }

  /** Returns the base database, generating it unless an earlier run has. */
  Path getBaseFile(Workload workload) throws IOException {
    Path file = getDirectory(profile.getBaseProfile()).resolve("base.db");
    if (!Files.exists(file)) {
      Path partialFile = recreateDirectory("partial").resolve("base.db");
      BaseDatabase.writeDatabase(workload, partialFile, pageSize);
      DurableFiles.publishFile(partialFile, file);
    }
    return file;
  }

  @Override
  public void close() {
    if (temporaryDirectory != null) {
      DurableFiles.deleteRecursively(temporaryDirectory);
    }
  }
}
