package io.syncline.sim.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads the memory that this process occupies. */
public final class ProcessMemory {
  private static final Path STATUS_FILE = Path.of("/proc/self/status");

  private ProcessMemory() {}

  /** Returns the resident memory without mapped files on Linux, and the heap size elsewhere. */
  public static long readPrivateBytes() throws IOException {
    List<String> lines = Files.exists(STATUS_FILE) ? Files.readAllLines(STATUS_FILE) : List.of();
    return lines.stream()
        .filter(line -> line.startsWith("RssAnon:"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) * 1024)
        .findFirst()
        .orElse(Runtime.getRuntime().totalMemory());
  }
}
