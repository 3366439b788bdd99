package io.syncline.pages.file;

/**
 * The WAL's layout, in big-endian integers. The file header: magic, version, page size, checkpoint
 * count, two salts, two checksum words. A frame header: page number, the database's page count in a
 * commit frame and otherwise 0, the salts, the cumulative checksum. Frames are numbered from 1.
 */
final class WalFormat {
  static final int HEADER_SIZE = 32;
  static final int HEADER_SALTS_OFFSET = 16;
  static final int HEADER_CHECKSUM_OFFSET = 24;

  static final int FRAME_HEADER_SIZE = 24;
  static final int FRAME_PAGE_COUNT_OFFSET = 4;
  static final int FRAME_SALTS_OFFSET = 8;
  static final int FRAME_CHECKSUM_OFFSET = 16;

  private WalFormat() {}

  static long getFramePosition(int frameNumber, int pageSize) {
    return HEADER_SIZE + (frameNumber - 1L) * (FRAME_HEADER_SIZE + pageSize);
  }
}
