package io.syncline.sim.bench;

import io.syncline.sync.files.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A child process and its resource usage, which Linux reports in {@code /proc}. */
final class MeteredProcess implements AutoCloseable {
  private final Process process;
  private final @Nullable Path fsyncTraceFile;

  /**
   * Totals since the start of the process. A wakeup is a voluntary context switch. Written bytes
   * are those of write calls, because the kernel's own count includes the clean pages of a large
   * folio.
   */
  record Usage(
      double seconds,
      double cpuSeconds,
      long writtenBytes,
      long fsyncCount,
      Map<Path, Long> wakeupCountByThread) {
    Usage subtractUsage(Usage earlier) {
      Map<Path, Long> counts = new HashMap<>(wakeupCountByThread);
      counts.replaceAll(
          (thread, count) -> count - earlier.wakeupCountByThread.getOrDefault(thread, 0L));
      return new Usage(
          seconds - earlier.seconds,
          cpuSeconds - earlier.cpuSeconds,
          writtenBytes - earlier.writtenBytes,
          fsyncCount - earlier.fsyncCount,
          counts);
    }

    double getCpuPercent() {
      return 100 * cpuSeconds / seconds;
    }

    double getWakeupsPerSecond() {
      return wakeupCountByThread.values().stream().mapToLong(Long::longValue).sum() / seconds;
    }
  }

  /**
   * If {@code fsyncTraceFile} is not null, runs the command under strace, which writes that file.
   */
  MeteredProcess(ProcessBuilder builder, @Nullable Path fsyncTraceFile) throws IOException {
    this.fsyncTraceFile = fsyncTraceFile;
    builder
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .redirectError(ProcessBuilder.Redirect.INHERIT);
    if (fsyncTraceFile != null) {
      builder
          .command()
          .addAll(
              0,
              List.of(
                  "strace",
                  "-Dfqqyz",
                  "--seccomp-bpf",
                  "--signal=none",
                  "--trace=fsync,fdatasync",
                  "--output=" + fsyncTraceFile));
    }
    process = builder.start();
  }

  Usage readUsage() throws IOException {
    Path directory = Path.of("/proc", Long.toString(process.pid()));
    Map<Path, Long> wakeupCounts = new HashMap<>();
    for (Path thread : DurableFiles.listDirectory(directory.resolve("task"))) {
      try {
        wakeupCounts.put(thread, readCounter(thread.resolve("status"), "voluntary_ctxt_switches:"));
      } catch (IOException e) {
        // The thread has ended since the listing.
      }
    }
    return new Usage(
        System.nanoTime() / 1e9,
        process.info().totalCpuDuration().orElseThrow().toMillis() / 1e3,
        readCounter(directory.resolve("io"), "wchar:"),
        fsyncTraceFile == null ? 0 : Files.readAllLines(fsyncTraceFile).size(),
        wakeupCounts);
  }

  @Override
  public void close() {
    process.destroy();
    process.onExit().join();
  }

  static long readCounter(Path file, String name) throws IOException {
    return Files.readAllLines(file).stream()
        .filter(line -> line.startsWith(name))
        .mapToLong(line -> Long.parseLong(line.substring(name.length()).trim()))
        .sum();
  }
}
