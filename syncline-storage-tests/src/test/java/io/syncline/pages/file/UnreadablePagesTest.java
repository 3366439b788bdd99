package io.syncline.pages.file;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("full")
class UnreadablePagesTest {
  private static final long LOCK_PAGE_POSITION = 1L << 30;
  private static final int PAGE_BYTES = 4096;

  @Test
  void copiesAdjacentPagesWithoutReadingLockPage(@TempDir Path directory) throws IOException {
    Path source = directory.resolve("source");
    Path target = directory.resolve("target");
    try (RandomAccessFile file = new RandomAccessFile(source.toFile(), "rw")) {
      file.seek(LOCK_PAGE_POSITION - PAGE_BYTES);
      file.write("x".repeat(3 * PAGE_BYTES).getBytes(US_ASCII));
    }
    try (UnreadablePages pages = new UnreadablePages(source)) {
      assertThat(pages.copyFile(target)).isTrue();
    }
    try (RandomAccessFile file = new RandomAccessFile(target.toFile(), "r")) {
      file.seek(LOCK_PAGE_POSITION - PAGE_BYTES);
      byte[] content = new byte[3 * PAGE_BYTES];
      file.readFully(content);
      assertThat(new String(content, US_ASCII))
          .isEqualTo("x".repeat(PAGE_BYTES) + "\0".repeat(PAGE_BYTES) + "x".repeat(PAGE_BYTES));
    }
  }
}
