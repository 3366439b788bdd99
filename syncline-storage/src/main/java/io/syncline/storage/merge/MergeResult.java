package io.syncline.storage.merge;

import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.core.value.Value.IntegerValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** What a merge or replay step did. */
public final class MergeResult {
  /** Beyond this many rows of a table, a result names only the table. */
  public static final int MAX_KEY_COUNT = 1_000;

  /** A result also names only the table whose keys would take those of all tables beyond this. */
  private static final long MAX_KEY_BYTES = 16 << 20;

  private final Map<String, List<List<Value>>> changedKeys = new TreeMap<>();
  private final Set<String> replacedTables = new HashSet<>();
  private long keyByteCount;
  private long appliedEditCount;
  private long heldEditCount;
  private long failedBatchCount;
  private final Map<WriterChoice, Long> editCountsByWriter = new LinkedHashMap<>();

  public long getAppliedEditCount() {
    return appliedEditCount;
  }

  /** Returns the number of edits that entered the quarantine. */
  public long getHeldEditCount() {
    return heldEditCount;
  }

  /** Returns whether anything happened. A replay is finished when a step returns false. */
  public boolean hasProgress() {
    return appliedEditCount + heldEditCount + failedBatchCount > 0;
  }

  /** Returns the names of the tables that received changes, including superseded ones. */
  public Set<String> getChangedTables() {
    return Collections.unmodifiableSet(changedKeys.keySet());
  }

  /**
   * Returns the keys that received changes. Empty if they exceed {@link #MAX_KEY_COUNT} or {@link
   * #MAX_KEY_BYTES}, if any row can have changed, or if a key has several spellings.
   */
  public Optional<List<List<Value>>> findChangedKeys(String tableName) {
    return Optional.of(changedKeys.getOrDefault(tableName, List.of()))
        .filter(keys -> keys.size() <= MAX_KEY_COUNT && !replacedTables.contains(tableName));
  }

  /** Returns the writer that applied the most edits; empty if no batch was applied. */
  public Optional<WriterChoice> findWriterChoice() {
    return editCountsByWriter.entrySet().stream()
        .filter(entry -> entry.getValue() > 0)
        .max(Map.Entry.comparingByValue())
        .map(Map.Entry::getKey);
  }

  /** Attributes the applied edits of one transaction to {@code choice}. */
  void setWriterChoice(WriterChoice choice) {
    editCountsByWriter.put(choice, appliedEditCount);
  }

  void addAppliedEdits(long editCount) {
    appliedEditCount += editCount;
  }

  void addHeldEdits(long editCount) {
    heldEditCount += editCount;
  }

  void addFailedBatch() {
    failedBatchCount++;
  }

  /** Records that any row of the table can have changed. */
  public void addReplacedTable(String tableName) {
    replacedTables.add(tableName);
    addKeyValues(tableName, Stream.empty());
  }

  void addChangedKeys(TableChanges changes) {
    if (!changes.rows().isEmpty()) {
      addChangedKeys(changes.table(), changes.rows().stream().map(row -> row.key()));
    }
  }

  void addChangedKeys(Table table, Stream<RowKey> newKeys) {
    if (table.hasAmbiguousKey()) {
      addReplacedTable(table.getName()); // A RowKey has neither the old nor the new spelling.
    } else {
      addKeyValues(table.getName(), newKeys.map(key -> getStoredValues(table, key)));
    }
  }

  private static List<Value> getStoredValues(Table table, RowKey key) {
    List<Value> values = new ArrayList<>(key.toStoredKey(table).getValues());
    for (int index = 0; index < values.size(); index++) {
      if (table.getKeyColumns().get(index).affinity() == Affinity.REAL
          && values.get(index) instanceof IntegerValue integer) {
        values.set(index, Value.ofReal((double) integer.value()));
      }
    }
    return values;
  }

  private void addKeyValues(String tableName, Stream<List<Value>> newKeys) {
    List<List<Value>> keys = changedKeys.computeIfAbsent(tableName, name -> new ArrayList<>());
    Iterator<List<Value>> iterator = newKeys.iterator();
    while (keys.size() <= MAX_KEY_COUNT
        && !replacedTables.contains(tableName)
        && iterator.hasNext()) {
      List<Value> key = iterator.next();
      long byteCount = key.stream().mapToLong(Value::getByteCount).sum();
      if (keyByteCount + byteCount > MAX_KEY_BYTES) {
        replacedTables.add(tableName);
      } else {
        keys.add(key);
        keyByteCount += byteCount;
      }
    }
  }

  /** Adds what a later step did. */
  public void addResult(MergeResult other) {
    appliedEditCount += other.appliedEditCount;
    heldEditCount += other.heldEditCount;
    failedBatchCount += other.failedBatchCount;
    replacedTables.addAll(other.replacedTables);
    other.editCountsByWriter.forEach(
        (choice, editCount) -> editCountsByWriter.merge(choice, editCount, Long::sum));
    other.changedKeys.forEach((tableName, keys) -> addKeyValues(tableName, keys.stream()));
  }
}
