package io.syncline.core.batch;

import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.Hash;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.row.RowState;
import io.syncline.core.util.Text;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The unit of replication. The encoding is the header, then the body: chunks, each preceded by its
 * varint length. The body is read one chunk at a time, so it may exceed the heap.
 *
 * <p>From format version 3 on, the first part can be the author's cut instead of a chunk: {@link
 * #CUT_CODE}, then per stream its id in 8 bytes and a varint offset.
 *
 * @param hash the batch's identity: the digest of the body followed by the encoded header
 */
public record Batch(BatchHeader header, Hash hash, ByteSource body) {
  /** No {@link Chunk} starts with this byte. */
  static final int CUT_CODE = 2;

  static final int MAX_CUT_BYTES = 8 << 20;
  private static final int HASH_BLOCK_BYTES = 1 << 20;
  private static final int MAX_LENGTH_PREFIX_BYTES = 5;

  /** Parses the header and hashes the body. {@link BatchValidator} checks the contents. */
  public static Batch decode(ByteSource encoded) {
    byte[] prefix = BatchHeader.readPrefix(encoded);
    ByteReader reader = new ByteReader(prefix);
    BatchHeader header = BatchHeader.read(reader);
    ByteSource body = encoded.skip(prefix.length - reader.getRemaining());
    MessageDigest digest = Hash.createDigest();
    for (long offset = 0; offset < body.getSize(); offset += HASH_BLOCK_BYTES) {
      digest.update(body.read(offset, (int) Math.min(HASH_BLOCK_BYTES, body.getSize() - offset)));
    }
    return new Batch(header, Hash.fromBytes(digest.digest(header.encode())), body);
  }

  public static Batch decode(byte[] encoded) {
    return decode(ByteSource.of(encoded));
  }

  /**
   * Returns whether the body is an {@link Envelope} or a {@link MissedWriteNotice}, and so has no
   * chunks.
   */
  public boolean isEnvelope() {
    return header.editCount() == 0;
  }

  /** Returns the batch with this body and {@code newHeader}. */
  public Batch withHeader(BatchHeader newHeader) {
    return decode(ByteSource.concatenate(newHeader.encode(), body));
  }

  public ChainHead toChainHead() {
    return new ChainHead(header.sequence(), hash, header.maxClock());
  }

  /**
   * Returns the id of the batch's {@link SegmentLink segment}, or {@link SegmentLink#UNKNOWN_ID}.
   */
  public int getSegmentId() {
    if (header.formatVersion() < BatchHeader.EXTENDED_FORMAT_VERSION) {
      return SegmentLink.UNKNOWN_ID;
    }
    return header.segmentLink().isFirst()
        ? (int) hash.high()
        : header.segmentLink().predecessorSegmentId();
  }

  public ByteSource getEncoded() {
    return ByteSource.concatenate(header.encode(), body);
  }

  /** Passes each chunk, still compressed, to {@code consumer}. */
  public void forEachChunk(Consumer<Chunk> consumer) {
    forEachChunkLoader(loader -> consumer.accept(loader.get()));
  }

  /** Passes, for each chunk, a function that reads it from the body at every call. */
  public void forEachChunkLoader(Consumer<Supplier<Chunk>> consumer) {
    for (long offset = 0; offset < body.getSize() && !isEnvelope(); ) {
      boolean isFirst = offset == 0;
      byte[] prefix =
          body.read(offset, (int) Math.min(MAX_LENGTH_PREFIX_BYTES, body.getSize() - offset));
      ByteReader reader = new ByteReader(prefix);
      int length = reader.readBoundedInt("chunkLength", Chunk.MAX_DECODED_BYTES);
      offset += prefix.length - reader.getRemaining();
      if (length > body.getSize() - offset) {
        throw new MalformedDataException(
            Text.format(
                "truncated batch: chunkLength=%d, remaining=%d", length, body.getSize() - offset));
      }
      long chunkOffset = offset;
      if (!isFirst || !startsWithCut(reader)) {
        consumer.accept(() -> new Chunk(header, body.read(chunkOffset, length)));
      }
      offset += length;
    }
  }

  /** Returns the argument of {@link BatchBuilder#writeCutOffsets}; empty if it was not called. */
  public Map<Long, Long> readCutOffsets() {
    if (header.formatVersion() < BatchHeader.EXTENDED_FORMAT_VERSION || isEnvelope()) {
      return Map.of();
    }
    byte[] prefix = body.read(0, (int) Math.min(MAX_LENGTH_PREFIX_BYTES, body.getSize()));
    ByteReader prefixReader = new ByteReader(prefix);
    long length = prefixReader.readVarint();
    int start = prefix.length - prefixReader.getRemaining();
    if (!startsWithCut(prefixReader)) {
      return Map.of();
    } else if (length < 1 || length > Math.min(MAX_CUT_BYTES, body.getSize() - start)) {
      throw new MalformedDataException("a batch has an invalid cutLength=" + length);
    }
    Map<Long, Long> offsets = new TreeMap<>();
    for (ByteReader reader = new ByteReader(body.read(start + 1L, (int) length - 1));
        reader.hasRemaining(); ) {
      offsets.put(
          reader.readFixed(Long.BYTES), reader.readBoundedLong("endOffset", Long.MAX_VALUE));
    }
    return offsets;
  }

  private boolean startsWithCut(ByteReader reader) {
    return header.formatVersion() >= BatchHeader.EXTENDED_FORMAT_VERSION
        && reader.hasRemaining()
        && reader.peekByte() == CUT_CODE;
  }

  /** Returns the ascending clocks of {@link BatchBuilder#enableFoldedTimes}, if there are any. */
  public long[] readFoldedClocks() {
    List<Supplier<Chunk>> loaders = new ArrayList<>();
    forEachChunkLoader(loaders::add);
    return loaders.size() < 2
        ? new long[0]
        : loaders.get(loaders.size() - 1).get().decodeFoldedClocks();
  }

  /** Returns the sizes of the sections of all chunks, without decompressing them. */
  public List<Chunk.SectionSize> readSectionSizes() {
    List<Chunk.SectionSize> sizes = new ArrayList<>();
    forEachChunk(chunk -> sizes.addAll(chunk.readSectionSizes()));
    return sizes;
  }

  /**
   * Passes each folded row and its table id to {@code consumer}. A row can recur in later chunks.
   */
  public void forEachRow(BiConsumer<Integer, RowState> consumer) {
    forEachChunk(
        chunk -> {
          for (Section section : chunk.decodeSections()) {
            section.forEachRow(row -> consumer.accept(section.getTableId(), row));
          }
        });
  }

  public static long countEdits(List<Batch> batches) {
    return batches.stream().mapToLong(batch -> batch.header().editCount()).sum();
  }
}
