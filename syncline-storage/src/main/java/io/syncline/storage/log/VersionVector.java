package io.syncline.storage.log;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;

/**
 * For each stream, the number of entries that a site has. An absent stream has offset 0. Mutable
 * and not thread-safe: pass a copy to another thread.
 */
public final class VersionVector {
  private final TreeMap<Long, Long> offsets = new TreeMap<>();

  public VersionVector() {}

  public VersionVector(Map<Long, Long> offsetsByStreamId) {
    offsetsByStreamId.forEach(this::setOffset);
  }

  public VersionVector createCopy() {
    VersionVector copy = new VersionVector();
    copy.offsets.putAll(offsets);
    return copy;
  }

  public long getOffset(long streamId) {
    return offsets.getOrDefault(streamId, 0L);
  }

  public void setOffset(long streamId, long offset) {
    if (offset == 0) {
      offsets.remove(streamId);
    } else {
      offsets.put(streamId, offset);
    }
  }

  /** Raises one offset to at least {@code offset}. */
  public void advanceTo(long streamId, long offset) {
    if (offset > getOffset(streamId)) {
      offsets.put(streamId, offset);
    }
  }

  /** Raises each offset to at least that of {@code other}. */
  public void advanceTo(VersionVector other) {
    other.offsets.forEach(this::advanceTo);
  }

  /** Returns a new vector with the lower of the two offsets for each stream. */
  public VersionVector intersectWith(VersionVector other) {
    VersionVector common = new VersionVector();
    offsets.forEach((id, offset) -> common.setOffset(id, Math.min(offset, other.getOffset(id))));
    return common;
  }

  /** Returns whether no offset of {@code other} is higher than this vector's. */
  public boolean covers(VersionVector other) {
    for (Map.Entry<Long, Long> entry : other.offsets.entrySet()) {
      if (getOffset(entry.getKey()) < entry.getValue()) {
        return false;
      }
    }
    return true;
  }

  /** Returns what {@code other} has and this vector lacks, by stream id. */
  public List<Interval> listMissing(VersionVector other) {
    List<Interval> missing = new ArrayList<>();
    other.offsets.forEach(
        (streamId, endOffset) -> {
          long startOffset = getOffset(streamId);
          if (startOffset < endOffset) {
            missing.add(new Interval(streamId, startOffset, endOffset));
          }
        });
    return missing;
  }

  /** Returns the number of entries that {@code other} has and this vector lacks. */
  public long countMissing(VersionVector other) {
    return listMissing(other).stream().mapToLong(gap -> gap.endOffset() - gap.startOffset()).sum();
  }

  /** Returns the streams with an offset above 0, in ascending order. */
  public Set<Long> getStreamIds() {
    return getOffsets().keySet();
  }

  /** Returns a read-only view. */
  public SortedMap<Long, Long> getOffsets() {
    return Collections.unmodifiableSortedMap(offsets);
  }

  public boolean isEmpty() {
    return offsets.isEmpty();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof VersionVector vector && offsets.equals(vector.offsets);
  }

  @Override
  public int hashCode() {
    return offsets.hashCode();
  }

  @Override
  public String toString() {
    StringJoiner text = new StringJoiner(", ", "{", "}");
    offsets.forEach((id, offset) -> text.add(StreamIds.formatStreamId(id) + "=" + offset));
    return text.toString();
  }
}
