package io.syncline.planner.publish;

import static io.syncline.core.sql.SqlText.foldCase;

import io.syncline.core.SynclineException;
import io.syncline.core.migration.ResidualEffects;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.storage.capture.Capture;
import io.syncline.storage.migration.ResidualEdit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Checks the size of the residual edits of one table, and summarizes what they touch. */
public final class ResidualEditCollector {

  /** The keys become part of the migration, whose size is limited. */
  private static final int MAX_LISTED_KEY_BYTES = 16 << 10;

  private final Table table;

  private final Map<ResidualEdit.Operation, Long> editCounts = new TreeMap<>();
  private final Set<Integer> updatedColumnIds = new TreeSet<>();
  private final Set<RowKey> keys = new TreeSet<>();

  private long keyByteCount;

  public ResidualEditCollector(Table table) {
    this.table = table;
  }

  public void addEdit(ResidualEdit edit) {
    editCounts.merge(edit.operation(), 1L, Long::sum);
    if (edit.operation() == ResidualEdit.Operation.UPDATE) {
      updatedColumnIds.addAll(edit.values().keySet());
    } else if (keyByteCount <= MAX_LISTED_KEY_BYTES) {
      RowKey key = RowKey.of(table, edit.key());
      keys.add(key);
      keyByteCount += key.getBytes().length;
    }
    long byteCount =
        Stream.concat(edit.key().stream(), edit.values().values().stream())
            .mapToLong(Value::getByteCount)
            .sum();
    if (byteCount > Capture.MAX_EDIT_BYTES) {
      throw new SynclineException(
          Text.format(
              "the file writes more than %d bytes to one row of %s",
              Capture.MAX_EDIT_BYTES, table.getName()));
    }
  }

  boolean hasEdits() {
    return !editCounts.isEmpty();
  }

  /** Returns what the edits touch, together with the {@code usedColumnIds} of their statements. */
  ResidualEffects.TableUse createTableUse(Set<Integer> usedColumnIds) {
    Set<Integer> columnIds = new TreeSet<>(usedColumnIds);
    columnIds.addAll(updatedColumnIds);
    // Every site gets the migration, so it lists no key of a partitioned table.
    boolean hasUnlistedKeys =
        keyByteCount > (table.getPartitionColumn() == null ? MAX_LISTED_KEY_BYTES : 0);
    return new ResidualEffects.TableUse(
        table.getId(), columnIds, hasUnlistedKeys ? Set.of() : keys, hasUnlistedKeys);
  }

  List<String> describeEdits() {
    List<String> lines = new ArrayList<>();
    editCounts.forEach(
        (operation, count) ->
            lines.add(
                Text.format(
                    "%ss %,d rows of table %s as edits",
                    foldCase(operation.name()), count, table.getName())));
    return lines;
  }
}
