package io.syncline.storage.migration;

import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.LateEditQueue;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Objects;
import java.util.function.BooleanSupplier;

/**
 * The shadow replicas of headquarters. A shadow is a copy of the replica just before a migration
 * that has corrections. It stays on that version, and merges only the edits of older versions. A
 * file is never changed, only replaced.
 */
public final class ShadowFiles {
  /** The directory beside the replica. */
  public static final String DIRECTORY_NAME = "shadow";

  private final ReplicaSchema schema;
  private final Path directory;

  public ShadowFiles(ReplicaSchema schema) {
    this.schema = schema;
    directory = schema.getDatabase().getFile().resolveSibling(DIRECTORY_NAME);
  }

  public Path getDirectory() {
    return directory;
  }

  public Path getFile(Migration migration) {
    return directory.resolve(new DropArchive(schema).getFile(migration).getFileName());
  }

  boolean needsShadow(Migration migration) {
    return schema.getSiteId() == Migration.AUTHOR_SITE_ID
        && migration.isCorrectedAt(schema.getClock().getEpochMillis());
  }

  /**
   * Copies the replica, without the write lock, before it applies {@code migration}. The {@link
   * LateEditQueue} has every batch that was merged since the replica has known the migration.
   */
  void createShadow(Migration migration) {
    Database database = schema.getDatabase();
    LateEditQueue queue = new LateEditQueue(database);
    int version = migration.getVersion();
    BooleanSupplier isDue =
        () -> schema.getVersion() == version - 1 && queue.findGeneration(version).isEmpty();
    if (!needsShadow(migration) || !isDue.getAsBoolean()) {
      return;
    }
    try {
      Path copy = Files.createTempFile(Files.createDirectories(directory), "copy-", ".tmp");
      try {
        DatabaseFiles.copyPages(database, copy);
        finishFile(copy);
        database.runInTransaction(
            () -> {
              if (isDue.getAsBoolean()) { // Another process may have been faster.
                replaceFile(copy, migration);
                queue.setGeneration(version, 0);
                if (new AppliedBatches(database).hasBatchOfVersion(version)) {
                  queue.closeShadowEarly(
                      version,
                      "headquarters merged edits of that version before it migrated",
                      schema.getClock().getEpochMillis());
                }
              }
            });
      } finally {
        DatabaseFiles.deleteDatabase(copy);
      }
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  /** Makes {@code file} durable, and readable without a WAL. */
  public void finishFile(Path file) {
    Database.createWithRollbackJournal(file).close();
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      channel.force(true);
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  /** Makes the finished {@code file} the shadow of {@code migration}, atomically and durably. */
  public void replaceFile(Path file, Migration migration) {
    try {
      Files.move(file, getFile(migration), StandardCopyOption.ATOMIC_MOVE);
      DatabaseFiles.syncDirectory(directory);
      DatabaseFiles.syncDirectory(Objects.requireNonNull(directory.toAbsolutePath().getParent()));
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  private SynclineException describeFailure(IOException cause) {
    return new SynclineException(
        Text.format("cannot write a shadow replica in %s: %s", directory, cause), cause);
  }
}
