package io.syncline.sync.bootstrap;

import com.google.protobuf.ByteString;
import io.syncline.core.SynclineException;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.storage.Replica;
import io.syncline.storage.changes.ChangedRowsMerger;
import io.syncline.storage.changes.EditBounds;
import io.syncline.storage.log.SnapshotRanges;
import io.syncline.storage.row.SnapshotFilter;
import io.syncline.sync.connection.SnapshotExchange;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import io.syncline.sync.protocol.NodeServices;
import io.syncline.sync.protocol.StorageWorker;
import io.syncline.sync.runtime.Environment;
import io.syncline.sync.runtime.EventLoop;
import io.syncline.sync.runtime.Futures;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.runtime.Worker;
import io.syncline.sync.site.Site;
import io.syncline.sync.snapshot.SnapshotProto.ChangeBytes;
import io.syncline.sync.snapshot.SnapshotProto.ChangesRequest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Produces a snapshot file from a copy of the site's own replica and the depot's changed rows,
 * which it merges while they arrive. Confined to the event loop.
 */
final class ChangedRowsDownload {
  private static final int MAX_SEAL_ATTEMPT_COUNT = 20;
  private static final long SYNC_INTERVAL_MILLIS = 10;

  /** The files are deleted if no connection resumes the download within this time. */
  private static final long RESUME_TIMEOUT_MILLIS = 60_000;

  private final NodeServices services;

  private final Path snapshotFile;
  private final Path internalTablesFile;
  private final Path recordFile;
  private final Runnable clockCheck;
  private final LongConsumer progress;
  private final Worker appendWorker;
  private final CompletableFuture<FileChannel> records;
  private final StorageWorker<ChangedRowsMerger> merger;
  private final CompletableFuture<Boolean> snapshotEnd;

  /** Completes when bytes were stored, or the download has ended. */
  private CompletableFuture<Boolean> arrival = new CompletableFuture<>();

  private EventLoop.Timer resumeTimer = () -> {};
  private long fileId;
  private long receivedByteCount;
  private long storedByteCount;
  private boolean isComplete;
  private @Nullable RuntimeException failure;

  ChangedRowsDownload(NodeServices services, Runnable clockCheck, LongConsumer progress) {
    this.services = services;

    this.clockCheck = clockCheck;
    this.progress = progress;
    // The download of an earlier round can still be waiting, so each has its own files.

    snapshotFile =
        Path.of(
            getFilePrefix(services.getSite())
                + Long.toHexString(services.getEnvironment().getRandom().nextLong()));
    internalTablesFile = Path.of(snapshotFile + ".internal");
    recordFile = Path.of(snapshotFile + ".changes");
    Environment environment = services.getEnvironment();
    appendWorker = environment.createWorker("snapshot");
    records = appendWorker.submit(this::openRecordFile);
    merger =
        new StorageWorker<>(
            environment.createWorker("snapshot-changes"),
            this::openMerger,
            ChangedRowsMerger::close);
    snapshotEnd = produceSnapshot();
    scheduleSync(environment.createWorker("snapshot-sync"));
  }

  Path getSnapshotFile() {
    return snapshotFile;
  }

  /**
   * Completes when {@link #getSnapshotFile} is ready. After a {@link TransportException}, another
   * call resumes the download; any other failure ends it.
   */
  CompletableFuture<Boolean> downloadSnapshot(SnapshotExchange exchange) {
    if (snapshotEnd.isDone() || isComplete) {
      return snapshotEnd;
    }
    resumeTimer.cancel();
    CompletableFuture<Boolean> attempt = new CompletableFuture<>();
    Futures.handleOutcome(
        records
            .thenCompose(unused -> services.getReplica().submit(ChangedRowsDownload::createRequest))
            .thenCompose(
                request ->
                    exchange.downloadChanges(
                        request.toBuilder()
                            .setFileId(fileId)
                            .setPosition(receivedByteCount)
                            .build(),
                        this::appendBytes))
            .thenCompose(unused -> appendWorker.submit(() -> true)),
        unused -> {
          isComplete = true;
          arrival.complete(true);
        },
        cause -> {
          if (cause instanceof TransportException) {
            resumeTimer =
                services
                    .getEnvironment()
                    .getEventLoop()
                    .schedule(
                        RESUME_TIMEOUT_MILLIS,
                        () ->
                            recordFailure(
                                new SynclineException("the download was not resumed in time")));
            attempt.completeExceptionally(cause);
          } else {
            recordFailure(cause);
          }
        });
    Futures.handleOutcome(
        snapshotEnd.whenComplete(
            (unused, cause) -> exchange.finishChanges(StorageWorker.createStoppedError())),
        attempt::complete,
        attempt::completeExceptionally);
    return attempt;
  }

  private CompletableFuture<Boolean> produceSnapshot() {
    CompletableFuture<Boolean> result =
        arrival
            .thenCompose(
                unused ->
                    failure != null
                        ? CompletableFuture.<Boolean>failedFuture(failure)
                        : services.getReplica().execute(this::copyReplica))
            .thenCompose(
                unused -> {
                  CompletableFuture<Boolean> end = new CompletableFuture<>();
                  mergeRecords(end);
                  return end;
                })
            .thenCompose(
                unused ->
                    services
                        .getLog()
                        .submitUpdate(log -> SnapshotRanges.importRanges(internalTablesFile, log)));
    return result
        .handle((unused, cause) -> cause != null)
        .thenCompose(this::releaseFiles)
        .thenCompose(unused -> result);
  }

  private static ChangesRequest createRequest(Replica replica) {
    return replica
        .getDatabase()
        .callInSnapshot(
            () ->
                ChangesRequest.newBuilder()
                    .putAllOffsetsByStreamId(replica.getAppliedVector())
                    .putAllHeldClocksBySiteId(
                        EditBounds.ofHeldBatches(replica.getDatabase()).minClocksBySiteId())
                    .build());
  }

  private void copyReplica(Replica replica) {
    copyReplica(
        replica, snapshotFile, services.getSite().getFileCopier()::copyDatabase, clockCheck);
  }

  /** A snapshot has no unsealed edit, so the copy must start between a seal and the next save. */
  static void copyReplica(
      Replica replica, Path target, BiConsumer<Database, Path> copier, Runnable clockCheck) {
    for (int attemptIndex = 0; attemptIndex < MAX_SEAL_ATTEMPT_COUNT; attemptIndex++) {
      replica.sealEdits(clockCheck);
      if (replica
          .getDatabase()
          .callInSnapshot(
              () ->
                  replica.getOutbox().isEmpty()
                      && replica.tryWriteSnapshot(target, SnapshotFilter.NONE, copier))) {
        return;
      }
    }
    throw new SynclineException(
        "local writes did not pause in " + MAX_SEAL_ATTEMPT_COUNT + " attempts");
  }

  private void mergeRecords(CompletableFuture<Boolean> end) {
    if (failure != null) {
      end.completeExceptionally(failure);
      return;
    }
    arrival = new CompletableFuture<>();
    long limit = storedByteCount;
    boolean isLastLimit = isComplete;
    Futures.handleOutcome(
        merger.submit(opened -> opened.mergeRecords(limit)),
        hasMerged -> {
          if (hasMerged) {
            mergeRecords(end);
          } else if (isLastLimit) {
            Futures.handleOutcome(
                merger.execute(opened -> opened.finishSnapshot(limit)),
                end::complete,
                end::completeExceptionally);
          } else {
            Futures.handleOutcome(arrival, unused -> mergeRecords(end), end::completeExceptionally);
          }
        },
        end::completeExceptionally);
  }

  private void appendBytes(ChangeBytes message) {
    ByteString bytes = message.getContent();
    fileId = message.getFileId();
    long position = receivedByteCount;
    receivedByteCount += bytes.size();
    Futures.handleOutcome(
        appendWorker.submitAction(() -> writeBytes(bytes.asReadOnlyByteBuffer().slice(), position)),
        unused -> {
          storedByteCount += bytes.size();
          progress.accept(storedByteCount);
          arrival.complete(true);
        },
        this::recordFailure);
  }

  /**
   * A checkpoint of the copy would otherwise flush gigabytes at once, and delay the fsync of a
   * save.
   */
  private void scheduleSync(Worker worker) {
    if (!snapshotEnd.isDone()) {
      worker
          .getEventLoop()
          .schedule(
              SYNC_INTERVAL_MILLIS,
              () ->
                  Futures.handleOutcome(
                      worker.submitAction(this::syncCopy),
                      unused -> scheduleSync(worker),
                      this::recordFailure));
    }
  }

  /** Closing releases this process's locks on the copy, which no other process opens. */
  private void syncCopy() {
    for (Path file : List.of(snapshotFile, Path.of(snapshotFile + "-wal"))) {
      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        channel.force(false);
      } catch (NoSuchFileException e) { // It is not created yet, or already deleted.
      } catch (IOException e) {
        throw FileFailures.describeFailure("write", file, e);
      }
    }
  }

  private void recordFailure(RuntimeException cause) {
    failure = cause;
    arrival.complete(true);
  }

  private static Path getFilePrefix(Site site) {
    return Path.of(site.getSnapshotDownloadFile() + ".copy-");
  }

  /** Deletes the files of earlier downloads. */
  static void deleteFiles(Site site) {
    Path filePrefix = getFilePrefix(site);
    try {
      DurableFiles.listDirectory(DurableFiles.getParentDirectory(filePrefix)).stream()
          .filter(
              file -> file.getFileName().toString().startsWith(filePrefix.getFileName().toString()))
          .forEach(DurableFiles::deleteRecursively);
    } catch (IOException e) {
      throw FileFailures.describeFailure("list", site.getDirectory(), e);
    }
  }

  private FileChannel openRecordFile() {
    deleteFiles(services.getSite());
    try {
      return FileChannel.open(
          recordFile,
          StandardOpenOption.CREATE,
          StandardOpenOption.READ,
          StandardOpenOption.WRITE,
          StandardOpenOption.DELETE_ON_CLOSE);
    } catch (IOException e) {
      throw FileFailures.describeFailure("write", recordFile, e);
    }
  }

  private ChangedRowsMerger openMerger() {
    Replica copy =
        Replica.open(snapshotFile, services.getClock())
            .setExecutors(services.getEnvironment().createStorageExecutors());
    return new ChangedRowsMerger(records.join(), copy, internalTablesFile);
  }

  private void writeBytes(ByteBuffer buffer, long position) {
    try {
      while (buffer.hasRemaining()) {
        records.join().write(buffer, position + buffer.position());
      }
    } catch (IOException e) {
      throw FileFailures.describeFailure("write", recordFile, e);
    }
  }

  private CompletableFuture<Void> releaseFiles(boolean deletesSnapshot) {
    return merger
        .close()
        .thenCompose(
            unused ->
                appendWorker.submitAction(
                    () -> {
                      DatabaseFiles.deleteDatabase(internalTablesFile);
                      if (deletesSnapshot) {
                        DatabaseFiles.deleteLoadedSnapshot(snapshotFile);
                      }
                      try {
                        records.join().close();
                      } catch (IOException e) {
                        throw FileFailures.describeFailure("close", recordFile, e);
                      }
                    }));
  }
}
