package io.syncline.sync.snapshot;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import io.syncline.core.codec.Hash;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.pages.sqlite.DatabaseFiles;
import io.syncline.sync.files.DurableFiles;
import io.syncline.sync.files.FileFailures;
import io.syncline.sync.snapshot.SnapshotProto.Chunk;
import io.syncline.sync.snapshot.SnapshotProto.SnapshotRequest;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;

/** A file read and written in chunks of 1 MiB. Thread-safe; every method blocks. */
final class ChunkedFile {
  static final int CHUNK_BYTES = 1 << 20;
  static final int FRAGMENT_BYTES = 64 << 10;

  private static final int COMPRESSION_LEVEL = 3;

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
      DurableFiles.createPrivateDirectory(DurableFiles.getParentDirectory(file));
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

  /** Returns the hash of each fragment of a chunk; an empty one where the file ends too early. */
  List<ByteString> hashFragments(int index) {
    return listFragmentOffsets(index).stream()
        .map(offset -> readBytes(getOffset(index) + offset, getFragmentLength(index, offset)))
        .map(content -> content.length == 0 ? ByteString.EMPTY : computeHash(content))
        .toList();
  }

  Chunk encodeChunk(int index, boolean isCompressed) {
    return encodeContent(Chunk.newBuilder().setIndex(index), readChunk(index), isCompressed);
  }

  /** Returns the whole chunk, or the fragments that {@code request} lacks and the last one. */
  List<Chunk> encodeChunk(SnapshotRequest request) {
    int index = request.getChunkIndex();
    boolean isCompressed = !request.getIsUncompressed();
    if (request.getFragmentHashesCount() == 0) {
      return List.of(encodeChunk(index, isCompressed));
    }
    List<Chunk> fragments = new ArrayList<>();
    Iterator<ByteString> hashes = request.getFragmentHashesList().iterator();
    for (int offset : listFragmentOffsets(index)) {
      byte[] content = readBytes(getOffset(index) + offset, getFragmentLength(index, offset));
      boolean isContinued = offset + content.length < getChunkLength(index);
      if (!isContinued || !hashes.hasNext() || !hashes.next().equals(computeHash(content))) {
        fragments.add(
            encodeContent(
                Chunk.newBuilder().setIndex(index).setOffset(offset).setIsContinued(isContinued),
                content,
                isCompressed));
      }
    }
    return fragments;
  }

  private static Chunk encodeContent(Chunk.Builder chunk, byte[] content, boolean isCompressed) {
    return isCompressed
        ? chunk.setCompressedBytes(unsafeWrap(Zstd.compress(content, COMPRESSION_LEVEL))).build()
        : chunk.setUncompressedBytes(unsafeWrap(content)).build();
  }

  /** Writes a chunk or a fragment, and checks the hash of the chunk once it is complete. */
  void writeChunk(Chunk chunk, ByteString expectedHash) {
    byte[] content =
        chunk.hasUncompressedBytes()
            ? chunk.getUncompressedBytes().toByteArray()
            : decompressChunk(chunk);
    boolean isFragment = chunk.getIsContinued() || chunk.getOffset() != 0;
    checkChunk(
        chunk,
        isFragment
            ? listFragmentOffsets(chunk.getIndex()).contains(chunk.getOffset())
                && content.length == getFragmentLength(chunk.getIndex(), chunk.getOffset())
            : content.length == getChunkLength(chunk.getIndex())
                && computeHash(content).equals(expectedHash));
    try {
      ByteBuffer buffer = ByteBuffer.wrap(content);
      while (buffer.hasRemaining()) {
        channel.write(buffer, getOffset(chunk.getIndex()) + chunk.getOffset() + buffer.position());
      }
    } catch (IOException e) {
      throw FileFailures.describeFailure("write", file, e);
    }
    if (isFragment && !chunk.getIsContinued()) {
      checkChunk(chunk, hashChunk(chunk.getIndex()).equals(expectedHash));
    }
  }

  private static void checkChunk(Chunk chunk, boolean isValid) {
    if (!isValid) {
      throw new MalformedDataException(
          "snapshot chunk " + chunk.getIndex() + " does not match its hash");
    }
  }

  private List<Integer> listFragmentOffsets(int index) {
    return IntStream.iterate(
            0, offset -> offset < getChunkLength(index), offset -> offset + FRAGMENT_BYTES)
        .boxed()
        .toList();
  }

  private int getFragmentLength(int index, int offset) {
    return Math.min(FRAGMENT_BYTES, getChunkLength(index) - offset);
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
    return readBytes(getOffset(index), getChunkLength(index));
  }

  private byte[] readBytes(long offset, int length) {
    try {
      if (channel.size() < offset + length) {
        return new byte[0];
      }
      byte[] content = new byte[length];
      ByteBuffer buffer = ByteBuffer.wrap(content);
      while (buffer.hasRemaining()) {
        if (channel.read(buffer, offset + buffer.position()) < 0) {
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
