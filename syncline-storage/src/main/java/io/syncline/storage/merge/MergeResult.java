package io.syncline.storage.merge;

import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.core.value.Value.IntegerValue;
import io.syncline.storage.row.CommitListener;
import io.syncline.storage.row.RowOperation;
import io.syncline.storage.row.StoredRows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What a merge or replay step did. Its changed keys are the source of {@code onChange}. */
public final class MergeResult implements CommitListener {
  /** Beyond this many rows of a table, a result names only the table. */
  public static final int MAX_KEY_COUNT = 1_000;

  /** A result also names only the table whose keys would take those of all tables beyond this. */
  private static final long MAX_KEY_BYTES = 16 << 20;

  private final Map<String, Set<List<Value>>> changedKeys = new TreeMap<>();
  private final Set<String> replacedTables = new HashSet<>();

  /** The last table whose keys were found to be no longer listed, which is final for a table. */
  private @Nullable String unlistedTableName;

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

  /** Returns the names of the tables that were written. */
  public Set<String> getChangedTables() {
    return Collections.unmodifiableSet(changedKeys.keySet());
  }

  /**
   * Returns the keys that received changes. Empty if they exceed {@link #MAX_KEY_COUNT} or {@link
   * #MAX_KEY_BYTES}, if any row can have changed, or if a key has several spellings.
   */
  public Optional<List<List<Value>>> findChangedKeys(String tableName) {
    return Optional.of(List.copyOf(changedKeys.getOrDefault(tableName, Set.of())))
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
  public void setWriterChoice(WriterChoice choice) {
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
    addKeyValues(tableName, List.of());
  }

  @Override
  public void onRowChange(
      Table table, RowState change, RowOperation operation, StoredRows oldRows) {
    if (table.getName().equals(unlistedTableName)) {
      return;
    } else if (table.hasAmbiguousKey()) {
      unlistedTableName = table.getName();
      addReplacedTable(table.getName()); // A RowKey has neither the old nor the new spelling.
    } else if (listsKeys(table)) {
      addKeyValues(table.getName(), List.of(getStoredValues(table, operation.key())));
    } else {
      unlistedTableName = table.getName();
    }
  }

  @Override
  public void onRowRetraction(Table table, RowKey key) {
    if (listsKeys(table)) {
      changedKeys.computeIfPresent(
          table.getName(),
          (name, keys) -> keys.remove(getStoredValues(table, key)) && keys.isEmpty() ? null : keys);
    }
  }

  @Override
  public void onTableReset(Table table) {
    addReplacedTable(table.getName());
  }

  private boolean listsKeys(Table table) {
    return changedKeys.getOrDefault(table.getName(), Set.of()).size() <= MAX_KEY_COUNT
        && !replacedTables.contains(table.getName());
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

  private void addKeyValues(String tableName, Iterable<List<Value>> newKeys) {
    Set<List<Value>> keys = changedKeys.computeIfAbsent(tableName, name -> new LinkedHashSet<>());
    Iterator<List<Value>> iterator = newKeys.iterator();
    while (keys.size() <= MAX_KEY_COUNT
        && !replacedTables.contains(tableName)
        && iterator.hasNext()) {
      List<Value> key = iterator.next();
      long byteCount = 0;
      for (Value value : key) {
        byteCount += value.getByteCount();
      }
      if (keyByteCount + byteCount > MAX_KEY_BYTES) {
        replacedTables.add(tableName);
      } else if (keys.add(key)) {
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
    other.changedKeys.forEach(this::addKeyValues);
  }
}
