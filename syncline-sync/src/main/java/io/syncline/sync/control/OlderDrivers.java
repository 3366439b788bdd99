package io.syncline.sync.control;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.ReplicaFormat;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the JDBC driver of an earlier release that does not sync. It opens only {@code data.db}, so
 * only its clock thread distinguishes it from a plain client. That needs Linux's {@code /proc}.
 */
final class OlderDrivers {
  private static final Pattern INFO_PATH = Pattern.compile("/proc/\\d+/fdinfo/(\\d+)");

  private OlderDrivers() {}

  static boolean isConnected(Path databaseFile, Clock clock) {
    if (!hasOtherDriver(databaseFile)) {
      return false;
    }
    // This release's driver converts the file before it starts that thread.
    try (Database database = Database.openWithoutSchema(databaseFile, clock)) {
      database.loadPlainDefinitions();
      return ReplicaFormat.readVersion(database) < ReplicaFormat.VERSION;
    }
  }

  /** A read of {@code /proc/locks} would skip entries while other processes change their locks. */
  private static boolean hasOtherDriver(Path databaseFile) {
    return ProcessHandle.allProcesses()
        .mapToLong(ProcessHandle::pid)
        .anyMatch(
            processId ->
                processId != ProcessHandle.current().pid()
                    && hasClockThread(processId)
                    && hasOpenFile(processId, databaseFile)
                    && isMonitoringFile(processId, databaseFile));
  }

  private static boolean hasOpenFile(long processId, Path file) {
    File[] descriptors = new File("/proc/" + processId + "/fd").listFiles();
    return descriptors != null
        && Arrays.stream(descriptors).anyMatch(descriptor -> refersToFile(descriptor, file));
  }

  /**
   * The driver keeps the fdinfo file of a descriptor open for each of its sites. A process without
   * such a file for {@code file} is only a plain client of that.
   */
  private static boolean isMonitoringFile(long processId, Path file) {
    File directory = new File("/proc/" + processId + "/fd");
    List<File> monitoredDescriptors =
        Stream.ofNullable(directory.listFiles())
            .flatMap(Arrays::stream)
            .flatMap(descriptor -> findMonitoredName(descriptor).stream())
            .map(name -> new File(directory, name))
            .toList();
    return monitoredDescriptors.stream()
        .anyMatch(
            descriptor ->
                refersToFile(descriptor, file) || refersToFile(descriptor, Path.of(file + "-shm")));
  }

  /** Returns the name of the descriptor whose fdinfo file is open as {@code descriptor}. */
  private static Optional<String> findMonitoredName(File descriptor) {
    try {
      Matcher matcher = INFO_PATH.matcher(Files.readSymbolicLink(descriptor.toPath()).toString());
      return matcher.matches() ? Optional.of(matcher.group(1)) : Optional.empty();
    } catch (IOException e) {
      return Optional.empty(); // The descriptor was closed.
    }
  }

  private static boolean refersToFile(File descriptor, Path file) {
    try {
      return Files.isSameFile(descriptor.toPath(), file);
    } catch (IOException e) {
      return false; // The descriptor was closed, or the file is missing.
    }
  }

  private static boolean hasClockThread(long processId) {
    File[] threads = new File("/proc/" + processId + "/task").listFiles();
    return threads != null && Arrays.stream(threads).anyMatch(OlderDrivers::isClockThread);
  }

  private static boolean isClockThread(File threadDirectory) {
    try {
      return Files.readString(threadDirectory.toPath().resolve("comm")).equals("syncline-clock\n");
    } catch (IOException e) {
      return false; // The thread has exited.
    }
  }
}
