package io.syncline.storage;

import io.syncline.core.time.Clock;
import io.syncline.storage.batch.BodyStore;
import io.syncline.storage.integrity.TableCheck;
import io.syncline.storage.sqlite.Database;
import io.syncline.storage.sqlite.StorageException;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/** Inspects a {@code data.db} that may be corrupt. */
public final class CorruptReplica {
  private CorruptReplica() {}

  /**
   * Returns whether {@code file} is readable and has no object of Syncline, as after an application
   * recreated it.
   */
  public static boolean isPlainDatabase(Path file) {
    try (Database database = Database.openWithoutSchema(file, Clock.SYSTEM)) {
      database.loadStubSchema();
      return !hasInternalObjects(database);
    } catch (StorageException e) {
      return false; // Opening the replica reports the error.
    }
  }

  private static boolean hasInternalObjects(Database database) {
    return database.queryLong("SELECT 1 FROM sqlite_schema WHERE name GLOB '_syncline_*'") != 0;
  }

  /** Checks every table of {@code file}, and returns the first defect. */
  public static Optional<String> findDefect(Path file) {
    try (Database database = Database.openReadOnly(file)) {
      return Stream.concat(
              Stream.of("sqlite_schema"),
              database
                  .queryList(
                      "SELECT name FROM sqlite_schema WHERE type = 'table' AND rootpage > 0",
                      row -> row.getString(0))
                  .stream())
          .flatMap(name -> TableCheck.findDefect(database, name).stream())
          .findFirst()
          .or(
              () ->
                  hasInternalObjects(database) ? BodyStore.findDefect(database) : Optional.empty());
    } catch (StorageException e) {
      if (!e.isCorrupt()) {
        throw e;
      }
      return Optional.of("SQLite cannot read its schema");
    }
  }
}
