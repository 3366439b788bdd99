package io.syncline.planner.publish;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.ChainHead;
import io.syncline.core.batch.PartitionGroup;
import io.syncline.core.batch.SegmentLink;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.codec.Hash;
import io.syncline.core.migration.Migration;
import io.syncline.core.migration.ResidualBatch;
import io.syncline.core.partition.Partitions;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.BodySpool;
import io.syncline.storage.batch.GroupBuilder;
import io.syncline.storage.conflict.ReplacedTimeAnnotator;
import io.syncline.storage.migration.ResidualBlocks;
import io.syncline.storage.migration.ResidualEdit;
import io.syncline.storage.sqlite.PartitionStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Encodes the residual edits of one table as one batch per partition, and stores their blocks for a
 * draft.
 */
final class ResidualBatchWriter implements AutoCloseable {
  private final ResidualBlocks blocks;
  private final Migration draft;
  private final Table table;
  private final Set<String> partitionNames;
  private final BodySpool spool;
  private final GroupBuilder builder;

  /** {@code database} has applied {@code draft}, and has no unsealed edits. */
  ResidualBatchWriter(Database database, Migration draft, Table table) {
    this.draft = draft;
    this.table = table;
    blocks = new ResidualBlocks(database);
    partitionNames = Set.copyOf(new PartitionStore(database).listNames());
    spool = new BodySpool(database.getFile().toAbsolutePath().resolveSibling(""));
    ReplacedTimeAnnotator annotator = new ReplacedTimeAnnotator(database);
    builder =
        new GroupBuilder(
            draft.getCatalog(),
            draft.getVersion(),
            spool,
            (batchBuilder, partitionId) -> batchBuilder.setAnnotator(annotator));
  }

  void addEdit(ResidualEdit edit, long clock) {
    Column column = table.getPartitionColumn();
    if (column != null && edit.operation() == ResidualEdit.Operation.INSERT) {
      Value value = edit.key().get(table.getKeyColumns().indexOf(column));
      if (!partitionNames.contains(Partitions.formatName(value))) {
        throw new SynclineException(
            Text.format(
                "the file inserts a row of the unknown partition %s into %s (`syncline partition add` adds one)",
                value, table.getName()));
      }
    }
    builder.addEdit(
        table.getId(), edit.toChange(table, new Timestamp(clock, Migration.RESIDUAL_SITE_ID)));
  }

  /**
   * Appends the batches to {@code chain}, which has all earlier residual batches. They have no
   * schema hash, because that hash covers them, and no links, because a migration applies whole.
   */
  void appendBatches(List<ResidualBatch> chain) {
    builder.buildBatches(
        Migration.RESIDUAL_SITE_ID,
        (batchBuilder, link, laterSiblings, body) -> {
          ResidualBatch previous = chain.isEmpty() ? null : chain.get(chain.size() - 1);
          if (draft.getCatalog().isPartitioned()) {
            batchBuilder.setSegmentLink(SegmentLink.DETACHED);
            batchBuilder.setGroup(
                new PartitionGroup(
                    link.partitionId(),
                    previous == null ? link.partitionId() : previous.getPartitionId(),
                    List.of(),
                    List.of()));
          }
          Batch batch =
              batchBuilder.buildBatch(
                  Migration.RESIDUAL_SITE_ID,
                  previous == null ? ChainHead.EMPTY : previous.toChainHead(),
                  0,
                  () -> body);
          chain.add(
              new ResidualBatch(
                  table.getId(), batch.header(), batch.hash(), body.getSize(), storeBlocks(body)));
          return batch;
        });
  }

  private List<Hash> storeBlocks(ByteSource body) {
    List<Hash> hashes = new ArrayList<>();
    for (long offset = 0; offset < body.getSize(); offset += ResidualBatch.BLOCK_BYTES) {
      hashes.add(
          blocks.addBlock(
              draft,
              body.read(
                  offset, (int) Math.min(ResidualBatch.BLOCK_BYTES, body.getSize() - offset))));
    }
    return List.copyOf(hashes);
  }

  @Override
  public void close() {
    spool.close();
  }
}
