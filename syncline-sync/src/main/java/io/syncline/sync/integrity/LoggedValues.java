package io.syncline.sync.integrity;

import io.syncline.core.codec.ByteWriter;
import io.syncline.core.codec.ValueCodec;
import io.syncline.core.row.Cell;
import io.syncline.core.row.RowState;
import io.syncline.core.value.Value;
import io.syncline.storage.integrity.BitErrors;
import io.syncline.storage.integrity.RowReference;
import io.syncline.storage.integrity.RowVersion;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32C;

/**
 * The values that a depot's log has for some rows, including the overwritten ones. They decide only
 * which of two contradicting values a device shows; it keeps the other too.
 */
final class LoggedValues {
  private final Map<RowReference, Set<ValueHash>> hashesByRow = new HashMap<>();

  private record ValueHash(int columnId, long hash) {
    static ValueHash computeHash(int columnId, Value value) {
      ByteWriter writer = new ByteWriter();
      ValueCodec.writeValue(value, writer);
      CRC32C checksum = new CRC32C();
      checksum.update(writer.toByteArray());
      return new ValueHash(columnId, checksum.getValue());
    }
  }

  void addValues(RowReference row, RowState change) {
    Set<ValueHash> hashes = hashesByRow.computeIfAbsent(row, unused -> new HashSet<>());
    change.cells().stream()
        .filter(cell -> cell.value() != null)
        .forEach(cell -> hashes.add(ValueHash.computeHash(cell.columnId(), cell.requireValue())));
  }

  /**
   * Returns {@code writes} without the cells that an UPDATE with triggers disabled can have
   * overwritten in {@code version}.
   */
  RowState removeOverwrittenCells(RowState writes, RowVersion version) {
    return writes.withCells(
        writes.cells().stream().filter(cell -> !mayBeOverwritten(cell, version)).toList());
  }

  private boolean mayBeOverwritten(Cell write, RowVersion version) {
    List<Value> values = version.values();
    if (values == null || !version.isShown(write)) {
      return false;
    }
    Value value =
        values.get(
            version.table().getCellColumns().indexOf(version.table().getColumn(write.columnId())));
    return !value.equals(write.requireValue())
        && !BitErrors.differsInOneBit(value, write.requireValue())
        && !hashesByRow
            .getOrDefault(version.getReference(), Set.of())
            .contains(ValueHash.computeHash(write.columnId(), value));
  }
}
