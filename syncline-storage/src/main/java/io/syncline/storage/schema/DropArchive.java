package io.syncline.storage.schema;

import io.syncline.core.SynclineException;
import io.syncline.core.Text;
import io.syncline.core.schema.Migration;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.Metadata;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Saves the data that a migration drops in a SQLite file, at the site that publishes it.
 *
 * <p>The file is written twice. The first copy shows that it can be written before the migration
 * becomes irrevocable. The second is made under the write lock of the transaction that applies the
 * drop, so each value is in the archive or arrives after the drop and enters the quarantine.
 */
final class DropArchive {

  private static final String STAGED_VERSION = "archive_version";

  private final ReplicaSchema schema;
  private final Database database;
  private final Metadata metadata;

  DropArchive(ReplicaSchema schema) {
    this.schema = schema;
    database = schema.getDatabase();
    metadata = new Metadata(database);
  }

  /** Writes the first copy and requests the second. Returns empty if nothing is dropped. */
  Optional<Path> stageArchive(Migration migration) {
    Optional<Path> file = database.callInSnapshot(() -> writeArchive(migration));
    if (file.isPresent()) {
      database.runInTransaction(() -> metadata.setValue(STAGED_VERSION, migration.getVersion()));
    }
    return file;
  }

  /** Writes the second copy if it was requested, in the transaction that applies the migration. */
  void completeArchive(Migration migration) {
    if (metadata.getLong(STAGED_VERSION) == migration.getVersion()) {
      writeArchive(migration);
    }
  }

  /** Withdraws the request, in a copy of the publishing site's file. */
  void cancelArchive() {
    metadata.setValue(STAGED_VERSION, 0);
  }

  /** Replaces the file's tables in one transaction, which is durable when this method returns. */
  private Optional<Path> writeArchive(Migration migration) {
    List<DroppedData> drops = DroppedData.findAll(schema.getCatalog(), migration.getCatalog());
    if (drops.isEmpty()) {
      return Optional.empty();
    }
    // The hash keeps a restored headquarters from replacing the archive of the published attempt.
    Path file =
        createDirectory()
            .resolve(Text.format("V%d-%.8s.db", migration.getVersion(), migration.getHash()));
    try (Database archive = Database.createWithRollbackJournal(file)) {
      archive.runInTransaction(() -> drops.forEach(drop -> drop.copyRows(database, archive)));
    }
    return Optional.of(file);
  }

  private Path createDirectory() {
    Path directory = database.getFile().resolveSibling(MigrationWorkflow.ARCHIVE_DIRECTORY_NAME);
    try {
      return Files.createDirectories(directory);
    } catch (IOException e) {
      throw new SynclineException(
          Text.format("cannot create the archive directory %s: %s", directory, e), e);
    }
  }
}
