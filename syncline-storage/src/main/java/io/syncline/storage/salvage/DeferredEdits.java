package io.syncline.storage.salvage;

import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.storage.Replica;
import io.syncline.storage.integrity.FileWarnings;
import io.syncline.storage.merge.StorageExecutors;
import io.syncline.storage.schema.ReplicaSchema;
import io.syncline.storage.sqlite.Database;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Marks the {@code directory} of a replaced file whose unsent edits the restored site takes over
 * once it has no drift and knows their schema version.
 */
public record DeferredEdits(Path directory, int schemaVersion, long schemaHash) {
  private static final String MARKER_NAME = "unsent-edits";
  private static final Pattern MARKER_CONTENT = Pattern.compile("([0-9]{1,9}) ([0-9a-f]{16})\n");

  /** Returns the marked subdirectories of {@code siteDirectory}. */
  public static List<DeferredEdits> listMarked(Path siteDirectory) throws IOException {
    List<DeferredEdits> marked = new ArrayList<>();
    try (Stream<Path> entries = Files.list(siteDirectory)) {
      for (Path entry : entries.sorted().toList()) {
        if (Files.isRegularFile(entry.resolve(MARKER_NAME))) {
          Matcher content = MARKER_CONTENT.matcher(Files.readString(entry.resolve(MARKER_NAME)));
          if (content.matches()) {
            marked.add(
                new DeferredEdits(
                    entry,
                    Integer.parseInt(content.group(1)),
                    Long.parseUnsignedLong(content.group(2), 16)));
          }
        }
      }
    }
    return marked;
  }

  /** Does not fsync, because the caller publishes the whole directory. */
  void writeMarker() {
    try {
      Files.writeString(
          directory.resolve(MARKER_NAME),
          Text.format("%d %016x", schemaVersion, schemaHash) + "\n");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Stays false on another branch of a forked chain of migrations. */
  public boolean isDue(ReplicaSchema schema) {
    return schema.getSchemaHash(schemaVersion) == schemaHash && schema.findDrift().isEmpty();
  }

  /**
   * Appends the edits to the sealed batches of {@code target}, with their original times, and
   * deletes the marker. A repetition after a kill, or by another process, only duplicates edits.
   *
   * @param clockCheck as in {@link Replica#sealEdits(Runnable)}
   */
  public void transferEdits(Replica target, Path scratchDirectory, Runnable clockCheck)
      throws IOException {
    Path marker = directory.resolve(MARKER_NAME);
    if (Files.exists(marker)) {
      copyEdits(target, scratchDirectory, clockCheck);
      Files.deleteIfExists(marker);
    }
  }

  /** Like {@link #transferEdits}, but keeps the marker, because {@code target} can be a backup. */
  public void copyEdits(Replica target, Path scratchDirectory, Runnable clockCheck) {
    Database database = target.getDatabase();
    Clock clock = target.getSchema().getClock();
    SalvageReport report = new SalvageReport();
    try (ReadableCopy copy =
        ReadableCopy.createCopy(
            directory.resolve(database.getFile().getFileName()),
            scratchDirectory.resolve("readable.db"),
            target)) {
      new OutboxRecovery(copy, report).recoverEdits(null);
      copy.replica().getOutbox().recordClockAccepted(0);
      copy.replica().setExecutors(StorageExecutors.DIRECT).sealEdits(clockCheck);
      if (copy.replica().getOutbox().getEditCount() > 0) {
        report.addLoss("the unsent edits that drift withholds");
      }
      new SealedBatchTransfer(copy, target, report).copyBatches();
    }
    FileWarnings.recordReplacementLosses(
        database, directory, report.getLosses(), clock.getEpochMillis());
    target.makeDurable();
  }
}
