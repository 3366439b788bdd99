package io.syncline.core.batch;

/** How a chunk divides the fields of its rows into streams. */
enum ChunkLayout {
  /** Batch format version 1, which has no replaced times. It is only read. */
  VERSION_1(6),
  /** One stream per kind of field, which compresses best. */
  STREAMS(7),
  /** All fields in one stream, without a timestamp dictionary: the smallest form of a few rows. */
  INLINE(1);

  final int streamCount;

  ChunkLayout(int streamCount) {
    this.streamCount = streamCount;
  }
}
