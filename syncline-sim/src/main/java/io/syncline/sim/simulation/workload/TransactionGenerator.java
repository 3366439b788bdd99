package io.syncline.sim.simulation.workload;

import static java.util.stream.Collectors.joining;

import io.syncline.sim.model.Edit;
import io.syncline.sim.model.RowId;
import io.syncline.sim.model.SqlValue;
import io.syncline.storage.sqlite.Database;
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
    List<ItemEdit> edits = new ArrayList<>();
    for (int remaining = 1 + random.nextInt(MAX_EDIT_COUNT); remaining > 0; remaining--) {
      edits.add(generateEdit(before.columns(), visibleRows));
    }
    database.runInTransaction(
        () -> {
          for (ItemEdit edit : edits) {
            database.execute("INSERT INTO marker VALUES (?)", edit.id());
            executeEdit(database, edit, before.columns());
          }
        });
    return edits;
  }

  private ItemEdit generateEdit(List<ItemColumn> columns, Set<RowId> visibleRows) {
    int editId = nextEditId++;
    RowId rowId = ItemEdit.createRowId(random.nextInt(1 + random.nextInt(KEY_COUNT)));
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

  private static void executeEdit(Database database, ItemEdit edit, List<ItemColumn> columns) {
    List<ItemColumn> writtenColumns =
        columns.stream().filter(column -> edit.values().containsKey(column.id())).toList();
    String names = writtenColumns.stream().map(ItemColumn::name).collect(joining(", "));
    String placeholders = writtenColumns.stream().map(column -> "?").collect(joining(", "));
    List<Object> parameters = new ArrayList<>();
    writtenColumns.forEach(column -> parameters.add(column.createValue(edit.id()).bytes()));
    parameters.add(edit.rowId().key().get(0).bits());
    String sql =
        switch (edit.kind()) {
          case INSERT -> "INSERT INTO item(" + names + ", id) VALUES (" + placeholders + ", ?)";
          case UPDATE -> "UPDATE item SET " + names + " = ? WHERE id = ?";
          case DELETE -> "DELETE FROM item WHERE id = ?";
        };
    database.execute(sql, parameters.toArray());
  }
}
