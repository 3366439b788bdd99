package io.syncline.storage.merge;

import io.syncline.core.value.Value;
import io.syncline.pages.file.PlanTooLargeException;
import io.syncline.pages.sqlite.Database;
import io.syncline.storage.component.ComponentTable;
import io.syncline.storage.component.MergeOutput;
import io.syncline.storage.sqlite.Metadata;
import io.syncline.storage.sqlite.SqlInternalRowWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Writes the observers' rows with SQL. Counted rows are written in groups, for the reason in {@link
 * RowClocks}, and a deferred output writes nothing before {@link #flushWrites}.
 */
final class SqlMergeOutput implements MergeOutput {
  private static final long MAX_PENDING_COUNTED_BYTES = 8 << 20;
  private static final long MAX_DEFERRED_BYTES = 32 << 20;

  /** The heap bytes of a pending counted row, without its values. */
  private static final long COUNTED_ROW_BYTES = 100;

  private final Database database;
  private final SqlInternalRowWriter writer;
  private final boolean isDeferred;
  private final List<Runnable> pendingWrites = new ArrayList<>();
  private final Map<String, Long> counterChanges = new TreeMap<>();
  private final long maxPendingByteCount;
  private long pendingByteCount;

  /** A deferred output throws {@link PlanTooLargeException} when it holds too many bytes. */
  SqlMergeOutput(Database database, boolean isDeferred) {
    this(database, isDeferred, isDeferred ? MAX_DEFERRED_BYTES : MAX_PENDING_COUNTED_BYTES);
  }

  SqlMergeOutput(Database database, boolean isDeferred, long maxPendingByteCount) {
    this.database = database;
    this.isDeferred = isDeferred;
    this.maxPendingByteCount = maxPendingByteCount;
    writer = new SqlInternalRowWriter(database);
  }

  @Override
  public void putRow(String tableName, @Nullable Object... values) {
    runOrDefer(() -> writer.putRow(tableName, values), countBytes(values));
  }

  @Override
  public void deleteRow(String tableName, Object... keyValues) {
    runOrDefer(() -> writer.deleteRow(tableName, keyValues), countBytes(keyValues));
  }

  @Override
  public void addRow(ComponentTable table, @Nullable Object... values) {
    queueWrite(
        () -> addToCounter(table, writer.insertRowIfAbsent(table.name(), values)),
        COUNTED_ROW_BYTES + countBytes(values));
  }

  @Override
  public void removeRow(ComponentTable table, Object... keyValues) {
    queueWrite(
        () -> addToCounter(table, -writer.deleteAndCountRow(table.name(), keyValues)),
        COUNTED_ROW_BYTES + countBytes(keyValues));
  }

  /** Makes {@link #flushWrites} add {@code rowCount} to the counter of {@code table}. */
  void addToCounter(ComponentTable table, long rowCount) {
    if (table.counterName() != null) {
      counterChanges.merge(table.counterName(), rowCount, Long::sum);
    }
  }

  /** {@code byteCount} is the size of the values that {@code write} retains. */
  void runOrDefer(Runnable write, long byteCount) {
    if (isDeferred) {
      queueWrite(write, byteCount);
    } else {
      write.run();
    }
  }

  private void queueWrite(Runnable write, long byteCount) {
    pendingWrites.add(write);
    pendingByteCount += byteCount;
    if (pendingByteCount > maxPendingByteCount) {
      if (isDeferred) {
        throw new PlanTooLargeException("deferred writes exceed " + maxPendingByteCount + " bytes");
      }
      flushWrites();
    }
  }

  void flushWrites() {
    pendingWrites.forEach(Runnable::run);
    pendingWrites.clear();
    pendingByteCount = 0;
    counterChanges.forEach(new Metadata(database)::addToCounter);
    counterChanges.clear();
  }

  static long countBytes(@Nullable Object... values) {
    long byteCount = 0;
    for (Object value : values) {
      if (value instanceof Value cellValue) {
        byteCount += cellValue.getByteCount();
      } else if (value instanceof byte[] bytes) {
        byteCount += bytes.length;
      }
    }
    return byteCount;
  }
}
