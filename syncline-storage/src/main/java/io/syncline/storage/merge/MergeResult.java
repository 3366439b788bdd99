package io.syncline.storage.merge;

import io.syncline.core.row.RowKey;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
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

  private final Map<String, List<RowKey>> changedKeys = new TreeMap<>();
  private final Set<String> replacedTables = new HashSet<>();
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
   * Returns the keys that received changes. Empty if they exceed {@link #MAX_KEY_COUNT}, or if a
   * snapshot has replaced the table.
   */
  public Optional<List<RowKey>> findChangedKeys(String tableName) {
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

  void addReplacedTable(String tableName) {
    replacedTables.add(tableName);
    addChangedKeys(tableName, Stream.empty());
  }

  void addChangedKeys(TableChanges changes) {
    if (!changes.rows().isEmpty()) {
      addChangedKeys(
          changes.table().getName(),
          changes.rows().stream().map(row -> row.key().toStoredKey(changes.table())));
    }
  }

  void addChangedKeys(String tableName, Stream<RowKey> newKeys) {
    List<RowKey> keys = changedKeys.computeIfAbsent(tableName, name -> new ArrayList<>());
    newKeys.limit(MAX_KEY_COUNT + 1L - keys.size()).forEach(keys::add);
  }

  /** Adds what a later step did. */
  public void addResult(MergeResult other) {
    appliedEditCount += other.appliedEditCount;
    heldEditCount += other.heldEditCount;
    failedBatchCount += other.failedBatchCount;
    replacedTables.addAll(other.replacedTables);
    other.editCountsByWriter.forEach(
        (choice, editCount) -> editCountsByWriter.merge(choice, editCount, Long::sum));
    other.changedKeys.forEach((tableName, keys) -> addChangedKeys(tableName, keys.stream()));
  }
}
