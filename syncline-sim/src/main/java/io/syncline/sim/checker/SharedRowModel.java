package io.syncline.sim.checker;

import io.syncline.core.util.Text;
import io.syncline.sim.checker.Event.Edit;
import io.syncline.sim.checker.Event.Operation;
import io.syncline.sim.checker.Event.Read;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The merge rules for the shared rows, over timestamps that are only partly known.
 *
 * <p>A row's visibility and each of its columns are last-writer-wins registers. An INSERT and a
 * DELETE write the visibility, and a DELETE also writes NULL to every column. A read may show a
 * write unless it contains another that {@link Transaction#precedes must be later}.
 */
final class SharedRowModel {
  private static final int VISIBILITY = 0;
  private static final String VISIBLE = "visible";
  private static final String NULL = "NULL";

  private record Register(String key, int columnId) {}

  private record Write(Transaction transaction, String value) {}

  /** One author's writes to one register, in commit order. */
  private static final class AuthorWrites {
    private final int author;
    private final List<@Nullable Write> latestBySequence = new ArrayList<>();

    AuthorWrites(int author) {
      this.author = author;
    }

    void addWrite(Write write) {
      int sequence = write.transaction().sequence();
      Write previous = findLatest(sequence);
      while (latestBySequence.size() <= sequence) {
        latestBySequence.add(previous);
      }
      latestBySequence.set(sequence, write);
    }

    @Nullable Write findLatest(int sequence) {
      return latestBySequence.isEmpty()
          ? null
          : latestBySequence.get(Math.min(sequence, latestBySequence.size() - 1));
    }
  }

  private final Map<Register, Map<Integer, AuthorWrites>> writes = new HashMap<>();

  /** Takes each author's transactions in commit order. */
  void addTransaction(Transaction transaction) {
    for (Edit edit : transaction.edits()) {
      if (Workload.isPrivateKey(edit.key())) {
        continue;
      }
      if (edit.operation() != Operation.UPDATE) {
        addWrite(
            transaction, edit, VISIBILITY, edit.operation() == Operation.INSERT ? VISIBLE : NULL);
      }
      if (edit.operation() == Operation.DELETE) {
        IntStream.rangeClosed(1, Workload.LAST_VERSION)
            .mapToObj(Workload::getColumnNames)
            .forEach(
                names ->
                    names
                        .keySet()
                        .forEach(columnId -> addWrite(transaction, edit, columnId, NULL)));
      }
      for (int columnId : edit.columnIds()) {
        addWrite(
            transaction,
            edit,
            columnId,
            Workload.formatValue(transaction.author(), transaction.sequence(), columnId));
      }
    }
  }

  /** Describes each row or value of {@code read} that its ledger's transactions do not allow. */
  List<String> findMismatches(Read read) {
    List<String> mismatches = new ArrayList<>();
    Map<Integer, String> columnNames = Workload.getColumnNames(read.schemaVersion());
    for (String key : Workload.SHARED_KEYS) {
      Map<String, String> row = read.sharedRows().get(key);
      findMismatch(read, new Register(key, VISIBILITY), row == null ? NULL : VISIBLE)
          .ifPresent(mismatches::add);
      if (row != null) {
        columnNames.forEach(
            (columnId, name) ->
                findMismatch(read, new Register(key, columnId), row.getOrDefault(name, NULL))
                    .ifPresent(mismatches::add));
        if (!columnNames.values().containsAll(row.keySet())) {
          mismatches.add(
              Text.format(
                  "%s has columns %s, expected %s", key, row.keySet(), columnNames.values()));
        }
      }
    }
    return mismatches;
  }

  private Optional<String> findMismatch(Read read, Register register, String value) {
    List<Write> candidates = new ArrayList<>();
    for (AuthorWrites authorWrites : writes.getOrDefault(register, Map.of()).values()) {
      Write latest = authorWrites.findLatest(read.sequences().get(authorWrites.author));
      if (latest != null) {
        candidates.add(latest);
      }
    }
    boolean isAllowed =
        candidates.isEmpty()
            ? value.equals(NULL)
            : candidates.stream()
                .anyMatch(write -> write.value().equals(value) && canWin(write, candidates));
    return isAllowed
        ? Optional.empty()
        : Optional.of(
            Text.format(
                "%s is %s, expected one of %s",
                register,
                value,
                candidates.stream()
                    .filter(write -> canWin(write, candidates))
                    .map(Write::value)
                    .toList()));
  }

  private static boolean canWin(Write write, List<Write> candidates) {
    return candidates.stream()
        .noneMatch(other -> write.transaction().precedes(other.transaction()));
  }

  private void addWrite(Transaction transaction, Edit edit, int columnId, String value) {
    writes
        .computeIfAbsent(new Register(edit.key(), columnId), register -> new LinkedHashMap<>())
        .computeIfAbsent(transaction.author(), AuthorWrites::new)
        .addWrite(new Write(transaction, value));
  }
}
