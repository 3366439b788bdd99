package io.syncline.sync.site;

import io.syncline.core.time.Clock;
import io.syncline.storage.Replica;
import io.syncline.sync.files.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.OptionalInt;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A copy of the pin outside {@code data.db}, for the snapshot that replaces a lost one. */
public final class PinFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(PinFile.class);

  private PinFile() {}

  /**
   * Copies the pin of {@code replica}. A failure is only logged, so that a site on a full disk
   * still opens.
   */
  public static void storePin(Replica replica) {
    Path file = resolveFile(replica.getDatabase().getFile());
    OptionalInt pin = replica.getSchema().getPin();
    try {
      if (!readPin(file).equals(pin)) {
        if (pin.isPresent()) {
          Files.writeString(
              file,
              pin.getAsInt() + "\n",
              StandardOpenOption.CREATE,
              StandardOpenOption.TRUNCATE_EXISTING,
              StandardOpenOption.SYNC);
        } else {
          Files.deleteIfExists(file);
        }
        DurableFiles.syncDirectory(DurableFiles.getParentDirectory(file));
      }
    } catch (IOException e) {
      LOGGER.warn("cannot copy the pin to {}: {}", file, e.toString());
    }
  }

  /** Pins the replica in {@code snapshotFile}, which will replace the lost {@code databaseFile}. */
  static void restorePin(Path databaseFile, Path snapshotFile, Clock clock) throws IOException {
    OptionalInt pin = readPin(resolveFile(databaseFile));
    if (pin.isPresent()) {
      try (Replica replica = Replica.open(snapshotFile, clock)) {
        int version = replica.getSchema().getVersion();
        replica.getSchema().setPin(Math.max(pin.getAsInt(), version));
        if (pin.getAsInt() < version) {
          LOGGER.warn(
              "the site was pinned to version {}, and is now pinned to the snapshot's version {}",
              pin.getAsInt(),
              version);
        }
      }
    }
  }

  private static OptionalInt readPin(Path file) throws IOException {
    String text = Files.exists(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : "";
    return text.matches("[0-9]{1,9}\n")
        ? OptionalInt.of(Integer.parseInt(text.strip()))
        : OptionalInt.empty();
  }

  private static Path resolveFile(Path databaseFile) {
    return databaseFile.resolveSibling("pin");
  }
}
