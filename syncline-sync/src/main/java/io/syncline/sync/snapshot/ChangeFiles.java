package io.syncline.sync.snapshot;

import io.syncline.core.SynclineException;
import io.syncline.storage.changes.EditBounds;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.Worker;
import io.syncline.sync.snapshot.SnapshotProto.ChangesRequest;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The {@link ChangeFile}s of one snapshot. Each starts no later than the previous one, so a few
 * serve any number of sites. Confined to the event loop.
 */
final class ChangeFiles {
  private static final int MAX_FILE_COUNT = 6;

  private final Environment environment;
  private final Path snapshotFile;
  private final List<ChangeFile> files = new ArrayList<>();
  private CompletableFuture<?> lastRequest = CompletableFuture.completedFuture(true);
  private boolean isDeleted;

  ChangeFiles(Environment environment, Path snapshotFile) {
    this.environment = environment;
    this.snapshotFile = snapshotFile;
  }

  /** Answers one request at a time, so that simultaneous ones can share a file. */
  CompletableFuture<ChangeFile> acquireFile(ChangesRequest request, Supplier<StreamLog> logOpener) {
    CompletableFuture<ChangeFile> file =
        lastRequest
            .handle((result, failure) -> true)
            .thenCompose(unused -> findOrCreateFile(request, logOpener));
    lastRequest = file;
    return file;
  }

  void deleteFiles(Worker worker) {
    isDeleted = true;
    files.forEach(file -> worker.execute(file::deleteFile));
  }

  private CompletableFuture<ChangeFile> findOrCreateFile(
      ChangesRequest request, Supplier<StreamLog> logOpener) {
    if (request.getPosition() != 0) {
      return CompletableFuture.completedFuture(
          files.stream()
              .filter(file -> file.canResume(request))
              .findFirst()
              .orElseThrow(
                  () ->
                      new SynclineException(
                          "the depot does not have the changed rows that the site has begun to download")));
    }
    VersionVector applied = new VersionVector(request.getOffsetsByStreamIdMap());
    EditBounds bounds = new EditBounds(request.getHeldClocksBySiteIdMap());
    for (ChangeFile file : files) {
      if (file.servesSite(applied, bounds)) {
        return CompletableFuture.completedFuture(file);
      }
    }
    if (files.size() == MAX_FILE_COUNT) {
      throw new SynclineException(
          "the snapshot already has " + MAX_FILE_COUNT + " sets of changed rows");
    }
    VersionVector start =
        files.isEmpty() ? applied : applied.intersectWith(files.get(files.size() - 1).getStart());
    return environment
        .createWorker("snapshot-changes")
        .submitAction(
            () -> {
              try (StreamLog log = logOpener.get()) {
                bounds.addLoggedBatches(log, start, snapshotFile);
              }
            })
        .thenApply(unused -> startFile(start, bounds));
  }

  private ChangeFile startFile(VersionVector start, EditBounds bounds) {
    if (isDeleted) {
      throw new SynclineException("the snapshot was deleted");
    }
    ChangeFile file =
        new ChangeFile(
            environment, Path.of(snapshotFile + ".changes-" + files.size()), start, bounds);
    files.add(file);
    file.startWriting(snapshotFile);
    return file;
  }
}
