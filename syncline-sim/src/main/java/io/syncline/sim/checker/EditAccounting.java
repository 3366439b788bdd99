package io.syncline.sim.checker;

import io.syncline.core.util.Text;
import io.syncline.sim.checker.Event.Audit;
import io.syncline.sim.checker.Event.AuditStage;
import io.syncline.sim.checker.Event.Edit;
import io.syncline.sim.checker.Event.Read;
import io.syncline.sim.checker.Report.Rule;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Accounts for every committed edit in one audit as applied, superseded, held or dropped. */
final class EditAccounting {
  private final String siteName;
  private final Audit audit;
  private final Map<Integer, Read> firstReads;
  private final DroppedValueRule droppedValueRule;
  private final Report report;
  private final Map<Integer, String> columnNames;

  /**
   * {@code firstReads} has the first read at each schema version since the site last lost state.
   */
  EditAccounting(
      String siteName,
      Audit audit,
      Map<Integer, Read> firstReads,
      DroppedValueRule droppedValueRule,
      Report report) {
    this.siteName = siteName;
    this.audit = audit;
    this.firstReads = firstReads;
    this.droppedValueRule = droppedValueRule;
    this.report = report;
    columnNames = Workload.getColumnNames(audit.read().schemaVersion());
  }

  void checkAuthor(int author, List<Transaction> transactions) {
    long expectedChecksum = 0;
    for (Transaction transaction : transactions) {
      if (transaction.sequence() <= audit.read().sequences().get(author)) {
        for (Edit edit : transaction.edits()) {
          edit.columnIds().forEach(columnId -> accountForValue(transaction, edit, columnId));
          expectedChecksum +=
              Workload.isPrivateKey(edit.key()) ? computeChecksum(transaction, edit) : 0;
        }
      } else if (author != CheckPlan.REVOKED_DEVICE) {
        checkHeld(transaction);
      }
    }
    if (expectedChecksum != audit.privateRowChecksums().get(author)) {
      addViolation(
          Text.format("the private rows of author %d differ from its transactions", author));
    }
  }

  private void checkHeld(Transaction transaction) {
    List<String> expectedValues = new ArrayList<>();
    for (int part = 0; part < Workload.LEDGER_ROWS_PER_TRANSACTION; part++) {
      expectedValues.add(
          Workload.formatLedgerRow(transaction.author(), transaction.sequence(), part));
    }
    // A shared row's value may be missing, because its author can overwrite it before sealing.
    for (Edit edit : transaction.edits()) {
      report.addCount("values held", edit.columnIds().size());
      if (Workload.isPrivateKey(edit.key())) {
        edit.columnIds()
            .forEach(columnId -> expectedValues.add(formatValue(transaction, columnId)));
      }
    }
    if (audit.stage() != AuditStage.PINNED || !audit.heldValues().containsAll(expectedValues)) {
      addViolation(
          Text.format(
              "transaction %d:%d is missing from the %s audit",
              transaction.author(), transaction.sequence(), audit.stage()));
    }
  }

  /** The checksum and {@link SharedRowModel} verify the values that this counts as not dropped. */
  private void accountForValue(Transaction transaction, Edit edit, int columnId) {
    String value = formatValue(transaction, columnId);
    if (columnNames.containsKey(columnId)) {
      boolean isShown =
          Workload.isPrivateKey(edit.key())
              || audit.read().sharedRows().getOrDefault(edit.key(), Map.of()).containsValue(value);
      report.addCount(isShown ? "values applied" : "values superseded", 1);
    } else if (audit.droppedValues().contains(value)) {
      report.addCount("values dropped and listed", 1);
    } else if (Workload.isPrivateKey(edit.key())
        && droppedValueRule.requiresEntry(
            siteName, audit, firstReads.values(), transaction, columnId)) {
      addViolation(
          Text.format("value %s arrived after its column was dropped, and is not listed", value));
    } else {
      report.addCount("values dropped with their column", 1);
    }
  }

  private long computeChecksum(Transaction transaction, Edit edit) {
    Map<String, String> values = new HashMap<>();
    columnNames.forEach(
        (columnId, name) -> {
          if (edit.columnIds().contains(columnId)) {
            values.put(name, formatValue(transaction, columnId));
          }
        });
    return Workload.computeRowChecksum(edit.key(), values);
  }

  private static String formatValue(Transaction transaction, int columnId) {
    return Workload.formatValue(transaction.author(), transaction.sequence(), columnId);
  }

  private void addViolation(String message) {
    report.addViolation(Rule.EDIT_ACCOUNTING, siteName, message);
  }
}
