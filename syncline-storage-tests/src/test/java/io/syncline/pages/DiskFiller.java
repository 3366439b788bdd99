package io.syncline.pages;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Assumptions;

/** Takes all free space of a small file system until it is closed. */
final class DiskFiller implements AutoCloseable {
  private static final long MAX_FILE_SYSTEM_SIZE = 256 << 20;

  private final Path file;

  DiskFiller(Path directory) {
    file = directory.resolve("filler");
  }

  /** Skips the test unless {@code directory} is on a file system that may be filled. */
  static void assumeSmallFileSystem(Path directory) {
    Assumptions.assumeTrue(Boolean.getBoolean("pages.fillDisk"));
    assertThat(directory.toFile().getTotalSpace()).isLessThanOrEqualTo(MAX_FILE_SYSTEM_SIZE);
  }

  void fillDisk() {
    try (OutputStream output = new FileOutputStream(file.toFile())) {
      while (true) {
        output.write(new byte[4096]);
      }
    } catch (IOException e) {
      assertThat(e).hasMessageContaining("No space left");
    }
  }

  @Override
  public void close() throws IOException {
    Files.deleteIfExists(file);
  }
}
