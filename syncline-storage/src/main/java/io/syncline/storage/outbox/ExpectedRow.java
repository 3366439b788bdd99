package io.syncline.storage.outbox;

import io.syncline.core.codec.Hash;
import io.syncline.core.value.Value;
import io.syncline.storage.capture.OutboxRecordKind;
import io.syncline.storage.capture.ValueDigests;
import io.syncline.storage.outbox.CapturedWrite.ColumnValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What one row holds if exactly the writes with an end record took place. */
final class ExpectedRow {
  private static final int MAX_RETAINED_VALUE_BYTES = 64;

  /** What follows the start of a REPLACE that fires DELETE triggers. */
  private static final List<OutboxRecordKind> REPLACE_KINDS =
      List.of(
          OutboxRecordKind.DELETE_START, OutboxRecordKind.DELETE_END, OutboxRecordKind.INSERT_END);

  private final Map<Integer, Fingerprint> knownValues = new HashMap<>();

  /** Values that unfinished updates tried to write. Each differed from the value at that time. */
  private final Map<Integer, Set<Fingerprint>> attemptedValues = new HashMap<>();

  /** Columns in which a later write found the value of an unfinished update. */
  private final Set<Integer> missedColumnIds = new HashSet<>();

  /** By column id, its latest updates that ended without recording the new value, oldest first. */
  private final Map<Integer, List<UnrecordedCell>> unrecordedCells = new HashMap<>();

  /** By column id, the prior cells of the previous write if it started an update. */
  private final Map<Integer, UnrecordedCell> openCells = new HashMap<>();

  /**
   * For each column whose first record can be a digest, all values that later starts found in it.
   */
  private final Map<Integer, Set<Fingerprint>> abbreviatedValues = new HashMap<>();

  private final WriteTimes times = new WriteTimes();

  /** The records of the DELETE that the row's open INSERT has made, or null if none is open. */
  private @Nullable List<Long> nestedDeleteSequences;

  private final List<Long> replaceDeleteSequences = new ArrayList<>();
  private boolean isStarted;
  private boolean exists;
  private boolean hasMissedDelete;

  private record UnrecordedCell(long startSequence, Fingerprint priorValue) {}

  /** Equal for equal values. It has only the hash of a long value, which bounds memory. */
  record Fingerprint(Class<? extends Value> type, Object content) {
    /** Returns those that a prior value can have if it was {@code cell}. */
    static List<Fingerprint> listPriorForms(ColumnValue cell) {
      return List.of(
          of(cell), of(new ColumnValue(cell.columnId(), ValueDigests.computeDigest(cell.value()))));
    }

    static Fingerprint of(ColumnValue cell) {
      Value value = cell.value();
      return new Fingerprint(
          value.getClass(),
          value instanceof Value.BytesValue bytes && bytes.getByteCount() > MAX_RETAINED_VALUE_BYTES
              ? Hash.compute(bytes.getBytes())
              : value);
    }
  }

  /** Takes the row's starts and ends in sequence order. */
  void applyWrite(CapturedWrite write) {
    times.applyWrite(write);
    trackUnrecordedCells(write);
    trackReplaceDeletes(write);
    boolean isKeyFree =
        write.kind() == OutboxRecordKind.INSERT_START && write.priorValues() == null;
    if (!isStarted) {
      isStarted = true;
      exists = !isKeyFree;
    }
    hasMissedDelete |= exists && isKeyFree;
    if (write.kind().isStart()) {
      applyStart(write);
      return;
    } else if (write.kind() != OutboxRecordKind.UPDATE_END) {
      exists = write.kind() == OutboxRecordKind.INSERT_END;
      hasMissedDelete = false;
      knownValues.clear();
    } else if (!exists) {
      // The update proves an insert without an end record.
      exists = true;
      hasMissedDelete = true;
    }
    write.values().forEach(value -> knownValues.put(value.columnId(), Fingerprint.of(value)));
  }

  private void trackReplaceDeletes(CapturedWrite write) {
    List<Long> sequences = nestedDeleteSequences;
    nestedDeleteSequences = null;
    if (write.kind() == OutboxRecordKind.INSERT_START && write.priorValues() != null) {
      nestedDeleteSequences = new ArrayList<>();
    } else if (sequences != null && write.kind() == REPLACE_KINDS.get(sequences.size())) {
      if (write.kind() == OutboxRecordKind.INSERT_END) {
        replaceDeleteSequences.addAll(sequences);
      } else {
        sequences.add(write.sequence());
        nestedDeleteSequences = sequences;
      }
    }
  }

  /** Returns the starts and ends of the DELETEs with which an INSERT has replaced this row. */
  List<Long> getReplaceDeleteSequences() {
    return replaceDeleteSequences;
  }

  private void trackUnrecordedCells(CapturedWrite write) {
    write.values().forEach(value -> unrecordedCells.remove(value.columnId()));
    if (write.kind() == OutboxRecordKind.UPDATE_END) {
      openCells.forEach(
          (columnId, cell) ->
              unrecordedCells.computeIfAbsent(columnId, id -> new ArrayList<>()).add(cell));
    }
    openCells.clear();
    if (write.kind() == OutboxRecordKind.UPDATE_START && write.priorValues() != null) {
      for (ColumnValue prior : write.priorValues()) {
        openCells.put(
            prior.columnId(), new UnrecordedCell(write.sequence(), Fingerprint.of(prior)));
      }
    }
  }

  /** Returns the sequence of the start of the finished update that wrote {@code stored}. */
  Optional<Long> findWritingUpdate(ColumnValue stored) {
    Fingerprint storedValue = Fingerprint.of(stored);
    return unrecordedCells.getOrDefault(stored.columnId(), List.of()).stream()
        .filter(cell -> !cell.priorValue.equals(storedValue))
        .map(UnrecordedCell::startSequence)
        .max(Long::compare);
  }

  private void applyStart(CapturedWrite start) {
    if (start.priorValues() != null) {
      for (ColumnValue prior : start.priorValues()) {
        if (isAttempted(prior) && !knownValues.containsKey(prior.columnId())) {
          missedColumnIds.add(prior.columnId());
        } else if (ValueDigests.canBeDigest(prior.value())
            || abbreviatedValues.containsKey(prior.columnId())) {
          abbreviatedValues
              .computeIfAbsent(prior.columnId(), id -> new HashSet<>())
              .add(Fingerprint.of(prior));
        } else if (!missedColumnIds.contains(prior.columnId())) {
          knownValues.putIfAbsent(prior.columnId(), Fingerprint.of(prior));
        }
      }
    }
    for (ColumnValue value : start.values()) {
      attemptedValues
          .computeIfAbsent(value.columnId(), id -> new HashSet<>())
          .add(Fingerprint.of(value));
    }
  }

  WriteTimes getTimes() {
    return times;
  }

  /**
   * Returns whether the column's last recorded edit, or else its first record, has {@code stored}.
   */
  boolean isKnownValue(ColumnValue stored) {
    return Fingerprint.of(stored).equals(knownValues.get(stored.columnId()));
  }

  boolean isExpectedToExist() {
    return exists;
  }

  /** Returns whether a stored row can only come from an insert that has no end record. */
  boolean isInsertMissing() {
    return !exists || hasMissedDelete;
  }

  /** Returns those of the row's {@code storedValues} that no recorded edit accounts for. */
  List<ColumnValue> findUnrecordedValues(List<ColumnValue> storedValues) {
    return storedValues.stream()
        .filter(
            stored ->
                knownValues.containsKey(stored.columnId())
                    ? !Fingerprint.of(stored).equals(knownValues.get(stored.columnId()))
                    : isAttempted(stored)
                        || missedColumnIds.contains(stored.columnId())
                        || !Fingerprint.listPriorForms(stored)
                            .containsAll(
                                abbreviatedValues.getOrDefault(stored.columnId(), Set.of())))
        .toList();
  }

  private boolean isAttempted(ColumnValue value) {
    return attemptedValues.getOrDefault(value.columnId(), Set.of()).contains(Fingerprint.of(value));
  }
}
