package io.syncline.pages.sort;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;

/** Compresses the blocks of a temporary file, each with a checksum. Not thread-safe. */
final class BlockCodec implements AutoCloseable {
  /** A negative level skips entropy coding. */
  private static final int LEVEL = -5;

  private static final int MAX_RETAINED_SIZE = 1 << 17;

  private final ZstdCompressCtx compressor =
      new ZstdCompressCtx().setLevel(LEVEL).setChecksum(true);
  private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
  private final byte[] buffer = new byte[MAX_RETAINED_SIZE];

  /** Returns an array that can hold the compressed form of {@code size} bytes. */
  byte[] getBuffer(int size) {
    long maxSize = Zstd.compressBound(size);
    return maxSize <= buffer.length ? buffer : new byte[Math.toIntExact(maxSize)];
  }

  /** Returns the compressed size. */
  int compressBlock(byte[] source, int start, int size, byte[] target) {
    return compressor.compressByteArray(target, 0, target.length, source, start, size);
  }

  void decompressBlock(byte[] source, int compressedSize, byte[] target, int start) {
    decompressor.decompressByteArray(
        target, start, target.length - start, source, 0, compressedSize);
  }

  @Override
  public void close() {
    compressor.close();
    decompressor.close();
  }
}
