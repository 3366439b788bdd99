package io.syncline.sync.files;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Turns file errors into messages for users. */
public final class FileFailures {
  private FileFailures() {}

  /** Describes the failure to {@code verb} a file. */
  public static SynclineException describeFailure(String verb, Path file, IOException cause) {
    return new SynclineException("cannot " + verb + " " + file + ": " + getReason(cause), cause);
  }

  public static void checkFormatVersion(Path file, int version, int supportedVersion) {
    if (version != supportedVersion) {
      throw new SynclineException(
          Text.format(
              "%s has format version %d, and this release reads version %d; upgrade Syncline",
              file, version, supportedVersion));
    }
  }

  private static String getReason(IOException cause) {
    if (cause instanceof NoSuchFileException) {
      return "no such file or directory";
    }
    if (cause instanceof AccessDeniedException) {
      return "permission denied";
    }
    if (cause instanceof FileAlreadyExistsException) {
      return "a file of that name exists";
    }
    return cause.getMessage() == null ? cause.toString() : cause.getMessage();
  }
}
