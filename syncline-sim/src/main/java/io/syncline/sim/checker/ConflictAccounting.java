package io.syncline.sim.checker;

import io.syncline.core.util.Text;
import io.syncline.sim.checker.Event.Edit;
import io.syncline.sim.checker.Event.Operation;
import io.syncline.sim.checker.Event.Prepared;
import io.syncline.sim.checker.Event.Read;
import io.syncline.sim.model.ConflictModel;
import io.syncline.sim.model.ConflictModel.Expectation;
import io.syncline.sim.model.ConflictModel.RowEdit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/** Compares a device's final {@code syncline_conflicts} with what each transaction had read. */
final class ConflictAccounting {
  private final ConflictModel<TransactionId> model = new ConflictModel<>();
  private final Map<TransactionId, Transaction> transactions = new HashMap<>();
  private final List<RowEdit<TransactionId>> rowEdits = new ArrayList<>();

  /** Transactions that precede a restore of their author, whose conflicts a snapshot can hide. */
  private final Set<TransactionId> restoredIds = new HashSet<>();

  private record TransactionId(int author, int sequence) {
    static TransactionId parseValue(String value) {
      return new TransactionId(
          Workload.parseAuthor(value),
          Integer.parseInt(value.substring(value.indexOf(':') + 1, value.lastIndexOf(':'))));
    }
  }

  /** Adds the {@code committed} transactions of the device that recorded {@code events}. */
  void addTransactions(List<Transaction> committed, List<Event> events) {
    Map<Integer, Read> readsBySequence = new HashMap<>();

    int lastRestoredSequence = 0;
    for (Event event : events) {
      if (event instanceof Prepared prepared) {
        readsBySequence.put(prepared.sequence(), prepared.read());

      } else if (event instanceof Event.DeviceRestore restore) {
        lastRestoredSequence = Math.max(lastRestoredSequence, restore.sequence());
      }
    }
    for (Transaction transaction : committed) {
      TransactionId id = new TransactionId(transaction.author(), transaction.sequence());
      transactions.put(id, transaction);

      if (id.sequence <= lastRestoredSequence) {
        restoredIds.add(id);
      }
      Read read = Objects.requireNonNull(readsBySequence.get(id.sequence));
      for (Edit edit : transaction.edits()) {
        if (!Workload.isPrivateKey(edit.key())) {
          RowEdit<TransactionId> rowEdit =
              new RowEdit<>(
                  id,
                  id.author,
                  edit.key(),
                  edit.operation() == Operation.DELETE ? null : Set.copyOf(edit.columnIds()),
                  findShownWrites(read, edit.key()),
                  other -> transaction.seenSequences().get(other.author) >= other.sequence);
          model.addEdit(rowEdit);
          rowEdits.add(rowEdit);
        }
      }
    }
  }

  void checkDevice(int author, Read finalRead, Map<String, String> kindsByValue, Report report) {
    for (RowEdit<TransactionId> edit : rowEdits) {
      Set<Integer> columnIds = edit.columnIds();
      if (edit.id().author != author || columnIds == null) {
        continue;
      }
      Transaction transaction = Objects.requireNonNull(transactions.get(edit.id()));
      for (int columnId : Workload.getColumnNames(finalRead.schemaVersion()).keySet()) {
        if (columnIds.contains(columnId)) {
          String value =
              edit.rowId() + "=" + Workload.formatValue(author, edit.id().sequence, columnId);
          boolean isShown =
              edit.id().equals(findShownWrites(finalRead, edit.rowId()).get(columnId));
          Expectation expectation =
              model.judgeWrite(
                  edit,
                  columnId,
                  isShown,
                  other -> !Objects.requireNonNull(transactions.get(other)).precedes(transaction));
          if (expectation == Expectation.LISTED && restoredIds.contains(edit.id())) {
            expectation = Expectation.EITHER;
          }
          report.addCount("writes to be " + expectation, 1);
          if (!expectation.allowsKind(kindsByValue.get(value), !isShown)) {
            report.addViolation(
                Report.Rule.CONFLICT_LIST,
                CheckPlan.getDeviceName(author),
                Text.format(
                    "%s has kind=%s, expected %s", value, kindsByValue.get(value), expectation));
          }
        }
      }
    }
  }

  private static Map<Integer, TransactionId> findShownWrites(Read read, Object key) {
    Map<Integer, TransactionId> writes = new HashMap<>();
    Map<String, String> row = read.sharedRows().getOrDefault(key, Map.of());
    Workload.getColumnNames(read.schemaVersion())
        .forEach(
            (columnId, name) ->
                Optional.ofNullable(row.get(name))
                    .ifPresent(value -> writes.put(columnId, TransactionId.parseValue(value))));
    return writes;
  }
}
