package io.syncline.storage.changes;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.Replica;
import io.syncline.storage.batch.DroppedValues;
import io.syncline.storage.row.GarbageCollectionHorizon;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;

/**
 * Merges the records of a {@link ChangedRowsWriter}, while they arrive, into a snapshot of the
 * receiver's own replica. That file then equals the sender's snapshot joined with the receiver's,
 * and is loaded like any other. Not thread-safe.
 */
public final class ChangedRowsMerger implements AutoCloseable {
  private static final long MERGE_ROW_COUNT = 200_000;
  private static final long MERGE_DECODED_BYTES = 24 << 20;

  private final FileChannel records;
  private final Path internalTablesFile;
  private final Replica copy;
  private final List<Batch> parts = new ArrayList<>();
  private long position;
  private boolean isChecked;

  /**
   * Creates a merger.
   *
   * @param records only this object may change its position
   * @param copy the opened snapshot, which this object closes
   * @param internalTablesFile receives the sender's internal tables; it must not exist
   */
  public ChangedRowsMerger(FileChannel records, Replica copy, Path internalTablesFile) {
    this.records = records;
    this.copy = copy;
    this.internalTablesFile = internalTablesFile;
  }

  /** Runs at most one merge of the records before {@code limit}, and returns whether it did. */
  public boolean mergeRecords(long limit) {
    try {
      for (Optional<ChangeRecord> next = ChangeRecord.readRecord(records, position, limit);
          next.isPresent();
          next = ChangeRecord.readRecord(records, position, limit)) {
        byte[] payload = next.get().payload();
        position += ChangeRecord.HEADER_BYTES + payload.length;
        if (!next.get().hasRows()) {
          Files.write(
              internalTablesFile,
              Zstd.decompress(payload, ChangedRowsWriter.FRAGMENT_BYTES),
              StandardOpenOption.CREATE,
              StandardOpenOption.APPEND);
          continue;
        }
        parts.add(Batch.decode(payload));
        if (sumHeaders(BatchHeader::editCount) >= MERGE_ROW_COUNT
            || sumHeaders(BatchHeader::decodedByteCount) >= MERGE_DECODED_BYTES) {
          mergeParts();
          return true;
        }
      }
      return false;
    } catch (IOException | ZstdException e) {
      throw new SynclineException("cannot read the changed rows: " + e, e);
    }
  }

  /** Completes the snapshot, after {@link #mergeRecords} has read all {@code byteCount} bytes. */
  public void finishSnapshot(long byteCount) {
    if (position != byteCount) {
      throw new MalformedDataException(
          "the changed rows end inside the record at position=" + position);
    }
    mergeParts();
    // The sender's records replace those that merging its rows has left.
    copy.getDatabase().execute("DELETE FROM _syncline_chain WHERE site_id = 0");
    new DroppedValues(copy.getDatabase()).purgeValues(Long.MAX_VALUE);
    copy.getSnapshotLoader().mergeBatchRecords(internalTablesFile);
  }

  private void mergeParts() {
    if (!isChecked) {
      copy.getSnapshotLoader().checkJoin(internalTablesFile);
      // Whole row states need no collected clock. The load applies the replica's horizon again.
      copy.runWithoutFsync(() -> GarbageCollectionHorizon.NONE.storeHorizon(copy.getDatabase()));
      isChecked = true;
    }
    long rowCount = copy.mergeBatches(parts, Map.of()).getAppliedEditCount();
    if (rowCount != sumHeaders(BatchHeader::editCount)) {
      throw new SynclineException(
          Text.format(
              "only %d of %d changed rows were merged",
              rowCount, sumHeaders(BatchHeader::editCount)));
    }
    parts.clear();
  }

  private long sumHeaders(ToLongFunction<BatchHeader> field) {
    return parts.stream().map(Batch::header).mapToLong(field).sum();
  }

  @Override
  public void close() {
    copy.close();
    Database.createWithRollbackJournal(copy.getDatabase().getFile()).close();
  }
}
