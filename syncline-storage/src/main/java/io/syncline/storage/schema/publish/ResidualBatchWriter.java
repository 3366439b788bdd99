package io.syncline.storage.schema.publish;

import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchBuilder;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualBatch;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Table;
import io.syncline.storage.conflict.ReplacedTimeAnnotator;
import io.syncline.storage.schema.ResidualBlocks;
import io.syncline.storage.schema.ResidualEdit;
import io.syncline.storage.sqlite.Database;
import java.util.ArrayList;
import java.util.List;

/** Encodes the residual edits of one table as a batch, and stores its blocks for a draft. */
final class ResidualBatchWriter {
  private final ResidualBlocks blocks;
  private final Migration draft;
  private final Table table;
  private final BatchBuilder builder;
  private final List<Hash> blockHashes = new ArrayList<>();
  private final ByteWriter block = new ByteWriter();
  private long bodyByteCount;

  /** {@code database} has applied {@code draft}, and has no unsealed edits. */
  ResidualBatchWriter(Database database, Migration draft, Table table) {
    this.draft = draft;
    this.table = table;
    blocks = new ResidualBlocks(database);
    builder = new BatchBuilder(draft.getCatalog(), draft.getVersion(), this::appendBody);
    builder.setAnnotator(new ReplacedTimeAnnotator(database));
  }

  void addEdit(ResidualEdit edit, long clock) {
    builder.addEdit(
        table.getId(), edit.toChange(table, new Timestamp(clock, Migration.RESIDUAL_SITE_ID)));
  }

  /** Ends the batch. It has no schema hash, because that hash covers the batch. */
  ResidualBatch finishBatch(ChainHead predecessor) {
    Batch batch =
        builder.buildBatch(
            Migration.RESIDUAL_SITE_ID, predecessor, 0, () -> ByteSource.of(new byte[0]));
    flushBlock();
    return new ResidualBatch(
        table.getId(), batch.header(), batch.hash(), bodyByteCount, List.copyOf(blockHashes));
  }

  private void appendBody(byte[] bytes) {
    for (int offset = 0; offset < bytes.length; ) {
      if (block.getSize() == ResidualBatch.BLOCK_BYTES) {
        flushBlock();
      }
      int byteCount = Math.min(bytes.length - offset, ResidualBatch.BLOCK_BYTES - block.getSize());
      block.writeBytes(bytes, offset, byteCount);
      offset += byteCount;
    }
    bodyByteCount += bytes.length;
  }

  private void flushBlock() {
    blockHashes.add(blocks.addBlock(draft, block.toByteArray()));
    block.clear();
  }
}
