package io.syncline.sim.simulation.fleet;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The header of a SQLite WAL index (the {@code -shm} file), in native byte order.
 *
 * @param salt changes whenever the WAL restarts
 * @param frameCount the frames up to the last commit
 * @param checkpointedFrameCount the frames that a checkpoint has fsynced and copied
 */
record WalIndex(int pageBytes, long salt, int frameCount, int checkpointedFrameCount) {
  private static final int PAGE_BYTES_OFFSET = 14;
  private static final int FRAME_COUNT_OFFSET = 16;
  private static final int SALT_OFFSET = 32;
  private static final int CHECKPOINTED_FRAME_COUNT_OFFSET = 96;
  private static final int WAL_HEADER_BYTES = 32;
  private static final int FRAME_HEADER_BYTES = 24;

  /** Returns empty if {@code databaseFile} is not open in WAL mode. */
  static Optional<WalIndex> readIndex(Path databaseFile) throws IOException {
    Path indexFile = Path.of(databaseFile + "-shm");
    if (!Files.exists(indexFile)) {
      return Optional.empty();
    }
    ByteBuffer header =
        ByteBuffer.allocate(CHECKPOINTED_FRAME_COUNT_OFFSET + Integer.BYTES)
            .order(ByteOrder.nativeOrder());
    try (FileChannel channel = FileChannel.open(indexFile)) {
      channel.read(header);
    }
    int encodedPageBytes = header.getChar(PAGE_BYTES_OFFSET);
    return Optional.of(
        new WalIndex(
            encodedPageBytes == 1 ? 1 << 16 : encodedPageBytes,
            header.getLong(SALT_OFFSET),
            header.getInt(FRAME_COUNT_OFFSET),
            header.getInt(CHECKPOINTED_FRAME_COUNT_OFFSET)));
  }

  /** Returns the length of a WAL that ends with the 1-based frame {@code frameNumber}. */
  long getWalLength(int frameNumber) {
    return WAL_HEADER_BYTES + (long) frameNumber * (FRAME_HEADER_BYTES + pageBytes);
  }

  /** Returns whether the frame ends a transaction: its header then holds the database's size. */
  boolean isCommitFrame(FileChannel wal, int frameNumber) throws IOException {
    ByteBuffer pageCount = ByteBuffer.allocate(Integer.BYTES);
    wal.read(pageCount, getWalLength(frameNumber - 1) + Integer.BYTES);
    return pageCount.getInt(0) != 0;
  }
}
