package io.syncline.sync.snapshot;

import static io.syncline.sync.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import io.syncline.core.SynclineException;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.sync.runtime.Connection;
import io.syncline.sync.runtime.TransportException;
import io.syncline.sync.runtime.Worker;
import io.syncline.sync.site.ControlFleet;
import io.syncline.sync.site.ControlFleetTestBase;
import io.syncline.sync.site.ControlNode;
import io.syncline.sync.snapshot.SnapshotProto.Chunk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class SnapshotTransferTest extends ControlFleetTestBase {
  private static final int CONTENT_BYTES = 60 * ChunkedFile.CHUNK_BYTES + 123;

  private final byte[] content = new byte[CONTENT_BYTES];
  private final AtomicInteger buildCount = new AtomicInteger();
  private ControlNode laptop;
  private SnapshotServer server;
  private Path target;

  @BeforeEach
  void serveContent() {
    new SplittableRandom(1).nextBytes(content);
    laptop = fleet.addDevice("laptop", headquarters.startServing());
    target = laptop.site.getSnapshotDownloadFile();
    serveSnapshots(this::writeContent);
  }

  @Test
  @Tag("full")
  void resumesInterruptedTransferWithoutRebuilding() {
    Connection interrupted = laptop.connectTo(headquarters);
    TransferProgress interruption =
        (doneByteCount, totalByteCount) -> {
          if (doneByteCount > totalByteCount / 2) {
            interrupted.close();
          }
        };
    assertThatThrownBy(() -> downloadSnapshot(interrupted, interruption))
        .isInstanceOf(TransportException.class);
    assertThat(downloadAndCountBytes()).isLessThan(CONTENT_BYTES * 6L / 10);
    assertThat(buildCount).hasValue(1);
  }

  @Test
  void fetchesOnlyChunksThatDifferFromExistingFile() throws IOException {
    byte[] damaged = Arrays.copyOf(content, CONTENT_BYTES + 5000);
    damaged[7 * ChunkedFile.CHUNK_BYTES] ^= 1;
    Files.createDirectories(target.getParent());
    Files.write(target, damaged);
    assertThat(downloadAndCountBytes()).isLessThan(2L * ChunkedFile.CHUNK_BYTES);
  }

  @Test
  void compressesChunks() {
    Arrays.fill(content, (byte) 7);
    assertThat(downloadAndCountBytes()).isLessThan(CONTENT_BYTES / 100);
  }

  @Test
  void writesAnUncompressedChunkOnlyIfItMatchesItsHash() throws IOException {
    ChunkedFile source = ChunkedFile.openForReading(Files.write(root.resolve("source"), content));
    ChunkedFile copy = ChunkedFile.openForWriting(target, CONTENT_BYTES);
    try {
      copy.writeChunk(source.encodeChunk(0, false), source.hashChunk(0));

      assertThat(copy.hashChunk(0)).isEqualTo(source.hashChunk(0));
      assertThatThrownBy(() -> copy.writeChunk(source.encodeChunk(1, false), source.hashChunk(0)))
          .hasMessageContaining("does not match its hash");
    } finally {
      source.closeFile();
      copy.closeFile();
    }
  }

  @Test
  void buildsAgainAfterInvalidationAndDeletesUnusedFiles() {
    downloadAndCountBytes();
    content[0] ^= 1;
    headquarters.runOnLoop(server::invalidateSnapshot);
    downloadAndCountBytes();
    assertThat(buildCount).hasValue(2);
    headquarters.runOnLoop(server::invalidateSnapshot);
    waitUntil(
        "the served file is deleted", () -> root.resolve("served").toFile().list().length == 0);
  }

  @Test
  void doesNotReuseASlowBuildAfterAMigration() {
    serveSnapshots(
        file -> {
          if (buildCount.get() == 0) {
            LockSupport.parkNanos(1_100_000_000); // Only a build of a second or more is reused.
          }
          writeContent(file);
        });
    downloadAndCountBytes();
    DatabaseFiles.deleteDatabase(target);

    headquarters.runOnLoop(() -> server.setVersionSource(() -> 2));
    downloadAndCountBytes();

    assertThat(buildCount).hasValue(2);
  }

  @Test
  void servesOthersWhilePeerStalls() {
    Connection stalled = laptop.connectTo(headquarters);
    CompletableFuture<Void> isStalled = new CompletableFuture<>();
    TransferProgress stall =
        (doneByteCount, totalByteCount) -> {
          stalled.setReadPaused(true);
          isStalled.complete(null);
        };
    CompletableFuture<Path> stalledDownload =
        laptop.callOnLoop(
            () -> laptop.getService().downloadSnapshot(stalled, root.resolve("stalled"), stall));
    ControlFleet.awaitResult(isStalled);
    downloadAndCountBytes();
    assertThat(stalledDownload).isNotDone();
  }

  @Test
  void queuesUploadsBeyondSlotCount() {
    UploadSlots slots = new UploadSlots();
    for (int upload = 0; upload < UploadSlots.SLOT_COUNT; upload++) {
      assertThat(slots.acquireSlot(upload)).isDone();
    }
    CompletableFuture<Void> waiting = slots.acquireSlot("waiting");
    assertThat(waiting).isNotDone();
    slots.releaseSlot(0);
    assertThat(waiting).isDone();
  }

  @Test
  void reportsFailureOfSnapshotWriter() {
    serveSnapshots(
        file -> {
          throw new SynclineException("the disk is full");
        });
    assertThatThrownBy(this::downloadAndCountBytes).hasMessageContaining("the disk is full");
    assertThat(target).doesNotExist();
  }

  @Test
  void refusesChunkThatIsOversizedOrHasAnotherHash() {
    ChunkedFile file = ChunkedFile.openForWriting(target, 10);
    for (int length : List.of(10, 1 << 24)) {
      ByteString compressed = ByteString.copyFrom(Zstd.compress(new byte[length]));
      Chunk chunk = Chunk.newBuilder().setCompressedBytes(compressed).build();
      assertThatThrownBy(() -> file.writeChunk(chunk, ByteString.copyFrom(new byte[16])))
          .isInstanceOf(MalformedDataException.class);
    }
    file.closeFile();
    assertThat(target).isEmptyFile();
  }

  private void serveSnapshots(Consumer<Path> writer) {
    Worker worker = headquarters.environment.createWorker("writer");
    server =
        new SnapshotServer(
            headquarters.environment,
            root.resolve("served"),
            (variant, file) -> worker.submitAction(() -> writer.accept(file)));
    headquarters.runOnLoop(() -> headquarters.getService().serveSnapshots(server));
  }

  private void writeContent(Path file) {
    buildCount.incrementAndGet();
    try {
      Files.write(file, content);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void downloadSnapshot(Connection connection, TransferProgress progress) {
    laptop.runOperation(() -> laptop.getService().downloadSnapshot(connection, target, progress));
  }

  private long downloadAndCountBytes() {
    Connection connection = laptop.connectTo(headquarters);
    downloadSnapshot(connection, TransferProgress.NONE);
    try {
      assertThat(Arrays.mismatch(Files.readAllBytes(target), content)).isEqualTo(-1);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    laptop.runOnLoop(connection::close);
    return laptop.callOnLoop(connection::getReceivedByteCount);
  }
}
