package io.syncline.storage.row;

import io.syncline.core.row.RowKey;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Reads the newest entry of each key in several runs, in ascending key order. */
final class ClockScanner {
  /** The readers that have an entry, newest run first. */
  private final List<ClockRunReader> readers = new ArrayList<>();

  private @Nullable ClockRunReader current;

  /** The least entry of the other readers. Until then, {@link #current} needs one comparison. */
  private ClockBlock.@Nullable Reader otherEntry;

  /** Starts after {@code afterKey}. {@code runs} has the newest first. */
  ClockScanner(List<ClockRun> runs, RowKey afterKey, LongFunction<StoredBlock> blockLoader) {
    for (ClockRun run : runs) {
      ClockRunReader reader = new ClockRunReader(run, blockLoader);
      if (reader.seekAfter(afterKey)) {
        readers.add(reader);
      }
    }
  }

  /** Returns the next entry, which is valid until the next call, or null after the last. */
  ClockBlock.@Nullable Reader readEntry() {
    if (current != null) {
      if (!current.advanceEntry()) {
        readers.remove(current);
      } else if (otherEntry == null || current.getEntry().compareKeys(otherEntry) < 0) {
        return current.getEntry();
      }
    }
    ClockRunReader least = findLeastReader(null);
    current = least;
    if (least == null) {
      return null;
    }
    ClockRunReader other = findLeastReader(least);
    while (other != null && other.getEntry().compareKeys(least.getEntry()) == 0) {
      if (!other.advanceEntry()) {
        readers.remove(other);
      }
      other = findLeastReader(least);
    }
    otherEntry = other == null ? null : other.getEntry();
    return least.getEntry();
  }

  /** Appends the remaining clocks through {@code filter}, without the entries that remove one. */
  void copyClocks(ClockRunWriter writer, BiConsumer<ClockBlock.Reader, ClockRunWriter> filter) {
    for (ClockBlock.Reader entry = readEntry(); entry != null; entry = readEntry()) {
      if (!entry.isRecordEmpty()) {
        filter.accept(entry, writer);
      }
    }
  }

  private @Nullable ClockRunReader findLeastReader(@Nullable ClockRunReader excluded) {
    ClockRunReader least = null;
    for (int index = 0; index < readers.size(); index++) {
      ClockRunReader reader = readers.get(index);
      if (!reader.equals(excluded)
          && (least == null || reader.getEntry().compareKeys(least.getEntry()) < 0)) {
        least = reader;
      }
    }
    return least;
  }
}
