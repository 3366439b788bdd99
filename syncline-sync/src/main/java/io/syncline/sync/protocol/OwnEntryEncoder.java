package io.syncline.sync.protocol;

import io.syncline.core.batch.BatchHeader;
import io.syncline.storage.log.Entry;
import io.syncline.storage.log.PackedEntries;
import io.syncline.storage.log.Range;
import io.syncline.sync.protocol.wire.OwnEntry;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the data of a device's own batches with references, which {@link OwnEntryResolver}
 * resolves. Used by one read at a time.
 */
final class OwnEntryEncoder {
  /** A smaller batch costs less to send than to look up. */
  private static final int MIN_REFERENCED_BYTES = 1 << 10;

  private final int siteId;
  private final Map<Long, Position> nextFragmentsByStream = new HashMap<>();

  /** The entry at {@code offset} has the batch {@code sequence} from {@code bytePosition} on. */
  private record Position(long offset, long sequence, long bytePosition) {}

  OwnEntryEncoder(int siteId) {
    this.siteId = siteId;
  }

  /**
   * Returns the entries of {@code stored} without the data for which it adds {@code references}.
   * Packed entries stay whole.
   *
   * @param messageOffset the offset of the message's first entry
   */
  List<Entry> removeOwnData(Range stored, long messageOffset, List<OwnEntry> references) {
    if (stored.entries() instanceof PackedEntries) {
      return stored.entries();
    }
    List<Entry> entries = new ArrayList<>();
    for (Entry entry : stored.entries()) {
      long offset = stored.startOffset() + entries.size();
      Position position =
          entry.isFirst()
              ? findBatchStart(entry, offset)
              : nextFragmentsByStream.remove(stored.streamId());
      if (position == null || position.offset() != offset) {
        entries.add(entry);
        continue;
      }
      int byteCount = entry.getData().length;
      references.add(
          OwnEntry.newBuilder()
              .setEntryIndex((int) (offset - messageOffset))
              .setBatchSequence(position.sequence())
              .setPosition(position.bytePosition())
              .setByteCount(byteCount)
              .build());
      entries.add(new Entry(new byte[0], entry.isFirst(), entry.isLast()));
      if (!entry.isLast()) {
        nextFragmentsByStream.put(
            stored.streamId(),
            new Position(offset + 1, position.sequence(), position.bytePosition() + byteCount));
      }
    }
    return entries;
  }

  /**
   * Returns the authors for which {@link #removeOwnData} would start a reference in {@code
   * records}.
   */
  static Set<Integer> listReferableAuthors(List<Range> records) {
    return records.stream()
        .filter(stored -> !(stored.entries() instanceof PackedEntries))
        .flatMap(stored -> stored.entries().stream())
        .filter(Entry::isFirst)
        .flatMap(entry -> Stream.ofNullable(findReferableHeader(entry)))
        .map(BatchHeader::siteId)
        .collect(Collectors.toUnmodifiableSet());
  }

  /** Returns whether {@link #removeOwnData} can replace an entry of {@code range}. */
  boolean canReferTo(RangeCache.EncodedRange range) {
    return range.referableAuthorIds().contains(siteId)
        || nextFragmentsByStream.containsKey(range.message().getStreamId());
  }

  private @Nullable Position findBatchStart(Entry entry, long offset) {
    BatchHeader header = findReferableHeader(entry);
    return header != null && header.siteId() == siteId
        ? new Position(offset, header.sequence(), 0)
        : null;
  }

  private static @Nullable BatchHeader findReferableHeader(Entry entry) {
    return entry.isLast() && entry.getData().length < MIN_REFERENCED_BYTES
        ? null
        : entry.findBatchHeader();
  }
}
