package io.syncline.core.batch;

import io.syncline.core.row.Cell;
import io.syncline.core.row.KeyVersions;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.value.Value;
import java.util.HashSet;
import java.util.Set;

/** Computes the oldest schema version that fits edits made at one schema version. */
final class RequiredVersion {
  private final int schemaVersion;
  private final Set<Integer> insertedTableIds = new HashSet<>();
  private int version;

  RequiredVersion(int schemaVersion) {
    this.schemaVersion = schemaVersion;
  }

  int getVersion() {
    return version;
  }

  /** An edit needs its table and columns; an INSERT also the drop of each mandatory column. */
  void addRow(Table table, RowState row) {
    requireVersion(table.getCreatedVersion());
    // A reuse after schemaVersion hides whether there was an earlier one.
    requireVersion(Math.min(table.getKeyReuseVersion(), schemaVersion));
    if (row.insertTime() != null && insertedTableIds.add(table.getId())) {
      for (Column column : table.getColumns()) {
        // A column that one migration adds and drops exists at no version.
        if (column.addedVersion() < column.droppedVersion()
            && !column.canStore(column.defaultValue().getStorageClass())) {
          requireVersion(column.droppedVersion());
        }
      }
    }
    requireVersion(KeyVersions.findRequiredVersion(table, row.key()));
    for (Cell cell : row.cells()) {
      Column column = table.getColumn(cell.columnId());
      requireVersion(column.addedVersion());
      if (cell.value() instanceof Value.NullValue) {
        requireVersion(column.relaxedVersion());
      }
    }
  }

  void requireVersion(int changeVersion) {
    if (changeVersion <= schemaVersion) {
      version = Math.max(version, changeVersion);
    }
  }
}
