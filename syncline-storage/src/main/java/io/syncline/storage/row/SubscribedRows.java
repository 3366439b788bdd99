package io.syncline.storage.row;

import io.syncline.core.partition.Subscription;
import io.syncline.core.row.RowKey;
import io.syncline.core.row.RowState;
import io.syncline.core.schema.Column;
import io.syncline.core.schema.Table;
import io.syncline.core.sql.SqlText;
import io.syncline.core.util.Text;
import io.syncline.core.value.Value;
import io.syncline.pages.sqlite.Database;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Selects the rows of {@code table} that a site with {@code subscription} holds. If the partition
 * column is the first of the primary key, no other row is read.
 */
public record SubscribedRows(Table table, Subscription subscription) {
  /** Returns a SQL condition on the table with the alias {@code t}. */
  public String formatCondition() {
    Column column = table.getPartitionColumn();
    if (column == null || subscription.isAll()) {
      return "1";
    }
    // The first term can use an index, but with INTEGER affinity it also matches 5 for '05'.
    return Text.format(
        "t.%1$s IN (%2$s) AND CAST(t.%1$s AS TEXT) IN (%2$s)",
        SqlText.quoteIdentifier(column.name()),
        subscription.getNames().stream()
            .map(SqlText::quoteString)
            .collect(Collectors.joining(", ")));
  }

  /** Like {@link RowClocks#forEachClock(Table, RowKey, Predicate)}. */
  public void forEachClock(Database database, RowKey afterKey, Predicate<RowState> visitor) {
    forEachEntry(database, afterKey, (key, entry) -> visitor.test(entry.readClock(table, key)));
  }

  /**
   * Passes the clocks after {@code afterKey} without decoding them, until {@code visitor} returns
   * false.
   */
  void forEachEntry(
      Database database, RowKey afterKey, BiPredicate<RowKey, ClockBlock.Reader> visitor) {
    TableRuns runs = new RowClocks(database).getRuns(table.getId(), database);
    for (RowKey prefix : listKeyPrefixes()) {
      RowKey startKey = Collections.max(List.of(afterKey, computePrecedingKey(prefix)));
      ClockScanner scanner = new ClockScanner(runs.getRuns(), startKey, runs::readBlock);
      for (ClockBlock.Reader entry = scanner.readEntry();
          entry != null;
          entry = scanner.readEntry()) {
        RowKey key = entry.copyKey();
        if (key.countSharedBytes(prefix) < prefix.getBytes().length) {
          break;
        } else if (!entry.isRecordEmpty()
            && subscription.containsRow(table, key)
            && !visitor.test(key, entry)) {
          return;
        }
      }
    }
  }

  /** Each selected key starts with one of the results, and no result starts with another. */
  private SortedSet<RowKey> listKeyPrefixes() {
    if (subscription.isAll() || !table.getKeyColumns().get(0).equals(table.getPartitionColumn())) {
      return new TreeSet<>(Set.of(RowKey.MINIMUM));
    }
    SortedSet<RowKey> prefixes = new TreeSet<>();
    for (String name : subscription.getNames()) {
      prefixes.add(RowKey.ofFirstComponent(Value.ofText(name)));
      if (name.matches("-?[0-9]+")) {
        prefixes.add(RowKey.ofFirstComponent(Value.ofInteger(new BigInteger(name).longValue())));
      }
    }
    return prefixes;
  }

  /** Returns a key that precedes exactly the keys from {@code prefix} on. */
  private static RowKey computePrecedingKey(RowKey prefix) {
    int length = prefix.getBytes().length;
    if (length == 0 || prefix.getBytes()[length - 1] == 0) {
      return RowKey.fromBytes(Arrays.copyOf(prefix.getBytes(), Math.max(0, length - 1)));
    }
    byte[] bytes = Arrays.copyOf(prefix.getBytes(), length + 1);
    bytes[length - 1]--;
    bytes[length] = (byte) 0xFF; // It exceeds the tag of every component.
    return RowKey.fromBytes(bytes);
  }
}
