package io.syncline.core.batch;

import io.syncline.core.codec.Hash;
import io.syncline.core.codec.MalformedDataException;
import io.syncline.core.partition.Partitions;
import io.syncline.core.row.Cell;
import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.row.Timestamp;
import io.syncline.core.schema.Affinity;
import io.syncline.core.schema.Catalog;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.core.value.Value.RealValue;
import io.syncline.core.value.Value.StorageClass;
import io.syncline.core.value.Value.TextValue;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Checks that a batch is one that an honest site could have sealed, so every replica can apply it.
 */
public final class BatchValidator {
  /** The text that a column with numeric affinity would have converted to a number. */
  private static final Pattern NUMERIC_TEXT =
      Pattern.compile("\\s*+[+-]?+(?:[0-9]++\\.?+[0-9]*+|\\.[0-9]++)(?:[eE][+-]?+[0-9]++)?+\\s*+");

  private static final int MAX_ENVELOPE_DEPTH = 8;

  private final BatchHeader header;
  private final Catalog catalog;
  private final RequiredVersion requiredVersion;
  private long rowCount;
  private long cellCount;
  private long decodedByteCount;
  private long minClock = Long.MAX_VALUE;
  private long maxClock;

  private BatchValidator(BatchHeader header, Catalog catalog) {
    this.header = header;
    this.catalog = catalog;
    this.requiredVersion = new RequiredVersion(header.schemaVersion());
  }

  /**
   * Checks structure, schema and the header's totals. The caller checks the author, the schema hash
   * and {@link BatchHeader#maxClock} against its clock.
   *
   * @param catalog the catalog at the batch's schema version or later
   * @throws MalformedDataException naming the first violation
   */
  public static void validateBatch(Batch batch, Catalog catalog) {
    validateBatch(batch, catalog, MAX_ENVELOPE_DEPTH);
  }

  private static void validateBatch(Batch batch, Catalog catalog, int maxEnvelopeDepth) {
    BatchHeader header = batch.header();
    BatchValidator validator = new BatchValidator(header, catalog);
    validator.checkCondition(
        header.schemaVersion() <= catalog.getVersion(), "its schemaVersion is unknown");
    validator.checkCondition(
        header.siteId() > 0 && header.sequence() > 0, "siteId and sequence must be positive");
    validator.checkCondition(
        (header.sequence() == 1) == header.predecessor().equals(Hash.ZERO),
        "only sequence 1 has no predecessor");
    validator.validateGroup();
    if (MissedWriteNotice.isNotice(batch)) {
      validator.checkCondition(
          !MissedWriteNotice.decode(batch).rows().isEmpty(), "a notice is empty");
      return;
    }
    if (batch.isEnvelope()) {
      validator.checkCondition(maxEnvelopeDepth > 0, "envelopes are nested too deeply");
      Batch content = Envelope.decode(batch).batch();
      validator.checkCondition(
          content.header().getPartitionId() == header.getPartitionId(),
          "an envelope has a batch of another partition");
      validateBatch(content, catalog, maxEnvelopeDepth - 1);
      return;
    }
    validator.checkCondition(
        batch.readCutOffsets().keySet().stream().allMatch(streamId -> streamId >= 0),
        "its cut has a negative streamId");
    batch.forEachChunk(validator::validateChunk);
    validator.validateTotals();
  }

  private void validateGroup() {
    PartitionGroup group = header.group();
    if (group == null) {
      checkCondition(!catalog.isPartitioned(), "it names no partition");
      return;
    }
    checkCondition(catalog.isPartitioned(), "the fleet has no partitions");
    Set<Integer> partitionIds = new HashSet<>(Set.of(group.partitionId()));
    long previousClock = header.maxClock();
    for (PartitionGroup.Link sibling : group.laterSiblings()) {
      checkCondition(
          partitionIds.add(sibling.partitionId()) && sibling.maxClock() >= previousClock,
          "its siblings repeat a partition or are out of order");
      previousClock = sibling.maxClock();
    }
  }

  private void validateChunk(Chunk chunk) {
    decodedByteCount += chunk.getDecodedByteCount();
    checkCondition(
        decodedByteCount <= header.decodedByteCount(), "the body exceeds decodedByteCount");
    long maxCellCount = cellCount + Chunk.MAX_CELL_COUNT;
    for (Section section : chunk.decodeSections()) {
      Table table = catalog.getTable(section.getTableId());
      checkCondition(
          table.existsAt(header.schemaVersion()), "a table does not exist at its schemaVersion");
      List<Column> cellColumns = table.getCellColumnsAt(header.schemaVersion());
      BitSet cellColumnIds = new BitSet();
      cellColumns.forEach(column -> cellColumnIds.set(column.id()));
      section.forEachRow(row -> validateRow(table, cellColumnIds, row));
    }
    checkCondition(cellCount <= maxCellCount, "a chunk has too many cells");
  }

  private void validateTotals() {
    checkCondition(
        rowCount > 0 && rowCount <= header.editCount(),
        "editCount is below the row count, or it is empty");
    checkCondition(
        cellCount == header.cellCount() && decodedByteCount == header.decodedByteCount(),
        "cellCount or decodedByteCount is wrong");
    checkCondition(
        header.formatVersion() == 1 || minClock == header.minClock(),
        "minClock is not the least clock");
    checkCondition(maxClock == header.maxClock(), "maxClock is not the greatest clock");
    checkCondition(
        requiredVersion.getVersion() <= header.requiredVersion()
            && header.requiredVersion() <= header.schemaVersion(),
        "requiredVersion does not match the edits");
  }

  private void validateRow(Table table, BitSet cellColumnIds, RowState row) {
    validateKey(table, row.key());
    checkCondition(
        Partitions.computeId(table, row.key()) == header.getPartitionId(),
        "a row belongs to another partition");
    checkCondition(
        row.insertTime() != null || row.deleteTime() != null || !row.cells().isEmpty(),
        "a row has no edit");
    TimestampDictionary.forEachTimestamp(row, this::validateTimestamp);
    checkCondition(
        !row.isVisible()
            || row.cells().size() == cellColumnIds.cardinality()
            || cellColumnIds.stream()
                .allMatch(
                    id -> row.findCell(id) != null || table.canInsertOmit(table.getColumn(id))),
        "an INSERT omits columns");
    for (Cell cell : row.cells()) {
      checkCondition(
          cellColumnIds.get(cell.columnId()), "a column does not exist at its schemaVersion");
      checkCondition(
          cell.timestamp().isAfter(row.deleteTime()), "a write precedes the row's DELETE");
      checkCondition(
          !row.isVisible()
              || !Objects.requireNonNull(row.insertTime()).isAfter(cell.timestamp())
              || table.canInsertOmit(table.getColumn(cell.columnId())),
          "a write precedes the row's INSERT");
      validateValue(
          table, Objects.requireNonNull(table.findColumn(cell.columnId())), cell.requireValue());
    }
    if (table.hasAmbiguousKey()) {
      validateKeySpelling(table, row);
    }
    requiredVersion.addRow(table, row);
    rowCount++;
    cellCount += row.cells().size();
    minClock = Math.min(minClock, row.getMinClock());
    maxClock = Math.max(maxClock, row.getMaxClock());
  }

  /** A key that SQLite would convert or fold would give one row two row clocks. */
  private void validateKey(Table table, RowKey key) {
    List<Value> values = key.getValues();
    checkCondition(
        KeyVersions.isValidLength(table, header.schemaVersion(), values.size())
            && RowKey.of(table, values).equals(key),
        "a key is not canonical");
    for (int index = 0; index < values.size(); index++) {
      Column column = table.getKeyColumns().get(index);
      Value value = values.get(index);
      if (column.isWidenedKey() && value instanceof Value.IntegerValue) {
        continue;
      }
      checkCondition(header.schemaVersion() >= column.relaxedVersion(), "a key is not an integer");
      if (column.affinity() == Affinity.REAL && value instanceof Value.IntegerValue integer) {
        value = Value.ofReal((double) integer.value());
        checkCondition(
            (double) integer.value() < 0x1p63 && (long) (double) integer.value() == integer.value(),
            "a REAL key is not exact");
      }
      checkCondition(
          !(value instanceof RealValue real && Double.isNaN(real.value())), "a key is NaN");
      boolean isNumeric = column.affinity() != Affinity.TEXT && column.affinity() != Affinity.BLOB;
      checkCondition(
          !(isNumeric
              && value instanceof TextValue text
              && NUMERIC_TEXT.matcher(text.toObject()).matches()),
          "a numeric key is text");
      validateValue(table, column, value);
    }
  }

  private void validateKeySpelling(Table table, RowState row) {
    List<Value> values = row.key().getValues();
    for (int index = 0; index < values.size(); index++) {
      Cell cell = row.findCell(table.getKeyColumns().get(index).id());
      if (cell != null) {
        values.set(index, cell.requireValue());
      }
    }
    checkCondition(
        RowKey.of(table, values).equals(row.key()), "a key cell differs from the row's key");
  }

  private void validateValue(Table table, Column column, Value value) {
    StorageClass type = value.getStorageClass();
    boolean isNumber = type == StorageClass.INTEGER || type == StorageClass.REAL;
    boolean isStorable =
        type == StorageClass.NULL
            ? column.isNullableAt(header.schemaVersion())
            : (column.strictType() == null || column.strictType() == type)
                && !(isNumber && column.affinity() == Affinity.TEXT);
    if (!isStorable) {
      throw createError(
          Text.format("column %s.%s cannot store %s", table.getName(), column.name(), type));
    }
  }

  private void validateTimestamp(Timestamp timestamp) {
    checkCondition(timestamp.clock() > 0, "a clock is not positive");
    checkCondition(timestamp.siteId() == header.siteId(), "a timestamp has another siteId");
  }

  private void checkCondition(boolean isValid, String violation) {
    if (!isValid) {
      throw createError(violation);
    }
  }

  private MalformedDataException createError(String violation) {
    return new MalformedDataException(
        Text.format(
            "invalid batch (siteId=%d, sequence=%d, schemaVersion=%d): %s",
            header.siteId(), header.sequence(), header.schemaVersion(), violation));
  }
}
