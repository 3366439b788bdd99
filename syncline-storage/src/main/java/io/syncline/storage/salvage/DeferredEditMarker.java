package io.syncline.storage.salvage;

import io.syncline.core.time.Clock;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.integrity.FileWarnings;
import io.syncline.storage.merge.StorageExecutors;
import io.syncline.storage.migration.ReplicaSchema;
import io.syncline.storage.outbox.Outbox;
import io.syncline.storage.outbox.Restamping;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Marks the {@code directory} of a replaced file whose unsent edits the restored site takes over
 * once it has no drift and knows their schema version.
 *
 * @param rejectedHash the hash of another publication of the version that the edits do not fit, or
 *     0
 */
public record DeferredEditMarker(
    Path directory, int schemaVersion, long schemaHash, long rejectedHash) {
  public static final String MARKER_NAME = "unsent-edits";
  private static final Pattern MARKER_CONTENT =
      Pattern.compile("([0-9]{1,9}) ([0-9a-f]{16}) ([0-9a-f]{16})\n");

  DeferredEditMarker(Path directory, int schemaVersion, long schemaHash) {
    this(directory, schemaVersion, schemaHash, 0);
  }

  /** Returns the marked subdirectories of {@code siteDirectory}. */
  public static List<DeferredEditMarker> listMarked(Path siteDirectory) throws IOException {
    List<DeferredEditMarker> marked = new ArrayList<>();
    try (Stream<Path> entries = Files.list(siteDirectory)) {
      for (Path entry : entries.sorted().toList()) {
        if (Files.isRegularFile(entry.resolve(MARKER_NAME))) {
          Matcher content = MARKER_CONTENT.matcher(Files.readString(entry.resolve(MARKER_NAME)));
          if (content.matches()) {
            marked.add(
                new DeferredEditMarker(
                    entry,
                    Integer.parseInt(content.group(1)),
                    Long.parseUnsignedLong(content.group(2), 16),
                    Long.parseUnsignedLong(content.group(3), 16)));
          }
        }
      }
    }
    return marked;
  }

  /** The caller publishes the whole directory, which makes a new marker durable. */
  void writeMarker() {
    try {
      // Without truncation, a kill leaves either content. Both have the same length.
      Files.write(
          directory.resolve(MARKER_NAME),
          encodeMarker(),
          StandardOpenOption.CREATE,
          StandardOpenOption.WRITE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public byte[] encodeMarker() {
    return (Text.format("%d %016x %016x", schemaVersion, schemaHash, rejectedHash) + "\n")
        .getBytes(StandardCharsets.UTF_8);
  }

  /** Returns the file of the {@link DeferredClockCheck}, which exists once a check has passed. */
  public Path getClockCheckFile() {
    return directory.resolve(DeferredClockCheck.FILE_NAME);
  }

  public boolean isDue(ReplicaSchema schema) {
    return schema.getLatestVersion() >= schemaVersion
        && !isIncompatible(schema)
        && schema.findDrift().isEmpty();
  }

  /**
   * Returns whether {@code target} lacks an earlier batch of the site, which the directory lacks
   * too.
   */
  public boolean lacksPredecessor(Replica target) {
    Path file = directory.resolve(target.getDatabase().getFile().getFileName());
    if (!Files.exists(file)) {
      return false;
    }
    boolean[] isLacking = {false};
    SalvageReport.tryStep(
        () -> {
          try (Database previous = Database.openReadOnly(file)) {
            isLacking[0] = MissingRowDetector.isPredecessorMissing(previous, target);
          }
        });
    return isLacking[0];
  }

  private boolean isIncompatible(ReplicaSchema schema) {
    return rejectedHash != 0 && schema.getSchemaHash(schemaVersion) == rejectedHash;
  }

  /** Returns the warning that a site shows while the marker exists. */
  public String formatWarning(ReplicaSchema schema) {
    return isIncompatible(schema)
        ? Text.format(
            "%1$s has unsent edits that this site cannot send, because schema version %2$d was published again with other effects; run 'syncline export %1$s FILE', apply the script, and delete %3$s",
            directory, schemaVersion, directory.resolve(MARKER_NAME))
        : Text.format(
            "%s has unsent edits or others that this site lacks, which it takes over and sends when it syncs with schema version %d and without drift",
            directory, schemaVersion);
  }

  /**
   * Appends the edits to the sealed batches of {@code target}, with their original times, and
   * deletes the marker, or marks them as incompatible. A repetition after a kill, or by another
   * process, only duplicates edits.
   *
   * @param clockCheck as in {@link Replica#sealEdits(Runnable)}
   */
  public void transferEdits(Replica target, Path scratchDirectory, Runnable clockCheck)
      throws IOException {
    Path marker = directory.resolve(MARKER_NAME);
    if (!Files.exists(marker)) {
      return;
    }
    Database database = target.getDatabase();
    Clock clock = target.getSchema().getClock();
    SalvageReport report = new SalvageReport();
    try (ReadableCopy copy =
        ReadableCopy.createCopy(
            directory.resolve(database.getFile().getFileName()),
            scratchDirectory.resolve("readable.db"),
            target)) {
      new OutboxRecovery(copy, target.getSchema(), report).recoverEdits(null);
      Outbox outbox = copy.replica().getOutbox();
      if (Files.exists(getClockCheckFile())) {
        DeferredClockCheck check = DeferredClockCheck.readFile(getClockCheckFile());
        outbox.continueClockEvents(check.events(), check.fleetStep());
      }
      outbox.recordClockAccepted(0);
      List<Restamping> earlierRestampings = outbox.listRestampings();
      copy.replica().setExecutors(StorageExecutors.DIRECT).sealEdits(clockCheck);
      if (outbox.getEditCount() > 0) {
        report.addLoss("the unsent edits that drift withholds");
      }
      RepublishedMigrations migrations =
          new RepublishedMigrations(copy.replica(), target.getSchema(), schemaVersion);
      if (!migrations.canTransferEdits()) {
        new DeferredEditMarker(
                directory,
                schemaVersion,
                schemaHash,
                target.getSchema().getSchemaHash(schemaVersion))
            .writeMarker();
        return;
      }
      new SealedBatchTransfer(copy, target, report)
          .setRepublishedHashes(migrations.getRepublishedHashes())
          .copyBatches();
      outbox.listRestampings().stream()
          .filter(restamping -> !earlierRestampings.contains(restamping))
          .forEach(target.getOutbox()::addRestamping);
    }
    FileWarnings.recordReplacementLosses(
        database, directory, report.getLosses(), clock.getEpochMillis());
    target.makeDurable();
    Files.deleteIfExists(marker);
  }
}
