package io.syncline.sim.simulation.workload;

import static java.util.stream.Collectors.joining;

import io.syncline.core.util.Text;
import io.syncline.pages.sqlite.Database;
import io.syncline.sim.model.Edit;
import io.syncline.sim.model.RowId;
import io.syncline.sim.model.SqlValue;
import io.syncline.storage.sqlite.PartitionStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** Commits random transactions on a few rows, so that most edits conflict with others. */
public final class TransactionGenerator {
  private static final int KEY_COUNT = 6;
  private static final int MAX_EDIT_COUNT = 3;
  private static final int EDITS_PER_DELETE = 5;

  private final RandomGenerator random;
  private int nextEditId = 1;

  public TransactionGenerator(RandomGenerator random) {
    this.random = random;
  }

  /** Commits one transaction on the replica that shows {@code before}, and returns its edits. */
  public List<ItemEdit> commitTransaction(Database database, Observation before) {
    Set<RowId> visibleRows = new HashSet<>(before.rows().keySet());
    boolean isPartitioned = new PartitionStore(database).isPartitioned();
    List<ItemEdit> edits = new ArrayList<>();
    for (int remaining = 1 + random.nextInt(MAX_EDIT_COUNT); remaining > 0; remaining--) {
      edits.add(generateEdit(before, isPartitioned, visibleRows));
    }
    database.runInTransaction(
        () -> {
          for (ItemEdit edit : edits) {
            String prefix =
                isPartitioned && WorkloadPartitions.isShared(edit.id()) ? "shared_" : "";
            String region =
                isPartitioned && prefix.isEmpty()
                    ? ", " + WorkloadPartitions.getIndex(edit.id())
                    : "";
            database.execute(
                "INSERT INTO " + prefix + "marker VALUES (?" + region + ")", edit.id());
            executeEdit(database, prefix + "item", region, edit, before.columns());
          }
        });
    return edits;
  }

  private ItemEdit generateEdit(Observation before, boolean isPartitioned, Set<RowId> visibleRows) {
    int key;
    do {
      key = random.nextInt(1 + random.nextInt(KEY_COUNT));
    } while (!WorkloadPartitions.containsId(before.subscription(), key));
    nextEditId +=
        isPartitioned ? Math.floorMod(key - nextEditId, WorkloadPartitions.PARTITION_COUNT) : 0;
    int editId = nextEditId++;
    RowId rowId = ItemEdit.createRowId(key);
    List<ItemColumn> columns = before.columns();
    Map<Integer, SqlValue> values = new TreeMap<>();
    if (visibleRows.add(rowId)) {
      columns.forEach(column -> values.put(column.id(), column.createValue(editId)));
      return new ItemEdit(editId, Edit.Kind.INSERT, rowId, values);
    }
    if (random.nextInt(EDITS_PER_DELETE) == 0) {
      visibleRows.remove(rowId);
      return new ItemEdit(editId, Edit.Kind.DELETE, rowId, values);
    }
    ItemColumn column = columns.get(random.nextInt(columns.size()));
    values.put(column.id(), column.createValue(editId));
    return new ItemEdit(editId, Edit.Kind.UPDATE, rowId, values);
  }

  /** {@code region} is empty, or a comma and the value of that column. */
  private static void executeEdit(
      Database database, String table, String region, ItemEdit edit, List<ItemColumn> columns) {
    List<ItemColumn> writtenColumns =
        columns.stream().filter(column -> edit.values().containsKey(column.id())).toList();
    String names = writtenColumns.stream().map(ItemColumn::name).collect(joining(", "));
    String placeholders = writtenColumns.stream().map(column -> "?").collect(joining(", "));
    List<Object> parameters = new ArrayList<>();
    writtenColumns.forEach(column -> parameters.add(column.createValue(edit.id()).bytes()));
    parameters.add(edit.rowId().key().get(0).bits());
    String sql =
        switch (edit.kind()) {
          case INSERT ->
              Text.format(
                  "INSERT INTO %s(%s, id%s) VALUES (%s, ?%s)",
                  table, names, region.isEmpty() ? "" : ", region", placeholders, region);
          case UPDATE -> "UPDATE " + table + " SET " + names + " = ? WHERE id = ?";
          case DELETE -> "DELETE FROM " + table + " WHERE id = ?";
        };
    database.execute(sql, parameters.toArray());
  }
}
