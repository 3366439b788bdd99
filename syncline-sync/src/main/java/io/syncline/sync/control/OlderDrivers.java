package io.syncline.sync.control;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.sqlite.ReplicaFormat;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * Finds the JDBC driver of an earlier release that does not sync. It opens only {@code data.db}, so
 * only its clock thread distinguishes it from a plain client. That needs Linux's {@code /proc}.
 */
final class OlderDrivers {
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
                    && hasOpenFile(processId, databaseFile));
  }

  private static boolean hasOpenFile(long processId, Path file) {
    File[] descriptors = new File("/proc/" + processId + "/fd").listFiles();
    return descriptors != null
        && Arrays.stream(descriptors).anyMatch(descriptor -> refersToFile(descriptor, file));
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
