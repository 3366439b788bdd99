package io.syncline.pages.file;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The committed frames that recovery would accept, by page. Live readers verify no checksum, so a
 * commit after an invalid frame would be visible now and lost after a crash. The object outlives
 * transactions, so that each frame is verified once.
 */
final class CommittedFrames {
  private int[] framesByPage = new int[0];
  private int frameCount;
  private long checksum;
  private long salts;

  int getFrameCount() {
    return frameCount;
  }

  /** Returns an object whose {@link #findFrame} ignores later commits. */
  CommittedFrames copyFrames() {
    CommittedFrames copy = new CommittedFrames();
    copy.framesByPage = framesByPage.clone();
    return copy;
  }

  /** Returns the last frame of {@code pageNumber}, or 0 if it is only in the database file. */
  int findFrame(int pageNumber) {
    return pageNumber < framesByPage.length ? framesByPage[pageNumber] : 0;
  }

  /**
   * Adds the frames up to {@code state}, and their pages to {@code changedPages}. Returns false if
   * their checksums are invalid.
   */
  boolean verifyFrames(PositionalFile wal, WalState state, BitSet changedPages) throws IOException {
    boolean isContinuation =
        frameCount > 0 && state.salts() == salts && state.frameCount() >= frameCount;
    boolean isValid = isContinuation || verifyFileHeader(wal, state);
    byte[] frame = new byte[WalFormat.FRAME_HEADER_SIZE + state.pageSize()];
    ByteBuffer header = ByteBuffer.wrap(frame);
    while (isValid && frameCount < state.frameCount()) {
      isValid = wal.readBytes(WalFormat.getFramePosition(frameCount + 1, state.pageSize()), frame);
      checksum = WalChecksum.addBytes(checksum, frame, 0, WalFormat.FRAME_SALTS_OFFSET);
      checksum =
          WalChecksum.addBytes(checksum, frame, WalFormat.FRAME_HEADER_SIZE, state.pageSize());
      isValid &=
          header.getInt(0) > 0
              && header.getLong(WalFormat.FRAME_SALTS_OFFSET) == salts
              && header.getLong(WalFormat.FRAME_CHECKSUM_OFFSET) == WalChecksum.swapWords(checksum);
      if (isValid) {
        addFrame(header.getInt(0));
        changedPages.set(header.getInt(0));
      }
    }
    if (!isValid || checksum != state.checksum()) {
      frameCount = 0;
      return false;
    }
    return true;
  }

  /** Accepts the first {@code count} frames unverified. {@link #findFrame} does not find them. */
  void skipFrames(PositionalFile wal, WalState state, int count) throws IOException {
    byte[] header = new byte[WalFormat.FRAME_HEADER_SIZE];
    boolean isRead =
        count > 0 && wal.readBytes(WalFormat.getFramePosition(count, state.pageSize()), header);
    frameCount = isRead ? count : 0;
    salts = state.salts();
    checksum =
        WalChecksum.swapWords(ByteBuffer.wrap(header).getLong(WalFormat.FRAME_CHECKSUM_OFFSET));
  }

  /** Adds the frames of this writer's commit, which directly follow the verified ones. */
  void addCommit(int[] pageNumbers, long commitChecksum) {
    for (int pageNumber : pageNumbers) {
      addFrame(pageNumber);
    }
    checksum = commitChecksum;
  }

  private boolean verifyFileHeader(PositionalFile wal, WalState state) throws IOException {
    byte[] bytes = new byte[WalFormat.HEADER_SIZE];
    boolean isComplete = wal.readBytes(0, bytes);
    framesByPage = new int[0];
    frameCount = 0;
    salts = state.salts();
    checksum = WalChecksum.addBytes(0, bytes, 0, WalFormat.HEADER_CHECKSUM_OFFSET);
    ByteBuffer header = ByteBuffer.wrap(bytes);
    return isComplete
        && header.getLong(WalFormat.HEADER_SALTS_OFFSET) == salts
        && header.getLong(WalFormat.HEADER_CHECKSUM_OFFSET) == WalChecksum.swapWords(checksum);
  }

  private void addFrame(int pageNumber) {
    if (pageNumber >= framesByPage.length) {
      framesByPage = Arrays.copyOf(framesByPage, Math.addExact(pageNumber, pageNumber / 4 + 1));
    }
    framesByPage[pageNumber] = ++frameCount;
  }
}
