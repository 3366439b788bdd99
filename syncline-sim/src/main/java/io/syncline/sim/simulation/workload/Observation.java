package io.syncline.sim.simulation.workload;

import io.syncline.core.partition.Subscription;
import io.syncline.pages.sqlite.Database;
import io.syncline.sim.model.RowId;
import io.syncline.sim.model.SqlValue;
import io.syncline.storage.sqlite.PartitionStore;
import java.time.Instant;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * What an application read from one replica with ordinary queries.
 *
 * @param epochMillis the true time of the read
 * @param ownEditIds the edits whose commit returned on this copy of the site's disk
 * @param editIds the visible markers
 * @param rows the table {@code item}, with values by {@link ItemColumn#id}
 */
public record Observation(
    String hostName,
    long epochMillis,
    int schemaVersion,
    Subscription subscription,
    BitSet ownEditIds,
    List<ItemColumn> columns,
    BitSet editIds,
    Map<RowId, Map<Integer, SqlValue>> rows) {

  public static Observation readReplica(
      String hostName, long epochMillis, int schemaVersion, BitSet ownEditIds, Database database) {
    BitSet editIds = new BitSet();
    PartitionStore partitions = new PartitionStore(database);
    database.forEachRow(formatQuery(partitions, "id", "marker"), row -> editIds.set(row.getInt(0)));
    List<ItemColumn> columns = ItemColumn.readColumns(database);
    Map<RowId, Map<Integer, SqlValue>> rows = new LinkedHashMap<>();
    database.forEachRow(
        formatQuery(
            partitions,
            columns.stream().map(ItemColumn::name).collect(Collectors.joining(", ", "id, ", "")),
            "item"),
        row -> {
          Map<Integer, SqlValue> values = new TreeMap<>();
          for (int index = 0; index < columns.size(); index++) {
            values.put(
                columns.get(index).id(),
                row.isNull(index + 1) ? SqlValue.NULL : SqlValue.of(row.getString(index + 1)));
          }
          rows.put(ItemEdit.createRowId(row.getLong(0)), values);
        });
    return new Observation(
        hostName,
        epochMillis,
        schemaVersion,
        partitions.getSubscription(),
        ownEditIds,
        columns,
        editIds,
        rows);
  }

  private static String formatQuery(PartitionStore partitions, String columns, String tableName) {
    String select = "SELECT " + columns + " FROM ";
    return select
        + tableName
        + (partitions.isPartitioned() ? " UNION ALL " + select + "shared_" + tableName : "")
        + " ORDER BY 1";
  }

  public boolean isSubscribed(int editId) {
    return WorkloadPartitions.containsId(subscription, editId);
  }

  /** Returns those of {@code expectedEditIds} that are subscribed and not visible. */
  public BitSet findMissingEdits(BitSet expectedEditIds) {
    BitSet missingEditIds = (BitSet) expectedEditIds.clone();
    missingEditIds.andNot(editIds);
    expectedEditIds.stream().filter(editId -> !isSubscribed(editId)).forEach(missingEditIds::clear);
    return missingEditIds;
  }

  public boolean hasSameContents(Observation other) {
    return schemaVersion == other.schemaVersion
        && subscription.equals(other.subscription)
        && editIds.equals(other.editIds)
        && ownEditIds.equals(other.ownEditIds)
        && rows.equals(other.rows);
  }

  /** Returns the visible edits as ranges, such as {@code 1-4,7}. */
  public String formatEditIds() {
    StringJoiner ranges = new StringJoiner(",");
    for (int first = editIds.nextSetBit(0); first >= 0; ) {
      int last = editIds.nextClearBit(first) - 1;
      ranges.add(first == last ? String.valueOf(first) : first + "-" + last);
      first = editIds.nextSetBit(last + 1);
    }
    return ranges.toString();
  }

  @Override
  public String toString() {
    return hostName + " at " + Instant.ofEpochMilli(epochMillis);
  }
}
