package io.syncline.storage.schema;

import io.syncline.core.SynclineException;
import io.syncline.core.migration.Migration;
import io.syncline.core.schema.Catalog;
import io.syncline.core.util.Text;
import io.syncline.storage.sqlite.Database;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Saves the data that a migration drops in a SQLite file, whenever headquarters applies it. The
 * file is written under the write lock of the transaction that applies the drop, so each value is
 * in the archive or arrives after the drop and enters the quarantine.
 */
public final class DropArchive {
  /** The directory beside the replica that keeps the data that migrations dropped. */
  public static final String DIRECTORY_NAME = "archive";

  private final ReplicaSchema schema;
  private final Path directory;

  public DropArchive(ReplicaSchema schema) {
    this.schema = schema;
    directory = schema.getDatabase().getFile().resolveSibling(DIRECTORY_NAME);
  }

  /** Returns the archive's path, which exists once a migration that drops data is applied. */
  public Path getFile(Migration migration) {
    return directory.resolve(
        Text.format("V%d-%.8s.db", migration.getVersion(), migration.getHash()));
  }

  /** Returns what this site must archive for the known {@code migration}. */
  List<DroppedData> findDrops(Migration migration) {
    return schema.getSiteId() != Migration.AUTHOR_SITE_ID
        ? List.of()
        : DroppedData.findAll(
            schema
                .findMigration(migration.getVersion() - 1)
                .map(Migration::getCatalog)
                .orElse(Catalog.EMPTY),
            migration.getCatalog());
  }

  /** Adds the data in one transaction, which is durable when this method returns. */
  void writeArchive(Migration migration) {
    List<DroppedData> drops = findDrops(migration);
    if (!drops.isEmpty()) {
      createDirectory();
      try (Database archive = Database.createWithRollbackJournal(getFile(migration))) {
        archive.runInTransaction(
            () -> drops.forEach(drop -> drop.copyRows(schema.getDatabase(), archive)));
      }
    }
  }

  public void createDirectory() {
    try {
      Files.createDirectories(directory);
    } catch (IOException e) {
      throw new SynclineException(
          Text.format("cannot create the archive directory %s: %s", directory, e), e);
    }
    if (!Files.isWritable(directory)) {
      throw new SynclineException(
          Text.format("the archive directory %s is not writable", directory));
    }
  }
}
