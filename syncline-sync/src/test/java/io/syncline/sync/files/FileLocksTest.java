package io.syncline.sync.files;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileLocksTest {
  private static final int LOCKED_EXIT_CODE = 7;

  /** Tries the lock from another process. */
  public static void main(String[] arguments) throws IOException {
    System.exit(FileLocks.tryLockFile(Path.of(arguments[0])) == null ? LOCKED_EXIT_CODE : 0);
  }

  @Test
  void secondAttemptInSameProcessKeepsFirstLock(@TempDir Path directory) throws Exception {
    Path file = directory.resolve("lock");
    try (FileChannel lock = FileLocks.tryLockFile(file)) {
      assertThat(lock).isNotNull();
      assertThat(FileLocks.tryLockFile(directory.resolve("./lock"))).isNull();
      Process other =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-cp",
                  System.getProperty("java.class.path"),
                  FileLocksTest.class.getName(),
                  file.toString())
              .start();
      assertThat(other.waitFor()).isEqualTo(LOCKED_EXIT_CODE);
    }
    try (FileChannel lock = FileLocks.tryLockFile(file)) {
      assertThat(lock).isNotNull();
    }
  }
}
