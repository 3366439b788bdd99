package io.syncline.sim.history;

import io.syncline.sim.model.Edit;
import io.syncline.sim.model.KeyCollation;
import io.syncline.sim.model.RowId;
import io.syncline.sim.model.SqlValue;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * A generated table at one schema version. Generated columns are not listed.
 *
 * @param id the generator's permanent id, which is unrelated to the id that a replica assigns
 * @param keyColumns the primary-key columns in key order, parallel to {@code keyCollations}
 */
record TableDefinition(
    int id,
    String name,
    List<ColumnDefinition> keyColumns,
    List<KeyCollation> keyCollations,
    List<ColumnDefinition> valueColumns,
    boolean isStrict,
    Rowid rowid) {

  /** The table's rowid: its primary key, a hidden column, or absent (WITHOUT ROWID). */
  enum Rowid {
    KEY,
    HIDDEN,
    ABSENT
  }

  boolean assignsKeys() {
    return rowid == Rowid.KEY;
  }

  String quoteName() {
    return SqlText.quoteIdentifier(name);
  }

  /** Returns what follows the column list in CREATE TABLE. */
  String formatOptions() {
    String rowidOption = isStrict ? ", WITHOUT ROWID" : " WITHOUT ROWID";
    return (isStrict ? " STRICT" : "") + (rowid == Rowid.ABSENT ? rowidOption : "");
  }

  /** Returns the key columns followed by the value columns. */
  List<ColumnDefinition> getColumns() {
    return Stream.concat(keyColumns.stream(), valueColumns.stream()).toList();
  }

  Map<Integer, SqlValue> getColumnDefaults() {
    Map<Integer, SqlValue> defaults = new TreeMap<>();
    getColumns().forEach(column -> defaults.put(column.id(), column.defaultValue()));
    return defaults;
  }

  /** An edit needs the columns that it writes. */
  boolean fitsEdit(Edit edit) {
    Set<Integer> columnIds = getColumnDefaults().keySet();
    return edit.rowId().tableId() == id && columnIds.containsAll(edit.values().keySet());
  }

  RowId createRowId(List<SqlValue> keyValues) {
    return RowId.of(id, keyValues, keyCollations);
  }

  TableDefinition withName(String newName) {
    return new TableDefinition(
        id, newName, keyColumns, keyCollations, valueColumns, isStrict, rowid);
  }

  TableDefinition withValueColumns(List<ColumnDefinition> newValueColumns) {
    return new TableDefinition(
        id, name, keyColumns, keyCollations, List.copyOf(newValueColumns), isStrict, rowid);
  }

  TableDefinition withColumnName(int columnId, String newName) {
    UnaryOperator<ColumnDefinition> rename =
        column -> column.id() == columnId ? column.withName(newName) : column;
    return new TableDefinition(
        id,
        name,
        keyColumns.stream().map(rename).toList(),
        keyCollations,
        valueColumns.stream().map(rename).toList(),
        isStrict,
        rowid);
  }
}
