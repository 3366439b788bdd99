package io.syncline.storage.log;

import io.syncline.core.SynclineException;
import io.syncline.core.codec.ByteSource;
import java.util.List;
import java.util.function.Predicate;

/** Copies the signed ranges that one log lacks from another log of the same fleet. */
public final class LogImport {
  private static final int READ_BYTES = 1 << 20;

  private final StreamLog source;
  private final StreamLog target;
  private final Predicate<ByteSource> isImportable;
  private boolean hasPostponedEntries;
  private boolean hasLostEntries;

  /**
   * What the target lacks after an import.
   *
   * @param hasPostponedEntries whether {@code isImportable} has rejected a batch
   * @param hasLostEntries whether the source is damaged, or truncated beyond a head of the target
   */
  public record Result(boolean hasPostponedEntries, boolean hasLostEntries) {}

  /** Each stream is copied up to its first encoded batch that fails {@code isImportable}. */
  public LogImport(StreamLog source, StreamLog target, Predicate<ByteSource> isImportable) {
    this.source = source;
    this.target = target;
    this.isImportable = isImportable;
  }

  /** Copies in one transaction of the target. Damage ends only the stream that has it. */
  public Result importStreams() {
    List<Interval> intervals = target.getHeads().listMissing(source.getBatchHeads());
    target.callInTransaction(
        () -> {
          for (Interval interval : intervals) {
            long floorOffset = source.getLogStartOffset(interval.streamId());
            hasLostEntries |= floorOffset > interval.startOffset();
            importInterval(interval.skipTo(floorOffset));
          }
          return true;
        });
    return new Result(hasPostponedEntries, hasLostEntries);
  }

  private void importInterval(Interval interval) {
    long endOffset = findImportableEnd(interval);
    long offset = interval.startOffset();
    while (offset < endOffset) {
      Interval remainder = new Interval(interval.streamId(), offset, endOffset);
      for (Range record : source.getReader().listRecords(remainder, READ_BYTES)) {
        // A signature covers the end of a record, so a record cannot be cut at endOffset.
        if (record.getEndOffset() > endOffset) {
          return;
        } else if (target.getHeadOffset(interval.streamId()) < record.startOffset()) {
          target.addDetachedRange(record);
        } else {
          target.appendRange(record);
        }
        offset = record.getEndOffset();
      }
    }
  }

  private long findImportableEnd(Interval interval) {
    long endOffset = interval.startOffset();
    BatchCursor cursor = source.getReader().openBatchCursor(List.of(interval));
    try {
      for (LoggedBatch batch = cursor.readNextBatch();
          batch != null;
          batch = cursor.readNextBatch()) {
        if (!isImportable.test(batch.encoded())) {
          hasPostponedEntries = true;
          return endOffset;
        }
        endOffset = batch.endOffset();
      }
      return interval.endOffset();
    } catch (CorruptRangeException e) {
      hasLostEntries = true;
      // The cursor reads ahead, so intact records can lie between endOffset and the damage.
      return findImportableEnd(new Interval(interval.streamId(), endOffset, e.getOffset()));
    } catch (SynclineException e) {
      hasLostEntries = true;
      return endOffset;
    }
  }
}
