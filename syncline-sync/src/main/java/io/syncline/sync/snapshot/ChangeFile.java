package io.syncline.sync.snapshot;

import io.syncline.core.SynclineException;
import io.syncline.storage.changes.ChangedRowsWriter;
import io.syncline.storage.changes.EditBounds;
import io.syncline.storage.log.VersionVector;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.Worker;
import io.syncline.sync.snapshot.SnapshotProto.ChangeBytes;
import io.syncline.sync.snapshot.SnapshotProto.ChangesRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The changed rows of one snapshot since one vector. They are compressed once, and uploads read the
 * file while it grows. Confined to the event loop, except where noted.
 */
final class ChangeFile {
  /** One thread compresses a little faster than a 35 Mbit/s link carries. */
  private static final int WORKER_COUNT = 3;

  private final Environment environment;
  private final Path file;
  private final long fileId;
  private final VersionVector start;
  private final EditBounds bounds;
  private final List<Runnable> listeners = new ArrayList<>();
  private long byteCount;
  private boolean isComplete;
  private @Nullable String failure;
  private boolean isDeleted;

  ChangeFile(Environment environment, Path file, VersionVector start, EditBounds bounds) {
    this.environment = environment;
    this.file = file;
    this.start = start;
    this.bounds = bounds;
    fileId = environment.getRandom().nextLong();
  }

  void startWriting(Path snapshotFile) {
    ChangedRowsWriter writer =
        new ChangedRowsWriter(snapshotFile, bounds, environment.getClock(), this::appendRecord);
    List<Worker> workers =
        Stream.generate(() -> environment.createWorker("snapshot-changes"))
            .limit(WORKER_COUNT)
            .toList();
    Futures.handleOutcome(
        workers
            .get(0)
            .submitAction(() -> writer.writeInternalTables(Path.of(file + ".db")))
            .thenCompose(
                unused ->
                    CompletableFuture.allOf(
                        workers.stream()
                            .map(worker -> worker.submitAction(writer::writeRows))
                            .toArray(CompletableFuture<?>[]::new))),
        unused -> {
          isComplete = true;
          notifyListeners();
        },
        cause -> {
          failure = String.valueOf(cause.getMessage());
          notifyListeners();
        });
  }

  VersionVector getStart() {
    return start;
  }

  boolean canResume(ChangesRequest request) {
    return request.getFileId() == fileId
        && Long.compareUnsigned(request.getPosition(), byteCount) <= 0;
  }

  /** Returns whether the file has every row that a site with this state lacks. */
  boolean servesSite(VersionVector applied, EditBounds heldBounds) {
    return failure == null && applied.covers(start) && bounds.coversBounds(heldBounds);
  }

  /**
   * Completes with at most {@code maxLength} bytes from {@code position}, once there are any or the
   * file ends.
   */
  CompletableFuture<ChangeBytes> readBytes(long position, int maxLength, Worker worker) {
    if (failure != null) {
      return CompletableFuture.failedFuture(new SynclineException(failure));
    } else if (position == byteCount && !isComplete) {
      CompletableFuture<Boolean> change = new CompletableFuture<>();
      listeners.add(() -> change.complete(true));
      return change.thenCompose(unused -> readBytes(position, maxLength, worker));
    }
    int length = (int) Math.min(maxLength, byteCount - position);
    ChangeBytes.Builder bytes =
        ChangeBytes.newBuilder()
            .setFileId(fileId)
            .setIsLast(isComplete && position + length == byteCount);
    return worker.submit(
        () -> bytes.setContent(CompressedChunks.readExtent(file, position, length)).build());
  }

  /** Also stops the writers. Blocks. */
  synchronized void deleteFile() {
    isDeleted = true;
    DurableFiles.deleteRecursively(file);
  }

  /** Runs on the writers' threads. */
  private synchronized void appendRecord(byte[] record) {
    if (isDeleted) {
      throw new SynclineException("the snapshot was deleted");
    }
    try {
      Files.write(file, record, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
    } catch (IOException e) {
      deleteFile();
      throw FileFailures.describeFailure("write", file, e);
    }
    int length = record.length;
    environment
        .getEventLoop()
        .execute(
            () -> {
              byteCount += length;
              notifyListeners();
            });
  }

  private void notifyListeners() {
    List<Runnable> waiting = List.copyOf(listeners);
    listeners.clear();
    waiting.forEach(Runnable::run);
  }
}
