package io.syncline.storage.migration;

import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.LateEditQueue;
import io.syncline.storage.batch.MissedEditStore;
import io.syncline.storage.batch.ShadowInputs;
import io.syncline.storage.batch.StagingLock;
import io.syncline.storage.log.VersionVector;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The shadow replicas of headquarters. A shadow is a copy of the replica just before a migration
 * that has corrections. It stays on that version, and merges only the edits of older versions. A
 * file is never changed, only replaced.
 */
public final class ShadowFiles {
  /** The directory beside the replica. */
  public static final String DIRECTORY_NAME = "shadow";

  private static final String COPY_PREFIX = "copy-";
  private static final String LOCK_FILE_NAME = "copy.lock";
  private static final Pattern FILE_NAME = Pattern.compile("V([1-9][0-9]{0,8})-[0-9a-f]{8}\\.db");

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
        && migration.getResidualEffects().isCorrectable(); // The clock may be unconfirmed.
  }

  /**
   * Opens the shadow before the replica applies {@code migration}. The dry run has usually left it.
   * Otherwise the replica is copied, without the write lock. The {@link LateEditQueue} has every
   * batch that was merged since the replica has known the migration.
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
    if (findFileGeneration(migration).equals(Optional.of(0L))) {
      database.runInTransaction(
          () -> {
            if (isDue.getAsBoolean()) { // Another process may have been faster.
              openShadow(migration);
            }
          });
      return;
    }
    runOnCopy(
        database,
        copy -> {
          finishFile(copy);
          database.runInTransaction(
              () -> {
                if (isDue.getAsBoolean()) {
                  replaceFile(copy, migration);
                  openShadow(migration);
                  if (createMissedEditStore(database)
                      .hasNewSchemaWrite(schema.getCatalog(), migration)) {
                    queue.closeShadowEarly(
                        version,
                        "headquarters merged edits of that version before it migrated",
                        schema.getClock().getEpochMillis());
                  }
                }
              });
        });
  }

  /**
   * Continues the corrections of {@code migration} from its file, of which the replica has no
   * record. The next run closes a shadow whose file is absent or corrupt. Needs a transaction.
   */
  public void openShadow(Migration migration) {
    Database database = schema.getDatabase();
    Optional<Long> generation = findFileGeneration(migration);
    new LateEditQueue(database).setGeneration(migration.getVersion(), generation.orElse(0L));
    if (generation.isEmpty()) {
      new ShadowInputs(database)
          .requestRefill(migration.getVersion(), new VersionVector(), Map.of());
      return;
    }
    try (Database shadow = Database.openReadOnly(getFile(migration))) {
      if (generation.get() > 0
          || !new AppliedBatches(database).findSitesMissingFrom(shadow).isEmpty()) {
        createMissedEditStore(database).requestRefill(migration, shadow, database);
      }
    }
  }

  private MissedEditStore createMissedEditStore(Database database) {
    return new MissedEditStore(database, schema.getSiteId(), schema.getClock());
  }

  /** Returns empty if the file is absent or corrupt. */
  private Optional<Long> findFileGeneration(Migration migration) {
    if (Files.notExists(getFile(migration))) {
      return Optional.empty();
    }
    try {
      return Optional.of(readGeneration(getFile(migration), migration));
    } catch (StorageException e) {
      if (isDamaged(migration, copy -> readGeneration(copy, migration) < 0)) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private static long readGeneration(Path file, Migration migration) {
    try (Database shadow = Database.openReadOnly(file)) {
      return new LateEditQueue(shadow).findGeneration(migration.getVersion()).orElse(0L);
    }
  }

  /**
   * Returns false if the file is intact or unreadable. SQLite reports a failed read as corruption,
   * so {@code hasDefect} gets a copy. It may also throw the corruption that it meets.
   */
  public boolean isDamaged(Migration migration, Predicate<Path> hasDefect) {
    return callOnTemporaryFile(
        copy -> {
          try (InputStream input = Files.newInputStream(getFile(migration))) {
            Files.copy(input, copy, StandardCopyOption.REPLACE_EXISTING);
            try (Database shadow = Database.openReadOnly(copy)) {
              return shadow.queryLong("SELECT 1 FROM sqlite_schema") == 0 || hasDefect.test(copy);
            }
          } catch (IOException e) {
            return false;
          } catch (StorageException e) {
            return e.isCorrupt();
          }
        });
  }

  /** Passes a temporary copy of {@code source} to {@code work}, which may change or move it. */
  public void runOnCopy(Database source, Consumer<Path> work) {
    callOnTemporaryFile(
        copy -> {
          DatabaseFiles.copyPages(source, copy);
          work.accept(copy);
          return true;
        });
  }

  private boolean callOnTemporaryFile(Predicate<Path> work) {
    deleteAbandonedCopies();
    return StagingLock.callShared(
        createDirectory().resolve(LOCK_FILE_NAME),
        () -> {
          Path file = createTemporaryFile();
          try {
            return work.test(file);
          } finally {
            DatabaseFiles.deleteDatabase(file);
          }
        });
  }

  private Path createDirectory() {
    try {
      return Files.createDirectories(directory);
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  private Path createTemporaryFile() {
    try {
      return Files.createTempFile(directory, COPY_PREFIX, ".tmp");
    } catch (IOException e) {
      throw describeFailure(e);
    }
  }

  /** Deletes the copies of killed processes, and the shadows that are closed or unpublished. */
  public void deleteUnusedFiles() {
    deleteAbandonedCopies();
    for (Path file : listFiles("V*-*.db")) {
      Matcher matcher = FILE_NAME.matcher(file.getFileName().toString());
      if (matcher.matches() && isUnused(file, Integer.parseInt(matcher.group(1)))) {
        DatabaseFiles.deleteDatabase(file);
      }
    }
  }

  /** A file of a later version can belong to a publication in progress. */
  private boolean isUnused(Path file, int version) {
    if (version > schema.getVersion()) {
      return false;
    }
    Migration migration = schema.findMigration(version).orElseThrow();
    LateEditQueue queue = new LateEditQueue(schema.getDatabase());
    return !file.equals(getFile(migration))
        || (queue.findGeneration(version).isEmpty()
            && (queue.hasClosing(version)
                || !migration.isCorrectedAt(schema.getClock().getEpochMillis())));
  }

  private void deleteAbandonedCopies() {
    if (!listFiles(COPY_PREFIX + "*").isEmpty()) {
      StagingLock.runExclusiveIfFree(
          directory.resolve(LOCK_FILE_NAME),
          () -> listFiles(COPY_PREFIX + "*").forEach(DatabaseFiles::deleteDatabase));
    }
  }

  private List<Path> listFiles(String glob) {
    List<Path> files = new ArrayList<>();
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, glob)) {
      entries.forEach(files::add);
    } catch (NoSuchFileException e) {
      return List.of();
    } catch (IOException e) {
      throw describeFailure(e);
    }
    return files;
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
    createDirectory();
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
