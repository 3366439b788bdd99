package io.syncline.sync.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.syncline.core.SynclineException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** The checksum that each row of {@code control.db} stores of its other columns. */
final class RowChecksum {
  private RowChecksum() {}

  /** A row differs from what was written. */
  static final class MismatchException extends SynclineException {
    private static final long serialVersionUID = 1;

    MismatchException(Path file) {
      super(file + " has a damaged row that cannot be repaired; check the disk");
    }
  }

  /** Returns the CRC-32C of {@code content} and of the text form of {@code columns}. */
  static long computeChecksum(byte[] content, @Nullable Object... columns) {
    CRC32C checksum = new CRC32C();
    checksum.update(content);
    checksum.update(Arrays.toString(columns).getBytes(UTF_8));
    return checksum.getValue();
  }
}
