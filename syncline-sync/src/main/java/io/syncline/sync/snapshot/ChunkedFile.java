package io.syncline.sync.snapshot;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import io.syncline.core.codec.Hash;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.storage.sqlite.DatabaseFiles;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import io.syncline.sync.snapshot.SnapshotProto.Chunk;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** A file read and written in chunks of 1 MiB. Thread-safe; every method blocks. */
final class ChunkedFile {
  static final int CHUNK_BYTES = 1 << 20;
  private static final int COMPRESSION_LEVEL = 1;

  private final Path file;
  private final FileChannel channel;
  private final long byteCount;

  private ChunkedFile(Path file, FileChannel channel, long byteCount) {
    this.file = file;
    this.channel = channel;
    this.byteCount = byteCount;
  }

  static ChunkedFile openForReading(Path file) {
    try {
      return new ChunkedFile(file, FileChannel.open(file), Files.size(file));
    } catch (IOException e) {
      throw FileFailures.describeFailure("read", file, e);
    }
  }

  /** Opens or creates a file that is to have {@code byteCount} bytes, keeping those that it has. */
  static ChunkedFile openForWriting(Path file, long byteCount) {
    try {
      DatabaseFiles.deleteJournals(file);
      Files.createDirectories(DurableFiles.getParentDirectory(file));
      FileChannel channel =
          FileChannel.open(
              file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
      return new ChunkedFile(file, channel.truncate(byteCount), byteCount);
    } catch (IOException e) {
      throw FileFailures.describeFailure("write", file, e);
    }
  }

  static long countChunks(long byteCount) {
    return (byteCount + CHUNK_BYTES - 1) / CHUNK_BYTES;
  }

  Path getFile() {
    return file;
  }

  long getByteCount() {
    return byteCount;
  }

  int getChunkCount() {
    return Math.toIntExact(countChunks(byteCount));
  }

  int getChunkLength(int index) {
    return (int) Math.min(CHUNK_BYTES, byteCount - getOffset(index));
  }

  /** Returns an empty hash if the file does not reach the end of the chunk. */
  ByteString hashChunk(int index) {
    byte[] content = readChunk(index);
    return content.length == 0 ? ByteString.EMPTY : computeHash(content);
  }

  Chunk encodeChunk(int index, boolean isCompressed) {
    byte[] content = readChunk(index);
    Chunk.Builder chunk = Chunk.newBuilder().setIndex(index);
    return isCompressed
        ? chunk.setCompressedBytes(unsafeWrap(Zstd.compress(content, COMPRESSION_LEVEL))).build()
        : chunk.setUncompressedBytes(unsafeWrap(content)).build();
  }

  /** Writes a chunk if it decompresses to the expected length and hash. */
  void writeChunk(Chunk chunk, ByteString expectedHash) {
    byte[] content =
        chunk.hasUncompressedBytes()
            ? chunk.getUncompressedBytes().toByteArray()
            : decompressChunk(chunk);
    if (content.length != getChunkLength(chunk.getIndex())
        || !computeHash(content).equals(expectedHash)) {
      throw new MalformedDataException(
          "snapshot chunk " + chunk.getIndex() + " does not match its hash");
    }
    try {
      ByteBuffer buffer = ByteBuffer.wrap(content);
      while (buffer.hasRemaining()) {
        channel.write(buffer, getOffset(chunk.getIndex()) + buffer.position());
      }
    } catch (IOException e) {
      throw FileFailures.describeFailure("write", file, e);
    }
  }

  void syncFile() {
    try {
      channel.force(false);
    } catch (IOException e) {
      throw FileFailures.describeFailure("write", file, e);
    }
  }

  void closeFile() {
    try {
      channel.close();
    } catch (IOException e) {
      throw FileFailures.describeFailure("close", file, e);
    }
  }

  private byte[] decompressChunk(Chunk chunk) {
    try {
      return Zstd.decompress(
          chunk.getCompressedBytes().toByteArray(), getChunkLength(chunk.getIndex()));
    } catch (ZstdException e) {
      throw new MalformedDataException(
          "snapshot chunk " + chunk.getIndex() + " does not decompress: " + e.getMessage(), e);
    }
  }

  private byte[] readChunk(int index) {
    try {
      if (channel.size() < getOffset(index) + getChunkLength(index)) {
        return new byte[0];
      }
      byte[] content = new byte[getChunkLength(index)];
      ByteBuffer buffer = ByteBuffer.wrap(content);
      while (buffer.hasRemaining()) {
        if (channel.read(buffer, getOffset(index) + buffer.position()) < 0) {
          throw new EOFException("it was truncated");
        }
      }
      return content;
    } catch (IOException e) {
      throw FileFailures.describeFailure("read", file, e);
    }
  }

  private static long getOffset(int index) {
    return (long) index * CHUNK_BYTES;
  }

  private static ByteString computeHash(byte[] content) {
    return ByteString.copyFrom(Hash.compute(content).toBytes());
  }
}
