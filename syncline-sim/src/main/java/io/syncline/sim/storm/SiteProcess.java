package io.syncline.sim.storm;

import io.syncline.cli.process.SynclineLauncher;
import io.syncline.core.SynclineException;
import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.sim.bench.FleetBuilder;
import io.syncline.sim.bench.ProcessMemory;
import io.syncline.sim.bench.Timer;
import io.syncline.sim.storm.StormRecords.SampleRecord;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.storage.merge.MergeStart;
import io.syncline.sync.site.SiteLayout;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.stream.Stream;

/** A shipped command that runs on a site until it is closed, and the sampler of its resources. */
final class SiteProcess implements AutoCloseable {
  private static final long WAL_POLL_MILLIS = 100;
  private static final int WAL_POLLS_PER_SAMPLE = 20;

  private final Process process;
  private final Path directory;
  private final Future<Boolean> sampler;

  /**
   * Starts {@code syncline command directory options}. The sampler opens the site's databases only
   * when {@code isQueryAllowed} has completed, since each connection parses every new schema.
   */
  SiteProcess(
      Path outputDirectory,
      Future<?> isQueryAllowed,
      String command,
      Path directory,
      String... options)
      throws IOException {
    this.directory = directory;
    process = createBuilder(command, directory, options).start();
    sampler = Machine.startTask("sampler", () -> sampleUntilExit(outputDirectory, isQueryAllowed));
  }

  /** Uses the installation's launcher, without the JVM options of this process. */
  static ProcessBuilder createBuilder(String command, Path directory, String... options) {
    ProcessBuilder builder =
        createLauncher(Stream.concat(Stream.of(command, directory), Stream.of(options)).toList());
    builder.environment().remove("JAVA_OPTS");
    return builder;
  }

  static ProcessBuilder createLauncher(List<?> arguments) {
    Path home =
        SynclineLauncher.findHomeDirectory()
            .orElseThrow(
                () ->
                    new SynclineException(
                        "a storm runs the installed commands; start it with bin/syncline"));
    return new ProcessBuilder(
            Stream.concat(Stream.of(home.resolve("bin/syncline")), arguments.stream())
                .map(Object::toString)
                .toList())
        .redirectError(ProcessBuilder.Redirect.INHERIT);
  }

  static void runCommand(ProcessBuilder builder, int expectedExitCode)
      throws IOException, InterruptedException {
    int exitCode = builder.redirectOutput(ProcessBuilder.Redirect.INHERIT).start().waitFor();
    if (exitCode != expectedExitCode) {
      throw new SynclineException(
          Text.format(
              "%s: expectedExitCode=%d, actualExitCode=%d",
              builder.command(), expectedExitCode, exitCode));
    }
  }

  BufferedReader getOutputReader() {
    return process.inputReader(StandardCharsets.UTF_8);
  }

  private void sampleUntilExit(Path outputDirectory, Future<?> isQueryAllowed) {
    SiteLayout layout = new SiteLayout(directory);
    Duration previousCpuTime = Duration.ZERO;
    long maxWalByteCount = 0;
    long maxMemoryByteCount = 0;
    do {
      maxWalByteCount = Math.max(maxWalByteCount, pollMaxWalBytes());
      maxMemoryByteCount =
          Math.max(maxMemoryByteCount, ProcessMemory.readPrivateBytes(process.toHandle()));
    } while (!isQueryAllowed.isDone() && process.isAlive());
    try (StreamLog log = StreamLog.open(layout.getLogFile(), Clock.SYSTEM);
        Database database = Database.openReadOnly(layout.getDatabaseFile())) {
      for (; process.isAlive(); maxWalByteCount = pollMaxWalBytes()) {
        Duration cpuTime = process.info().totalCpuDuration().orElse(previousCpuTime);
        VersionVector applied = MergeStart.readState(database).getVector();
        StormRecords.appendRecord(
            outputDirectory,
            new SampleRecord(
                directory.getFileName().toString(),
                System.currentTimeMillis(),
                cpuTime.minus(previousCpuTime).toMillis() / 1e3,
                Math.max(maxMemoryByteCount, ProcessMemory.readPrivateBytes(process.toHandle())),
                maxWalByteCount,
                layout.getDatabaseFile().toFile().length(),
                log.countRetainedBytes(),
                log.getReader().countBytes(applied.listMissing(log.getHeads()))));
        previousCpuTime = cpuTime;
        maxMemoryByteCount = 0;
      }
    }
  }

  private long pollMaxWalBytes() {
    File walFile = new File(FleetBuilder.getDatabaseFile(directory) + "-wal");
    long maxByteCount = 0;
    for (int pollIndex = 0; pollIndex < WAL_POLLS_PER_SAMPLE && process.isAlive(); pollIndex++) {
      Timer.sleepMillis(WAL_POLL_MILLIS);
      maxByteCount = Math.max(maxByteCount, walFile.length());
    }
    return maxByteCount;
  }

  /** Sends SIGTERM, and waits for the exit. */
  @Override
  public void close() throws ExecutionException {
    process.toHandle().destroy();
    process.onExit().join();
    try {
      sampler.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
