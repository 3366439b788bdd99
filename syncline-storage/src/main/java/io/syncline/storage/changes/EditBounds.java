package io.syncline.storage.changes;

import io.syncline.core.SynclineException;
import io.syncline.core.batch.Batch;
import io.syncline.core.batch.BatchHeader;
import io.syncline.core.batch.Envelope;
import io.syncline.core.batch.MissedWriteNotice;
import io.syncline.core.codec.ByteReader;
import io.syncline.core.codec.ByteSource;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.batch.AppliedBatches;
import io.syncline.storage.batch.QuarantinedBatchStore;
import io.syncline.storage.log.BatchCursor;
import io.syncline.storage.log.LoggedBatch;
import io.syncline.storage.log.StreamLog;
import io.syncline.storage.log.VersionVector;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Per author, the least clock in the batches that a site has not applied. The batches are chosen by
 * their arrival, so a late one lowers only its own author's bound.
 */
public record EditBounds(Map<Integer, Long> minClocksBySiteId) {

  /** Copies {@code minClocksBySiteId}. */
  public EditBounds {
    minClocksBySiteId = new HashMap<>(minClocksBySiteId);
  }

  /**
   * Returns the bounds of the batches that the vector of {@code replica} covers but it only holds.
   */
  public static EditBounds ofHeldBatches(Database replica) {
    EditBounds bounds = new EditBounds(Map.of());
    new QuarantinedBatchStore(replica).forEachBatch(batch -> bounds.addBatch(batch.getEncoded()));
    return bounds;
  }

  /**
   * Adds the batches after {@code startOffsets}. Fails if {@code log} lacks one that {@code
   * snapshotFile} has.
   */
  public void addLoggedBatches(StreamLog log, Map<Long, Long> startOffsets, Path snapshotFile) {
    VersionVector heads = log.getHeads();
    VersionVector start = new VersionVector();
    start.setOffsets(startOffsets, heads);
    BatchCursor cursor = log.getReader().openBatchCursor(start.listMissing(heads));
    for (LoggedBatch batch = cursor.readNextBatch();
        batch != null;
        batch = cursor.readNextBatch()) {
      addBatch(batch.encoded());
    }
    VersionVector covered = start.createCopy();
    covered.advanceTo(heads);
    try (Database snapshot = Database.openReadOnly(snapshotFile)) {
      if (!start.covers(log.getLogStartOffsets())
          || !covered.covers(new VersionVector(new AppliedBatches(snapshot).getVector()))) {
        throw new SynclineException("the log does not have every batch that the site lacks");
      }
    }
  }

  /** Returns whether these bounds select every row that {@code other} does. */
  public boolean coversBounds(EditBounds other) {
    return other.minClocksBySiteId.entrySet().stream()
        .allMatch(bound -> includesTime(new Timestamp(bound.getValue(), bound.getKey())));
  }

  boolean selectsRow(RowState clock) {
    return includesTime(clock.insertTime())
        || includesTime(clock.deleteTime())
        || clock.cells().stream().anyMatch(cell -> includesTime(cell.timestamp()));
  }

  public void addBatch(ByteSource encoded) {
    BatchHeader header = BatchHeader.read(new ByteReader(BatchHeader.readPrefix(encoded)));
    if (header.editCount() == 0) {
      Batch carrier = Batch.decode(encoded);
      if (MissedWriteNotice.isNotice(carrier)) {
        return;
      }
      header = Envelope.decode(carrier).batch().header();
    }
    minClocksBySiteId.merge(header.siteId(), header.minClock(), Math::min);
  }

  private boolean includesTime(@Nullable Timestamp time) {
    return time != null
        && time.clock() >= minClocksBySiteId.getOrDefault(time.siteId(), Long.MAX_VALUE);
  }
}
