package io.syncline.storage.outbox;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.capture.OutboxRecordKind;
import io.syncline.storage.capture.OutboxSql;
import io.syncline.storage.outbox.CapturedWrite.ColumnValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The values that unsealed REPLACE statements have reset in columns which their application does
 * not know.
 */
public final class ResetColumns {
  private record RowId(Table table, RowKey key) {}

  /** The previous values of a row by column id, and its last INSERT, which lacks them. */
  private record Reset(CapturedWrite insert, Map<Integer, Value> values) {}

  private final Database database;
  private final Map<RowId, Reset> resets;

  /**
   * Examines the writes after {@code afterSequence} for the columns that were added after {@code
   * version}.
   */
  public ResetColumns(Database database, Catalog catalog, int version, long afterSequence) {
    this.database = database;
    resets = findResetValues(catalog, version, afterSequence);
  }

  /**
   * Returns for each row an action that gives the values back to it and to its INSERT. It must fire
   * the capture triggers.
   */
  public List<Runnable> listRestorations() {
    return resets.entrySet().stream()
        .<Runnable>map(entry -> () -> updateRow(entry.getKey(), entry.getValue()))
        .toList();
  }

  private Map<RowId, Reset> findResetValues(Catalog catalog, int version, long afterSequence) {
    Map<RowId, Reset> resetValues = new LinkedHashMap<>();

    Map<RowId, List<ColumnValue>> replacedValues = new HashMap<>();
    try (WriteReader reader = new WriteReader(database, catalog, afterSequence)) {
      for (CapturedWrite write = reader.readWrite(); write != null; write = reader.readWrite()) {
        RowId row = new RowId(write.table(), write.key());
        List<ColumnValue> priorValues = write.priorValues();
        if (write.kind() == OutboxRecordKind.INSERT_START && priorValues == null) {
          resetValues.remove(row);
          replacedValues.remove(row);
        } else if (write.kind() == OutboxRecordKind.INSERT_START && priorValues != null) {
          replacedValues.put(
              row,
              priorValues.stream()
                  .filter(
                      prior ->
                          row.table.getColumn(prior.columnId()).addedVersion()
                                  > Math.max(version, row.table.getCreatedVersion())
                              && !isDefault(row, prior))
                  .toList());
        } else if (write.kind() == OutboxRecordKind.INSERT_END
            || write.kind() == OutboxRecordKind.UPDATE_END) {
          boolean isInsert = write.kind() == OutboxRecordKind.INSERT_END;
          Reset previous = resetValues.remove(row);
          Map<Integer, Value> values = previous == null ? new TreeMap<>() : previous.values;
          if (isInsert && replacedValues.containsKey(row)) {
            replacedValues
                .remove(row)
                .forEach(prior -> values.put(prior.columnId(), prior.value()));
          }
          write.values().stream()
              .filter(value -> !isInsert || !isDefault(row, value))
              .forEach(value -> values.remove(value.columnId()));
          if (!values.isEmpty()) {
            resetValues.put(
                row, isInsert || previous == null ? new Reset(write, values) : previous);
          }
        }
      }
    }
    return resetValues;
  }

  /**
   * Moves the values from the UPDATE at {@code startSequence} to the INSERT. At the time of the
   * UPDATE, they would win over what other sites have written since the INSERT.
   */
  private void moveCellsToInsert(long startSequence, Reset reset) {
    CapturedWrite insert = reset.insert;
    int keyCount = insert.table().getKeyColumns().size();
    long firstSequence =
        insert.sequence() - (keyCount + insert.values().size() - 1) / OutboxRecordKind.SLOT_COUNT;
    for (int index = 0; index < insert.values().size(); index++) {
      Value value = reset.values.get(insert.values().get(index).columnId());
      int slot = keyCount + index;
      if (value != null) {
        database.execute(
            Text.format(
                "UPDATE %s SET v%d = ? WHERE sequence = ?",
                OutboxSql.TABLE, slot % OutboxRecordKind.SLOT_COUNT),
            value,
            firstSequence + slot / OutboxRecordKind.SLOT_COUNT);
      }
    }
    database.execute(
        Text.format(
            "UPDATE %1$s SET operation = ?2 WHERE %2$s = ?3 AND sequence > ?1 AND sequence < (SELECT min(sequence) FROM %1$s WHERE sequence > ?1 AND %2$s >= ?4)",
            OutboxSql.TABLE, OutboxRecordKind.KIND_SQL),
        startSequence,
        OutboxRecordKind.CONTINUATION.code,
        OutboxRecordKind.CELL.code,
        OutboxRecordKind.INSERT_START.code);
    OutboxBackup backup = new OutboxBackup(database);
    backup.refreshRecords(firstSequence - 1, insert.sequence());
    backup.refreshRecords(startSequence, startSequence + insert.values().size());
  }

  private static boolean isDefault(RowId row, ColumnValue value) {
    return row.table.getColumn(value.columnId()).defaultValue().equals(value.value());
  }

  /** Skips a column that a merge has written since. */
  private void updateRow(RowId row, Reset reset) {
    Map<Integer, Value> values = reset.values;
    long previousSequence = database.queryLong("SELECT " + OutboxSql.LAST_SEQUENCE);
    List<String> assignments = new ArrayList<>();
    List<Value> parameters = new ArrayList<>();
    values.forEach(
        (columnId, value) -> {
          Column column = row.table.getColumn(columnId);
          assignments.add(
              Text.format(
                  "%1$s = iif(%1$s IS ? COLLATE BINARY, ?, %1$s)", quoteIdentifier(column.name())));
          Collections.addAll(parameters, column.defaultValue(), value);
        });
    parameters.addAll(KeyVersions.toStoredValues(row.table, row.key));
    String condition =
        row.table.getKeyColumns().stream()
            .map(column -> quoteIdentifier(column.name()) + " = ? COLLATE " + column.keyCollation())
            .collect(Collectors.joining(" AND "));
    if (database.execute(
            Text.format(
                "UPDATE %s SET %s WHERE %s",
                quoteIdentifier(row.table.getName()), String.join(", ", assignments), condition),
            parameters.toArray())
        > 0) {
      moveCellsToInsert(previousSequence + 1, reset);
    }
  }
}
