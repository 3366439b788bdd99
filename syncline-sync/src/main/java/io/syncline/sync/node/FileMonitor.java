package io.syncline.sync.node;

import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.integrity.ReplicaPosition;
import io.syncline.sync.files.FileFailures;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.site.CorruptDatabase;
import io.syncline.sync.site.Site;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Detects that a running node's files were replaced, deleted, overwritten or rolled back. Its
 * connections and cached state are then invalid, so its owner replaces the whole node. Confined to
 * the event loop.
 */
public final class FileMonitor {
  private final NodeServices services;

  /** Confined to the replica's worker, like {@code position}. */
  private final Map<Path, Object> fileKeys = new HashMap<>();

  private @Nullable ReplicaPosition position;

  private boolean isMarked;

  public FileMonitor(NodeServices services) {
    isMarked = new CorruptDatabase(services.getSite()).isMarked();
    this.services = services;
  }

  /**
   * Completes with a description of what has changed since the previous call. Never fails: the
   * node's own work reports a file that cannot be opened.
   */
  public CompletableFuture<Optional<String>> findChange() {
    return services
        .getReplica()
        .submit(replica -> findReplacedFile(replica.getDatabase()).or(() -> findRollback(replica)))
        .exceptionally(failure -> Optional.empty())
        .thenApply(
            change ->
                change.or(
                    () ->
                        Optional.of(
                                "SQLite reports that "
                                    + services.getSite().getDatabaseFile()
                                    + " is malformed")
                            .filter(unused -> services.hasMetCorruption() || isNewlyMarked())));
  }

  /**
   * Another process can mark the file as corrupt. A node that starts with the marker replaces it.
   */
  private boolean isNewlyMarked() {
    boolean wasMarked = isMarked;
    isMarked = new CorruptDatabase(services.getSite()).isMarked();
    return isMarked && !wasMarked;
  }

  private Optional<String> findReplacedFile(Database database) {
    Site site = services.getSite();
    Path databaseFile = site.getDatabaseFile();
    if (isReplaced(databaseFile)) {
      discardCheckpointedWal(database);
    }
    return Stream.of(
            databaseFile,
            Path.of(databaseFile + "-wal"),
            Path.of(databaseFile + "-shm"),
            site.getLogFile())
        .filter(this::isReplaced)
        .findFirst()
        .map(file -> file + " was replaced or deleted while it was open");
  }

  /**
   * SQLite leaves the WAL of a replaced database behind, and would replay it onto the new file.
   * Frames that are not checkpointed stay, because they can be commits to the new file.
   */
  private static void discardCheckpointedWal(Database database) {
    if (database
        .queryFirst("PRAGMA wal_checkpoint(NOOP)", row -> row.getLong(1) == row.getLong(2))
        .orElseThrow()) {
      database.executeScript("PRAGMA busy_timeout = 1000; PRAGMA wal_checkpoint(TRUNCATE)");
    }
  }

  /** Windows has no file keys, and does not let an open database be replaced. */
  private boolean isReplaced(Path file) {
    try {
      Object fileKey = Files.readAttributes(file, BasicFileAttributes.class).fileKey();
      return fileKey != null && !fileKeys.computeIfAbsent(file, unused -> fileKey).equals(fileKey);
    } catch (NoSuchFileException e) {
      return fileKeys.containsKey(file);
    } catch (IOException e) {
      throw FileFailures.describeFailure("read", file, e);
    }
  }

  /** SQLite keeps its page cache if another program overwrites the file, so both are read. */
  private Optional<String> findRollback(Replica replica) {
    Database database = replica.getDatabase();
    return database.callInSnapshot(
        () -> {
          ReplicaPosition previous = position;
          ReplicaPosition cached = readPosition(replica);
          database.executeScript("PRAGMA shrink_memory");
          position = readPosition(replica);
          return position.equals(cached) && (previous == null || position.canFollow(previous))
              ? Optional.empty()
              : Optional.of(database.getFile() + " was restored or overwritten while it was open");
        });
  }

  private static ReplicaPosition readPosition(Replica replica) {
    return ReplicaPosition.readPosition(
        replica.getDatabase(), replica.getOutbox(), replica.getSchema());
  }
}
