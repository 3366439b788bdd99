package io.syncline.sync.site;

import io.syncline.core.SynclineException;
import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import io.syncline.storage.migration.OldApplication;
import io.syncline.storage.migration.PinOverride;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A copy of the pin outside {@code data.db}, for the snapshot that replaces a lost one. */
public final class PinFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(PinFile.class);

  private PinFile() {}

  /** Stores a pin that the user has set or removed, which ends a {@link PinOverride}. */
  public static void confirmPin(Replica replica) {
    PinOverride.permitWrites(replica.getDatabase());
    storePin(replica);
  }

  /**
   * Copies the pin of {@code replica}. A failure is only logged, so that a site on a full disk
   * still opens.
   */
  public static void storePin(Replica replica) {
    Path file = resolveFile(replica.getDatabase().getFile());
    OptionalInt pin = replica.getSchema().getPin();
    try {
      int applicationVersion = replica.getSchema().getApplicationVersion();
      List<Integer> versions =
          pin.stream()
              .flatMap(
                  version ->
                      IntStream.of(version, applicationVersion == 0 ? version : applicationVersion))
              .distinct()
              .boxed()
              .toList();
      if (!readVersions(file).equals(versions)) {
        if (pin.isPresent()) {
          Files.writeString(
              file,
              versions.stream().map(String::valueOf).collect(Collectors.joining(" ", "", "\n")),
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

  /** Returns the pin of the site whose replica is, or was, in {@code databaseFile}. */
  public static OptionalInt findPin(Path databaseFile) {
    return findVersions(databaseFile).stream().mapToInt(version -> version).findFirst();
  }

  private static List<Integer> findVersions(Path databaseFile) {
    try {
      return readVersions(resolveFile(databaseFile));
    } catch (IOException e) {
      throw FileFailures.describeFailure("read", resolveFile(databaseFile), e);
    }
  }

  /** Returns how to replace {@code databaseFile} by a snapshot that is newer than the pin. */
  public static String describeRemedy(Path databaseFile) {
    return "to raise the pin to the fleet's schema version instead, delete "
        + resolveFile(databaseFile)
        + " and try again";
  }

  /**
   * Pins the replica of {@code schema}, which will replace the lost {@code databaseFile}. Fails if
   * it is newer than the pin.
   */
  static void restorePin(Path databaseFile, ReplicaSchema schema) {
    OptionalInt pin = findPin(databaseFile);
    if (pin.orElse(Integer.MAX_VALUE) < schema.getVersion()) {
      throw new SynclineException(
          Text.format(
              "the site is pinned to version %d, and the snapshot has version %d; %s",
              pin.getAsInt(), schema.getVersion(), describeRemedy(databaseFile)));
    }
    pin.ifPresent(schema::setPin);
    findVersions(databaseFile).stream()
        .reduce((first, last) -> last)
        .ifPresent(
            version ->
                new OldApplication(schema.getDatabase()).setVersion(version, schema.getCatalog()));
  }

  /** Returns the pin, and then the application's version if that differs. */
  private static List<Integer> readVersions(Path file) throws IOException {
    String text = Files.exists(file) ? Files.readString(file, StandardCharsets.ISO_8859_1) : "";
    return text.matches("[0-9]{1,9}( [0-9]{1,9})?\n")
        ? Stream.of(text.strip().split(" ")).map(Integer::valueOf).toList()
        : List.of();
  }

  private static Path resolveFile(Path databaseFile) {
    return databaseFile.resolveSibling("pin");
  }
}
