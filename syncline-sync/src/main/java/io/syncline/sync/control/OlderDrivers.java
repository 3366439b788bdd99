package io.syncline.sync.control;

import io.syncline.core.time.Clock;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.ReplicaFormat;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.regex.Pattern;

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

  private static boolean hasOtherDriver(Path databaseFile) {
    Path locksFile = Path.of("/proc/locks");
    try {
      return Files.exists(locksFile)
          && Pattern.compile(
                  " (\\d+) \\w+:\\w+:" + Files.getAttribute(databaseFile, "unix:ino") + " ")
              .matcher(Files.readString(locksFile))
              .results()
              .mapToLong(lock -> Long.parseLong(lock.group(1)))
              .anyMatch(
                  processId ->
                      processId != ProcessHandle.current().pid() && hasClockThread(processId));
    } catch (IOException e) {
      return false; // A missing data.db has no user.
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
