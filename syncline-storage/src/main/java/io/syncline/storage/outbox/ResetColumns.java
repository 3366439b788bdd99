package io.syncline.storage.outbox;

import static io.syncline.core.sql.SqlText.quoteIdentifier;

import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.capture.DisplacedRowRecord;
import io.syncline.storage.capture.OutboxRecordKind;
import io.syncline.storage.capture.OutboxSql;
import io.syncline.storage.outbox.CapturedWrite.ColumnValue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The values that unsealed REPLACE statements have reset in columns which their application does
 * not know. The new row takes them from the row with its key, or else from the first row that it
 * displaced under a UNIQUE constraint, and keeps them through a change of its key. A row that a
 * REPLACE of its parent has deleted through a cascade gets them when it is inserted again.
 *
 * <p>A REPLACE that leaves those values in their row need not send them: see {@link #omitColumns}.
 */
public final class ResetColumns {
  /** The records of a REPLACE under {@code recursive_triggers} that {@link Reconciler} removes. */
  private static final List<OutboxRecordKind> REPLACE_DELETE_KINDS =
      List.of(OutboxRecordKind.DELETE_START, OutboxRecordKind.DELETE_END);

  private record RowId(Table table, RowKey key) {}

  /** The previous values of a row by column id, and its last INSERT, which lacks them. */
  private record Reset(CapturedWrite insert, Map<Integer, Value> values) {}

  /**
   * An INSERT that has started.
   *
   * @param source the row whose reset values it takes over
   * @param priorValues the stored values of {@code source} that the INSERT resets
   */
  private record OpenInsert(RowId source, List<ColumnValue> priorValues) {}

  private final Database database;
  private final int version;
  private final Map<RowId, Reset> resets = new LinkedHashMap<>();
  private final Map<RowId, OpenInsert> openInserts = new HashMap<>();

  /** The rows that were deleted during the INSERT of another row. */
  private final Map<RowId, OpenInsert> cascadedRows = new HashMap<>();

  /** The starts of the running statement's DELETEs that follow the start of an INSERT. */
  private final List<CapturedWrite> nestedDeleteStarts = new ArrayList<>();

  /** The kinds of a row's records since the start of an INSERT that found its key taken. */
  private final Map<RowId, List<OutboxRecordKind>> nestedKindsByRow = new HashMap<>();

  /** The first and last sequence of each INSERT's end that needs no unknown column. */
  private final Map<Long, Long> omittingSequences = new TreeMap<>();

  private final Map<RowId, Long> insertStartSequences = new HashMap<>();
  private long statementMillis;

  /**
   * Examines the writes after {@code afterSequence} for the columns that were added after {@code
   * version}.
   */
  public ResetColumns(Database database, Catalog catalog, int version, long afterSequence) {
    this.database = database;
    this.version = version;
    OutboxEditor editor = new OutboxEditor(database, catalog);
    try (WriteReader reader = new WriteReader(database, catalog, afterSequence)) {
      Map<RowId, CapturedWrite> deleteStartsByInsertedRow = new HashMap<>();
      CapturedWrite previous = null;
      for (CapturedWrite write = reader.readWrite(); write != null; write = reader.readWrite()) {
        RowId row = new RowId(write.table(), write.key());
        trackCascade(row, write);
        boolean isInPlace = trackReplace(row, write);
        if (write.kind() == OutboxRecordKind.INSERT_START) {
          startInsert(row, write);
          deleteStartsByInsertedRow.remove(row);
          if (previous != null
              && previous.kind() == OutboxRecordKind.DELETE_START
              && !editor.isConflictStart(previous)) {
            deleteStartsByInsertedRow.put(row, previous);
          }
        } else if (write.kind() == OutboxRecordKind.INSERT_END) {
          CapturedWrite deleteStart = deleteStartsByInsertedRow.remove(row);
          if (deleteStart != null && previous != null && endsDelete(previous, deleteStart)) {
            // A key change, whose INSERT has the row's other values.
            openInserts.put(
                row, new OpenInsert(new RowId(previous.table(), previous.key()), List.of()));
          }
          finishInsert(row, write, isInPlace);
        } else if (write.kind() == OutboxRecordKind.UPDATE_END) {
          finishUpdate(row, write);
        }
        previous = write;
      }
    }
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

  /**
   * Marks each REPLACE of a row by itself, so that its edit omits the unknown columns and cannot
   * win over a concurrent write of them. Returns whether it marked one.
   *
   * @param shadowedClocks returns the clock of a row that a merge met with unsealed edits, or null
   */
  public boolean omitColumns(BiFunction<Table, RowKey, @Nullable RowState> shadowedClocks) {
    resets.forEach(
        (row, reset) -> {
          if (canHaveResetValue(row, reset, shadowedClocks.apply(row.table, row.key))) {
            omittingSequences.remove(getFirstSequence(reset.insert));
          }
        });
    OutboxBackup backup = new OutboxBackup(database);
    omittingSequences.forEach(
        (firstSequence, lastSequence) -> {
          database.execute(
              "UPDATE "
                  + OutboxSql.TABLE
                  + " SET operation = operation % ?1 + ?1 * ?2 WHERE sequence = ?3",
              1L << OutboxRecordKind.APPLICATION_VERSION_SHIFT,
              version,
              firstSequence);
          backup.refreshRecords(firstSequence - 1, lastSequence);
        });
    return !omittingSequences.isEmpty();
  }

  /** A merge copies the table's values into the clock, so it can have copied a reset one. */
  private static boolean canHaveResetValue(RowId row, Reset reset, @Nullable RowState clock) {
    return clock != null
        && clock.cells().stream()
            .anyMatch(
                cell ->
                    reset.values.containsKey(cell.columnId())
                        && row.table
                            .getColumn(cell.columnId())
                            .defaultValue()
                            .equals(cell.value()));
  }

  /** Returns whether {@code write} ends an INSERT that took its row's key without a DELETE edit. */
  private boolean trackReplace(RowId row, CapturedWrite write) {
    List<OutboxRecordKind> kinds = nestedKindsByRow.remove(row);
    if (write.kind() == OutboxRecordKind.INSERT_START) {
      if (write.priorValues() != null) {
        nestedKindsByRow.put(row, new ArrayList<>());
      }
    } else if (kinds != null && write.kind() == OutboxRecordKind.INSERT_END) {
      return !kinds.contains(OutboxRecordKind.DELETE_END) || kinds.equals(REPLACE_DELETE_KINDS);
    } else if (kinds != null && kinds.size() < REPLACE_DELETE_KINDS.size()) {
      kinds.add(write.kind());
      nestedKindsByRow.put(row, kinds);
    }
    return false;
  }

  private static boolean endsDelete(CapturedWrite write, CapturedWrite deleteStart) {
    return write.kind() == OutboxRecordKind.DELETE_END && write.hasSameRow(deleteStart);
  }

  /** No application trigger runs between the start and the end of an INSERT, but cascades do. */
  private void trackCascade(RowId row, CapturedWrite write) {
    if (write.kind().isStart() && write.wallMillis() != statementMillis) {
      statementMillis = write.wallMillis();
      insertStartSequences.clear();
      nestedDeleteStarts.clear();
    }
    if (write.kind() == OutboxRecordKind.INSERT_START) {
      insertStartSequences.put(row, write.sequence());
    } else if (write.kind() == OutboxRecordKind.DELETE_START && !insertStartSequences.isEmpty()) {
      nestedDeleteStarts.add(write);
    } else if (write.kind() == OutboxRecordKind.INSERT_END) {
      long startSequence =
          Objects.requireNonNullElse(insertStartSequences.remove(row), write.sequence());
      RowId replacedRow = openInserts.containsKey(row) ? openInserts.get(row).source : row;
      while (!nestedDeleteStarts.isEmpty()
          && nestedDeleteStarts.get(nestedDeleteStarts.size() - 1).sequence() > startSequence) {
        CapturedWrite start = nestedDeleteStarts.remove(nestedDeleteStarts.size() - 1);
        readDisplacedRow(start, DisplacedRowRecord.DELETE_PLACEHOLDER_ID)
            .filter(deleted -> !deleted.source.equals(replacedRow))
            .ifPresent(deleted -> cascadedRows.put(deleted.source, deleted));
      }
    }
  }

  private void startInsert(RowId row, CapturedWrite start) {
    List<ColumnValue> priorValues = start.priorValues();
    OpenInsert cascadedRow = cascadedRows.remove(row);
    if (priorValues == null && cascadedRow != null) {
      openInserts.put(row, cascadedRow);
      return;
    }
    if (priorValues != null) {
      openInserts.put(row, new OpenInsert(row, selectUnknownValues(row, priorValues)));
      return;
    }
    resets.remove(row);
    openInserts.remove(row);
    if (row.table.getCellColumns().stream().anyMatch(column -> isUnknown(row.table, column))) {
      readDisplacedRow(start, DisplacedRowRecord.PLACEHOLDER_ID)
          .ifPresent(insert -> openInserts.put(row, insert));
    }
  }

  /** Reads the {@link DisplacedRowRecord} with {@code placeholderId} that follows {@code start}. */
  private Optional<OpenInsert> readDisplacedRow(CapturedWrite start, int placeholderId) {
    Table table = start.table();
    try (RecordCursor records = new RecordCursor(database, start.sequence(), Long.MAX_VALUE)) {
      for (; records.getKind() == OutboxRecordKind.CONTINUATION; records.advanceRow()) {
        if (records.getId() == placeholderId) {
          List<ColumnValue> values = new ArrayList<>();
          for (int count = readInteger(records); count > 0; count--) {
            values.add(new ColumnValue(readInteger(records), records.readValue()));
          }
          if (values.stream().noneMatch(value -> isUnknown(table, value))) {
            break; // It precedes the application's version, and can have an earlier key.
          }
          List<Value> key = new ArrayList<>();
          table.getKeyColumns().forEach(column -> key.add(records.readValue()));
          RowId source = new RowId(table, RowKey.of(table, key));
          return Optional.of(new OpenInsert(source, selectUnknownValues(source, values)));
        }
      }
    }
    return Optional.empty();
  }

  private static int readInteger(RecordCursor records) {
    return (int) ((Value.IntegerValue) records.readValue()).value();
  }

  private void finishInsert(RowId row, CapturedWrite end, boolean isInPlace) {
    OpenInsert insert =
        Objects.requireNonNullElse(openInserts.remove(row), new OpenInsert(row, List.of()));
    Reset previous = resets.remove(insert.source);
    resets.remove(row);
    // Values that an earlier INSERT has brought from another row are sent with the last one.
    if (isInPlace
        && insert.source.equals(row)
        && (previous == null || omittingSequences.containsKey(getFirstSequence(previous.insert)))
        && canOmitUnknownValues(row, end)) {
      omittingSequences.put(getFirstSequence(end), end.sequence());
    }
    Map<Integer, Value> values = previous == null ? new TreeMap<>() : previous.values;
    insert.priorValues.forEach(prior -> values.put(prior.columnId(), prior.value()));
    end.values().stream()
        .filter(value -> !isDefault(row, value))
        .forEach(value -> values.remove(value.columnId()));
    if (!values.isEmpty()) {
      resets.put(row, new Reset(end, values));
    }
  }

  private boolean canOmitUnknownValues(RowId row, CapturedWrite end) {
    List<ColumnValue> values =
        end.values().stream()
            .filter(value -> isUnknown(row.table, row.table.getColumn(value.columnId())))
            .toList();
    return !values.isEmpty()
        && values.stream()
            .allMatch(
                value ->
                    isDefault(row, value)
                        && row.table.canInsertOmit(row.table.getColumn(value.columnId())));
  }

  private void finishUpdate(RowId row, CapturedWrite end) {
    Reset reset = resets.get(row);
    if (reset != null) {
      end.values().forEach(value -> reset.values.remove(value.columnId()));
      if (reset.values.isEmpty()) {
        resets.remove(row);
      }
    }
  }

  private List<ColumnValue> selectUnknownValues(RowId row, List<ColumnValue> values) {
    return values.stream()
        .filter(value -> isUnknown(row.table, value) && !isDefault(row, value))
        .toList();
  }

  private boolean isUnknown(Table table, ColumnValue value) {
    Column column = table.findColumn(value.columnId());
    return column != null && isUnknown(table, column);
  }

  private boolean isUnknown(Table table, Column column) {
    return isUnknown(table, column, version);
  }

  static boolean isUnknown(Table table, Column column, int version) {
    return column.addedVersion() > Math.max(version, table.getCreatedVersion());
  }

  /**
   * Moves the values from the UPDATE at {@code startSequence} to the INSERT. At the time of the
   * UPDATE, they would win over what other sites have written since the INSERT.
   */
  private void moveCellsToInsert(long startSequence, Reset reset) {
    CapturedWrite insert = reset.insert;
    int keyCount = insert.table().getKeyColumns().size();
    long firstSequence = getFirstSequence(insert);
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

  /** Returns the sequence of the first outbox row of the INSERT's {@code end}. */
  private static long getFirstSequence(CapturedWrite end) {
    int valueCount = end.table().getKeyColumns().size() + end.values().size();
    return end.sequence() - (valueCount - 1) / OutboxRecordKind.SLOT_COUNT;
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
