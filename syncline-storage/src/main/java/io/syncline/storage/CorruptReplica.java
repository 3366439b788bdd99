package io.syncline.storage;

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
          .or(() -> BodyStore.findDefect(database));
    } catch (StorageException e) {
      if (!e.isCorrupt()) {
        throw e;
      }
      return Optional.of("SQLite cannot read its schema");
    }
  }
}
