package io.syncline.core.partition;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.syncline.core.SynclineException;
import io.syncline.core.codec.Hash;
import io.syncline.core.row.RowKey;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A partition's name is the text of its value in the partition column, and its id is a hash of the
 * name. Ids are never allocated, so a restored headquarters cannot give one a second meaning.
 */
public final class Partitions {
  /** The partition of the tables without a partition column, which every site holds. */
  public static final int SHARED_ID = 0;

  public static final int MAX_ID = Integer.MAX_VALUE - 1;
  public static final int MAX_PARTITION_COUNT = 2000;

  private static final int MAX_NAME_BYTES = 128;

  private Partitions() {}

  /** Returns a number from 1 to {@link #MAX_ID}. */
  public static int computeId(String name) {
    return 1 + Math.floorMod(Hash.compute(name.getBytes(UTF_8)).high(), MAX_ID);
  }

  /** Returns the partition of a row, which is {@link #SHARED_ID} in a shared table. */
  public static int computeId(Table table, RowKey key) {
    Column column = table.getPartitionColumn();
    return column == null
        ? SHARED_ID
        : computeId(formatName(key.getValues().get(table.getKeyColumns().indexOf(column))));
  }

  /**
   * Returns whether the keys of a partitioned {@code table} differ in the partition column alone.
   */
  public static boolean differOnlyInPartition(Table table, RowKey key, RowKey otherKey) {
    int partitionIndex = table.getKeyColumns().indexOf(table.getPartitionColumn());
    List<Value> values = key.getValues();
    List<Value> otherValues = otherKey.getValues();
    return IntStream.range(0, values.size())
        .allMatch(
            index -> values.get(index).equals(otherValues.get(index)) != (index == partitionIndex));
  }

  /** Returns the name of the partition of the rows that have {@code value} in the column. */
  public static String formatName(Value value) {
    return value instanceof Value.TextValue text ? text.toObject() : value.toString();
  }

  /** Returns the line of a plan that says which sites hold the rows of {@code table}. */
  public static String describeTable(Table table) {
    Column column = table.getPartitionColumn();
    return "table "
        + table.getName()
        + (column == null
            ? " is shared: every site holds all its rows"
            : " is partitioned by " + column.name());
  }

  /** Fails unless {@code name} is printable text of at most 128 bytes. */
  public static void checkName(String name) {
    if (name.isEmpty()
        || name.getBytes(UTF_8).length > MAX_NAME_BYTES
        || name.chars().anyMatch(next -> Character.isISOControl(next) || next == 0xFFFD)) {
      throw new SynclineException(
          Text.format(
              "'%s' cannot name a partition: a name has 1 to %d bytes of UTF-8 and no control characters",
              name.replaceAll("\\p{Cc}", "?"), MAX_NAME_BYTES));
    }
  }
}
