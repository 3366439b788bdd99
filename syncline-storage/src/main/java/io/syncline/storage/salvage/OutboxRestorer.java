package io.syncline.storage.salvage;

import static io.syncline.core.sql.SqlText.quoteIdentifier;
import static io.syncline.storage.capture.OutboxRecordKind.SLOT_COUNT;

import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.outbox.OutboxBackup;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Restores unreadable outbox records and commit points from the {@link OutboxBackup}. */
final class OutboxRestorer {
  private final Database database;
  private final Map<Value, List<Slot>> omittedSlotsByReference = new HashMap<>();

  private record Slot(long sequence, int index) {}

  OutboxRestorer(Database database) {
    this.database = database;
  }

  /**
   * Restores the missing records. An omitted cell that no table has any more becomes empty, so the
   * caller must either keep the write that replaced it, or discard both.
   *
   * @return the sequence before the first such cell, or {@code Long.MAX_VALUE}
   */
  long restoreRecords(Catalog catalog) {
    String missingRecords =
        " FROM "
            + OutboxBackup.TABLE
            + " WHERE sequence NOT IN (SELECT sequence FROM _syncline_outbox)";
    for (int index = 0; index < SLOT_COUNT; index++) {
      int slotIndex = index;
      database.forEachRow(
          "SELECT sequence, v" + slotIndex + missingRecords + " AND omitted_slots & ?",
          row ->
              omittedSlotsByReference
                  .computeIfAbsent(row.getValue(1), reference -> new ArrayList<>())
                  .add(new Slot(row.getLong(0), slotIndex)),
          1 << slotIndex);
    }
    database.execute(
        "INSERT INTO _syncline_outbox SELECT sequence, "
            + OutboxTransfer.RECORD_COLUMNS
            + missingRecords);
    for (Table table : catalog.getLiveTables()) {
      for (Column column : table.getLiveColumns()) {
        resolveReferences(table.getName(), column.name());
      }
    }
    for (int slotIndex = 0; slotIndex < SLOT_COUNT; slotIndex++) {
      resolveReferences("_syncline_outbox", "v" + slotIndex); // Start records have the keys.
    }
    omittedSlotsByReference.forEach(
        (reference, slots) -> {
          boolean isText = ((Value.BytesValue) reference).getBytes()[0] != 0;
          storeCell(slots, isText ? Value.ofText("") : Value.ofBlob(new byte[0]));
        });
    return omittedSlotsByReference.values().stream()
        .flatMap(List::stream)
        .mapToLong(slot -> slot.sequence - 1)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Replaces the commit points by those at which the state of the copied records changes. */
  void restoreCommitPoints() {
    database.execute("DELETE FROM _syncline_commit_point");
    database.execute(
        "INSERT INTO _syncline_commit_point SELECT min(sequence) - 1, clock, schema_version FROM "
            + OutboxBackup.TABLE
            + " GROUP BY clock, schema_version");
  }

  private void resolveReferences(String tableName, String columnName) {
    if (omittedSlotsByReference.isEmpty()) {
      return;
    }
    // Drift can have removed the column.
    SalvageReport.tryStep(
        () ->
            database.forEachRow(
                Text.format(
                    "SELECT t.%1$s FROM %2$s AS t WHERE octet_length(t.%1$s) > %3$d",
                    quoteIdentifier(columnName),
                    quoteIdentifier(tableName),
                    OutboxBackup.MAX_COPIED_CELL_BYTES),
                row -> {
                  Value.BytesValue cell = (Value.BytesValue) row.getValue(0);
                  List<Slot> slots =
                      omittedSlotsByReference.remove(OutboxBackup.computeReference(cell));
                  if (slots != null) {
                    storeCell(slots, cell);
                  }
                }));
  }

  private void storeCell(List<Slot> slots, Value cell) {
    for (Slot slot : slots) {
      database.execute(
          "UPDATE _syncline_outbox SET v" + slot.index + " = ? WHERE sequence = ?",
          cell,
          slot.sequence);
    }
  }
}
