package io.syncline.storage.outbox;

import io.syncline.core.codec.Hash;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.ConvertedKeys;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import io.syncline.core.value.Value.RealValue;
import io.syncline.pages.sqlite.Database;
import io.syncline.pages.sqlite.JulianDay;
import io.syncline.storage.capture.KeyLayout;
import io.syncline.storage.capture.OutboxRecordKind;
import io.syncline.storage.capture.OutboxSql;
import io.syncline.storage.outbox.CapturedWrite.ColumnValue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Decodes outbox rows into the starts and ends of writes, in sequence order. */
final class WriteReader implements AutoCloseable {
  /** Open updates beyond this total size of values read them again at their end. */
  private static final long MAX_RETAINED_BYTES = 16 << 20;

  private static final int CELL_OVERHEAD_BYTES = 64;
  private static final int MAX_RETAINED_KEY_BYTES = 64;

  private final Database database;
  private final RecordCursor records;
  private final Catalog catalog;
  private final CommitPoints.Cursor commitPoints;
  private final Map<Long, List<Column>> cellColumnsByTableAndVersion = new HashMap<>();

  /** Updates of the current statement that have not ended, outermost first. */
  private final List<OpenUpdate> openUpdates = new ArrayList<>();

  private final TextKeys textKeys = new TextKeys();
  private @Nullable CapturedWrite previousStart;
  private OptionalLong repairedMillis = OptionalLong.empty();
  private @Nullable CapturedWrite alternativeStart;
  private int applicationVersion;
  private long lastSequence;
  private long wallMillis;
  private int lastKeyTableId;
  private List<Value> lastKeyValues = List.of();
  private RowKey lastKey = RowKey.MINIMUM;

  /**
   * The start of an update. It never ends if SQLite skips its row.
   *
   * @param keyIdentity see {@link #identifyKey}
   * @param cellSequence that of its first cell's outbox row
   * @param values null if they are not retained
   * @param totalByteCount the size of the values of this and all earlier open updates
   */
  private record OpenUpdate(
      int tableId,
      Object keyIdentity,
      long cellSequence,
      @Nullable List<ColumnValue> values,
      long totalByteCount) {}

  /** Reads to the end of the outbox. */
  WriteReader(Database database, Catalog catalog, long afterSequence) {
    this(
        database,
        catalog,
        afterSequence,
        Long.MAX_VALUE,
        new CommitPoints(database).openCursor(afterSequence));
  }

  WriteReader(
      Database database,
      Catalog catalog,
      long afterSequence,
      long maxSequence,
      CommitPoints.Cursor commitPoints) {
    this.database = database;
    this.catalog = catalog;
    this.commitPoints = commitPoints;
    records = new RecordCursor(database, afterSequence, maxSequence);
  }

  /** Returns the next start or end, or null after the last. */
  @Nullable CapturedWrite readWrite() {
    repairedMillis = OptionalLong.empty();
    CapturedWrite alternative = alternativeStart;
    if (alternative != null) {
      alternativeStart = null;
      return alternative;
    }
    for (OutboxRecordKind kind = records.getKind(); kind != null; kind = records.getKind()) {
      if (kind.isEnd()) {
        previousStart = null;
        applicationVersion = records.getApplicationVersion();
        return readEnd(kind, catalog.getTable(records.getId()));
      } else if (!kind.isStart()) {
        // A placeholder, or a cell of a key change, whose insert has every column.
        repairedMillis =
            kind == OutboxRecordKind.CONTINUATION
                    && records.getId() == EditAppender.REPAIR_MARKER_ID
                ? OptionalLong.of(
                    records.readValue() instanceof Value.IntegerValue millis
                        ? millis.value()
                        : RepairTimes.UNTIMED)
                : OptionalLong.empty();
        records.advanceRow();
        continue;
      }
      CapturedWrite start = readStart(kind, catalog.getTable(records.getId()));
      previousStart = start;
      if (start != null) {
        return start;
      }
    }
    return null;
  }

  /**
   * If the {@link Reconciler} appended the last end, returns the wall time of its statement, or
   * {@link RepairTimes#UNTIMED}.
   */
  OptionalLong getRepairedMillis() {
    return repairedMillis;
  }

  /** Returns the {@link RecordCursor#getApplicationVersion} of the last end. */
  int getApplicationVersion() {
    return applicationVersion;
  }

  /** Returns whether a {@link ReplayMarker} follows the last end. */
  boolean isAtReplayMarker() {
    return isAt(OutboxRecordKind.CONTINUATION) && records.getId() == ReplayMarker.ID;
  }

  /** Can return null for a NULL key, which SQLite then refused or replaced by its default. */
  private @Nullable CapturedWrite readStart(OutboxRecordKind kind, Table table) {
    long startMillis = toEpochMillis(records.readValue());
    if (startMillis != wallMillis) {
      openUpdates.clear(); // SQLite reads the clock once per statement.
      wallMillis = startMillis;
    }
    List<Value> keyValues = readKey(table);
    finishRecord();
    long startSequence = lastSequence;
    long cellSequence = records.getSequence();
    List<ColumnValue> values = List.of();
    List<ColumnValue> priorValues = null;
    if (kind == OutboxRecordKind.UPDATE_START) {
      values = new ArrayList<>(4);
      priorValues = new ArrayList<>(0);
      readUpdatedCells(values, priorValues);
    } else if (isAt(OutboxRecordKind.PRIOR_ROW)) {
      priorValues = readCells(table);
      finishRecord();
    }
    if (keyValues.contains(Value.NULL)) {
      return readUpdateToNullKey(table);
    }
    if (kind == OutboxRecordKind.INSERT_START
        && (priorValues != null || !isAt(OutboxRecordKind.INSERT_END))
        && hasAssignedKey(startSequence, keyValues)) {
      // The prior row is row -1, and without an end the key may have been an explicit -1.
      if (!isAt(OutboxRecordKind.INSERT_END)) {
        RowKey explicitKey = RowKey.of(table, List.of(Value.ofInteger(-1)));
        alternativeStart =
            new CapturedWrite(
                kind, lastSequence, wallMillis, table, explicitKey, values, priorValues);
      }
      priorValues = null;
    }
    textKeys.addStart(kind, table, keyValues);
    RowKey key = toRowKey(table, keyValues);
    CapturedWrite start =
        new CapturedWrite(kind, lastSequence, wallMillis, table, key, values, priorValues);
    if (kind == OutboxRecordKind.UPDATE_START) {
      openUpdate(start, cellSequence);
    }
    return start;
  }

  private boolean hasAssignedKey(long startSequence, List<Value> key) {
    return key.size() == 1
        && key.get(0) instanceof Value.IntegerValue number
        && number.value() >= KeyLayout.MIN_ASSIGNED_KEY
        && database.queryLong(
                "SELECT v2 FROM " + OutboxSql.TABLE + " WHERE sequence = ?", startSequence)
            != 0;
  }

  /**
   * An update that sets a key column to NULL starts as a key change. It ends as an update if
   * REPLACE substitutes a default that equals the old value, so its cells start one of the old key.
   */
  private @Nullable CapturedWrite readUpdateToNullKey(Table table) {
    CapturedWrite deleteStart = previousStart;
    if (deleteStart == null
        || !(isAt(OutboxRecordKind.CELL) || isAt(OutboxRecordKind.PRIOR_CELL))) {
      return null;
    }
    long cellSequence = records.getSequence();
    List<ColumnValue> values = new ArrayList<>();
    List<ColumnValue> priorValues = new ArrayList<>();
    readUpdatedCells(values, priorValues);
    CapturedWrite start =
        new CapturedWrite(
            OutboxRecordKind.UPDATE_START,
            lastSequence,
            wallMillis,
            table,
            deleteStart.key(),
            values,
            priorValues);
    openUpdate(start, cellSequence);
    return start;
  }

  private void openUpdate(CapturedWrite start, long cellSequence) {
    long byteCount =
        openUpdates.isEmpty() ? 0 : openUpdates.get(openUpdates.size() - 1).totalByteCount();
    boolean isRetained = byteCount < MAX_RETAINED_BYTES || start.values().isEmpty();
    for (ColumnValue cell : start.values()) {
      byteCount += CELL_OVERHEAD_BYTES + cell.value().getByteCount();
    }
    openUpdates.add(
        new OpenUpdate(
            start.table().getId(),
            identifyKey(start.key()),
            cellSequence,
            isRetained ? start.values() : null,
            byteCount));
  }

  private List<ColumnValue> rereadUpdatedCells(long cellSequence) {
    try (WriteReader reader =
        new WriteReader(database, catalog, cellSequence - 1, Long.MAX_VALUE, commitPoints)) {
      if (reader.records.getSequence() != cellSequence) {
        throw new IllegalStateException("the outbox lacks cellSequence=" + cellSequence);
      }
      List<ColumnValue> values = new ArrayList<>();
      reader.readUpdatedCells(values, new ArrayList<>());
      return values;
    }
  }

  private void readUpdatedCells(List<ColumnValue> values, List<ColumnValue> priorValues) {
    while (isAt(OutboxRecordKind.CELL) || isAt(OutboxRecordKind.PRIOR_CELL)) {
      Value value = records.readValue();
      // SQL cannot tell 0.0 from -0.0 without optional functions, so the trigger records both.
      boolean isUnchanged =
          value instanceof RealValue real && real.value() == 0 && value.equals(records.readValue());
      if (!isUnchanged) {
        (isAt(OutboxRecordKind.CELL) ? values : priorValues)
            .add(new ColumnValue(records.getId(), value));
      }
      finishRecord();
    }
  }

  private CapturedWrite readEnd(OutboxRecordKind kind, Table table) {
    List<Value> recordedKey = readKey(table);
    TextKeys.Start start = textKeys.takeStart(kind, table, recordedKey);
    List<Value> keyValues = start.key();
    RowKey key = toRowKey(table, keyValues);
    if (start.kind() != kind.getStartKind()) {
      // The key has not changed, so this DELETE and the next INSERT are the end of an update.
      finishRecord();
      readKey(table);
      readCells(table);
      finishRecord();
      return new CapturedWrite(
          OutboxRecordKind.UPDATE_END,
          lastSequence,
          wallMillis,
          table,
          key,
          closeUpdate(table, key),
          null);
    }
    List<ColumnValue> values =
        switch (kind) {
          case INSERT_END -> readCells(table);
          case UPDATE_END -> closeUpdate(table, key);
          default -> List.of();
        };
    if (kind == OutboxRecordKind.INSERT_END && !keyValues.equals(recordedKey)) {
      values.replaceAll(
          cell ->
              new ColumnValue(
                  cell.columnId(),
                  ConvertedKeys.restoreCell(table, keyValues, cell.columnId(), cell.value())));
    }
    finishRecord();
    return new CapturedWrite(kind, lastSequence, wallMillis, table, key, values, null);
  }

  /** Returns the cells of the row's innermost open update. Updates nested in it never end. */
  private List<ColumnValue> closeUpdate(Table table, RowKey key) {
    Object keyIdentity = identifyKey(key);
    for (int index = openUpdates.size() - 1; index >= 0; index--) {
      OpenUpdate start = openUpdates.get(index);
      if (start.tableId() == table.getId() && start.keyIdentity().equals(keyIdentity)) {
        while (openUpdates.size() > index) {
          openUpdates.remove(openUpdates.size() - 1);
        }
        List<ColumnValue> values = start.values();
        return values != null ? values : rereadUpdatedCells(start.cellSequence());
      }
    }
    return List.of();
  }

  /** Returns {@code key}, or its hash if it is long. */
  private static Object identifyKey(RowKey key) {
    return key.getBytes().length <= MAX_RETAINED_KEY_BYTES ? key : Hash.compute(key.getBytes());
  }

  /** An end repeats the key of its start, so the previous encoding is usually reusable. */
  private RowKey toRowKey(Table table, List<Value> values) {
    if (table.getId() != lastKeyTableId || !values.equals(lastKeyValues)) {
      lastKeyTableId = table.getId();
      lastKeyValues = values;
      lastKey = RowKey.of(table, values);
    }
    return lastKey;
  }

  private List<Value> readKey(Table table) {
    int columnCount =
        (table.hasChangedKey() ? table.getKeyColumnsAt(readSchemaVersion()) : table.getKeyColumns())
            .size();
    List<Value> values = new ArrayList<>(columnCount);
    while (values.size() < columnCount) {
      values.add(records.readValue());
    }
    return values;
  }

  private int readSchemaVersion() {
    return commitPoints.findPrecedingPoint(records.getSequence()).schemaVersion();
  }

  private List<ColumnValue> readCells(Table table) {
    int schemaVersion = readSchemaVersion();
    List<Column> columns =
        cellColumnsByTableAndVersion.computeIfAbsent(
            (long) table.getId() << Integer.SIZE | schemaVersion,
            unused -> table.getCellColumnsAt(schemaVersion));
    List<ColumnValue> values = new ArrayList<>(columns.size());
    for (Column column : columns) {
      values.add(new ColumnValue(column.id(), records.readValue()));
    }
    return values;
  }

  private boolean isAt(OutboxRecordKind kind) {
    return records.getKind() == kind;
  }

  private void finishRecord() {
    lastSequence = records.getSequence();
    records.advanceRow();
  }

  private static long toEpochMillis(Value julianDay) {
    return JulianDay.toEpochMillis(((RealValue) julianDay).value());
  }

  @Override
  public void close() {
    records.close();
  }
}
