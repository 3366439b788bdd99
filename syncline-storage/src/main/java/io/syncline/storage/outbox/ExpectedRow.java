package io.syncline.storage.outbox;

import io.syncline.core.value.Value;
import io.syncline.storage.capture.RecordKind;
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
  private final Map<Integer, Value> knownValues = new HashMap<>();

  /** Values that unfinished updates tried to write. Each differed from the value at that time. */
  private final Map<Integer, Set<Value>> attemptedValues = new HashMap<>();

  /** Columns in which a later write found the value of an unfinished update. */
  private final Set<Integer> missedColumnIds = new HashSet<>();

  /** By column id, its latest updates that ended without recording the new value, oldest first. */
  private final Map<Integer, List<UnrecordedCell>> unrecordedCells = new HashMap<>();

  private @Nullable CapturedWrite openStart;
  private boolean isStarted;
  private boolean exists;
  private boolean hasMissedDelete;

  private record UnrecordedCell(long startSequence, Value priorValue) {}

  /** Takes the row's starts and ends in sequence order. */
  void applyWrite(CapturedWrite write) {
    trackUnrecordedCells(write);
    boolean isKeyFree = write.kind() == RecordKind.INSERT_START && write.priorValues() == null;
    if (!isStarted) {
      isStarted = true;
      exists = !isKeyFree;
    }
    hasMissedDelete |= exists && isKeyFree;
    if (write.kind().isStart()) {
      applyStart(write);
      return;
    } else if (write.kind() != RecordKind.UPDATE_END) {
      exists = write.kind() == RecordKind.INSERT_END;
      hasMissedDelete = false;
      knownValues.clear();
    } else if (!exists) {
      // The update proves an insert without an end record.
      exists = true;
      hasMissedDelete = true;
    }
    write.values().forEach(value -> knownValues.put(value.columnId(), value.value()));
  }

  private void trackUnrecordedCells(CapturedWrite write) {
    write.values().forEach(value -> unrecordedCells.remove(value.columnId()));
    CapturedWrite start = openStart;
    openStart = write.kind() == RecordKind.UPDATE_START ? write : null;
    if (write.kind() == RecordKind.UPDATE_END && start != null && start.priorValues() != null) {
      for (ColumnValue prior : start.priorValues()) {
        unrecordedCells
            .computeIfAbsent(prior.columnId(), id -> new ArrayList<>())
            .add(new UnrecordedCell(start.sequence(), prior.value()));
      }
    }
  }

  /** Returns the sequence of the start of the finished update that wrote {@code stored}. */
  Optional<Long> findWritingUpdate(ColumnValue stored) {
    return unrecordedCells.getOrDefault(stored.columnId(), List.of()).stream()
        .filter(cell -> !cell.priorValue.equals(stored.value()))
        .map(UnrecordedCell::startSequence)
        .max(Long::compare);
  }

  private void applyStart(CapturedWrite start) {
    if (start.priorValues() != null) {
      for (ColumnValue prior : start.priorValues()) {
        if (isAttempted(prior) && !knownValues.containsKey(prior.columnId())) {
          missedColumnIds.add(prior.columnId());
        } else if (!missedColumnIds.contains(prior.columnId())) {
          knownValues.putIfAbsent(prior.columnId(), prior.value());
        }
      }
    }
    for (ColumnValue value : start.values()) {
      attemptedValues.computeIfAbsent(value.columnId(), id -> new HashSet<>()).add(value.value());
    }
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
                    ? !stored.value().equals(knownValues.get(stored.columnId()))
                    : isAttempted(stored) || missedColumnIds.contains(stored.columnId()))
        .toList();
  }

  private boolean isAttempted(ColumnValue value) {
    return attemptedValues.getOrDefault(value.columnId(), Set.of()).contains(value.value());
  }
}
