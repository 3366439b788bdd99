package io.syncline.sync.snapshot;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import io.syncline.sync.snapshot.SnapshotProto.Chunk;
import io.syncline.sync.snapshot.SnapshotProto.SnapshotRequest;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps each compressed chunk of a snapshot in a second file, so that only the first upload pays
 * for compression. Thread-safe; every method blocks.
 */
final class CompressedChunks {
  private static final Logger LOGGER = LoggerFactory.getLogger(CompressedChunks.class);

  private final ChunkedFile source;
  private final Path file;
  private final Map<Integer, Extent> extentsByIndex = new ConcurrentHashMap<>();
  private long byteCount;
  private boolean isDeleted;

  private record Extent(long offset, int length) {}

  CompressedChunks(ChunkedFile source) {
    this.source = source;
    file = source.getFile().resolveSibling(source.getFile().getFileName() + ".zst");
  }

  /** Returns what {@link ChunkedFile#encodeChunk(SnapshotRequest)} does. */
  List<Chunk> encodeChunk(SnapshotRequest request) {
    if (request.getIsUncompressed() || request.getFragmentHashesCount() > 0) {
      return source.encodeChunk(request);
    }
    int index = request.getChunkIndex();
    Extent extent = extentsByIndex.get(index);
    if (extent != null) {
      return List.of(
          Chunk.newBuilder()
              .setIndex(index)
              .setCompressedBytes(readExtent(file, extent.offset, extent.length))
              .build());
    }
    Chunk chunk = source.encodeChunk(index, true);
    appendChunk(chunk);
    return List.of(chunk);
  }

  synchronized void deleteFile() {
    isDeleted = true;
    extentsByIndex.clear();
    DurableFiles.deleteRecursively(file);
  }

  static ByteString readExtent(Path file, long offset, int length) {
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
      byte[] bytes = new byte[length];
      input.seek(offset);
      input.readFully(bytes);
      return UnsafeByteOperations.unsafeWrap(bytes);
    } catch (IOException e) {
      throw FileFailures.describeFailure("read", file, e);
    }
  }

  private synchronized void appendChunk(Chunk chunk) {
    if (isDeleted || extentsByIndex.containsKey(chunk.getIndex())) {
      return;
    }
    try (OutputStream output =
        Files.newOutputStream(file, StandardOpenOption.CREATE, StandardOpenOption.APPEND)) {
      chunk.getCompressedBytes().writeTo(output);
      extentsByIndex.put(
          chunk.getIndex(), new Extent(byteCount, chunk.getCompressedBytes().size()));
      byteCount += chunk.getCompressedBytes().size();
    } catch (IOException e) {
      LOGGER.warn("cannot write {}, so each upload compresses again: {}", file, e.toString());
      deleteFile();
    }
  }
}
