package io.syncline.storage;

import io.syncline.core.time.Clock;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.StorageException;
import io.syncline.storage.batch.BodyStore;
import io.syncline.storage.integrity.TableCheck;
import io.syncline.storage.merge.StorageExecutors;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;

/** Inspects a {@code data.db} that may be corrupt. */
public final class CorruptReplica {
  /** A smaller file does not repay the opening of another connection. */
  private static final long BYTES_PER_CHECK_WORKER = 16 << 20;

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

  /**
   * Checks the tables in parallel, and returns the first defect in the order of {@code tableNames}.
   */
  private static Optional<String> findTableDefect(Path file, List<String> tableNames) {
    AtomicInteger nextIndex = new AtomicInteger();
    Map<Integer, String> defectsByIndex = new ConcurrentSkipListMap<>();
    StorageExecutors.PARALLEL.runWorkers(
        (int) (1 + file.toFile().length() / BYTES_PER_CHECK_WORKER),
        () -> {
          try (Database database = Database.openReadOnly(file)) {
            for (int index = nextIndex.getAndIncrement();
                index < tableNames.size();
                index = nextIndex.getAndIncrement()) {
              Optional<String> defect = TableCheck.findDefect(database, tableNames.get(index));
              if (defect.isPresent()) {
                defectsByIndex.put(index, defect.get());
                return;
              }
            }
          }
        });
    return defectsByIndex.values().stream().findFirst();
  }

  /** Checks every table of {@code file}, and returns the first defect. */
  public static Optional<String> findDefect(Path file) {
    try (Database database = Database.openReadOnly(file)) {
      List<String> tableNames =
          database.queryList(
              "SELECT 'sqlite_schema' UNION ALL SELECT name FROM sqlite_schema WHERE type = 'table' AND rootpage > 0",
              row -> row.getString(0));
      return findTableDefect(file, tableNames)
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
